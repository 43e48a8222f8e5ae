// Package route selects the upstreams of a proxy. It does no I/O: time, randomness and the results of probes are inputs.
//
// Reads and a small watch feed use the active upstream. A standby is kept connected as the reference for its latency, as the target
// of hedged reads, and as its successor. Writes use the leader, as do the reads of a busy
// proxy while that saves a round trip. Every verdict compares two upstreams, so an election, an
// overload of all upstreams, or a pause of the proxy itself moves nothing. See journal/routing.md.
package route

import (
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/transport/batchrpc"
)

const (
	// lingerTime keeps an unused upstream under observation while its last requests are answered.
	lingerTime = 2 * time.Second
	// connectInterval, times the number of upstreams, separates the attempts that are still pending.
	connectInterval = 100 * time.Millisecond
	// maxUpstreamCount bounds the search while upstreams are only slow.
	maxUpstreamCount = 5
	// maxStepInterval bounds the time between steps in an outage. A longer gap is a pause of this process, and is not counted.
	maxStepInterval = 250 * time.Millisecond
)

// Network performs the I/O of a Router. Its methods do not block, and do not call the Router.
type Network interface {
	// Connect opens the connections of u and probes it. HandleProbe follows.
	Connect(u *Upstream)
	// Probe asks whether u can serve linearizable reads. It travels on a connection without a backlog. HandleProbe follows.
	Probe(u *Upstream)
	// Disconnect releases u. If hasFailed, the calls on u must move to another upstream.
	Disconnect(u *Upstream, hasFailed bool)
}

// Options configures a Router.
type Options struct {
	// ClusterID and FormerClusterID are the initial ones of the Router.
	ClusterID, FormerClusterID uint64
	// ConfiguredClusterID is --cluster-id, or 0. ClusterID may be a restore of it that an earlier process has followed.
	ConfiguredClusterID uint64
	// IsAtStandbySite is the Endpoint.IsStandbySite of the site at which an earlier process has found ClusterID.
	IsAtStandbySite bool
	// Zone is preferred for reads, unless it is empty.
	Zone string
	// RebalanceInterval is the mean time between comparisons of the active upstream's load with that of another.
	RebalanceInterval time.Duration
	// ReadStreamCount is the number of streams that follow the active upstream.
	ReadStreamCount int
	Random          *rand.Rand
}

// Traffic describes the requests since the proxy's start.
type Traffic struct {
	ReadCount, LateReadCount, WriteCount uint64
	// WriteLatency is the age of the oldest unanswered write.
	WriteLatency time.Duration
	// MoveDuration is how long another upstream would need to take over the watch feed.
	MoveDuration time.Duration
	// AreReadsStalled and AreWritesStalled are set while requests have had no response for Routes.LateThreshold.
	AreReadsStalled, AreWritesStalled bool
}

// Routes is the output of a Router. Each upstream may be nil.
type Routes struct {
	Active, Standby, Writes *Upstream
	// Feed is Active, or a former one that still carries a large watch feed.
	Feed *Upstream
	// Reads and ReadStandby take the batched reads. Reads is Active, or the leader if Voters is not empty.
	Reads, ReadStandby *Upstream
	// Voters confirm the leader's speculative reads.
	Voters []*Upstream
	// Reason says why Active replaced its predecessor.
	Reason string
	// LateThreshold is the latency from which the standby would probably have answered first.
	LateThreshold time.Duration
}

// Router is not safe for concurrent use. Step must follow each other input.
type Router struct {
	Routes
	// ClusterID is that of the options until a probe succeeds. Every upstream in Routes belongs to that cluster.
	ClusterID uint64
	// FormerClusterID is the previous value of ClusterID.
	FormerClusterID uint64
	// Status is the newest that an upstream of the cluster has reported, or nil.
	Status *batchrpc.Status
	// Outage is how long no upstream has worked.
	Outage time.Duration
	// ClockOffset converts a time to batchrpc.Status.Clock. All proxies take that from the leader.
	ClockOffset time.Duration

	options   Options
	network   Network
	endpoints []*endpointState
	upstreams []*Upstream
	traffic   Traffic
	// isAtStandbySite is the Endpoint.IsStandbySite of the site that has the cluster ClusterID.
	isAtStandbySite bool
	// rollback is set once the cluster ClusterID has lost a revision.
	rollback *RollbackError
	// now is the time of the latest input.
	now, stepTime, connectTime time.Duration
	// Until settlingEndTime, which follows an overdue probe, no working connection is closed
	// and no trial opens one. Handshakes would otherwise keep overloaded upstreams from recovering.
	settlingEndTime time.Duration
	outlierDetector
	rebalancer
	leaderReads
	feedSelector
}

// New returns a Router without endpoints.
func New(now time.Duration, network Network, options Options) *Router {
	return &Router{
		ClusterID: options.ClusterID, FormerClusterID: options.FormerClusterID, options: options, network: network,
		isAtStandbySite: options.IsAtStandbySite, now: now, stepTime: now, rebalancer: rebalancer{rateTime: now},
	}
}

