package outcome

import (
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ClusterIDMetadataKey holds, in lowercase hexadecimal, the ID of the only cluster that may execute a call.
// A client cannot ensure that itself: its library may reconnect, and a proxy may move to a restored cluster.
const ClusterIDMetadataKey = "quorate-cluster-id"

// WaitingToJoinText is part of the error of Status on a replica that has no identity. Release 0.5 has it too.
const WaitingToJoinText = "is waiting to join a cluster"

const otherClusterPrefix = NotProposedText + ": the endpoint belongs to cluster "

// CheckClusterID returns a refusal unless expectedID, the value of ClusterIDMetadataKey, is empty or names clusterID.
func CheckClusterID(expectedID string, clusterID uint64) error {
	if expectedID == "" {
		return nil
	}
	if parsedID, err := strconv.ParseUint(expectedID, 16, 64); err == nil && parsedID == clusterID {
		return nil
	}
	return status.Errorf(codes.Unavailable, "%s%x, expected cluster %.16s", otherClusterPrefix, clusterID, expectedID)
}

// IsOtherCluster reports whether err is a refusal of CheckClusterID.
func IsOtherCluster(err error) bool {
	code, text := describeError(err)
	return code == codes.Unavailable && strings.HasPrefix(text, otherClusterPrefix)
}
