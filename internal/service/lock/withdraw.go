package lock

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/wire"
)

const (
	// sharedKeyDelay is the time in which another waiting call can adopt a shared key before it is deleted.
	sharedKeyDelay = 4 * reclaimDelay
	// firstTokenRenewalDelay exempts short calls from token renewals.
	firstTokenRenewalDelay = 250 * time.Millisecond
)

// withdrawKey deletes the key of a failed call, unless another call has adopted it or may hold the lock with it.
func (s *Service) withdrawKey(ctx context.Context, c *contender) {
	if c.header == nil || c.mayBeGranted {
		return
	}
	if c.header.Revision != c.createRevision {
		clock.SleepUnlessDone(s.shutdownCtx, sharedKeyDelay)
	}
	request := &etcdserverpb.TxnRequest{
		Compare: compareModRevision(c.key, c.header.Revision),
		Success: []*etcdserverpb.RequestOp{newDeleteOperation(c.key)},
	}
	deleteKey := func() error {
		_, err := s.kv.Txn(ctx, request)
		return err
	}
	if s.retryUntilStopped(deleteKey) != nil && s.issueCleanupToken != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, s.issueCleanupToken())
		// After an error, the key stays until its lease ends.
		_ = s.retryUntilStopped(deleteKey)
	}
}

// retryUntilStopped has no deadline, because a lease does not expire either while the cluster has no quorum.
func (s *Service) retryUntilStopped(send func() error) error {
	for {
		if err := send(); !isTransient(err) || !clock.SleepUnlessDone(s.stoppedCtx, retryInterval) {
			return err
		}
	}
}

func isTransient(err error) bool {
	return isUnavailable(err) || status.Code(err) == codes.ResourceExhausted
}

// keepTokenAlive uses the caller's auth token until ctx ends, so that it does not expire while the call waits.
// It calls failCall if the token becomes invalid. The caller stops the returned timer.
func (s *Service) keepTokenAlive(ctx context.Context, failCall context.CancelCauseFunc) *time.Timer {
	return time.AfterFunc(firstTokenRenewalDelay, func() {
		for delay := time.Duration(0); clock.SleepUnlessDone(ctx, delay); {
			var lifetime durationpb.Duration
			err := s.conn.Invoke(ctx, wire.RenewTokenMethod, &emptypb.Empty{}, &lifetime)
			if status.Code(err) == codes.Unauthenticated {
				failCall(err)
			}
			if !isTransient(err) && lifetime.AsDuration() == 0 {
				return
			}
			delay = max(lifetime.AsDuration()/4, firstTokenRenewalDelay)
		}
	})
}
