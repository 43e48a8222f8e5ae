package rpc

import "time"

// The limits drain a queue that the connections cause, so a delay that stays constant under them belongs to the path (journal/raised-latency-stalls-calls.md).
const (
	// The base rises once all probes of minRaisedDuration have exceeded it, and minRaisedCount of them are close to their minimum.
	minRaisedDuration = 4 * time.Second
	minRaisedCount    = 4
	// A smaller delay stalls nothing, and may be the queue that the limits tolerate.
	minRaisedDelay = targetRoundTripTime * 3 / 4
	// maxRaisedBase bounds the error if a queue is taken for the path.
	maxRaisedBase = 2 * maxBaseRoundTripTime
)

// raisedDelay describes the consecutive probes that have exceeded the base by minRaisedDelay.
type raisedDelay struct {
	startTime, minRoundTripTime time.Duration
	// closeCount of them were close to minRoundTripTime, the last at closeTime.
	closeCount int
	closeTime  time.Duration
}

// recordRoundTrip adjusts the base to a probe that has waited for inputDelay in this process.
func (w *callWindow) recordRoundTrip(now, roundTripTime, inputDelay time.Duration) {
	w.baseRoundTripTime = min(w.baseRoundTripTime, roundTripTime)
	r, pathTime := &w.raisedDelay, roundTripTime-inputDelay
	switch {
	case pathTime < w.baseRoundTripTime+minRaisedDelay:
		*r = raisedDelay{}
		return
	case r.closeCount == 0 || now-r.closeTime > minRaisedDuration:
		*r = raisedDelay{startTime: now, minRoundTripTime: pathTime, closeCount: 1, closeTime: now}
	case pathTime <= r.minRoundTripTime-minQueueingDelay:
		r.minRoundTripTime, r.closeCount, r.closeTime = pathTime, 1, now
	case pathTime < r.minRoundTripTime+minQueueingDelay:
		r.minRoundTripTime, r.closeCount, r.closeTime = min(r.minRoundTripTime, pathTime), r.closeCount+1, now
	}
	if r.closeCount >= minRaisedCount && now-r.startTime >= minRaisedDuration {
		w.baseRoundTripTime, *r = min(r.minRoundTripTime, maxRaisedBase), raisedDelay{}
	}
}
