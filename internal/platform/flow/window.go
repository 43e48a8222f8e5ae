// Package flow keeps excess work from being sent, and shares a limit among clients. Time is an input. See journal/flow-control.md.
package flow

import (
	"math"
	"time"
)

// bytesPerCost is the size that counts as much as one more request.
const bytesPerCost = 1 << 10

// ComputeCost returns the cost of a request of byteCount bytes.
func ComputeCost(byteCount int) int { return 1 + byteCount/bytesPerCost }

const (
	// A sender with one request per client in flight tolerates a queueing delay of unitDelay. Its tolerance falls with the
	// delayExponent-th root of that ratio, to half at 64. So the heaviest senders on a bottleneck set its queue, and get equal windows.
	unitDelay     = 140 * time.Millisecond
	delayExponent = 6
	// The size is at least minWindowSize, and one for each maxClientsPerCredit clients.
	minWindowSize       = 2
	maxClientsPerCredit = 4
	// An unused window shrinks to idleWindowSize, so that all senders together cannot start a large burst.
	idleWindowSize = 64
	// If no request in a basePeriod came within maxQueueDelay of the base latency, then all windows have long been
	// at their minimum. The path itself has become slower, and the base follows it.
	basePeriod    = 500 * time.Millisecond
	maxQueueDelay = unitDelay * 3 / 2
)

// window bounds the cost of the unanswered requests by their latency, which reveals a queue anywhere on their
// path: in the network, in a further proxy, or in a replica's pollers, disk or apply. It changes once per round trip.
type window struct {
	size float64
	// usedSize is the least size that would have admitted the requests since roundStartTime.
	usedSize       int
	roundStartTime time.Duration
	// baseLatency is that of the path without a queue, and expectedLatency that of a request that starts now.
	baseLatency, expectedLatency      time.Duration
	periodStartTime, periodMinLatency time.Duration
}

// recordResponse adapts the size to the first answered request that started after the previous change.
func (w *window) recordResponse(now, startTime time.Duration, clientCount, inflightCost int) {
	if startTime < w.roundStartTime {
		return
	}
	latency := max(now-startTime, 1)
	w.updateBaseLatency(now, latency)
	usedSize := float64(w.usedSize)
	targetLatency := w.baseLatency + time.Duration(float64(unitDelay)*math.Pow(max(usedSize/float64(clientCount), 1.0/maxClientsPerCredit), -1.0/delayExponent))
	// The square root damps the loop, whose samples are one round trip old.
	if gain := math.Sqrt(float64(targetLatency) / float64(latency)); gain < 1 {
		w.size = min(w.size, usedSize) * max(gain, 0.5)
	} else {
		w.size = max(usedSize*min(gain, 2), min(w.size*gain, idleWindowSize), w.size*7/8)
	}
	w.size = max(w.size, minWindowSize, float64(clientCount)/maxClientsPerCredit)
	w.expectedLatency, w.roundStartTime, w.usedSize = min(latency, targetLatency), now, inflightCost
}

func (w *window) updateBaseLatency(now, latency time.Duration) {
	if w.baseLatency == 0 || latency < w.baseLatency {
		w.baseLatency = latency
	}
	if w.periodMinLatency = min(w.periodMinLatency, latency); now-w.periodStartTime < basePeriod {
		return
	}
	if w.periodMinLatency > w.baseLatency+maxQueueDelay {
		w.baseLatency = w.periodMinLatency - unitDelay
	}
	w.periodStartTime, w.periodMinLatency = now, latency
}
