package flow

import "time"

const (
	// The first burstTime of a queue is not judged, and then each detectionPeriod is.
	burstTime       = 400 * time.Millisecond
	detectionPeriod = time.Second
	// overloadHoldTime bridges a stall or a lull, after which the queue would have to grow again.
	overloadHoldTime = 10 * detectionPeriod
	// What arrives during minOutage or more without a response is no excess.
	minOutage = 500 * time.Millisecond
)

// overloadDetector recognizes that more arrives than is served. A long queue alone is no overload: that after an
// outage shrinks, and that of clients which wait for their responses is constant.
type overloadDetector struct {
	// queueStartTime is the last time without a queue. The costs are those since periodStartTime, which is 0 during burstTime.
	responseTime, queueStartTime, periodStartTime time.Duration
	arrivedCost, servedCost                       int
	// excessCost is the growth of the queue in the completed periods. It excludes the backlog of an outage.
	excessCost int
	// confirmationTime is the end of the last period of overload, or 0.
	confirmationTime time.Duration
}

// recordArrival ends an overload after a period without any request, in which the window could not grow again.
func (d *overloadDetector) recordArrival(now time.Duration, cost int, isIdle bool) {
	if d.arrivedCost += cost; isIdle && now-d.responseTime > detectionPeriod {
		d.confirmationTime = 0
	}
}

func (d *overloadDetector) recordResponse(now time.Duration, cost, waitingCost int, usual *usualRate) {
	if now-d.responseTime > minOutage || (waitingCost == 0 && !d.isOverloaded()) {
		*d = overloadDetector{queueStartTime: now, confirmationTime: d.confirmationTime}
	}
	d.responseTime, d.servedCost = now, d.servedCost+cost
	if now-d.queueStartTime < burstTime || now-d.periodStartTime < detectionPeriod {
		return
	}
	// An overload starts when the queue has grown by half a period's work, and by an eighth in the last period. An excess of a fiftieth continues it.
	excessCost := d.arrivedCost - d.servedCost
	d.excessCost = max(d.excessCost+excessCost, 0)
	hasSlowedDown := float64(d.servedCost) < usual.getCost(now, detectionPeriod)
	hasGrown := min(waitingCost, d.excessCost) > d.servedCost/2 && excessCost > d.servedCost/8
	if d.periodStartTime != 0 && ((hasGrown && !hasSlowedDown) || (d.isOverloaded() && excessCost > d.servedCost/50)) {
		d.confirmationTime = now
	}
	d.periodStartTime, d.arrivedCost, d.servedCost = now, 0, 0
}

func (d *overloadDetector) isOverloaded() bool {
	return d.confirmationTime != 0 && d.responseTime-d.confirmationTime < overloadHoldTime
}

func (d *overloadDetector) hasWaitedTooLong(wait time.Duration) bool {
	return (d.hasExcess() && wait > overloadTimeout) || (d.isOverloaded() && wait > 3*overloadTimeout)
}

// isGrowing anticipates the verdict on a large excess.
func (d *overloadDetector) isGrowing() bool {
	return d.isOverloaded() || (d.periodStartTime != 0 && d.responseTime-d.periodStartTime > detectionPeriod/8 && d.arrivedCost > 2*d.servedCost)
}

// hasExcess is true while each period confirms the overload.
func (d *overloadDetector) hasExcess() bool {
	return d.isOverloaded() && d.responseTime-d.confirmationTime < 2*detectionPeriod
}
