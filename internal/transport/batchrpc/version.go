package batchrpc

import (
	"strconv"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// Version is a version of the protocol. Each one only adds kinds and forms, so a decoder accepts all of them, and an
// encoder uses those that its peer knows. A proxy states its version in a stream's metadata, and an upstream in Status.
type Version int64

const (
	// VersionDeadlines has the deadlines of reads and compact responses. Releases 0.3 and 0.4 state it.
	VersionDeadlines Version = 2
	// VersionCoordination is that of release 0.5. It has the commands, and reads that depend on a write.
	VersionCoordination Version = 3
	// CurrentVersion is the newest version that this program supports.
	CurrentVersion = VersionCoordination
)

const (
	versionMetadataKey = "quorate-batch-version"
	// probedClusterMetadataKey has the cluster that the upstream reported first on a stream's connection, in
	// hexadecimal. Every proxy since release 0.4 sends it.
	probedClusterMetadataKey = "quorate-probed-cluster-id"
)

// BuildHandshakeMetadata returns the keys and values with which a proxy opens ExchangeMethod.
func BuildHandshakeMetadata(probedClusterID uint64) []string {
	return []string{
		versionMetadataKey, strconv.Itoa(int(CurrentVersion)),
		probedClusterMetadataKey, strconv.FormatUint(probedClusterID, 16),
	}
}

// negotiateVersion returns the newest version that this program and a peer that states peerVersion both support.
func negotiateVersion(peerVersion uint64) Version {
	return Version(min(peerVersion, uint64(CurrentVersion)))
}

// readStreamVersion returns the version of a stream, or wire.ErrProxyTooOld.
func readStreamVersion(info rpc.CallInfo) (Version, error) {
	peerVersion, _ := strconv.ParseUint(info.GetMetadata(versionMetadataKey), 10, 64)
	version := negotiateVersion(peerVersion)
	if version < VersionDeadlines || info.GetMetadata(probedClusterMetadataKey) == "" {
		return 0, wire.ErrProxyTooOld
	}
	return version, nil
}
