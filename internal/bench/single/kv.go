package single

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/bench/sample"
)

const (
	singlePrefix           = driver.KeyPrefix + "single/"
	defaultKeyCount        = 100_000
	maxDefaultDatasetBytes = 256 << 20
)

// dataset is the preloaded keys of the key-value operations.
type dataset struct {
	keys       *driver.KeySet
	zipf       sample.Zipf
	hasHotKeys bool
}

func (d *dataset) prepareRun(ctx context.Context, w *workload) error {
	count := w.KeyCount
	if count == 0 {
		count = max(1, min(defaultKeyCount, maxDefaultDatasetBytes/w.ValueBytes))
	}
	d.keys = driver.NewKeySet(fmt.Sprintf("%s%d/", singlePrefix, w.ValueBytes), count, func(int) int { return w.ValueBytes })
	d.zipf, d.hasHotKeys = sample.NewZipf(count), w.HasHotKeys
	return w.run.Control.PreloadDataset(ctx, d.keys.Dataset)
}

func (d *dataset) drawIndex(random *rand.Rand) int {
	if d.hasHotKeys {
		return d.zipf.DrawScatteredIndex(random)
	}
	return random.IntN(d.keys.Count)
}

// readKeys learns the revision of every key, and checks that none is older than an acknowledged write.
func (d *dataset) readKeys(ctx context.Context, w *workload) error {
	return w.run.ReadKeys(ctx, d.keys, func(int, *codec.KeyValue) {})
}

type putOperation struct {
	dataset
}

func (o *putOperation) sendRequest(c *client, scheduledTime time.Duration, random *rand.Rand) {
	c.link.SendPut(o.keys, o.drawIndex(random), scheduledTime, c)
}

func (o *putOperation) finishRun(ctx context.Context, w *workload) error {
	return o.readKeys(ctx, w)
}

// keyRequest is the state that a read and a swap have in common.
type keyRequest struct {
	call          driver.Call
	client        *client
	keys          *driver.KeySet
	index         int
	scheduledTime time.Duration
	// minRevision and modRevision are the store's and the key's known revisions from before the send.
	minRevision, modRevision int64
}

func (r *keyRequest) resetRequest(c *client, keys *driver.KeySet, index int, scheduledTime time.Duration) {
	r.client, r.keys, r.index, r.scheduledTime = c, keys, index, scheduledTime
	r.minRevision, r.modRevision = c.shard.Run.ObservedRevision.Load(), keys.KnownRevisions[index].Load()
}

func (r *keyRequest) checkKeys(count int) {
	shard, response := r.client.shard, &r.client.shard.Response
	shard.CheckReadRevision(response.Revision, r.minRevision)
	r.keys.CheckConsecutiveKeys(shard, response.KeyValues, r.index, count, response.Revision, r.modRevision)
}

type readOperation struct {
	dataset
	isRange  bool
	keyCount int
	// pools is indexed by shard.
	pools []*driver.Pool[readRequest]
}

type readRequest struct {
	keyRequest
	operation *readOperation
}

func newPools[T any](w *workload) []*driver.Pool[T] {
	pools := make([]*driver.Pool[T], len(w.run.Shards))
	for index := range pools {
		pools[index] = &driver.Pool[T]{}
	}
	return pools
}

func (o *readOperation) prepareRun(ctx context.Context, w *workload) error {
	if err := o.dataset.prepareRun(ctx, w); err != nil {
		return err
	}
	o.pools, o.keyCount = newPools[readRequest](w), 1
	if o.isRange {
		o.keyCount = min(w.RangeKeyCount, o.keys.Count)
	}
	return nil
}

func (o *readOperation) sendRequest(c *client, scheduledTime time.Duration, random *rand.Rand) {
	r := o.pools[c.shard.Index].Get()
	r.operation = o
	r.resetRequest(c, o.keys, min(o.drawIndex(random), o.keys.Count-o.keyCount), scheduledTime)
	r.call.Request = codec.AppendRange(r.call.Request[:0], c.shard.GetRange(o.keys, r.index, o.keyCount))
	c.link.Send(&r.call, driver.Range, r)
}

func (r *readRequest) CompleteCall(message []byte, err error) {
	c, shard := r.client, r.client.shard
	if err == nil && shard.CheckDecoding(shard.Response.DecodeRange(message)) {
		shard.RecordRequest(report.Read, r.scheduledTime)
		r.checkKeys(r.operation.keyCount)
	}
	r.operation.pools[shard.Index].Put(r)
	c.CompleteCall(nil, err)
}

func (*readOperation) finishRun(context.Context, *workload) error { return nil }

// swapOperation is Kubernetes' update: put if the mod revision is the known one, else get.
// Successful swaps are counted as acquisitions.
type swapOperation struct {
	putOperation
	pools []*driver.Pool[swapRequest]
}

type swapRequest struct {
	keyRequest
	operation *swapOperation
}

func (o *swapOperation) prepareRun(ctx context.Context, w *workload) error {
	if err := o.dataset.prepareRun(ctx, w); err != nil {
		return err
	}
	o.pools = newPools[swapRequest](w)
	return o.readKeys(ctx, w)
}

func (o *swapOperation) sendRequest(c *client, scheduledTime time.Duration, random *rand.Rand) {
	r, shard := o.pools[c.shard.Index].Get(), c.shard
	r.operation = o
	r.resetRequest(c, o.keys, o.drawIndex(random), scheduledTime)
	keys := shard.GetRange(o.keys, r.index, 1)
	shard.Buffer = driver.AppendValue(shard.Buffer[:0], keys.Key, c.workload.ValueBytes, scheduledTime)
	request := codec.AppendIfModRevision(r.call.Request[:0], keys.Key, r.modRevision)
	request = codec.AppendTxnPut(request, codec.Then, keys.Key, shard.Buffer, 0)
	r.call.Request = codec.AppendTxnRange(request, codec.Else, keys)
	c.link.Send(&r.call, driver.Txn, r)
}

func (r *swapRequest) CompleteCall(message []byte, err error) {
	c, shard := r.client, r.client.shard
	if err == nil && shard.CheckDecoding(shard.Response.DecodeTxn(message)) {
		shard.RecordRequest(report.Write, r.scheduledTime)
		r.checkOutcome(&shard.Response)
	}
	r.operation.pools[shard.Index].Put(r)
	c.CompleteCall(nil, err)
}

func (r *swapRequest) checkOutcome(response *codec.Response) {
	shard := r.client.shard
	if !response.Succeeded {
		r.checkKeys(1)
		if len(response.KeyValues) == 1 && response.KeyValues[0].ModRevision == r.modRevision {
			shard.ReportViolation(report.Fencing, "swap of key %d failed although its mod revision was the expected %d", r.index, r.modRevision)
		}
		return
	}
	shard.AddCount(report.Acquisitions, 1)
	shard.CheckWriteRevision(response.Revision, r.minRevision)
	if known := r.keys.KnownRevisions[r.index].StoreIfGreater(response.Revision); r.modRevision < known && known < response.Revision {
		shard.ReportViolation(report.Fencing, "swap of key %d from revision %d succeeded at %d, after a change at %d", r.index, r.modRevision, response.Revision, known)
	}
}
