package route

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"quorate/internal/transport/batchrpc"
)

const never = time.Duration(math.MaxInt64)

const (
	// idleProbeInterval applies to an active upstream without reads, which would otherwise reveal its failure.
	idleProbeInterval = 250 * time.Millisecond
	// statusInterval bounds the age of the leader's address, the loads and the standby's latency.
	statusInterval = time.Second
	// minProbeInterval applies to a candidate, and to the upstreams that are compared with a silent one.
	minProbeInterval = 5 * time.Millisecond
	// requestedProbeInterval limits the probes that stalled requests cause.
	requestedProbeInterval = 20 * time.Millisecond
	// A leader whose writes take slowWriteLatency may be about to be replaced, which the other replicas report first.
	slowWriteLatency, leaderProbeInterval = 200 * time.Millisecond, 100 * time.Millisecond
	// A probe that takes overdueTime starts the search for other upstreams, and the outage if there are none.
	overdueTime = 300 * time.Millisecond

	// An upstream is stalled, or has failed, when another has answered that many consecutive probes during one of its own, and that
	// time has passed. The counts exclude a pause of this process. Leaving a stalled upstream cancels nothing, so that verdict can be early.
	stalledProbeCount, minStallTime  = 3, 45 * time.Millisecond
	failedProbeCount, minFailureTime = 10, 400 * time.Millisecond

	// latencySmoothing is the number of probes over which the latency is averaged.
	latencySmoothing = 4
	// minLateness exceeds the jitter of a healthy machine's scheduler.
	minLateness = 5 * time.Millisecond
	// maxTier ends a cycle of proxies, whose tiers would grow without bound.
	maxTier = 4
)

var (
	errOutdated   = errors.New("the upstream's status states no tier")
	errNotAMember = errors.New("the advertised address does not lead to a replica")
)

// Upstream stands for the connections to one process.
type Upstream struct {
	*endpointState
	// Status is that of the last successful probe. It is nil while the upstream is being connected.
	Status *batchrpc.Status
	// IsStalled means that its unanswered writes should be sent again elsewhere. It lasts until the probe is answered.
	IsStalled bool

	hasFailed, isProbing, isProbeRequested bool
	// probeTime is the start of the latest probe, and answerTime the end of the latest completed one.
	probeTime, answerTime time.Duration
	// overtakingCounts holds, for each other upstream, the probes that it has answered during the pending one.
	overtakingCounts     map[*Upstream]int
	latency, lastLatency time.Duration
	// readCount is that of Traffic at probeTime.
	readCount uint64
	// roleTime is when the upstream was last in use.
	roleTime time.Duration
	// useEndTime is lingerTime after it last received reads or writes.
	useEndTime time.Duration
}

// GetPendingProbeTime returns the start of the pending probe, or 0.
func (u *Upstream) GetPendingProbeTime() time.Duration {
	if u == nil || !u.isProbing {
		return 0
	}
	return u.probeTime
}

func (u *Upstream) getProbeAge(now time.Duration) time.Duration {
	return now - cmp.Or(u.GetPendingProbeTime(), now)
}

func (u *Upstream) isUsable() bool { return u.Status != nil && !u.IsStalled && !u.hasFailed }

// getExpectedLatency adds the time that reads spend in the upstream, because a probe bypasses their queues.
func (u *Upstream) getExpectedLatency() time.Duration { return u.latency + u.Status.ReadLatency }

func (u *Upstream) getLateThreshold() time.Duration { return 2*u.getExpectedLatency() + minLateness }

func (u *Upstream) requestProbe() {
	if u != nil && !u.isProbing {
		u.isProbeRequested = true
	}
}

// startProbes starts those that are due, and returns the time of the next.
func (r *Router) startProbes() (nextTime time.Duration) {
	nextTime = never
	for _, u := range []*Upstream{r.Active, r.Writes, r.Feed} {
		if u != nil {
			u.useEndTime = r.now + lingerTime
		}
	}
	for _, u := range r.upstreams {
		if !u.isProbing && r.now >= r.getProbeDueTime(u) {
			u.isProbing, u.isProbeRequested, u.probeTime, u.readCount = true, false, r.now, r.traffic.ReadCount
			r.network.Probe(u)
		}
	}
	for _, u := range r.upstreams {
		if u.isProbing {
			nextTime = min(nextTime, r.now+overdueTime/2)
		} else {
			nextTime = min(nextTime, r.getProbeDueTime(u))
		}
	}
	return nextTime
}

