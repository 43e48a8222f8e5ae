package route

// A proxy may know the addresses of two sites. It uses those of the site at which it last found its cluster,
// and tries the others only in an outage that is longer than an election.

// IsAtStandbySite is the Endpoint.IsStandbySite of the proxy's own site.
func (r *Router) IsAtStandbySite() bool { return r.isAtStandbySite }

// isAtOtherSite is false for a discovered address, which is that of a member.
func (r *Router) isAtOtherSite(e *endpointState) bool {
	return !e.IsDiscovered && e.IsStandbySite != r.isAtStandbySite
}

// listSiteEndpoints yields the endpoints of the proxy's own site.
func (r *Router) listSiteEndpoints(yield func(*endpointState) bool) {
	for _, e := range r.endpoints {
		if !r.isAtOtherSite(e) && !yield(e) {
			return
		}
	}
}

func (r *Router) countSiteEndpoints() (count int) {
	for range r.listSiteEndpoints {
		count++
	}
	return count
}

// IsSiteLost is isClusterReplaced for a restored cluster at the other site, which the operator has named as the successor.
// The own site could still form a quorum if half of its addresses accept connections.
func (r *Router) IsSiteLost() bool {
	survivorCount := 0
	for e := range r.listSiteEndpoints {
		if !e.isGone {
			survivorCount++
		}
	}
	return r.Outage >= replacementOutage && 2*survivorCount < r.countSiteEndpoints()
}

// moveToSite follows the acceptance of an upstream at e.
func (r *Router) moveToSite(e *endpointState) {
	if r.isAtOtherSite(e) {
		r.isAtStandbySite = e.IsStandbySite
	}
}
