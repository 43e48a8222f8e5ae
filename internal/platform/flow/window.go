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
	unitDelay     = 80 * time.Millisecond
	delayExponent = 16
	// Lower bases count as minBaseLatency, because an error of a few milliseconds would double a sender's share.
	minBaseLatency = 40 * time.Millisecond
	// The size is at least minWindowSize, and one for every two clients.
	minWindowSize = 4
	// A window shrinks to maxHeadroom times its use, or to idleWindowSize, so that all senders together cannot start a large burst.
	idleWindowSize = 64
	maxHeadroom    = 6
	// maxOverloadGrowth is the limit per round while requests are refused.
	maxOverloadGrowth = 1.25
	// The usual rate fits in the window up to maxStallLatency. More would pass the limits of a replica at its peak.
	maxStallLatency = 200 * time.Millisecond
	// baseSmoothing is the number of rounds in which the base follows a lower latency.
	baseSmoothing = 4
)

// window bounds the cost of the unanswered requests by their latency, which reveals a queue anywhere on their
// path: in the network, in a further proxy, or in a replica's pollers, disk or apply. It changes once per round trip.
type window struct {
	// size is fullSize, except in a drain.
	size, fullSize float64
	// usedSize is the least size that would have admitted the requests since roundStartTime.
	usedSize, answeredCost, answeredCount int
	roundStartTime                        time.Duration
	// baseLatency is that of the path without a queue, previousLatency that of the
	// previous round, and expectedLatency that of a request that starts now.
	baseLatency, previousLatency, expectedLatency time.Duration
	drain                                         drain
	usualRate                                     usualRate
	// idleLimitEndTime is the end of the latest LimitIdleWindow, or 0 after it.
	idleLimitEndTime time.Duration
}

// getIdleSize returns the size that the window may have without being used.
func (w *window) getIdleSize() float64 {
	if w.idleLimitEndTime != 0 {
		return minWindowSize
	}
	return idleWindowSize
}

func (w *window) updateSize(now time.Duration, hasBacklog, isOverloaded bool) {
	if now >= w.idleLimitEndTime {
		w.idleLimitEndTime = 0
	}
	if isOverloaded || now >= w.usualRate.expiryTime {
		w.drain.startIfDue(now, w.previousLatency, w.getIdleSize(), hasBacklog)
	}
	w.size = w.drain.limitSize(now, w.fullSize)
}

func (w *window) recordResponse(now, startTime time.Duration, cost, clientCount int, hasExcess bool) {
	latency := max(now-startTime, 1)
	if w.baseLatency = cmp.Or(w.baseLatency, latency); w.drain.isActive() {
		baseLatency, isFinished := w.drain.recordResponse(startTime, latency)
		if !isFinished {
			return
		}
		w.baseLatency = cmp.Or(baseLatency, w.baseLatency)
	}
	if w.answeredCost, w.answeredCount = w.answeredCost+cost, w.answeredCount+1; startTime < w.roundStartTime {
		return
	}
	// A process that runs only now and then answers a few requests at once, so one fast response proves little.
	w.baseLatency -= max(w.baseLatency-latency, 0) / baseSmoothing
	w.drain.recordRound(now, w.baseLatency, max(latency, w.previousLatency))
	w.adaptSize(latency, clientCount, hasExcess)
	if !hasExcess {
		// The usual rate must fit until a drain has had the time to measure a slower path.
		w.fullSize = max(w.fullSize, w.usualRate.getCost(now-drainPeriod, min(2*latency, maxStallLatency)))
	}
	w.roundStartTime, w.usedSize, w.answeredCost, w.answeredCount, w.previousLatency = now, 1, 0, 0, latency
}

// adaptSize takes the latency of the first answered request that started after the previous change. One stall changes nothing.
func (w *window) adaptSize(latency time.Duration, clientCount int, hasExcess bool) {
	usedSize := float64(w.usedSize)
	targetDelay := time.Duration(float64(unitDelay) * math.Pow(usedSize/float64(clientCount), -1.0/delayExponent))
	targetLatency := max(w.baseLatency, minBaseLatency) + targetDelay
	if w.answeredCost > maxSmallCost*w.answeredCount {
		// Large requests stay in flight through a drain, so their base is higher, and already includes a queue.
		targetLatency = max(w.baseLatency, 2*minBaseLatency) + targetDelay/4
	}
	ratio := float64(targetLatency) / float64(latency)
	// The sample is a round trip old. The square root damps that loop, and the rate of the responses bounds the growth.
	maxSize := max(w.fullSize, w.getIdleSize(), 2*float64(w.answeredCost)*ratio)
	idleLatency := w.baseLatency + unitDelay/8
	if hasExcess && max(latency, w.previousLatency) >= idleLatency {
		// Any growth is used at once, and a saturated process answers some requests quickly by chance.
		maxSize = w.fullSize*maxOverloadGrowth + 1
	}
	switch {
	case ratio < 1 && w.previousLatency > targetLatency:
		// One round with few requests must not collapse the window.
		w.fullSize = max(min(w.fullSize, max(usedSize, w.fullSize/2))*min(math.Sqrt(ratio), 1.4*ratio), minWindowSize, float64(clientCount)/2)
	case ratio < 1:
	case usedSize < w.fullSize:
		// The current rate must fit until the latency reaches its target, so that a short stall leaves no backlog here.
		w.fullSize = max(usedSize*min(ratio, maxHeadroom), min(w.fullSize*ratio, w.getIdleSize()), w.fullSize*15/16)
	case latency < idleLatency:
		w.fullSize *= 2
	default:
		w.fullSize *= min(math.Sqrt(ratio), 2)
	}
	w.fullSize = min(w.fullSize, maxSize)
	w.expectedLatency = min(latency, targetLatency)
}
