package raft

// Identity names a replica and its cluster. It is part of the disk and peer formats.
type Identity struct {
	ClusterID uint64   `json:"clusterID"`
	MemberID  MemberID `json:"memberID"`
	Name      string   `json:"name"`
	// Membership is a committed membership. The replica uses it until its log holds one.
	Membership Membership `json:"membership"`
	// CommitBound is the highest that a peer reported during discovery.
	CommitBound CommitBound `json:"floor,omitzero"`
	// PromisedVersion is the cluster version that every release that runs as this member must support. Zero means 1.
	PromisedVersion uint32 `json:"promisedVersion,omitempty"`
}
