package overload

import (
	"context"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// request is a get or a put of one key. Its methods run as callbacks of the worker's shard.
type request struct {
	*worker
	keyIndex     int
	isPut        bool
	attemptCount int
	// finish, if set, is called after the last attempt.
	finish func(isSuccessful bool)
}

// startArrivals makes the workers of shard send their share of processRate requests per second.
func (p *population) startArrivals(shard *driver.Shard, processRate float64) {
	workers := p.shardWorkers[shard.Index]
	shard.StartArrivals(processRate*float64(len(workers))/float64(len(p.workers)), func(scheduledTime time.Duration, random *rand.Rand) {
		workers[random.IntN(len(workers))].sendRequest(scheduledTime, random, nil)
	})
}

// getProcessShare returns this process's fraction of all workers.
func (p *population) getProcessShare() float64 {
	return float64(len(p.workers)) / float64(p.HostCount*p.WorkersPerHost)
}

func (w *worker) sendRequest(scheduledTime time.Duration, random *rand.Rand, finish func(isSuccessful bool)) {
	w.shard.AddCount(report.Offered, 1)
	w.shard.AddOutstanding(1)
	r := &request{worker: w, keyIndex: w.keyZipf.DrawRank(random), isPut: random.Float64() < w.PutFraction, finish: finish}
	r.startAttempt(scheduledTime)
}

func (r *request) startAttempt(scheduledTime time.Duration) {
	r.attemptCount++
	minRevision, minModRevision := r.run.ObservedRevision.Load(), r.keys.GetKnownRevision(r.keyIndex, 1)
	go func() {
		key := r.keys.AppendKey(nil, r.keyIndex)
		operation := clientv3.OpGet(string(key))
		if r.isPut {
			operation = clientv3.OpPut(string(key), string(driver.AppendValue(nil, key, valueBytes, scheduledTime)))
		}
		ctx, cancel := context.WithTimeout(context.Background(), r.Timeout)
		response, err := r.client.Do(ctx, operation)
		cancel()
		r.shard.RunFunction(func() {
			switch {
			case err != nil:
				r.shard.CountError(err)
			case r.isPut:
				r.shard.RecordRequest(report.Write, scheduledTime)
				revision := response.Put().Header.GetRevision()
				r.shard.CheckWriteRevision(revision, minRevision)
				r.keys.KnownRevisions[r.keyIndex].StoreIfGreater(revision)
			default:
				r.shard.RecordRequest(report.Read, scheduledTime)
				r.checkRange(response.Get(), r.keyIndex, 1, minRevision, minModRevision)
			}
			r.finishAttempt(err == nil)
		})
	}()
}

// checkRange checks that response has the count keys from firstIndex on.
func (w *worker) checkRange(response *clientv3.GetResponse, firstIndex, count int, minRevision, minModRevision int64) {
	revision := response.Header.GetRevision()
	w.shard.CheckReadRevision(revision, minRevision)
	keyValues := make([]codec.KeyValue, len(response.Kvs))
	for index, keyValue := range response.Kvs {
		keyValues[index] = codec.KeyValue{Key: keyValue.Key, Value: keyValue.Value, ModRevision: keyValue.ModRevision}
	}
	w.keys.CheckConsecutiveKeys(w.shard, keyValues, firstIndex, count, revision, minModRevision)
}

func (r *request) finishAttempt(isSuccessful bool) {
	if !isSuccessful && r.attemptCount <= r.RetryCount && r.shard.IsLoading {
		r.shard.ScheduleRetry(driver.TimerFunc(r.startAttempt))
		return
	}
	r.shard.AddOutstanding(-1)
	if r.finish != nil {
		r.finish(isSuccessful)
	}
}
