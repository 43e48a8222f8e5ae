package route

import (
	"cmp"
	"slices"
	"time"
)

// A busy proxy sends its reads to the leader while that saves a noticeable round trip, and while the leader could serve
// the reads of all proxies. Beyond that load they stay spread over the followers. See journal/speculative-reads.md.

const (
	// Below minSavedRoundTrip between the replicas, a barrier costs less than the concentration of the reads.
	minSavedRoundTrip = time.Millisecond
	// maxTimeWithoutGain spans two probes of the leader, so that one late probe moves nothing.
	maxTimeWithoutGain = 5 * statusInterval / 2
	// The reads move to the leader if the cluster's load is below entryLoadPercent of its capacity.
	entryLoadPercent = 75
)

// leaderReads is the state of that decision.
type leaderReads struct {
	// gainTime is when the leader was last expected to answer before the active upstream.
	gainTime time.Duration
	// leaderResumeTime follows a move away from a slow or loaded leader. Its jitter keeps the proxies from returning together.
	leaderResumeTime time.Duration
}

// selectReads sets Routes.Reads, ReadStandby and Voters from the other routes.
func (r *Router) selectReads() {
	usedLeader := len(r.Voters) > 0
	r.Reads = r.Active
	r.ReadStandby = r.Standby
	r.Voters = nil
	if !r.isLeaderEligible(usedLeader) {
		return
	}
	if !r.isLeaderFaster(usedLeader) {
		if usedLeader {
			r.leaderResumeTime = r.now + r.addJitter(r.options.RebalanceInterval)
		}
		return
	}
	r.Voters = r.selectVoters(r.Writes)
	if len(r.Voters) > 0 && r.Writes != r.Active {
		r.Reads = r.Writes
		r.ReadStandby = r.Active
	}
}

// isLeaderEligible checks the conditions that the move itself does not affect. Staying needs half as much as moving.
func (r *Router) isLeaderEligible(usedLeader bool) bool {
	leader := r.Writes
	if r.Active == nil || leader == nil || !leader.isUsable() || !r.isLeader(leader.endpointState) ||
		r.isInOtherZone(leader.endpointState) || r.now < r.leaderResumeTime {
		return false
	}
	if usedLeader {
		return r.readRate >= busyReadRate/2 && leader.Status.PeerRoundTrip >= minSavedRoundTrip/2
	}
	return r.readRate >= busyReadRate && leader.Status.PeerRoundTrip >= minSavedRoundTrip
}

// isLeaderFaster compares the leader's latency without a barrier with that of the active upstream, and checks its capacity.
func (r *Router) isLeaderFaster(usedLeader bool) bool {
	leader := r.Writes
	savedTime, capacity := leader.Status.PeerRoundTrip, leader.Status.ReadCapacity
	leaderLatency := min(leader.latency, leader.lastLatency) + leader.Status.ReadLatency - savedTime
	gain := r.Active.getExpectedLatency() - leaderLatency
	if gain > 0 {
		r.gainTime = r.now
	}
	if usedLeader {
		return r.now-r.gainTime < maxTimeWithoutGain && r.estimateClusterLoad(leader) < capacity
	}
	return gain > savedTime/2 && r.estimateClusterLoad(leader) < capacity*entryLoadPercent/100
}

// estimateClusterLoad takes the connected followers as a sample of all. Unlike the leader's own load, the sum hardly
// changes when proxies move, so they do not oscillate.
func (r *Router) estimateClusterLoad(leader *Upstream) int64 {
	var sampledLoad, sampleCount int64
	for _, u := range r.upstreams {
		if u != leader && u.isUsable() {
			sampledLoad += u.Status.Load
			sampleCount++
		}
	}
	followerCount := int64(len(r.Status.MemberAddresses) - 1)
	return leader.Status.Load + sampledLoad*followerCount/max(sampleCount, 1)
}

// selectVoters returns the fastest voters that form a majority with leader, or nil if too few are connected.
func (r *Router) selectVoters(leader *Upstream) []*Upstream {
	voters := slices.DeleteFunc(slices.Clone(r.upstreams), func(u *Upstream) bool {
		return u == leader || !u.isUsable() || !u.Status.IsVoter
	})
	requiredCount := leader.Status.RequiredVoterCount
	if len(voters) < requiredCount {
		return nil
	}
	getDelay := func(u *Upstream) time.Duration { return max(u.latency, u.getProbeAge(r.now)) }
	slices.SortStableFunc(voters, func(left, right *Upstream) int { return cmp.Compare(getDelay(left), getDelay(right)) })
	return voters[:requiredCount]
}
