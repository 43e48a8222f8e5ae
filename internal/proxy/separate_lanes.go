package proxy

import (
	"sync/atomic"
	"time"

	"quorate/internal/platform/budget"
)

// A separate read is slow from minSlowLatency on. If it is canceled by then, it counts as
// a slow response, so that the window also shrinks if all reads time out.
const minSlowLatency = 500 * time.Millisecond

// A response that needs minSlowTransferTime from its first byte shows a narrow link. The responses of an idle window
// would fill that for seconds, and a cancellation cannot remove them from the sockets (journal/separate-read-window.md).
const minSlowTransferTime = 40 * time.Millisecond

// separateLanes limit the reads that travel in calls of their own. Their channels are unused. A scan can
// hold its credit for seconds while the path has spare capacity, so the reads that need little time have a window of their own.
type separateLanes struct {
	prompt, slow *lane
	// wasPrompt reports for each bucket of clients whether its latest separate read of a range was not slow.
	wasPrompt [clientBucketCount]atomic.Bool
}

func (s *separateLanes) selectBucket(client budget.ClientPath) *atomic.Bool {
	const multiplier = 251
	var hash uint64
	for _, id := range client {
		hash = hash*multiplier + id
	}
	return &s.wasPrompt[hash%clientBucketCount]
}

func (s *separateLanes) selectLane(c *separateCall) *lane {
	if c.isPointRead || s.selectBucket(c.clientPath).Load() {
		return s.prompt
	}
	return s.slow
}

// recordTransfer follows the first chunk of a response, whose first byte arrived at startTime. Both lanes share the link.
func (s *separateLanes) recordTransfer(now, startTime time.Duration) {
	if now-startTime < minSlowTransferTime {
		return
	}
	for _, l := range [...]*lane{s.prompt, s.slow} {
		l.mutex.Lock()
		l.queue.LimitIdleWindow(now)
		l.mutex.Unlock()
	}
}

// recordResponse follows the whole response to c, its second chunk, or its cancellation after minSlowLatency.
func (s *separateLanes) recordResponse(c *separateCall, now time.Duration, responseBytes int) {
	if c.responseBytes = responseBytes; c.lane != nil && !c.isPointRead {
		s.selectBucket(c.clientPath).Store(now-c.attemptTime < minSlowLatency)
	}
}
