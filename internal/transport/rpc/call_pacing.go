package rpc

import (
	"math/rand/v2"
	"time"

	"quorate/internal/transport/reactor"
)

// Many connections congest a link even at minCallWindow, and calls that expire in the client's queue pass any open window at the offered rate.
// So a congested connection makes its calls in rounds, between which its callWindow is closed (journal/link-congestion.md).
const (
	// A round admits the calls of pacingRoundDuration, and its pause ends within maxPacingPause.
	pacingRoundDuration = 500 * time.Millisecond
	maxPacingPause      = 3 * time.Second
	// Pacing starts at the mean rate of about callRateMemory, most of which the link has carried.
	callRateMemory = 10 * time.Second
	// Without a surge the link has lost capacity, so that rate is divided by initialRateDivisor.
	initialRateDivisor = 4
	// Rates are in calls per second. rateGrowthPerSecond makes those of the connections converge.
	minCallRate, rateGrowthPerSecond, rateReductionFactor = 0.5, 0.4, 0.6
	// The growth per round rises with the time since the last reduction. After fullGrowthDelay the rate doubles.
	fullGrowthDelay = 10 * time.Second
	// It also doubles at the start, unless the congestion lasts confirmationDelay. A second wave would drop the retransmissions that have backed off.
	confirmationDelay = 1500 * time.Millisecond
)

// callPacer belongs to a callWindow.
type callPacer struct {
	// rate is 0 without pacing.
	rate float64
	// The window of the current round was announced at openTime, and acknowledged at roundStartTime.
	openTime, roundStartTime, reductionTime time.Duration
	// minRoundTripTime counts from the start of pacing, so a delay that does not fall with the rate is no queue.
	minRoundTripTime time.Duration
	// hadQueue means that the start of the round met a queue.
	hadQueue bool
	// hadBacklog means that the first probe took over confirmationDelay. A constant, shorter delay is then a full queue.
	hadBacklog bool
	// isConfirmed means that the congestion has outlasted a pause of confirmationDelay.
	isConfirmed bool
	// Until exemptionEndTime, the connection has shown that it does not share the congestion.
	exemptionEndTime time.Duration
}

// meanRate is a moving average of the calls per second.
type meanRate struct {
	rate         float64
	lastCallTime time.Duration
}

func (m *meanRate) countCall(now time.Duration) {
	m.rate, m.lastCallTime = (m.rate*float64(callRateMemory)+float64(time.Second))/float64(callRateMemory+now-m.lastCallTime), now
}

// hasDrainedLink reports whether the delay has fallen to the base since pacing started, so that the path has not become longer.
func (w *callWindow) hasDrainedLink() bool {
	return w.pacer.rate != 0 && w.pacer.minRoundTripTime-w.baseRoundTripTime < minQueueingDelay
}

// detectLongerPath reports whether a paced probe repeats the long delay of an earlier one. It precedes the update of minRoundTripTime.
func (w *callWindow) detectLongerPath(now, roundTripTime time.Duration) bool {
	p := &w.pacer
	if p.minRoundTripTime == reactor.NoDeadline {
		p.hadBacklog = now-p.roundStartTime > confirmationDelay
		return false
	}
	return !p.hadBacklog && p.minRoundTripTime-w.baseRoundTripTime >= minRaisedDelay && roundTripTime <= maxBaseRoundTripTime+targetRoundTripTime &&
		(roundTripTime-p.minRoundTripTime).Abs() < minQueueingDelay
}

// startPacingLocked closes the window at once, because a later frame may wait for a retransmission.
func (c *connection) startPacingLocked(flushQueue *FlushQueue) {
	if w := &c.callWindow; w.pacer.rate == 0 && c.socket.CarriesRenewals && !w.isProbeOnly {
		now, rate := c.socket.GetPollTime(), w.meanRate.rate
		if !c.getLink().load.isSurging(now) {
			rate /= initialRateDivisor
		}
		w.pacer = callPacer{rate: max(rate, minCallRate), roundStartTime: now, minRoundTripTime: reactor.NoDeadline}
		w.size, w.callCount = minCallWindow, minCallWindow
		c.endPacedRoundLocked(flushQueue)
	}
}

func (c *connection) exemptFromPacingLocked(flushQueue *FlushQueue) {
	w := &c.callWindow
	wasPaced := w.pacer.rate != 0
	if w.pacer = (callPacer{exemptionEndTime: c.socket.GetPollTime() + maxPauseDuration}); wasPaced {
		w.size = 0
		c.sendWindowProbeLocked(flushQueue)
	}
}

