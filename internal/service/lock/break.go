package lock

import (
	"bytes"
	"context"
	"log/slog"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// RegisterBreak adds wire.BreakLockMethod to router. getUserName names the caller in the log.
func (s *Service) RegisterBreak(router *rpc.Router, logger *slog.Logger, getUserName func(context.Context) (string, error)) {
	rpc.RegisterMethod(router, wire.BreakLockMethod, func(ctx context.Context, request *v3electionpb.LeaderKey) (*v3electionpb.LeaderResponse, error) {
		if len(request.Name) == 0 {
			return nil, errMissingName
		}
		userName, err := getUserName(ctx)
		if err != nil {
			return nil, err
		}
		holder, err := s.findHolderWithToken(ctx, request.Name, request.Rev)
		if holder == nil {
			return &v3electionpb.LeaderResponse{}, err
		}
		// A cancellation must not hide a deletion from the log.
		response, err := s.kv.Txn(context.WithoutCancel(ctx), newBreakRequest(request.Name, holder))
		logger := logger.With("lock", string(request.Name), "token", request.Rev, "key", string(holder.Key),
			"user", userName, "client", rpc.GetCallInfo(ctx).GetRemoteHost())
		if isUnavailable(err) {
			logger.Warn("a lock may have been broken", "error", err)
		}
		if !response.GetSucceeded() {
			return &v3electionpb.LeaderResponse{}, err
		}
		logger.Warn("a lock was broken", "revision", response.Header.Revision)
		return &v3electionpb.LeaderResponse{Header: response.Header, Kv: holder}, nil
	})
}

// findHolderWithToken returns the key that holds either form of the lock with token, or nil.
func (s *Service) findHolderWithToken(ctx context.Context, name []byte, token int64) (*mvccpb.KeyValue, error) {
	holder, _, err := layout.Name(name).FindHolder(ctx, s.kv)
	if err != nil || holder.GetCreateRevision() == token {
		return holder, err
	}
	response, err := s.kv.Range(ctx, &etcdserverpb.RangeRequest{Key: name})
	for _, keyValue := range response.GetKvs() {
		if keyValue.Lease != 0 && keyValue.CreateRevision == token && !layout.IsGuard(keyValue) {
			return keyValue, nil
		}
	}
	return nil, err
}

// newBreakRequest deletes the holder's key, and its guard or wait marker. The lease stays, because it may hold other keys.
func newBreakRequest(name []byte, holder *mvccpb.KeyValue) *etcdserverpb.TxnRequest {
	request := &etcdserverpb.TxnRequest{
		Compare: compareCreateRevision(holder.Key, holder.CreateRevision),
		Success: []*etcdserverpb.RequestOp{newDeleteOperation(holder.Key)},
	}
	if bytes.Equal(holder.Key, name) {
		return request
	}
	for _, key := range [][]byte{name, []byte(string(holder.Key) + layout.WaitMarkerSuffix)} {
		request.Success = append(request.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: &etcdserverpb.TxnRequest{
			Compare: []*etcdserverpb.Compare{{Key: key, Target: etcdserverpb.Compare_VALUE, TargetUnion: &etcdserverpb.Compare_Value{Value: holder.Key}}},
			Success: []*etcdserverpb.RequestOp{newDeleteOperation(key)},
		}}})
	}
	return request
}
