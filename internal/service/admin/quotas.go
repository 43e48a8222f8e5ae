package admin

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/audit"
	"quorate/internal/service/node"
	"quorate/internal/state/fsm"
	"quorate/internal/state/quota"
	"quorate/internal/transport/rpc"
)

const (
	// SetQuotaMethod needs the root role.
	SetQuotaMethod rpc.JSONMethod[quota.Limit, struct{}] = "/quorate.v1.Usage/SetQuota"
	// ListQuotasMethod takes a prefix, and returns the overlapping quotas whose whole prefix the caller may read.
	ListQuotasMethod rpc.JSONMethod[[]byte, []quota.Quota] = "/quorate.v1.Usage/ListQuotas"
)

func (s *Service) setQuota(ctx context.Context, limit quota.Limit) (response struct{}, err error) {
	logOutcome := s.audit.BeginAction(ctx, "quota.set", slog.String("prefix", audit.TruncateText(limit.Prefix)), slog.Int64("bytes", limit.LimitBytes))
	defer func() { logOutcome(err) }()
	caller, err := s.access.ConfirmRoot(ctx)
	if err := cmp.Or(err, limit.Validate()); err != nil {
		return response, err
	}
	_, err = s.node.Replica.ProposeAndWait(ctx, fsm.BuildQuotaCommand(caller.Identity, limit))
	return response, node.ConvertError(err)
}

func (s *Service) listQuotas(ctx context.Context, prefix []byte) ([]quota.Quota, error) {
	caller, err := s.access.ConfirmCall(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(s.node.Machine.ListQuotas(), func(q quota.Quota) bool {
		isOverlapping := bytes.HasPrefix(q.Prefix, prefix) || bytes.HasPrefix(prefix, q.Prefix)
		return !isOverlapping || !caller.User.CanRead(q.Prefix, []byte(clientv3.GetPrefixRangeEnd(string(q.Prefix))))
	}), nil
}
