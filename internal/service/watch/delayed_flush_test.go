package watch

import (
	"testing"
	"time"
)

func TestDueWritesGetBudgetByTheirLateness(t *testing.T) {
	const queueCount = 100
	s := &shard{now: time.Hour, quantumCost: 16 << 10}
	maxCount := s.getDeliveryCost()/(sendsPerDelayedQueue*delayedSendCost) + 1
	for lateness, expectedCount := range map[time.Duration]int{-1: 0, 0: 1, maxFlushLateness / 2: maxCount/2 + 1, time.Minute: maxCount} {
		s.delayedFlusher = delayedFlusher{}
		for range queueCount {
			s.delayedQueues.pushBack(&delayedQueue{flushTime: s.now - lateness, sendCount: sendsPerDelayedQueue})
		}
		if s.flushDelayedQueues(s.now, s.getFlushCost()); len(s.freeQueues) != expectedCount {
			t.Errorf("%d queues were flushed at a lateness of %v, expected %d", len(s.freeQueues), lateness, expectedCount)
		}
	}
}
