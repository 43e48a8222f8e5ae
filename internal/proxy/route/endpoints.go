package route

import (
	"slices"
	"time"

	"quorate/internal/transport/batchrpc"
)

const (
	// The delay after a failure of an endpoint doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// replacementOutage outlasts an election, in which no endpoint can show that the known cluster still exists.
	replacementOutage = 2 * time.Second
)

// Endpoint is one address of an upstream.
type Endpoint struct {
	// Name is the HOST:PORT that the upstream's certificate must match, and Address is one of its resolutions.
	Name, Address string
	// MemberAddress is the advertised address of a member that resolves to Address, or "".
	MemberAddress string
	// IsDiscovered marks an address that only a member advertises. On this machine it may lead elsewhere.
	IsDiscovered bool
	// IsStandbySite marks a configured address of the site that takes over when the first one is lost.
	IsStandbySite bool
}

// endpointState is what outlasts the connections to an Endpoint.
type endpointState struct {
	Endpoint
	// clusterID is the result of the latest probe, or 0 if that failed.
	clusterID   uint64
	zone        string
	isZoneKnown bool
	// isGone means that the address has been unreachable, or has led elsewhere, since it last answered for the proxy's cluster.
	isGone bool
	// foreignClusterID is the latest clusterID that the proxy has refused.
	foreignClusterID uint64

	retryTime, retryDelay             time.Duration
	avoidanceEndTime, avoidancePeriod time.Duration
}

// SetEndpoints replaces the addresses for new connections.
func (r *Router) SetEndpoints(endpoints []Endpoint) {
	previous := r.endpoints
	r.endpoints = nil
	for _, endpoint := range endpoints {
		state := new(endpointState)
		if index := slices.IndexFunc(previous, func(e *endpointState) bool { return e.Address == endpoint.Address }); index >= 0 {
			state = previous[index]
		}
		state.Endpoint, r.endpoints = endpoint, append(r.endpoints, state)
	}
}

func (r *Router) delayEndpoint(e *endpointState) {
	e.retryDelay = min(max(2*e.retryDelay, minRetryDelay), maxRetryDelay)
	e.retryTime = r.now + r.addJitter(e.retryDelay)
}

// recordForeignCluster restarts the backoff of all endpoints if e reports a new cluster during an outage, because isClusterReplaced needs their answers.
func (r *Router) recordForeignCluster(e *endpointState) {
	isNew := e.foreignClusterID != e.clusterID
	if e.foreignClusterID = e.clusterID; !isNew || r.countResponsive() > 0 {
		return
	}
	for _, other := range r.endpoints {
		other.retryTime, other.retryDelay = min(other.retryTime, r.now+r.addJitter(minRetryDelay)), 0
	}
}

// selectEndpoint returns a random eligible endpoint, in the proxy's zone if possible, or nil.
func (r *Router) selectEndpoint(isEligible func(*endpointState) bool) *endpointState {
	var local, remote []*endpointState
	for _, e := range r.endpoints {
		switch {
		case r.now < e.retryTime || !isEligible(e):
		case r.isAtOtherSite(e) && r.Outage < replacementOutage:
		case r.isInOtherZone(e):
			remote = append(remote, e)
		default:
			local = append(local, e)
		}
	}
	for _, endpoints := range [][]*endpointState{local, remote} {
		if len(endpoints) > 0 {
			return endpoints[r.options.Random.IntN(len(endpoints))]
		}
	}
	return nil
}

// replacementCount counts the endpoints of one kind, and those of them that lead to a restored cluster.
type replacementCount struct{ totalCount, replacedCount int }

func (c *replacementCount) addEndpoint(isReplaced bool) {
	c.totalCount++
	if isReplaced {
		c.replacedCount++
	}
}

func (c *replacementCount) hasMajority() bool { return 2*c.replacedCount > c.totalCount }

// hasSurvivor reports whether an endpoint of any site that does not lead to newClusterID may still lead to the known cluster.
func (r *Router) hasSurvivor(newClusterID uint64) bool {
	return slices.ContainsFunc(r.endpoints, func(e *endpointState) bool { return e.clusterID != newClusterID && !e.isGone })
}

// isClusterReplaced tells a restore, which takes over the configured endpoints or the members' addresses while the known
// cluster is gone, from a restored copy at a few of those addresses. Moving to that one would give locks two holders.
func (r *Router) isClusterReplaced(status *batchrpc.Status) bool {
	hasUpstreamMoved := status.FormerClusterID == r.ClusterID
	if r.Status == nil && r.Outage >= replacementOutage {
		// This process has never reached the known cluster. It trusts a proxy that has left that cluster by the rules below.
		// One without saved state cannot report that, and is trusted only as the last upstream, and without --cluster-id.
		isLastProxy := status.Tier != batchrpc.ReplicaTier && !r.hasSurvivor(status.Header.ClusterID)
		if hasUpstreamMoved || isLastProxy && r.options.ConfiguredClusterID == 0 {
			return true
		}
	}
	// Spares replace members, so the configured addresses may be out of date.
	var configured, members, known replacementCount
	// A replica without a quorum, or a frozen one, cannot name its cluster, but it still accepts connections.
	survivorCount := 0
	for e := range r.listSiteEndpoints {
		isReplaced := e.clusterID == status.Header.ClusterID
		known.addEndpoint(isReplaced)
		if !isReplaced && !e.isGone {
			survivorCount++
		}
		if !e.IsDiscovered {
			configured.addEndpoint(isReplaced)
		}
		if e.MemberAddress != "" {
			members.addEndpoint(isReplaced)
		}
	}
	// One of two suffices if it is a proxy that has left the same cluster by this rule.
	hasMajority := configured.hasMajority() || members.hasMajority() ||
		(hasUpstreamMoved && 2*configured.replacedCount == configured.totalCount)
	return hasMajority && known.replacedCount > survivorCount &&
		(known.replacedCount == known.totalCount || r.Outage >= replacementOutage)
}
