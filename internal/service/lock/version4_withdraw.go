package lock

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/kv"
	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// sharedKeyDelay is the time in which another waiting call can adopt a shared key before it is deleted.
const sharedKeyDelay = 4 * reclaimDelay

// withdrawKey deletes the key that a failed call has created, unless another call has adopted it or may hold the lock with it.
func (s *Service) withdrawKey(ctx context.Context, c *contender) {
	if c.isOutcomeLost {
		// After an error, c still describes the last answered write.
		if s.retryUntilStopped(func() error { return s.recoverKey(ctx, c) }) != nil && c.header == nil {
			_ = s.retryUntilStopped(func() error { return s.withdrawCreatedKey(ctx, c) })
			return
		}
	}
	if !c.isCreator || c.mayBeGranted || c.isSharedWithClient {
		return
	}
	if c.header.Revision != c.createRevision {
		clock.SleepUnlessDone(s.stoppedCtx, sharedKeyDelay)
	}
	version := &mvccpb.KeyValue{Key: c.key, ModRevision: c.header.Revision, Value: c.receipt}
	err := s.retryUntilStopped(func() error { return s.deleteVersion(ctx, version) })
	if err != nil {
		err = s.retryUntilStopped(func() error { return s.deleteWithoutAccess(ctx, version) })
	}
	if version.Value = c.creatorSecret; err != nil && c.creatorSecret != nil {
		// The receipt has ended with its signing key, or there was none. After an error, the key stays until its lease ends.
		_ = s.retryUntilStopped(func() error { return s.deleteWithoutAccess(ctx, version) })
	}
}

func (s *Service) assignCreatorID(c *contender) {
	if s.issueCleanupToken != nil {
		c.creatorID = kv.NewCreatorID(s.memberID, max(rand.Uint32(), uint32(kv.RecordedCreatorID)+1))
		return
	}
	c.creatorSecret = []byte(cryptorand.Text())
	c.creatorID = kv.DeriveCreatorID(c.key, c.creatorSecret)
}

// isOutcomeLost reports whether err ends a write that was proposed, as when a snapshot has replaced its entry or its session has ended.
func isOutcomeLost(err error) bool {
	return err != nil && (outcome.Classify(err) == outcome.Applied ||
		errors.Is(err, rpctypes.ErrGRPCTimeoutDueToLeaderFail) || errors.Is(err, rpctypes.ErrGRPCTimeoutDueToConnectionLost))
}

// recoverKey follows a write without an outcome. It finds out whether that has created the key, or else writes the call's key again.
func (s *Service) recoverKey(ctx context.Context, c *contender) (err error) {
	if c.isCreator {
		_, err = s.adoptKey(ctx, c)
		return err
	}
	return s.findKey(ctx, c)
}

// findKey is shareKey for the current version of the key.
func (s *Service) findKey(ctx context.Context, c *contender) error {
	response, err := s.kv.Range(ctx, &etcdserverpb.RangeRequest{Key: c.key, KeysOnly: true})
	if err != nil || len(response.Kvs) == 0 {
		return err
	}
	return s.shareKey(ctx, c, response.Kvs[0].CreateRevision, response.Header.Revision)
}

func (s *Service) deleteVersion(ctx context.Context, version *mvccpb.KeyValue) error {
	_, err := s.kv.Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: compareModRevision(version.Key, version.ModRevision),
		Success: []*etcdserverpb.RequestOp{newDeleteOperation(version.Key)},
	})
	return err
}

// deleteWithoutAccess is deleteVersion for a caller who may no longer write the key. In a proxy, version.Value must be the receipt or the creator's secret.
func (s *Service) deleteWithoutAccess(ctx context.Context, version *mvccpb.KeyValue) error {
	if s.issueCleanupToken == nil {
		return s.conn.Invoke(ctx, wire.WithdrawKeyMethod, version, &emptypb.Empty{})
	}
	return s.sendWithCleanupToken(ctx, func(ctx context.Context) error { return s.deleteVersion(ctx, version) })
}

// sendWithCleanupToken replaces the caller's credentials, whose certificate may be revoked too. It needs issueCleanupToken.
// It calls send again with a new token if the signing key has changed meanwhile.
func (s *Service) sendWithCleanupToken(ctx context.Context, send func(context.Context) error) error {
	for {
		err := send(metadata.AppendToOutgoingContext(rpc.WithCallInfo(ctx, rpc.NewCallInfo(nil, nil)), rpctypes.TokenFieldNameGRPC, s.issueCleanupToken()))
		// A command that was proposed while auth was disabled has no user.
		isTokenOutdated := errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty)
		if !isTokenOutdated || !clock.SleepUnlessDone(s.stoppedCtx, retryInterval) {
			return err
		}
	}
}

// withdrawCreatedKey deletes the key if its only write is that of c, whose outcome is lost and whose caller may no longer read it.
func (s *Service) withdrawCreatedKey(ctx context.Context, c *contender) error {
	if s.issueCleanupToken == nil {
		return s.deleteWithoutAccess(ctx, &mvccpb.KeyValue{Key: c.key, Value: c.creatorSecret})
	}
	err := s.sendWithCleanupToken(ctx, func(ctx context.Context) error { return s.findKey(ctx, c) })
	if err != nil || !c.isCreator {
		return err
	}
	return s.deleteWithoutAccess(ctx, &mvccpb.KeyValue{Key: c.key, ModRevision: c.header.Revision})
}

// RegisterWithdraw adds wire.WithdrawKeyMethod to the router of a replica.
func (s *Service) RegisterWithdraw(router *rpc.Router, verifyReceipt func(ctx context.Context, receipt, key []byte, revision int64) (int64, error)) {
	rpc.RegisterMethod(router, wire.WithdrawKeyMethod, func(ctx context.Context, version *mvccpb.KeyValue) (_ *emptypb.Empty, err error) {
		if version.ModRevision, err = verifyReceipt(ctx, version.Value, version.Key, version.ModRevision); err != nil {
			return nil, err
		}
		return &emptypb.Empty{}, s.deleteWithoutAccess(ctx, version)
	})
}

// newContenderPut asks for a receipt if this process cannot issue a cleanup token.
func (s *Service) newContenderPut(c *contender) *etcdserverpb.RequestOp {
	put := newPutOperation(c.key, c.value, c.leaseID)
	addExtension(put.GetRequestPut(), wire.CreatorIDField, uint64(c.creatorID))
	if s.issueCleanupToken == nil {
		addExtension(put.GetRequestPut(), wire.ReceiptField, 1)
	}
	return put
}

func findReceipt(response *etcdserverpb.PutResponse) []byte {
	for reader := wire.NewReader(response.ProtoReflect().GetUnknown()); reader.Next(); {
		if reader.Tag == wire.ReceiptField<<3|wire.BytesType {
			return reader.Bytes
		}
	}
	return nil
}
