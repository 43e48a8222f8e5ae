package batchrpc

import (
	"strconv"

	"quorate/internal/transport/rpc"
)

// Version is a version of the protocol. Each one only adds kinds and forms, so a decoder accepts all of them, and an
// encoder uses those that its peer knows. A proxy states its version in a stream's metadata, and an upstream in Status.
type Version int64

const (
	// Version1 is the protocol of commit 5c152d4, which states no version.
	Version1 Version = iota + 1
	// Version2 adds the deadlines of reads, and references to earlier responses.
	Version2
	// CurrentVersion is the newest version that this program supports.
	CurrentVersion = Version2
)

const versionMetadataKey = "quorate-batch-version"

// probedClusterMetadataKey has the cluster that the upstream reported first on a stream's connection, in hexadecimal.
const probedClusterMetadataKey = "quorate-probed-cluster-id"

func newExchangeMethod(upstream Upstream) *rpc.Method {
	return rpc.NewMethod(ExchangeMethod, versionMetadataKey, strconv.Itoa(int(CurrentVersion)), probedClusterMetadataKey, strconv.FormatUint(upstream.GetProbedClusterID(), 16))
}

// GetProbedClusterID returns the sender's Upstream.GetProbedClusterID, or 0 if it has an earlier release.
func (s *ServerStream) GetProbedClusterID() uint64 {
	clusterID, _ := strconv.ParseUint(s.Transport.GetMetadata(probedClusterMetadataKey), 16, 64)
	return clusterID
}

// negotiateVersion returns the newest version that this program and a peer that states peerVersion both support.
func negotiateVersion(peerVersion uint64) Version {
	return max(Version(min(peerVersion, uint64(CurrentVersion))), Version1)
}

func readStreamVersion(info rpc.CallInfo) Version {
	peerVersion, _ := strconv.ParseUint(info.GetMetadata(versionMetadataKey), 10, 64)
	return negotiateVersion(peerVersion)
}