// addJitter returns a uniformly distributed duration between 0.5 and 1.5 times mean.
func (r *Router) addJitter(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(r.options.Random.Int64N(int64(mean)+1))
}

// Step updates Routes, and returns the time of the next step. It is also due when requests are late.
func (r *Router) Step(now time.Duration, traffic Traffic) (nextTime time.Duration) {
	if r.now = now; r.dueTime != 0 && now-r.dueTime >= minOwnDelay {
		r.ownDelayEndTime = now + ownDelayHoldTime
		r.settlingEndTime = max(r.settlingEndTime, r.ownDelayEndTime)
	}
	if traffic.AreReadsStalled && !r.traffic.AreReadsStalled {
		r.Reads.requestProbe()
	}
	if traffic.AreWritesStalled && !r.traffic.AreWritesStalled {
		r.Writes.requestProbe()
	}
	r.traffic = traffic
	if r.countResponsive() == 0 {
		r.Outage += min(now-r.stepTime, maxStepInterval)
	}
	if r.stepTime = now; max(r.Active.getProbeAge(now), r.Writes.getProbeAge(now), r.Standby.getProbeAge(now)) >= overdueTime {
		r.settlingEndTime = max(r.settlingEndTime, now+r.options.RebalanceInterval)
	}
	r.selectRoutes()
	r.selectReads()
	feedTime := r.selectFeed()
	r.disconnectUnused()
	r.dueTime = max(now, min(feedTime, r.startRebalancing(), r.connectUpstreams(), r.startProbes()))
	return r.dueTime
}

func (r *Router) selectRoutes() {
	isOutlier := r.isActiveOutlier()
	switch successor := r.selectStandby(); {
	case successor == nil:
	case r.Active == nil:
		r.setActive(successor, "disconnected")
	case !r.Active.isUsable():
		r.avoidEndpoint(r.Active.endpointState)
		r.setActive(successor, "unresponsive")
	case isOutlier:
		r.raiseThresholds()
		r.avoidEndpoint(r.Active.endpointState)
		r.setActive(successor, "slow")
	case r.hasCandidatePassed():
		r.setActive(r.candidate, "rebalanced")
	}
	r.selectStatus()
	r.Standby, r.Writes, r.LateThreshold = r.selectStandby(), r.Active, overdueTime
	if r.Standby != nil {
		r.LateThreshold = r.Standby.getLateThreshold()
	}
	// Every upstream accepts writes. The leader saves them a round trip.
	if index := slices.IndexFunc(r.upstreams, func(u *Upstream) bool { return r.isLeader(u.endpointState) && u.isUsable() }); index >= 0 {
		r.Writes = r.upstreams[index]
	}
}

// selectStatus prefers the highest term, because a deposed leader may not know of its successor.
func (r *Router) selectStatus() {
	if r.Active == nil {
		return
	}
	r.Status = r.Active.Status
	for _, u := range r.upstreams {
		if u.Status != nil && u.Status.Tier == r.Status.Tier && u.Status.Header.Term > r.Status.Header.Term {
			r.Status = u.Status
		}
	}
}

func (r *Router) setActive(u *Upstream, reason string) {
	r.Active, r.Reason, r.candidate, r.lateScore = u, reason, nil, 0
	r.scheduleRebalancing()
}

// GetUpstreams returns those that are connected, or being connected. The caller must not modify the slice.
func (r *Router) GetUpstreams() []*Upstream { return r.upstreams }

// selectStandby returns the best usable upstream besides the active one, or nil.
func (r *Router) selectStandby() (best *Upstream) {
	for _, u := range r.upstreams {
		if u != r.Active && u.isUsable() && (best == nil || r.getPenalty(u) < r.getPenalty(best)) {
			best = u
		}
	}
	return best
}

// getPenalty ranks the upstreams by their expected latency, to which other preferences are converted.
func (r *Router) getPenalty(u *Upstream) time.Duration {
	const changePenalty, leaderPenalty, zonePenalty, avoidancePenalty = 5 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond, time.Second
	penalty := max(u.getExpectedLatency(), u.getProbeAge(r.now))
	if u != r.Standby {
		penalty += changePenalty
	}
	if r.isLeader(u.endpointState) {
		penalty += leaderPenalty
	}
	if r.isInOtherZone(u.endpointState) {
		penalty += zonePenalty
	}
	if r.now < u.avoidanceEndTime {
		penalty += avoidancePenalty
	}
	return penalty
}

// isLeader is false behind a proxy, which finds the leader itself.
func (r *Router) isLeader(e *endpointState) bool {
	return r.Status != nil && r.Status.Tier == batchrpc.ReplicaTier && len(r.Status.MemberAddresses) > 1 &&
		(r.Status.LeaderAddress == e.Name || r.Status.LeaderAddress == e.MemberAddress)
}

