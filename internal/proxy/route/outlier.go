package route

import "time"

const (
	// An interval adds 2 to a score if its 99th percentile is late, and 4 if a quarter of its reads are, as after
	// a retransmission timeout. Any other subtracts 1. One stall affects two intervals, and must not reach minLateScore.
	evaluationInterval = 200 * time.Millisecond
	minLateScore       = 9
	// Each move away from a slow upstream doubles the thresholds of all verdicts, because it may not help. A backoffPeriod without one halves them.
	maxBackoffLevel = 4
	backoffPeriod   = 10 * time.Second
	// A slow upstream has little load. Rebalancing avoids it for a number of intervals that doubles up to maxAvoidanceIntervals.
	maxAvoidanceIntervals = 4
	// A step that is minOwnDelay late shows that this process lacks CPU time. For ownDelayHoldTime it then
	// makes no optional move: its late reads prove nothing, and new connections would cost it more.
	minOwnDelay      = 30 * time.Millisecond
	ownDelayHoldTime = 1500 * time.Millisecond
)

// outlierDetector recognizes an active upstream that answers, but much later than the standby would.
type outlierDetector struct {
	evaluationTime time.Duration
	// evaluated is the traffic at evaluationTime.
	evaluated Traffic
	// Probes count as reads, for a proxy that only watches.
	probeCount, lateProbeCount uint64
	lateScore, backoffLevel    int
	backoffTime                time.Duration
	// dueTime is that of the next step.
	dueTime, ownDelayEndTime time.Duration
}

func (r *Router) recordProbeLatency(u *Upstream, latency time.Duration) {
	if u != r.Active {
		return
	}
	if r.probeCount++; latency+u.Status.ReadLatency > r.LateThreshold {
		r.lateProbeCount++
	}
}

// isActiveOutlier ends the interval if that is due.
func (r *Router) isActiveOutlier() bool {
	if r.backoffLevel > 0 && r.now-r.backoffTime >= backoffPeriod {
		r.backoffLevel, r.backoffTime = r.backoffLevel-1, r.now
	}
	readCount := r.traffic.ReadCount - r.evaluated.ReadCount + r.probeCount
	lateCount := r.traffic.LateReadCount - r.evaluated.LateReadCount + r.lateProbeCount
	areReadsStalled := r.traffic.AreReadsStalled
	if r.Reads != r.Active && len(r.Voters) > 0 {
		// The leader's reads say nothing about the active upstream.
		readCount = r.probeCount
		lateCount = r.lateProbeCount
		areReadsStalled = false
	}
	if r.now-r.evaluationTime < evaluationInterval || (readCount == 0 && !areReadsStalled) {
		return false
	}
	// While the standby is slowing down too, as in an election or an overload, it is no reference.
	isComparable := r.Standby != nil && r.now >= r.ownDelayEndTime && max(r.Standby.getProbeAge(r.now), r.Standby.lastLatency*3/2) < r.LateThreshold
	switch {
	case isComparable && (4*lateCount > readCount || areReadsStalled):
		r.lateScore += 4
	case isComparable && 100*lateCount > readCount:
		r.lateScore += 2
	default:
		r.lateScore = max(r.lateScore-1, 0)
	}
	r.evaluationTime, r.evaluated, r.probeCount, r.lateProbeCount = r.now, r.traffic, 0, 0
	return r.lateScore >= minLateScore<<r.backoffLevel
}

func (r *Router) raiseThresholds() {
	r.backoffLevel, r.backoffTime = min(r.backoffLevel+1, maxBackoffLevel), r.now
}

func (r *Router) avoidEndpoint(e *endpointState) {
	maxPeriod := maxAvoidanceIntervals * r.options.RebalanceInterval
	if r.now-e.avoidanceEndTime > maxPeriod {
		e.avoidancePeriod = 0
	}
	e.avoidancePeriod = min(max(2*e.avoidancePeriod, r.options.RebalanceInterval/4), maxPeriod)
	e.avoidanceEndTime = r.now + e.avoidancePeriod
}
