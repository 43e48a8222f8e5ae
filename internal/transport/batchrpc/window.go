package batchrpc

import "time"

const (
	// minWindow requests of a stream may always be unanswered.
	minWindow = 512
	// stallTimeout without a response, as during an election, makes further requests wait in the Channel.
	stallTimeout = 100 * time.Millisecond
	// targetQueueDelay is the time that requests wait in the upstream while a backlog is released.
	targetQueueDelay = 40 * time.Millisecond
	// maxRecoveryTime ends that. A longer backlog is overload, for which the upstream selects the calls to refuse.
	maxRecoveryTime = 3 * time.Second
	// handoverTimeout bounds the wait of a backlog for the unanswered writes of the previous stream.
	handoverTimeout = 250 * time.Millisecond
)

// window limits the unanswered requests of a stream while its Channel has a backlog. The requests that all proxies
// accept during an election exceed a replica's queue limits, so each releases its own at the rate of the responses.
type window struct {
	unansweredCount int
	// progressTime is that of the last response, or of the first request after all were answered.
	progressTime time.Duration
	// A period lasts minLatency + targetQueueDelay. previousCount responses arrived in the previous one.
	minLatency, periodStartTime  time.Duration
	previousCount, responseCount int
}

func (w *window) recordRequest(now time.Duration) {
	if w.unansweredCount++; w.unansweredCount == 1 {
		w.progressTime = now
	}
}

func (w *window) recordLatency(latency time.Duration) {
	if w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
}

func (w *window) recordResponses(now time.Duration, count int) {
	if now-w.periodStartTime >= w.minLatency+targetQueueDelay {
		w.periodStartTime, w.previousCount, w.responseCount = now, w.responseCount, 0
	}
	w.progressTime, w.unansweredCount, w.responseCount = now, w.unansweredCount-count, w.responseCount+count
}

func (w *window) isFull() bool {
	return w.unansweredCount >= max(minWindow, w.previousCount, w.responseCount)
}

// isStalled also holds before the first response, because a new stream receives the requests of a failed one at once.
func (w *window) isStalled(now time.Duration) bool {
	return w.isFull() && (w.minLatency == 0 || now-w.progressTime >= stallTimeout)
}