// endPacedRoundLocked closes the window with a frame that is also a probe.
func (c *connection) endPacedRoundLocked(flushQueue *FlushQueue) {
	if w := &c.callWindow; !w.isClosed {
		w.probeTime = c.socket.GetPollTime()
		c.closeCallWindowLocked(flushQueue)
		w.dueTime = w.probeTime + w.baseRoundTripTime + maxRoundTripTime
		c.socket.ScheduleTimer(w.dueTime)
	}
}

// handlePacedAckLocked follows the acknowledgment of all frames of a paced window.
func (c *connection) handlePacedAckLocked(flushQueue *FlushQueue, roundTripTime time.Duration) {
	w, p, now := &c.callWindow, &c.callWindow.pacer, c.socket.GetPollTime()
	isFirst := p.minRoundTripTime == reactor.NoDeadline
	isUnaffected := isFirst && !c.linkState.hasHeavyLoss() && (roundTripTime-w.baseRoundTripTime < minQueueingDelay || !c.linkState.isImpaired())
	if w.detectLongerPath(now, roundTripTime) {
		c.adoptLongerPathLocked(flushQueue, roundTripTime)
		return
	}
	if isUnaffected {
		c.exemptFromPacingLocked(flushQueue)
		return
	}
	p.minRoundTripTime = min(p.minRoundTripTime, max(roundTripTime, w.baseRoundTripTime))
	if p.openTime == 0 && roundTripTime == p.minRoundTripTime && roundTripTime-w.baseRoundTripTime >= minRaisedDelay {
		// A further probe shows whether the closed windows shorten the delay.
		w.probeTime, w.dueTime = now, 0
		c.sendStreamLimitLocked(flushQueue, 0)
		return
	}
	hasQueue := roundTripTime-p.minRoundTripTime >= minQueueingDelay && w.hasDrainedLink() && (p.isConfirmed || c.linkState.isImpaired()) &&
		c.getLink().congestionTime.isAfter(now-congestionMemory)
	if w.isClosed {
		// The jitter spreads the rounds of the connections.
		roundSeconds := min(float64(w.callCount)/p.rate, maxPacingPause.Seconds()) * (1 - rand.Float64()/2)
		w.dueTime = max(p.roundStartTime+time.Duration(roundSeconds*float64(time.Second)), now)
		c.adjustCallRate(hasQueue)
	} else {
		p.roundStartTime, p.hadQueue, w.dueTime = now, hasQueue, now+minLimitDuration
	}
	c.socket.ScheduleTimer(w.dueTime)
}

// adjustCallRate follows a round. Pacing ends minLimitDuration after the last one that met a queue or used half of the rate.
func (c *connection) adjustCallRate(hasQueue bool) {
	w, p, now := &c.callWindow, &c.callWindow.pacer, c.socket.GetPollTime()
	switch {
	case p.openTime == 0:
	case c.isCongestedSince(p.openTime) || (hasQueue && p.hadQueue):
		p.rate, p.reductionTime = max(p.rate*rateReductionFactor, minCallRate), now
	case hasQueue:
	case 2*float64(w.callCount) < p.rate*(w.probeTime-max(p.roundStartTime, p.openTime)).Seconds() && (p.roundStartTime > p.openTime || w.size > minBusyCallCount):
		// A small window whose announcement was overdue says nothing about the demand.
		return
	default:
		growth := 1.0
		if p.reductionTime != 0 {
			growth = min((now-p.reductionTime).Seconds()/fullGrowthDelay.Seconds(), 1)
		}
		p.rate = p.rate*(1+growth*growth) + rateGrowthPerSecond*min(w.dueTime-p.openTime, maxPacingPause).Seconds()
	}
	for l := c.getLink(); l != nil; l = l.wider {
		if l.hasRecentCongestion(now) {
			l.pacingTime.recordEvent(now)
		}
	}
	w.slowTime = w.dueTime
	w.size = min(max(int(p.rate*max(pacingRoundDuration, 2*w.baseRoundTripTime).Seconds()), minCallWindow), c.server.maxStreamCount)
}

// extendPause reports whether a paced window remains closed until the backlog of all connections has drained.
func (c *connection) extendPause() bool {
	w, now := &c.callWindow, c.socket.GetPollTime()
	p, congestionTime := &w.pacer, &c.getLink().congestionTime
	if p.rate == 0 || !w.isClosed {
		return false
	}
	if congestionTime.isAfter(p.roundStartTime + confirmationDelay) {
		p.isConfirmed, p.reductionTime = true, now
	}
	if now >= p.roundStartTime+maxPacingPause || !congestionTime.isAfter(now-maxPauseDuration) {
		return false
	}
	w.dueTime = now + rand.N(maxPauseDuration)
	w.slowTime = w.dueTime
	return true
}
