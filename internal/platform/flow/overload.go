package flow

import "time"

const (
	// detectionPeriod exceeds the time between the responses of a saturated upstream.
	detectionPeriod = 200 * time.Millisecond
	// A queue may grow for gracePeriod without a refusal, because a slow upstream or leader is replaced within that time.
	gracePeriod = 1400 * time.Millisecond
)

// overloadDetector recognizes that more arrives than is served. A long queue alone is no overload: that after an
// outage shrinks, and that of clients which wait for their responses is constant.
type overloadDetector struct {
	responseTime, periodStartTime time.Duration
	arrivedCost, servedCost       int
	// growthStartTime is the end of the first of the consecutive periods with an excess, or 0. That
	// period may hold a burst or the end of an outage, so excessCost is the sum of the later ones.
	growthStartTime time.Duration
	excessCost      int
	// hasLargeExcess means that excessCost exceeds what one period serves.
	hasLargeExcess bool
}

func (d *overloadDetector) recordResponse(now time.Duration, cost int) {
	d.responseTime = now
	if d.servedCost += cost; now-d.periodStartTime < detectionPeriod {
		return
	}
	switch excessCost := d.arrivedCost - d.servedCost; {
	case excessCost <= 0:
		d.growthStartTime, d.excessCost = 0, 0
	case d.growthStartTime == 0:
		d.growthStartTime = now
	default:
		d.excessCost += excessCost
	}
	d.hasLargeExcess = d.excessCost > d.servedCost
	d.periodStartTime, d.arrivedCost, d.servedCost = now, 0, 0
}

func (d *overloadDetector) isGrowing() bool { return d.hasLargeExcess }

func (d *overloadDetector) isOverloaded(now time.Duration) bool {
	return d.hasLargeExcess && now-d.growthStartTime >= gracePeriod
}
