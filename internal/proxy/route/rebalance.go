package route

import (
	"time"

	"quorate/internal/transport/batchrpc"
)

const (
	// A proxy with busyReadRate reads per second, or outside its zone, rebalances urgentFactor times as often.
	busyReadRate = 2000
	urgentFactor = 10
	// loadMargin keeps the noise of the loads from moving proxies.
	loadMargin = 1.08
	// A candidate must answer trialProbeCount consecutive probes about as fast as the active upstream. A slow one, or
	// one that is still catching up, has the lowest load. The trials also return the load to a recovered upstream gradually.
	trialProbeCount = 150
	trialTolerance  = 30 * time.Millisecond
)

// rebalancer compares the active upstream with a random other one.
type rebalancer struct {
	// candidate is nil between trials.
	candidate        *Upstream
	passedProbeCount int
	rebalanceTime    time.Duration
	// The rates, per second, end at rateTime, when the traffic was rated.
	readRate, writeRate float64
	rateTime            time.Duration
	rated               Traffic
}

// startRebalancing starts a trial if one is due, and returns the time of the next.
func (r *Router) startRebalancing() (nextTime time.Duration) {
	if elapsed := r.now - r.rateTime; elapsed >= statusInterval/2 {
		r.readRate = float64(r.traffic.ReadCount-r.rated.ReadCount) / elapsed.Seconds()
		r.writeRate = float64(r.traffic.WriteCount-r.rated.WriteCount) / elapsed.Seconds()
		if r.rateTime, r.rated = r.now, r.traffic; r.Active != nil && r.readRate >= busyReadRate && r.rebalanceTime > r.now+r.options.RebalanceInterval/4 {
			r.scheduleRebalancing()
		}
	}
	if r.Active == nil || r.candidate != nil {
		return never
	}
	if r.now < r.rebalanceTime {
		return r.rebalanceTime
	}
	r.scheduleRebalancing()
	isInOtherZone := r.isInOtherZone(r.Active.endpointState)
	isEligible := func(e *endpointState) bool {
		return e.Address != r.Active.Address && r.now >= e.avoidanceEndTime && (isInOtherZone || !r.isInOtherZone(e))
	}
	// The load of a connected upstream is known, so only the others are sampled.
	target := r.selectEndpoint(func(e *endpointState) bool {
		u := r.findUpstream(e)
		return isEligible(e) && ((u == nil && r.now >= r.settlingEndTime) || (u != nil && u.isUsable() && r.isImprovement(u)))
	})
	if target == nil {
		return r.rebalanceTime
	}
	if r.candidate, r.passedProbeCount = r.findUpstream(target), 0; r.candidate == nil {
		r.candidate = r.connectEndpoint(target)
	}
	r.Active.requestProbe()
	return never
}

func (r *Router) scheduleRebalancing() {
	interval := r.options.RebalanceInterval
	if r.readRate >= busyReadRate || (r.Active != nil && r.isInOtherZone(r.Active.endpointState)) {
		interval /= urgentFactor
	}
	r.rebalanceTime = r.now + r.addJitter(interval)
}

// HandleFirstStatus may precede the HandleProbe of Network.Connect, once one connection is open. It removes a candidate that
// has too much load, and then returns false. Most trials end so, and save both ends the handshakes of the other connections.
func (r *Router) HandleFirstStatus(u *Upstream, status *batchrpc.Status) (isNeeded bool) {
	if u != r.candidate || r.Active == nil || status.Header.ClusterID != r.ClusterID {
		return true
	}
	u.zone = status.Zone
	u.isZoneKnown = true
	if r.isImprovement(&Upstream{endpointState: u.endpointState, Status: status}) {
		return true
	}
	r.removeUpstream(u, false)
	return false
}

func (r *Router) recordCandidateProbe(u *Upstream, latency time.Duration) {
	if u != r.candidate {
		return
	}
	r.passedProbeCount++
	if r.Active == nil || !r.isImprovement(u) {
		r.candidate = nil
	} else if latency+u.Status.ReadLatency > r.Active.getLateThreshold()+trialTolerance {
		r.candidate = nil
		r.avoidEndpoint(u.endpointState)
	}
}

func (r *Router) hasCandidatePassed() bool {
	requiredCount := trialProbeCount
	// Staying on a late or saturated upstream, or on the leader, is the greater risk.
	if r.lateScore > 0 || r.Active.getExpectedLatency() > trialTolerance || r.isLeader(r.Active.endpointState) {
		requiredCount /= urgentFactor
	}
	return r.candidate != nil && r.passedProbeCount >= requiredCount
}

// isImprovement prefers the proxy's zone, and otherwise an upstream that would still have the lower load after the move.
func (r *Router) isImprovement(u *Upstream) bool {
	if u.Status.Tier > r.Active.Status.Tier {
		return false
	}
	if isActiveRemote := r.isInOtherZone(r.Active.endpointState); isActiveRemote != r.isInOtherZone(u.endpointState) {
		return isActiveRemote
	}
	// Machines differ in speed, so an equal share of a high load can saturate one.
	if r.readRate >= busyReadRate && !r.isLeader(r.Active.endpointState) && u.Status.ReadLatency > r.Active.Status.ReadLatency+minLateness/2 {
		return false
	}
	ownLoad := r.readRate + float64(batchrpc.StreamLoad*r.options.ReadStreamCount)
	if r.Writes == r.Active && !r.isLeader(r.Active.endpointState) {
		// The streams of writes and of renewals move too.
		ownLoad += batchrpc.WriteLoad*r.writeRate + 2*batchrpc.StreamLoad
	}
	return loadMargin*(float64(u.Status.Load)+ownLoad) < float64(r.Active.Status.Load)
}
