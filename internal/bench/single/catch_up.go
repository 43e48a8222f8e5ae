package single

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// catchUpOperation writes a history with one put per revision. Each request then
// watches it from its start to its end. Deliveries are the throughput.
type catchUpOperation struct {
	keys *driver.KeySet
	// history holds the key indexes in revision order.
	history []int
}

func (o *catchUpOperation) prepareRun(ctx context.Context, w *workload) error {
	prefix := fmt.Sprintf("%shistory/%d/", singlePrefix, w.run.Options.ProcessIndex)
	o.keys = driver.NewKeySet(prefix, w.EventCount, func(int) int { return w.ValueBytes })
	shardCount := len(w.run.Shards)
	getCount := func(shard *driver.Shard) int { return (w.EventCount + shardCount - 1 - shard.Index) / shardCount }
	links := make([]*driver.Link, shardCount)
	w.run.VisitShards(func(shard *driver.Shard) { links[shard.Index] = shard.NewLink(shard.Index) })
	err := w.run.RunSetup(ctx, "puts", getCount, func(shard *driver.Shard, index int, finish func()) {
		links[shard.Index].SendPut(o.keys, index*shardCount+shard.Index, shard.Now, driver.CompleterFunc(func([]byte, error) { finish() }))
	})
	if err != nil {
		return err
	}
	for index := range w.EventCount {
		if o.getRevision(index) == 0 {
			return fmt.Errorf("the put of history key %d failed; errors: %v", index, w.run.Findings.GetErrorCounts())
		}
		o.history = append(o.history, index)
	}
	slices.SortFunc(o.history, func(a, b int) int { return cmp.Compare(o.getRevision(a), o.getRevision(b)) })
	return nil
}

func (o *catchUpOperation) getRevision(keyIndex int) int64 {
	return o.keys.KnownRevisions[keyIndex].Load()
}

func (o *catchUpOperation) sendRequest(c *client, scheduledTime time.Duration, _ *rand.Rand) {
	watch := &catchUpWatch{operation: o, client: c, scheduledTime: scheduledTime}
	c.shard.AddOutstanding(1)
	watch.stream = c.link.OpenStream(driver.Watch, watch)
}

func (*catchUpOperation) finishRun(context.Context, *workload) error { return nil }

type catchUpWatch struct {
	operation      *catchUpOperation
	client         *client
	stream         *driver.Stream
	scheduledTime  time.Duration
	deliveredCount int
}

func (w *catchUpWatch) HandleOpen(stream *driver.Stream) {
	o := w.operation
	stream.Send(codec.AppendWatchCreate(nil, codec.NewPrefixRange(o.keys.Prefix), o.getRevision(o.history[w.deliveredCount]), 0))
}

func (w *catchUpWatch) HandleMessage(message []byte) {
	o, shard := w.operation, w.client.shard
	var response codec.WatchResponse
	if !shard.CheckDecoding(response.Decode(message)) {
		return
	}
	if response.IsCanceled {
		shard.CountCancellation(&response)
		w.endWatch(errCatchUpFailed)
		return
	}
	shard.AddCount(report.WatchBytes, int64(len(message)))
	var event codec.Event
	for events := response.Events; shard.ReadEvent(&event, &events); {
		shard.AddCount(report.Deliveries, 1)
		expectedIndex := o.history[w.deliveredCount]
		if index, _ := codec.ParseKey(event.Key, o.keys.Prefix); index != expectedIndex || event.ModRevision != o.getRevision(expectedIndex) {
			shard.ReportViolation(report.WatchGap, "event %d is %q at revision %d, expected key %d at revision %d",
				w.deliveredCount, event.Key, event.ModRevision, expectedIndex, o.getRevision(expectedIndex))
			w.endWatch(errCatchUpFailed)
			return
		}
		shard.CheckValue(&event.KeyValue)
		if w.deliveredCount++; w.deliveredCount == len(o.history) {
			shard.RecordRequest(report.Read, w.scheduledTime)
			w.endWatch(nil)
			return
		}
	}
}

var errCatchUpFailed = errors.New("watch did not deliver the history")

func (w *catchUpWatch) endWatch(err error) {
	w.stream.Close()
	w.client.shard.AddOutstanding(-1)
	w.client.CompleteCall(nil, err)
}
