package flow

import (
	"cmp"
	"time"
)

const (
	// A delay of minStandingDelay in all rounds of minStandingTime needs an explanation.
	minStandingDelay = unitDelay / 2
	minStandingTime  = 500 * time.Millisecond
	// Drains start at multiples of drainPeriod on the shared clock.
	drainPeriod = 4 * time.Second
	maxRampTime = drainPeriod / 8
	// A drain leaves 1/drainDivisor of the window, and so of the queue. Less would waste more of a path that is only slow.
	drainDivisor = 8
	// maxClockError is the difference between two senders' views of the shared clock.
	maxClockError = 50 * time.Millisecond
)

// drain measures the base latency, because latency alone cannot tell a queue from a path that has become slower.
// All senders that see a standing delay shrink their windows at the same time. One alone would measure the others' queue,
// then add to it, and so drive the latency up without bound.
type drain struct {
	// clockOffset converts a time to the shared clock.
	clockOffset time.Duration
	// standingTime is the start of the rounds with minStandingDelay, or 0.
	standingTime, lowestBase time.Duration
	// A sender whose base is raised joins every drain, in case that base includes a queue.
	isStanding, isBaseRaised bool

	// The window shrinks from startTime for rampTime, so that light clients are still served. endTime is 0 between drains.
	startTime, rampTime, endTime time.Duration
	minSize                      float64
	// The sum covers the requests that started once the queue had shrunk. The least would hide the stalls of a busy machine.
	latencySum    time.Duration
	responseCount int64
}

func (d *drain) isActive() bool { return d.endTime != 0 }

func (d *drain) recordRound(now, baseLatency, latency time.Duration) {
	if d.standingTime = cmp.Or(d.standingTime, now); latency < baseLatency+minStandingDelay {
		d.standingTime = 0
	}
	d.lowestBase = min(cmp.Or(d.lowestBase, baseLatency), baseLatency)
	d.isStanding, d.isBaseRaised = d.standingTime != 0 && now-d.standingTime >= minStandingTime, baseLatency > d.lowestBase+minStandingDelay
}

// startIfDue lets a sender without a backlog keep its idle window, because it is not the cause of the queue.
func (d *drain) startIfDue(now, latency time.Duration, idleSize float64, hasBacklog bool) {
	if d.isActive() || (!d.isStanding && (!d.isBaseRaised || !hasBacklog)) {
		return
	}
	phase := (now + d.clockOffset) % drainPeriod
	if phase > min(latency+2*maxClockError, drainPeriod/4) || now-d.startTime < drainPeriod/2 {
		return
	}
	// After the ramp, the requests in flight need one more latency.
	d.startTime, d.rampTime, d.latencySum, d.responseCount, d.minSize = now-phase, min(latency/2, maxRampTime)+1, 0, 0, idleSize
	if d.endTime = d.startTime + 3*d.rampTime + 2*maxClockError; hasBacklog {
		d.minSize = minWindowSize / 2
	}
}

func (d *drain) limitSize(now time.Duration, size float64) float64 {
	if now >= d.endTime {
		return size
	}
	return min(size, max(size*(1-float64(now-d.startTime)/float64(d.rampTime)), size/drainDivisor, d.minSize))
}

// recordResponse finishes the drain with the first request that started after the queue had filled again.
func (d *drain) recordResponse(startTime, latency time.Duration) (baseLatency time.Duration, isFinished bool) {
	if startTime >= d.startTime+2*d.rampTime && (startTime < d.endTime || d.responseCount == 0) {
		d.latencySum, d.responseCount = d.latencySum+latency, d.responseCount+1
	}
	if isFinished = startTime >= d.endTime+2*maxClockError; isFinished {
		d.endTime = 0
	}
	return d.latencySum / time.Duration(max(d.responseCount, 1)), isFinished
}
