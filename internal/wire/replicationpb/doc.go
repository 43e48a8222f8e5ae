// Package replicationpb holds the protocol of the followers outside Raft, and the format of an archive's segments.
package replicationpb
