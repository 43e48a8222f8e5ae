package api

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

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

func (b *Backend) setQuota(ctx context.Context, limit quota.Limit) (response struct{}, err error) {
	logOutcome := b.beginAudit(ctx, "quota.set", slog.String("prefix", truncateText(limit.Prefix)), slog.Int64("bytes", limit.LimitBytes))
	defer func() { logOutcome(err) }()
	caller, err := b.confirmRoot(ctx)
	if err := cmp.Or(err, limit.Validate()); err != nil {
		return response, err
	}
	_, err = b.replica.ProposeAndWait(ctx, fsm.BuildQuotaCommand(caller.identity, limit))
	return response, convertError(err)
}

func (b *Backend) listQuotas(ctx context.Context, prefix []byte) ([]quota.Quota, error) {
	caller, err := b.confirmCall(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(b.machine.ListQuotas(), func(q quota.Quota) bool {
		isOverlapping := bytes.HasPrefix(q.Prefix, prefix) || bytes.HasPrefix(prefix, q.Prefix)
		return !isOverlapping || !caller.user.CanRead(q.Prefix, []byte(clientv3.GetPrefixRangeEnd(string(q.Prefix))))
	}), nil
}
