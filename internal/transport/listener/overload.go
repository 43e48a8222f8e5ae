package listener

import (
	"context"
	"time"

	"quorate/internal/platform/clock"
)

const (
	overloadSampleInterval = 500 * time.Millisecond
	// minWaitingClientCount keeps a few clients that send too much, or a pause of a small cluster, from counting as overload.
	minWaitingClientCount = 16
)

// DetectOverload calls reportOverload periodically while renewals may be waiting unread, until ctx ends. That is so
// while many connections wait for a poller or a handshake, or while hasBacklog, which may be nil, is true. A single
// sample does not count, because the queue after a pause or a failover drains at once.
func (s *Server) DetectOverload(ctx context.Context, hasBacklog func() bool, reportOverload func()) {
	hadWaiters := false
	for clock.SleepUnlessDone(ctx, overloadSampleInterval) {
		waitingCount := s.options.Pollers.TakeDelayedSocketCount() + s.handshakes.countWaiters()
		hasWaiters := waitingCount >= minWaitingClientCount || (hasBacklog != nil && hasBacklog())
		if hasWaiters && hadWaiters {
			reportOverload()
		}
		hadWaiters = hasWaiters
	}
}

// countWaiters returns the number of handshakes that wait for a core.
func (q *handshakeQueue) countWaiters() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.newWaiters.Len() + q.startedWaiters.Len()
}