func (r *Router) getProbeDueTime(u *Upstream) time.Duration {
	interval := statusInterval
	switch {
	case u == r.candidate:
		interval = minProbeInterval
	case u.isProbeRequested:
		interval = requestedProbeInterval
	case u != r.Writes && r.traffic.WriteLatency > slowWriteLatency && u.Status != nil && u.Status.Tier == batchrpc.ReplicaTier:
		interval = leaderProbeInterval
	case u == r.Feed && u != r.Active:
		interval = idleProbeInterval
	case r.lateScore > 0 || (!r.hasRole(u) && r.now < u.roleTime+lingerTime) || (u == r.Active && (r.candidate != nil || u != r.Reads || u.readCount == r.traffic.ReadCount && r.readRate == 0)):
		interval = idleProbeInterval
	}
	dueTime := u.answerTime + interval
	for _, silent := range r.upstreams {
		// One that has lost its role during the silence still has calls.
		if !silent.isProbing || silent.Status == nil || (silent.probeTime >= silent.useEndTime && !silent.IsStalled) {
			continue
		}
		// The interval grows with the silence, so that a long election costs few probes.
		interval = min(max(minProbeInterval, (u.answerTime-silent.probeTime)/8), minFailureTime/failedProbeCount)
		dueTime = min(dueTime, max(silent.probeTime+u.latency+minLateness, u.answerTime+interval))
	}
	return dueTime
}

// HandleProbe receives the result of Network.Connect or Network.Probe, whose round trip took latency. It returns why u is not usable, or nil.
func (r *Router) HandleProbe(now time.Duration, u *Upstream, status *batchrpc.Status, latency time.Duration, err error) error {
	if r.now = now; !slices.Contains(r.upstreams, u) {
		return nil
	}
	u.isProbing, u.IsStalled, u.answerTime, u.overtakingCounts, u.clusterID = false, false, now, nil, 0
	if u.hasFailed = err != nil; u.hasFailed && u.Status != nil {
		u.isProbeRequested = r.Outage < overdueTime
		return err
	}
	if err == nil {
		err = r.checkStatus(u, status)
		u.isGone = err != nil
	} else if rollback, isRollback := errors.AsType[*RollbackError](err); isRollback {
		r.recordRollback(u, rollback)
	} else if failure, isFailure := errors.AsType[*net.OpError](err); isFailure && failure.Op == "dial" || errors.Is(err, ErrNoCluster) {
		u.isGone = true
	}
	if err != nil {
		r.removeUpstream(u, true)
		return err
	}
	// One probe that waited for an election must not make the upstream look slow for long.
	sample := min(latency, overdueTime)
	u.latency = sample + (cmp.Or(u.latency, sample)-sample)*(latencySmoothing-1)/latencySmoothing
	u.lastLatency = latency
	u.Status, u.zone, u.isZoneKnown, u.retryDelay, r.Outage = status, status.Zone, true, 0, 0
	if u == r.Writes && status.Clock != 0 {
		// A delayed response understates the offset by up to its latency. A lower offset than that is another replica's clock.
		if offset := status.Clock - now; offset > r.ClockOffset || offset+latency < r.ClockOffset {
			r.ClockOffset = offset
		}
	}
	r.recordOvertaking(u)
	r.recordProbeLatency(u, latency)
	r.recordCandidateProbe(u, latency)
	return nil
}

func (r *Router) checkStatus(u *Upstream, status *batchrpc.Status) error {
	switch u.clusterID = status.Header.ClusterID; {
	case status.Tier == 0:
		return errOutdated
	case status.Tier > maxTier:
		return fmt.Errorf("upstream is behind %d proxies; check --endpoints for a cycle", status.Tier-batchrpc.ReplicaTier)
	case u.IsDiscovered && status.Tier != batchrpc.ReplicaTier:
		return errNotAMember
	}
	return r.checkCluster(u, status)
}

// isReplacedIn reports whether u last described itself as the leader, and status names another one of a later term.
func (u *Upstream) isReplacedIn(status *batchrpc.Status) bool {
	own := u.Status
	return own != nil && own.LeaderAddress != "" && (own.LeaderAddress == u.Name || own.LeaderAddress == u.MemberAddress) &&
		status.Header.Term > own.Header.Term && status.LeaderAddress != own.LeaderAddress
}

// recordOvertaking judges the upstreams whose probes were already pending when winner's started.
func (r *Router) recordOvertaking(winner *Upstream) {
	for _, u := range r.upstreams {
		// The replicas have already judged a leader that they replaced. Further probes would wait behind the requests of the outage.
		u.IsStalled = u.IsStalled || (u.isReplacedIn(winner.Status) && u.getProbeAge(r.now) >= minStallTime)
		if !u.isProbing || u.Status == nil || u.probeTime > winner.probeTime {
			continue
		}
		if u.overtakingCounts == nil {
			u.overtakingCounts = map[*Upstream]int{}
		}
		u.overtakingCounts[winner]++
		count, silence := u.overtakingCounts[winner], r.now-u.probeTime
		u.hasFailed = u.hasFailed || (u.IsStalled && count >= failedProbeCount && silence >= minFailureTime<<r.backoffLevel)
		if !u.IsStalled && count >= stalledProbeCount && silence >= minStallTime<<r.backoffLevel {
			if u.IsStalled = true; u == r.Active || u == r.Writes {
				r.raiseThresholds()
			}
		}
	}
}
