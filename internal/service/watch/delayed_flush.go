package watch

import (
	"time"

	"quorate/internal/transport/rpc"
)

const (
	// maxDelayedBytes excludes responses whose cost is mostly bytes, not the system call.
	maxDelayedBytes = 1 << 10
	// sendsPerDelayedBatch and delayedSendCost bound the socket writes of one turn.
	sendsPerDelayedBatch = 32
	delayedSendCost      = 4
	flushDelayPerWatcher = 2 * time.Microsecond
)

// delayedFlusher postpones the socket write of small live responses under load. Most of them then
// leave in a write that their connection makes anyway, for another response, and cost no packet of their own.
type delayedFlusher struct {
	// flushDelay is 0 while nothing is postponed.
	flushDelay     time.Duration
	delayedBatches queue[*delayedBatch]
	freeBatches    []*delayedBatch
}

type delayedBatch struct {
	rpc.Batch
	flushTime time.Duration
	sendCount int
}

// selectLiveBatch returns the batch for one response of d. A fan-out of several turns is flushed after
// about the last of them, because each turn would otherwise write most of the group's connections.
func (s *shard) selectLiveBatch(d *delivery) *rpc.Batch {
	delay := s.flushDelay
	if watcherCount := len(d.group.liveWatchers); watcherCount > s.limits.TurnCost {
		delay = max(delay, min(time.Duration(watcherCount)*flushDelayPerWatcher, maxFlushDelay))
	}
	if delay == 0 || len(d.events) > maxDelayedBytes {
		return s.batch
	}
	if count := len(s.delayedBatches); count == 0 || s.delayedBatches[count-1].sendCount == sendsPerDelayedBatch {
		if len(s.freeBatches) == 0 {
			s.freeBatches = append(s.freeBatches, &delayedBatch{Batch: rpc.Batch{IsDelayed: true}})
		}
		added := s.freeBatches[len(s.freeBatches)-1]
		s.freeBatches, added.flushTime, added.sendCount = s.freeBatches[:len(s.freeBatches)-1], s.now+delay, 0
		s.delayedBatches.pushBack(added)
	}
	last := s.delayedBatches[len(s.delayedBatches)-1]
	last.sendCount++
	return &last.Batch
}

// flushDelayedBatches flushes batches that are due by dueTime, for at most maxCost, and returns when the next one is due, or 0.
func (f *delayedFlusher) flushDelayedBatches(dueTime time.Duration, maxCost int) (nextTime time.Duration) {
	for len(f.delayedBatches) > 0 {
		if nextTime = f.delayedBatches[0].flushTime; nextTime > dueTime || maxCost <= 0 {
			return nextTime
		}
		due := f.delayedBatches.popFront()
		due.Flush()
		f.freeBatches, maxCost = append(f.freeBatches, due), maxCost-due.sendCount*delayedSendCost
	}
	return 0
}
