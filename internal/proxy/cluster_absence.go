package proxy

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/rpc"
)

var maintenanceStatusMethod = rpc.NewMethod(pb.Maintenance_Status_FullMethodName)

// isWaitingToJoin reports whether the upstream of l, whose probe has failed with probeErr, has no identity.
// A member that has not yet verified its disk refuses a probe with the same error, so only Status tells them apart.
func isWaitingToJoin(ctx context.Context, l *link, probeErr error) bool {
	if status.Convert(probeErr).Message() != outcome.NotProposedText {
		return false
	}
	_, err := l.conn.CallAndWait(ctx, maintenanceStatusMethod, nil)
	return strings.Contains(status.Convert(err).Message(), outcome.WaitingToJoinText)
}

// siteLostSuffix ends the refusal of a probe if most of the refusing proxy's own upstreams are gone.
const siteLostSuffix = "; most upstreams of that proxy are gone"

// buildProbeRefusal lets a downstream proxy judge the site as if it had dialed this proxy's upstreams itself.
func (p *Proxy) buildProbeRefusal() error {
	// The error may quote the refusal of one upstream proxy.
	message := strings.TrimSuffix(status.Convert(p.getUnavailableError(false)).Message(), siteLostSuffix)
	if p.isSiteLost.Load() {
		message += siteLostSuffix
	}
	return status.Error(codes.Unavailable, message)
}

func isSiteLostRefusal(probeErr error) bool {
	return strings.HasSuffix(status.Convert(probeErr).Message(), siteLostSuffix)
}
