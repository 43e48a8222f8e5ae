package single

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// addOperation has every client add 1 to one counter.
type addOperation struct {
	// key is new in each run.
	key []byte
	// highestValue is the highest answer so far.
	highestValue driver.Maximum
	// shards is indexed by shard.
	shards []*addShard
}

type addShard struct {
	requests driver.Pool[addRequest]
	// values holds every answer. sentCount also counts the requests that may have been executed without one.
	values    []int64
	sentCount int64
}

type addRequest struct {
	call          driver.Call
	operation     *addOperation
	client        *client
	scheduledTime time.Duration
	// minRevision and minValue are the highest that were observed before the send.
	minRevision, minValue int64
}

func (o *addOperation) prepareRun(_ context.Context, w *workload) error {
	if processCount := w.run.Options.ProcessCount; processCount != 1 {
		return fmt.Errorf("the process count is %d, expected 1: the checks must see every answer", processCount)
	}
	o.key = fmt.Appendf(nil, "%scounter/%08x", singlePrefix, rand.Uint32())
	for range w.run.Shards {
		o.shards = append(o.shards, &addShard{})
	}
	return nil
}

func (o *addOperation) sendRequest(c *client, scheduledTime time.Duration, _ *rand.Rand) {
	state := o.shards[c.shard.Index]
	state.sentCount++
	request := state.requests.Get()
	*request = addRequest{
		call:      driver.Call{Request: codec.AppendAdd(request.call.Request[:0], o.key, 1)},
		operation: o, client: c, scheduledTime: scheduledTime,
		minRevision: c.shard.Run.ObservedRevision.Load(), minValue: o.highestValue.Load(),
	}
	c.link.Send(&request.call, driver.Add, request)
}

func (r *addRequest) CompleteCall(message []byte, err error) {
	c := r.client
	state := r.operation.shards[c.shard.Index]
	if driver.IsRefusal(err) {
		state.sentCount--
	} else if err == nil && c.shard.CheckDecoding(c.shard.Response.DecodeAdd(message)) {
		value := c.shard.Response.Count
		c.shard.RecordRequest(report.Write, r.scheduledTime)
		c.shard.CheckWriteRevision(c.shard.Response.Revision, r.minRevision)
		if value <= r.minValue {
			c.shard.ReportViolation(report.CounterOrder, "Add returned %d, but %d was observed before it was sent",
				value, r.minValue)
		}
		r.operation.highestValue.StoreIfGreater(value)
		state.values = append(state.values, value)
	}
	state.requests.Put(r)
	c.CompleteCall(nil, err)
}

// finishRun checks that the answers are distinct, and that each request has counted at most once.
func (o *addOperation) finishRun(ctx context.Context, w *workload) error {
	var values []int64
	var sentCount int64
	w.run.VisitShards(func(shard *driver.Shard) {
		values = append(values, o.shards[shard.Index].values...)
		sentCount += o.shards[shard.Index].sentCount
	})
	slices.Sort(values)
	answerCount := len(values)
	if repeatedCount := answerCount - len(slices.Compact(values)); repeatedCount > 0 {
		w.run.Findings.ReportViolation(report.CounterOrder, "%d answers of Add repeat another", repeatedCount)
	}
	minValue := o.highestValue.Load()
	response, err := w.run.Control.ReadRange(ctx, codec.Range{Key: o.key})
	if err != nil {
		return err
	}
	text := "0"
	if len(response.KeyValues) > 0 {
		text = string(response.KeyValues[0].Value)
	}
	if value, err := strconv.ParseInt(text, 10, 64); err != nil || value < minValue || value > sentCount {
		w.run.Findings.ReportViolation(report.WrongValue, "the counter ends at %q, expected %d to %d",
			text, minValue, sentCount)
	}
	return nil
}
