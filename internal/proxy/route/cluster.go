package route

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/transport/batchrpc"
)

// ErrNoCluster is the result of a connection to a replica without an identity, or to a proxy for which
// Router.IsSiteLost is true. Neither leads to a quorum.
var ErrNoCluster = errors.New("the upstream leads to no cluster")

// RollbackError is the result of a connection to a cluster that lacks a revision which the proxy has seen.
type RollbackError struct {
	ClusterID uint64
	Refusal   error
}

func (e *RollbackError) Error() string {
	return fmt.Sprintf("%v; this proxy serves nothing until that restore, or its own restart", e.Refusal)
}

// IsRolledBack reports whether the cluster ClusterID has lost a revision that the proxy has seen.
func (r *Router) IsRolledBack() bool { return r.rollback != nil }

// recordRollback leaves the cluster for good, because its new changes soon pass the missing revision.
func (r *Router) recordRollback(refused *Upstream, rollback *RollbackError) {
	refused.isGone = true
	if rollback.ClusterID == r.ClusterID {
		r.rollback = rollback
		r.removeOtherUpstreams(refused)
	}
}

// checkCluster returns why u cannot be used, or else makes its cluster that of the proxy.
func (r *Router) checkCluster(u *Upstream, status *batchrpc.Status) error {
	switch {
	case u.clusterID == r.ClusterID && r.rollback != nil:
		return r.rollback
	case u.clusterID == r.ClusterID:
		r.moveToSite(u.endpointState)
		return nil
	case r.ClusterID == 0:
	case r.canReturnToConfiguredCluster(u, status):
	case u.clusterID == r.FormerClusterID:
		return fmt.Errorf("the upstream belongs to cluster %x, which cluster %x has replaced; "+
			"stop its replicas, because both clusters grant the same locks; if cluster %[2]x has ended for good, "+
			"stop this proxy and delete its file in --state-dir", u.clusterID, r.ClusterID)
	case !slices.Contains(status.AncestorIDs, r.ClusterID):
		return fmt.Errorf("the upstream belongs to cluster %x, expected %x or one that was restored from it; "+
			"to use it, restart this proxy with --cluster-id %[1]x", u.clusterID, r.ClusterID)
	case r.isAtOtherSite(u.endpointState) && r.IsSiteLost():
	case r.isAtOtherSite(u.endpointState) || !r.isClusterReplaced(status):
		r.recordForeignCluster(u.endpointState)
		return fmt.Errorf("the upstream belongs to cluster %x, expected %x, which may still run; "+
			"if that has ended for good, restart this proxy with --cluster-id %[1]x", u.clusterID, r.ClusterID)
	}
	r.moveToSite(u.endpointState)
	r.removeOtherUpstreams(u)
	r.FormerClusterID = r.ClusterID
	r.ClusterID = u.clusterID
	r.rollback = nil
	return nil
}

// canReturnToConfiguredCluster reports whether the restore that an earlier process followed was abandoned for the
// cluster of u, which --cluster-id permits: the configured one, or another restore of it. No known address at any site
// may still accept connections for the saved cluster.
func (r *Router) canReturnToConfiguredCluster(u *Upstream, status *batchrpc.Status) bool {
	configuredID := r.options.ConfiguredClusterID
	isPermitted := u.clusterID == configuredID || slices.Contains(status.AncestorIDs, configuredID)
	if configuredID == 0 || configuredID == r.ClusterID || r.Status != nil || !isPermitted || r.isAtOtherSite(u.endpointState) {
		return false
	}
	return !r.hasSurvivor(u.clusterID) && r.isClusterReplaced(status)
}

// removeOtherUpstreams keeps those that are still being connected, which checkCluster will see.
func (r *Router) removeOtherUpstreams(kept *Upstream) {
	for _, u := range slices.Clone(r.upstreams) {
		if u != kept && u.Status != nil {
			r.removeUpstream(u, true)
		}
	}
}
