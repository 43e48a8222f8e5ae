package proxy

import (
	"context"
	"errors"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

var errUpstreamTooOld = errors.New("the upstream runs release 0.3 or earlier, expected 0.4 or later: " +
	"upgrade the replicas first, then rack proxies, then host proxies")

// foreignProbeMethod is a probe for cluster ID 0, which no cluster has.
var foreignProbeMethod = rpc.NewMethod(wire.ProbeMethod, outcome.ClusterIDMetadataKey, "0")

// checkUpstreamRelease returns errUpstreamTooOld unless the upstream of l runs release 0.4 or later.
// Releases 0.3 and 0.4 state the same version, but only 0.4 passes verifyClusterCheck.
func checkUpstreamRelease(ctx context.Context, l *link) error {
	if l.status.Version > batchrpc.VersionDeadlines {
		return nil
	}
	if l.status.Version < batchrpc.VersionDeadlines {
		return errUpstreamTooOld
	}
	return verifyClusterCheck(ctx, l)
}

// verifyClusterCheck returns nil if the upstream of l refuses a call that names another cluster, which needs no quorum.
func verifyClusterCheck(ctx context.Context, l *link) error {
	_, err := l.conn.CallAndWait(ctx, foreignProbeMethod, nil)
	switch {
	case err == nil:
		return errUpstreamTooOld
	case outcome.IsOtherCluster(err):
		return nil
	default:
		return err
	}
}
