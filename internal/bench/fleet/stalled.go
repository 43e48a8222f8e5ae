package fleet

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

const (
	// stalledWindowBytes is HTTP/2's initial window, which a stalled stock client also has.
	stalledWindowBytes = 65535
	// maxBytesBeforeCutoff is how much a server may have queued ahead of a cut-off.
	maxBytesBeforeCutoff = 4 << 20
)

// stalledWatcher watches all locks, the busiest prefix, and accepts nothing for a while.
type stalledWatcher struct {
	shard  *fleetShard
	stream *driver.Stream
	// wasDeleted holds, for each lock, whether its last event was a delete. Puts and deletes must alternate.
	wasDeleted    map[int]bool
	revision      int64
	receivedBytes int
	isCutOff      bool
	isDone        bool
}

// stallStreams expects every stalled stream to end with its earlier events and an explicit cut-off.
func stallStreams(ctx context.Context, f *fleet) error {
	if f.run.Options.Client != driver.LeanClient {
		return errors.New("only the lean client can stall a stream")
	}
	watchers := make([][]*stalledWatcher, len(f.shards))
	f.visitShards(func(s *fleetShard) {
		var link *driver.Link
		for index := range s.getShareSize(baseStalledCount) {
			if index%f.WorkersPerHost == 0 {
				link = s.NewLinkWithWindow(s.getHost(index), stalledWindowBytes)
			}
			w := &stalledWatcher{shard: s, wasDeleted: map[int]bool{}}
			w.stream = link.OpenStream(driver.Watch, w)
			watchers[s.Index] = append(watchers[s.Index], w)
		}
	})
	if !clock.SleepUnlessDone(ctx, f.StallDuration) {
		return fmt.Errorf("the measurement ended within the stall duration of %v", f.StallDuration)
	}
	// The streams resume one per shard at a time, so that their backlog does not delay the other traffic.
	survivorCount := 0
	err := f.waitForScenario(ctx, "stalled streams", func(s *fleetShard) int {
		remaining := watchers[s.Index]
		for ; len(remaining) > 0 && remaining[0].isDone; remaining = remaining[1:] {
			if !remaining[0].isCutOff {
				survivorCount++
			}
		}
		if len(remaining) > 0 {
			remaining[0].stream.SetReceivePaused(false)
		}
		watchers[s.Index] = remaining
		return len(remaining)
	})
	if err == nil && survivorCount > 0 {
		err = fmt.Errorf("%d stalled streams were not cut off", survivorCount)
	}
	return err
}

func (w *stalledWatcher) HandleOpen(stream *driver.Stream) {
	clear(w.wasDeleted)
	w.revision = 0
	stream.SetReceivePaused(true)
	stream.Send(codec.AppendWatchCreate(nil, codec.NewPrefixRange(w.shard.fleet.lockKeys.Prefix), 0, 0))
}

func (w *stalledWatcher) HandleMessage(message []byte) {
	s := w.shard
	var response codec.WatchResponse
	if !s.CheckDecoding(response.Decode(message)) {
		return
	}
	var event codec.Event
	for events := response.Events; s.ReadEvent(&event, &events); {
		// The expiry of a lease may delete several locks in one revision.
		if event.ModRevision < w.revision {
			s.ReportViolation(report.WatchOrder, "stalled watch delivered revision %d after %d", event.ModRevision, w.revision)
		}
		lockIndex, _ := codec.ParseKey(event.Key, s.fleet.lockKeys.Prefix)
		if wasDeleted, isKnown := w.wasDeleted[lockIndex]; isKnown && wasDeleted == event.IsDelete {
			s.ReportViolation(report.WatchGap, "stalled watch delivered two events of one type for %q, the second at revision %d", event.Key, event.ModRevision)
		}
		w.revision, w.wasDeleted[lockIndex] = event.ModRevision, event.IsDelete
	}
	w.receivedBytes += len(message)
	if w.isCutOff = response.IsCanceled && response.CompactRevision > 0; w.isCutOff {
		s.AddCount(report.StalledCutoffs, 1)
	} else if response.IsCanceled {
		s.CountCancellation(&response)
	}
	if response.IsCanceled || w.receivedBytes > maxBytesBeforeCutoff {
		w.isDone = true
		w.stream.Close()
	}
}
