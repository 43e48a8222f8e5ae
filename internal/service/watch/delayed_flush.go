package watch

import (
	"time"

	"quorate/internal/transport/rpc"
)

const (
	// maxDelayedBytes excludes responses whose cost is mostly bytes, not the system call.
	maxDelayedBytes = 1 << 10
	// sendsPerDelayedQueue and delayedSendCost bound the socket writes of one quantum.
	sendsPerDelayedQueue = 32
	delayedSendCost      = 4
	flushDelayPerWatcher = 2 * time.Microsecond
	// From maxFlushLateness on, the due writes get a quantum's whole budget.
	maxFlushLateness = 200 * time.Millisecond
)

// delayedFlusher postpones the socket write of small live responses under load. Most of them then
// leave in a write that their connection makes anyway, for another response, and cost no packet of their own.
type delayedFlusher struct {
	// flushDelay is 0 while nothing is postponed.
	flushDelay    time.Duration
	delayedQueues queue[*delayedQueue]
	freeQueues    []*delayedQueue
}

type delayedQueue struct {
	rpc.FlushQueue
	flushTime time.Duration
	sendCount int
}

// selectLiveQueue returns the flush queue for one response of d. A fan-out of several quanta is flushed after
// about the last of them, because each quantum would otherwise write most of the group's connections.
func (s *shard) selectLiveQueue(d *delivery) *rpc.FlushQueue {
	delay := s.flushDelay
	if watcherCount := len(d.group.liveWatchers); watcherCount > s.limits.QuantumCost {
		delay = max(delay, min(time.Duration(watcherCount)*flushDelayPerWatcher, maxFlushDelay))
	}
	if d.hasGrant || len(d.events) > maxDelayedBytes {
		return s.flushQueue
	}
	return s.selectDelayedQueue(delay)
}

func (s *shard) selectDelayedQueue(delay time.Duration) *rpc.FlushQueue {
	if delay == 0 {
		return s.flushQueue
	}
	if count := len(s.delayedQueues); count == 0 || s.delayedQueues[count-1].sendCount == sendsPerDelayedQueue {
		if len(s.freeQueues) == 0 {
			s.freeQueues = append(s.freeQueues, &delayedQueue{FlushQueue: rpc.FlushQueue{IsDelayed: true}})
		}
		added := s.freeQueues[len(s.freeQueues)-1]
		s.freeQueues, added.flushTime, added.sendCount = s.freeQueues[:len(s.freeQueues)-1], s.now+delay, 0
		s.delayedQueues.pushBack(added)
	}
	last := s.delayedQueues[len(s.delayedQueues)-1]
	last.sendCount++
	return &last.FlushQueue
}

// getFlushCost returns the quantum's budget for due socket writes, which grows with their lateness. On a saturated poller
// they therefore wait behind requests, and more of them leave with a response (journal/poller-scheduling.md).
func (s *shard) getFlushCost() int {
	if len(s.delayedQueues) == 0 {
		return s.getDeliveryCost()
	}
	lateness := min(max(s.now-s.delayedQueues[0].flushTime, 0), maxFlushLateness)
	return 1 + int(time.Duration(s.getDeliveryCost())*lateness/maxFlushLateness)
}

// flushDelayedQueues flushes queues that are due by dueTime, for at most maxCost, and returns when the next one is due, or 0.
func (f *delayedFlusher) flushDelayedQueues(dueTime time.Duration, maxCost int) (nextTime time.Duration) {
	for len(f.delayedQueues) > 0 {
		if nextTime = f.delayedQueues[0].flushTime; nextTime > dueTime || maxCost <= 0 {
			return nextTime
		}
		due := f.delayedQueues.popFront()
		due.Flush()
		f.freeQueues, maxCost = append(f.freeQueues, due), maxCost-due.sendCount*delayedSendCost
	}
	return 0
}
