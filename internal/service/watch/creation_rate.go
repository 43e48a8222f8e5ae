package watch

import (
	"time"

	"quorate/internal/transport/rpc"
)

// A collection takes time in proportion to the watches of the process. Creations that allocate faster than it
// advances make the pollers mark for tens of milliseconds, so their rate falls as that count grows (journal/watch-memory.md).
const (
	// A creation takes a nanosecond for each watchesPerNanosecond of the process: 20 µs at the limit, and less than its CPU time below 400,000.
	watchesPerNanosecond = 100
	// The first creationsPerReservation watches of a stream never wait, nor do the subscriptions of a feed, which carries other clients' requests.
	creationsPerReservation = 16
	creationBurstTime       = 2 * time.Millisecond
)

// reserveCreations returns the delay after which a stream may prepare creationsPerReservation more create requests.
func (l *watchLimiter) reserveCreations(now time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.creationTime = max(l.creationTime, now) + time.Duration(creationsPerReservation*l.totalCount/watchesPerNanosecond)
	return l.creationTime - creationBurstTime - now
}

// admitCreation reports whether s may prepare a create request. If not, answerRequests follows when it may.
func (s *stream) admitCreation() bool {
	if s.isRateLimited {
		return false
	}
	if s.feed != nil {
		return true
	}
	if s.creationCount = (s.creationCount + 1) % creationsPerReservation; s.creationCount != 0 {
		return true
	}
	if delay := s.shard.hub.limiter.reserveCreations(s.shard.now); delay > 0 {
		s.isRateLimited = true
		s.shard.executor.PostTaskAfter(delay, rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
			s.postTask(flushQueue, func() {
				s.isRateLimited = false
				s.answerRequests()
			})
		}))
	}
	return true
}
