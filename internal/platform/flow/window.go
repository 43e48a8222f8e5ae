// Package flow keeps excess work from being sent, and shares a limit among clients. Time is an input. See journal/flow-control.md.
package flow

import (
	"cmp"
	"math"
	"time"
)

// bytesPerCost is the size that counts as much as one more request.
const bytesPerCost = 1 << 10

// ComputeCost returns the cost of a request of byteCount bytes.
func ComputeCost(byteCount int) int { return 1 + byteCount/bytesPerCost }

const (
	// A sender with one request per client in flight tolerates a queueing delay of unitDelay. Its tolerance falls with the
	// delayExponent-th root of that ratio, to 70% at 256. So the heaviest senders on a bottleneck set its queue, and get equal windows.
	unitDelay     = 130 * time.Millisecond
	delayExponent = 16
	// The size is at least minWindowSize, and one for every two clients.
	minWindowSize = 4
	// A window shrinks to maxHeadroom times its use, or to idleWindowSize, so that all senders together cannot start a large burst.
	idleWindowSize = 64
	maxHeadroom    = 6

	// Latency alone cannot tell a queue from a path that has become slower. So all senders that have seen minStandingDelay for
	// minStandingTime empty the queue together, in the first drainTime of each drainPeriod of a shared clock. What remains is the base latency.
	minStandingDelay = unitDelay / 2
	minStandingTime  = time.Second
	drainPeriod      = 3 * time.Second
	drainTime        = 300 * time.Millisecond
	// The window shrinks during drainRampTime, so that light clients are still served. It ends at drainFactor times
	// the bandwidth-delay product, so that a base latency that is too high also falls.
	drainRampTime = 150 * time.Millisecond
	drainFactor   = 0.5
	// maxClockError is how much earlier another sender may end its drain.
	maxClockError = 50 * time.Millisecond
	// baseSmoothing is the number of rounds in which the base follows a lower latency.
	baseSmoothing = 4
	// For refillTime afterwards, a low latency is no reason to grow.
	refillTime = 200 * time.Millisecond
)

// window bounds the cost of the unanswered requests by their latency, which reveals a queue anywhere on their
// path: in the network, in a further proxy, or in a replica's pollers, disk or apply. It changes once per round trip.
type window struct {
	// size is fullSize, except in a drain.
	size, fullSize float64
	// usedSize is the least size that would have admitted the requests since roundStartTime.
	usedSize, answeredCost int
	roundStartTime         time.Duration
	// baseLatency is that of the path without a queue, and expectedLatency that of a request that starts now.
	baseLatency, expectedLatency time.Duration
	// previousLatency is that of the previous round.
	previousLatency time.Duration
	// standingTime is the start of the rounds with minStandingDelay, or 0.
	standingTime time.Duration
	// clockOffset converts a time to the shared clock.
	clockOffset time.Duration
	// drainStartTime is 0 unless the requests of a drain are being answered. drainLatency is their least latency.
	drainStartTime, drainLatency time.Duration
	minDrainSize                 float64
}

// updateSize starts and follows a drain. A sender without a backlog keeps its idle window, because it is not the cause of the queue.
func (w *window) updateSize(now time.Duration, hasBacklog bool) {
	if w.drainStartTime == 0 && w.standingTime != 0 && w.roundStartTime-w.standingTime >= minStandingTime {
		if phase := (now + w.clockOffset) % drainPeriod; phase < drainRampTime {
			w.drainStartTime, w.drainLatency = now-phase, math.MaxInt64
			w.minDrainSize = max(w.fullSize*drainFactor*float64(w.baseLatency)/float64(w.expectedLatency), minWindowSize/2)
			if !hasBacklog {
				w.minDrainSize = max(w.minDrainSize, min(w.fullSize, idleWindowSize))
			}
		}
	}
	if w.size = w.fullSize; w.drainStartTime != 0 && now < w.drainStartTime+drainTime {
		w.size = max(w.fullSize*(1-float64(now-w.drainStartTime)/float64(drainRampTime)), w.minDrainSize)
	}
}

func (w *window) recordResponse(now, startTime time.Duration, cost, clientCount int) {
	latency := max(now-startTime, 1)
	w.answeredCost += cost
	w.baseLatency = cmp.Or(w.baseLatency, latency)
	if w.drainStartTime != 0 {
		// The last request that started in the drain met the least queue.
		if startTime < w.drainStartTime+drainTime-maxClockError {
			w.drainLatency = latency
		}
		if startTime < w.drainStartTime+drainTime+refillTime {
			return
		}
		// The limit on the increase bounds the effect of a stall during the drain.
		w.baseLatency, w.drainStartTime = min(w.drainLatency, latency, w.baseLatency+drainTime), 0
	}
	if startTime < w.roundStartTime {
		return
	}
	// A process that runs only now and then answers a few requests at once, so one fast response proves little.
	w.baseLatency -= max(w.baseLatency-latency, 0) / baseSmoothing
	if w.standingTime = cmp.Or(w.standingTime, now); max(latency, w.previousLatency) < w.baseLatency+minStandingDelay {
		w.standingTime = 0
	}
	w.adaptSize(latency, clientCount)
	w.answeredCost = 0
	w.roundStartTime, w.usedSize, w.previousLatency = now, 1, latency
}

// adaptSize takes the latency of the first answered request that started after the previous change. One stall changes nothing.
func (w *window) adaptSize(latency time.Duration, clientCount int) {
	usedSize := float64(w.usedSize)
	targetDelay := time.Duration(float64(unitDelay) * math.Pow(usedSize/float64(clientCount), -1.0/delayExponent))
	ratio := float64(w.baseLatency+targetDelay) / float64(latency)
	// The sample is a round trip old. The square root damps that loop, and the rate of the responses bounds the growth.
	maxSize := max(w.fullSize, idleWindowSize, 2*float64(w.answeredCost)*ratio)
	switch {
	case ratio < 1 && w.previousLatency > w.baseLatency+targetDelay:
		w.fullSize = max(min(w.fullSize, usedSize)*min(math.Sqrt(ratio), 1.4*ratio), minWindowSize, float64(clientCount)/2)
	case ratio < 1:
	case usedSize < w.fullSize:
		// The current rate must fit until the latency reaches its target, so that a short stall leaves no backlog here.
		w.fullSize = max(usedSize*min(ratio, maxHeadroom), min(w.fullSize*ratio, idleWindowSize), w.fullSize*15/16)
	case latency < w.baseLatency+targetDelay/8:
		w.fullSize *= 2
	default:
		w.fullSize *= min(math.Sqrt(ratio), 2)
	}
	w.fullSize = min(w.fullSize, maxSize)
	w.expectedLatency = min(latency, w.baseLatency+targetDelay)
}