func (r *Router) isInOtherZone(e *endpointState) bool {
	return r.options.Zone != "" && e.isZoneKnown && e.zone != r.options.Zone
}

func (r *Router) hasRole(u *Upstream) bool {
	return u == r.Active || u == r.Standby || u == r.Writes || u == r.Feed || u == r.candidate || slices.Contains(r.Voters, u)
}

func (r *Router) countResponsive() (count int) {
	for _, u := range r.upstreams {
		if u.isUsable() && u.getProbeAge(r.now) < overdueTime {
			count++
		}
	}
	return count
}

// disconnectUnused keeps a failed upstream only while it has the feed, or is active for lack of another, because
// some calls need no quorum.
func (r *Router) disconnectUnused() {
	for _, u := range slices.Clone(r.upstreams) {
		switch {
		case u.Status == nil:
		case u.hasFailed && u != r.Active && u != r.Feed:
			r.removeUpstream(u, true)
		case r.hasRole(u):
			u.roleTime = r.now
		case r.now >= max(u.roleTime+lingerTime, r.settlingEndTime) && !u.isProbing:
			r.removeUpstream(u, false)
		}
	}
}

// HandleClose reports that a connection of u accepts no more calls.
func (r *Router) HandleClose(now time.Duration, u *Upstream) {
	if r.now = now; slices.Contains(r.upstreams, u) {
		r.removeUpstream(u, false)
		r.delayEndpoint(u.endpointState)
	}
}

// HandleSilence reports that a connection of u delivers nothing, although u has just answered a probe.
func (r *Router) HandleSilence(now time.Duration, u *Upstream) {
	r.now = now
	r.removeUpstream(u, true)
}

func (r *Router) removeUpstream(u *Upstream, hasFailed bool) {
	r.upstreams = slices.DeleteFunc(r.upstreams, func(other *Upstream) bool { return other == u })
	for _, role := range []**Upstream{&r.Active, &r.Standby, &r.Writes, &r.Reads, &r.ReadStandby, &r.Feed, &r.candidate} {
		if *role == u {
			*role = nil
		}
	}
	if r.network.Disconnect(u, hasFailed); hasFailed {
		r.delayEndpoint(u.endpointState)
	}
}

func (r *Router) connectEndpoint(e *endpointState) *Upstream {
	u := &Upstream{endpointState: e, isProbing: true, probeTime: r.now, roleTime: r.now}
	r.upstreams, r.connectTime = append(r.upstreams, u), r.now
	r.network.Connect(u)
	return u
}

// connectUpstreams connects to the leader, and to further endpoints while too few respond.
func (r *Router) connectUpstreams() (nextTime time.Duration) {
	if leader := r.selectEndpoint(func(e *endpointState) bool { return r.isLeader(e) && r.findUpstream(e) == nil }); leader != nil {
		r.connectEndpoint(leader)
	}
	responsiveCount, requiredCount := r.countResponsive(), 2
	if r.readRate >= busyReadRate && r.Writes != nil && r.isLeader(r.Writes.endpointState) && r.now >= r.ownDelayEndTime {
		// The leader would otherwise be every proxy's standby, and receive the reads of any slow follower.
		requiredCount++
	}
	if responsiveCount >= min(requiredCount, max(r.countSiteEndpoints(), 1)) || (len(r.upstreams) >= maxUpstreamCount && r.Outage < replacementOutage) {
		return never
	}
	isConnecting := slices.ContainsFunc(r.upstreams, func(u *Upstream) bool { return u.Status == nil })
	if dueTime := r.connectTime + connectInterval*time.Duration(len(r.upstreams)); isConnecting && r.now < dueTime {
		return min(dueTime, r.now+maxStepInterval)
	}
	target := r.selectEndpoint(func(e *endpointState) bool { return r.findUpstream(e) == nil })
	if target == nil && responsiveCount == 0 && !isConnecting && r.Outage >= r.getDuplicateOutage() {
		// The connection itself may be at fault, or lead to one failed server behind a load balancer.
		target = r.selectEndpoint(func(*endpointState) bool { return true })
	}
	if target != nil {
		r.connectEndpoint(target)
	}
	if responsiveCount == 0 {
		return r.now + minRetryDelay
	}
	return r.now + maxStepInterval
}

// getDuplicateOutage returns the outage after which an endpoint gets a further connection. An upstream that was
// already slow is probably overloaded, and the handshakes of all its proxies would take the rest of its CPU time.
func (r *Router) getDuplicateOutage() time.Duration {
	const latencyFactor, maxOutage = 32, 3 * time.Second
	if r.Active == nil {
		return overdueTime
	}
	return min(overdueTime+latencyFactor*r.Active.latency, maxOutage)
}

func (r *Router) findUpstream(e *endpointState) *Upstream {
	if index := slices.IndexFunc(r.upstreams, func(u *Upstream) bool { return u.Address == e.Address }); index >= 0 {
		return r.upstreams[index]
	}
	return nil
}
