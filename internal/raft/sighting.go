package raft

// Sighting records that a replica without an identity has seen a cluster. It is part of the disk and peer formats.
type Sighting struct {
	ClusterID uint64 `json:"clusterID"`
	// Members may hold the cluster's data. It is empty if the saved record was damaged.
	Members Membership `json:"members"`
	// Seeds is the --cluster with which the replica first saw the cluster.
	Seeds string `json:"seeds,omitempty"`
}
