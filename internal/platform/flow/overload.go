package flow

import (
	"cmp"
	"time"
)

const (
	// detectionPeriod exceeds the time between the responses of a saturated upstream.
	detectionPeriod = 200 * time.Millisecond
	// What arrives during minOutage or more without a response is no excess.
	minOutage = 500 * time.Millisecond
	// A queue may grow for gracePeriod without a refusal, because a slow upstream or leader is replaced within that time.
	gracePeriod = 1400 * time.Millisecond
)

// overloadDetector recognizes that more arrives than is served. A long queue alone is no overload: that after an
// outage shrinks, and that of clients which wait for their responses is constant.
type overloadDetector struct {
	responseTime, refusalTime, periodStartTime time.Duration
	arrivedCost, servedCost                    int
	// excessCost is a decaying and limited sum of what arrived and was not served, so one burst is forgotten within gracePeriod.
	excessCost int
	// growthStartTime is when excessCost became significant, or 0 if it is not.
	growthStartTime time.Duration
}

func (d *overloadDetector) recordResponse(now time.Duration, cost int) {
	if now-d.responseTime > minOutage {
		*d = overloadDetector{periodStartTime: now}
	}
	d.responseTime = now
	if d.servedCost += cost; now-d.periodStartTime < detectionPeriod {
		return
	}
	d.excessCost = min(max(d.excessCost*3/4+d.arrivedCost-d.servedCost, 0), d.servedCost)
	if d.excessCost > d.servedCost/4 || (d.isOverloaded() && now-d.refusalTime < gracePeriod) {
		d.growthStartTime = cmp.Or(d.growthStartTime, d.periodStartTime)
	} else {
		d.growthStartTime = 0
	}
	d.periodStartTime, d.arrivedCost, d.servedCost = now, 0, 0
}

func (d *overloadDetector) isGrowing() bool {
	return d.growthStartTime != 0 && d.periodStartTime-d.growthStartTime >= 2*detectionPeriod
}

func (d *overloadDetector) isOverloaded() bool {
	return d.growthStartTime != 0 && d.periodStartTime-d.growthStartTime >= gracePeriod
}
