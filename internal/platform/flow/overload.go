package flow

import "time"

const (
	// The first burstTime of a queue is not judged, and then each detectionPeriod is. So nothing is refused
	// in the time that it takes to replace a slow upstream or leader.
	burstTime       = 400 * time.Millisecond
	detectionPeriod = time.Second
	// What arrives during minOutage or more without a response is no excess.
	minOutage = 500 * time.Millisecond
)

// overloadDetector recognizes that more arrives than is served. A long queue alone is no overload: that after an
// outage shrinks, and that of clients which wait for their responses is constant.
type overloadDetector struct {
	// queueStartTime is the last time without a queue. The costs are those since periodStartTime, which is 0 during burstTime.
	responseTime, queueStartTime, periodStartTime time.Duration
	arrivedCost, servedCost                       int
	isOverloaded                                  bool
}

func (d *overloadDetector) recordResponse(now time.Duration, cost, waitingCost, inflightCost int) {
	if now-d.responseTime > minOutage || (waitingCost == 0 && !d.isOverloaded) {
		d.queueStartTime, d.periodStartTime, d.isOverloaded = now, 0, false
	}
	d.responseTime, d.servedCost = now, d.servedCost+cost
	if now-d.queueStartTime < burstTime || now-d.periodStartTime < detectionPeriod {
		return
	}
	// An excess of a sixteenth starts an overload, and one of a fiftieth continues it. That of waiting clients varies by part of a window.
	if excessCost := d.arrivedCost - d.servedCost; d.periodStartTime != 0 {
		d.isOverloaded = excessCost > max(d.servedCost/16, inflightCost/2) || (d.isOverloaded && excessCost > d.servedCost/50)
	}
	d.periodStartTime, d.arrivedCost, d.servedCost = now, 0, 0
}

// isGrowing anticipates the verdict on a large excess.
func (d *overloadDetector) isGrowing() bool {
	return d.isOverloaded || (d.periodStartTime != 0 && d.responseTime-d.periodStartTime > detectionPeriod/8 && d.arrivedCost > 2*d.servedCost)
}
