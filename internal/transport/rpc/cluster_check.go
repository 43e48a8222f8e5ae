package rpc

import "quorate/internal/kv/outcome"

// SetClusterID makes the server refuse each call that names another cluster than getClusterID, which returns 0 while that is unknown.
func (r *Router) SetClusterID(getClusterID func() uint64) { r.getClusterID = getClusterID }

// CheckCluster returns the refusal of a call that is meant for another cluster.
func (r *Router) CheckCluster(info CallInfo) error {
	if expectedID := info.GetMetadata(outcome.ClusterIDMetadataKey); expectedID != "" && r.getClusterID != nil {
		if clusterID := r.getClusterID(); clusterID != 0 {
			return outcome.CheckClusterID(expectedID, clusterID)
		}
	}
	return nil
}
