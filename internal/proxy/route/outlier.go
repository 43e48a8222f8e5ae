package route

import "time"

const (
	// An interval is late if over 1/lateShareDivisor of its reads were, which is more than hedging hides.
	evaluationInterval = 200 * time.Millisecond
	lateShareDivisor   = 20
	// The active upstream is an outlier when its late intervals lead the others by minLateScore. One stall makes one or two late.
	minLateScore = 4
	// Each move away from a slow upstream doubles both thresholds, because it may not help. A backoffPeriod without one halves them.
	maxBackoffLevel = 4
	backoffPeriod   = 10 * time.Second
	// An outlier has little load, and may answer probes well. Rebalancing avoids it for a period that doubles within these bounds.
	minAvoidancePeriod = 30 * time.Second
	maxAvoidancePeriod = 5 * time.Minute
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
	if r.now-r.evaluationTime < evaluationInterval || (readCount == 0 && !r.traffic.AreReadsStalled) {
		return false
	}
	// While the standby's probe is late too, as in an election, it is no reference.
	isComparable := r.Standby != nil && r.Standby.getProbeAge(r.now) < r.LateThreshold
	if isComparable && (lateCount*lateShareDivisor > readCount || r.traffic.AreReadsStalled) {
		r.lateScore++
	} else {
		r.lateScore = max(r.lateScore-1, 0)
	}
	r.evaluationTime, r.evaluated, r.probeCount, r.lateProbeCount = r.now, r.traffic, 0, 0
	return r.lateScore >= minLateScore<<r.backoffLevel
}

// recordSlowUpstream follows a move away from u. A single stall is no reason to avoid u for long.
func (r *Router) recordSlowUpstream(u *Upstream, isOutlier bool) {
	r.backoffLevel, r.backoffTime = min(r.backoffLevel+1, maxBackoffLevel), r.now
	if r.now-u.avoidanceEndTime > maxAvoidancePeriod {
		u.avoidancePeriod = 0
	}
	if u.avoidancePeriod = min(max(2*u.avoidancePeriod, lingerTime), maxAvoidancePeriod); isOutlier {
		u.avoidancePeriod = max(u.avoidancePeriod, min(minAvoidancePeriod, 3*r.options.RebalanceInterval))
	}
	u.avoidanceEndTime = r.now + u.avoidancePeriod
}
