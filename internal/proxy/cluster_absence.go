package proxy

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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
