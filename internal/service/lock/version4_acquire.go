package lock

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"quorate/internal/kv"
	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/service/lock/layout"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// reclaimDelay paces the writes of waiting calls that share a key.
const reclaimDelay = 200 * time.Millisecond

// errKeyRewritten means that another call with the same lease has become the key's owner.
var errKeyRewritten = errors.New("the lock key was written by another call")

// contender is one call's key in a queue. Calls with the same lease share the key, and the last one to
// write it is its owner. Only the owner may report success or delete the key that it has created, so no call deletes a lock that another was granted.
type contender struct {
	name       layout.Name
	key, value []byte
	leaseID    int64
	failCall   context.CancelCauseFunc
	// creatorID tells this call's writes of key from those of another call with the lease.
	creatorID kv.CreatorID
	// creatorSecret is the secret of kv.DeriveCreatorID in a proxy, and nil in a replica.
	creatorSecret []byte
	// createRevision is the position in the queue and the fencing token.
	createRevision int64
	// header is that of this call's last write to key, or nil before the first.
	header *etcdserverpb.ResponseHeader
	// receipt is that of the same write, or nil. See wire.ReceiptField.
	receipt []byte
	// isCreator is true if this call has created key. Any other key may be that of a client which no write reveals.
	isCreator bool
	// mayBeGranted is true if key may have held the lock before that write, so that another call may have reported success.
	mayBeGranted bool
	// isSharedWithClient is true if key had kv.ClientCreatorID at that write.
	isSharedWithClient bool
	// keepsExistingValue is true for Lock, which must not erase the value of a Campaign with its lease.
	keepsExistingValue bool
	// hasWrittenValue is true once a write of value may have been applied.
	hasWrittenValue bool
	// isOutcomeLost is true if the last write was proposed, but will never be answered.
	isOutcomeLost bool
}

func (c *contender) abortCall(err error) { c.failCall(err) }

// acquireLock queues a key for leaseID under name, and blocks until it holds the lock.
func (s *Service) acquireLock(ctx context.Context, name []byte, leaseID int64, value []byte, keepsExistingValue bool) (*contender, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := &contender{
		name: layout.Name(name), key: layout.Name(name).FormatKey(leaseID), value: value, leaseID: leaseID,
		failCall: cancel, keepsExistingValue: keepsExistingValue,
	}
	if !s.admitCall(c) {
		return nil, rpctypes.ErrGRPCStopped
	}
	slotCtx, releaseUnused, err := s.conn.reserveSlot(ctx, newCallClass)
	if err != nil {
		s.finishCall(c)
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer s.releaseToken(s.retainToken(rpc.GetCallInfo(ctx)))

	s.assignCreatorID(c)
	result := make(chan error, 1)
	go func() {
		defer s.finishCall(c)
		if err := s.contendForLock(slotCtx, c); err != nil {
			cancel(err)
		}
		releaseUnused()
		err := context.Cause(ctx)
		if err != nil {
			s.withdrawKey(context.WithoutCancel(ctx), c)
		}
		result <- err
	}()
	select {
	case err := <-result:
		return c, err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return c, err
	case <-time.After(maxWithdrawalWait):
		return nil, context.Cause(ctx)
	}
}

func (s *Service) contendForLock(ctx context.Context, c *contender) error {
	isHolder, err := s.createKey(ctx, c)
	if errors.Is(err, errKeyRewritten) {
		isHolder, err = s.adoptKey(ctx, c)
	}
	if errors.Is(err, errKeyDeleted) && c.header == nil {
		// The earlier call may have withdrawn the key between the two writes.
		return s.contendForLock(ctx, c)
	}
	for err == nil && !isHolder {
		if err = s.waitUntilHolder(ctx, c); !errors.Is(err, errKeyRewritten) {
			break
		}
		clock.SleepUnlessDone(ctx, reclaimDelay)
		isHolder, err = s.adoptKey(ctx, c)
	}
	return err
}

// writeKey waits for the response even after the call has failed, because only the response says what to withdraw.
func (s *Service) writeKey(ctx context.Context, c *contender, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	// The wait for a slot precedes the last check for a cancellation.
	ctx, releaseUnused, err := s.conn.reserveSlot(ctx, continuationClass)
	if err != nil {
		return nil, err
	}
	defer releaseUnused()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	defer time.AfterFunc(writeTimeout, func() { c.failCall(rpctypes.ErrGRPCTimeout) }).Stop()
	response, err := s.kv.Txn(metadata.AppendToOutgoingContext(grpcbridge.WithoutCancelOnceSent(ctx), wire.AwaitOutcomeMetadataKey, "true"), request)
	if c.isOutcomeLost = isOutcomeLost(err); c.isOutcomeLost {
		c.hasWrittenValue = true
	} else if err == nil && response.Succeeded {
		c.header, c.receipt, c.hasWrittenValue = response.Header, findReceipt(response.Responses[0].GetResponsePut()), true
	}
	return response, err
}

// createKey returns errKeyRewritten, and writes nothing, if the key exists. A delayed call whose
// client has retried elsewhere thus notices its cancellation before it can become the owner.
func (s *Service) createKey(ctx context.Context, c *contender) (isHolder bool, err error) {
	countRequest := c.name.NewRangeRequest()
	countRequest.CountOnly = true
	request := &etcdserverpb.TxnRequest{
		Compare: compareCreateRevision(c.key, 0),
		Success: []*etcdserverpb.RequestOp{s.newContenderPut(c)},
		// Permissions are checked for both branches, so the count proves that the caller may read the queue that a shared tracker follows.
		Failure: []*etcdserverpb.RequestOp{newRangeOperation(&etcdserverpb.RangeRequest{Key: c.key, KeysOnly: true}), newRangeOperation(countRequest)},
	}
	// Counting the keys saves an uncontended call its watch. With a tracker, the lock is contended.
	if !s.hasTracker(c.name) {
		request.Success = append(request.Success, newRangeOperation(countRequest))
	}
	response, err := s.writeKey(ctx, c, request)
	if err != nil {
		return false, err
	}
	if !response.Succeeded {
		return false, cmp.Or(s.shareKey(ctx, c, getFirstKey(response.Responses[0]).GetCreateRevision(), response.Header.Revision), errKeyRewritten)
	}
	c.createRevision = response.Header.Revision
	c.isCreator = true
	return len(response.Responses) > 1 && response.Responses[1].GetResponseRange().Count == 1, nil
}

// shareKey takes the position of the key that existed at revision, if that was a contender.
// It sets c.header if the key's only write was this call's, whose outcome was lost.
func (s *Service) shareKey(ctx context.Context, c *contender, createRevision, revision int64) error {
	request := c.newCreatorRequest(createRevision, c.creatorID)
	request.Revision = revision
	response, err := s.kv.Range(ctx, request)
	switch {
	case layout.IsCompacted(err):
		return errKeyDeleted
	case err != nil:
		return err
	}
	index := slices.IndexFunc(response.Kvs, func(other *mvccpb.KeyValue) bool { return bytes.Equal(other.Key, c.key) && c.name.IsContender(other) })
	if index < 0 {
		return fsm.NewForeignKeyError(c.key)
	}
	// Neither of two such keys has a predecessor, and their fencing tokens are equal.
	if slices.ContainsFunc(response.Kvs, func(other *mvccpb.KeyValue) bool { return !bytes.Equal(other.Key, c.key) && c.name.IsContender(other) }) {
		return fsm.NewTiedKeyError(c.key)
	}
	if c.createRevision = createRevision; response.Kvs[index].Version == 1 && c.hasCreatorID(response, c.creatorID) {
		c.header = copyHeader(response.Header, createRevision)
		c.isCreator = true
	}
	return nil
}

// newCreatorRequest reads the contenders of createRevision, for hasCreatorID.
func (c *contender) newCreatorRequest(createRevision int64, creatorID kv.CreatorID) *etcdserverpb.RangeRequest {
	request := c.name.NewContenderRequest(wire.SelectContenderKeys)
	request.MinCreateRevision, request.MaxCreateRevision = createRevision, createRevision
	addExtension(request, wire.CreatorIDField, uint64(creatorID))
	return request
}

// hasCreatorID reports whether c.key has creatorID in response.
func (c *contender) hasCreatorID(response *etcdserverpb.RangeResponse, creatorID kv.CreatorID) bool {
	return slices.ContainsFunc(response.GetKvs(), func(keyValue *mvccpb.KeyValue) bool {
		return bytes.Equal(keyValue.Key, c.key) && wire.DecodeCreatorID(keyValue.ProtoReflect().GetUnknown()) == creatorID
	})
}

// adoptKey makes this call the owner of an existing key of its lease, which keeps its position.
func (s *Service) adoptKey(ctx context.Context, c *contender) (isHolder bool, err error) {
	put := s.newContenderPut(c)
	if c.keepsExistingValue || c.hasWrittenValue {
		// Another call of the lease may have been granted the lock, and have proclaimed a newer value.
		put.GetRequestPut().Value, put.GetRequestPut().IgnoreValue = nil, true
	}
	olderKeys := c.name.NewContenderRequest(wire.SelectContenderKeys)
	olderKeys.MaxCreateRevision, olderKeys.Limit = c.createRevision-1, 1
	response, err := s.writeKey(ctx, c, &etcdserverpb.TxnRequest{
		Compare: append(compareCreateRevision(c.key, c.createRevision), compareLease(c.key, c.leaseID)...),
		Success: []*etcdserverpb.RequestOp{put, newRangeOperation(olderKeys), newRangeOperation(c.newCreatorRequest(c.createRevision, kv.ClientCreatorID))},
		Failure: []*etcdserverpb.RequestOp{newRangeOperation(&etcdserverpb.RangeRequest{Key: c.key, KeysOnly: true})},
	})
	switch {
	case errors.Is(err, rpctypes.ErrGRPCLeaseNotFound):
		return false, errKeyDeleted
	case err != nil:
		return false, err
	case !response.Succeeded && getFirstKey(response.Responses[0]).GetCreateRevision() == c.createRevision:
		return false, fsm.NewForeignKeyError(c.key)
	case !response.Succeeded:
		return false, errKeyDeleted
	}
	c.isSharedWithClient = c.hasCreatorID(response.Responses[2].GetResponseRange(), kv.ClientCreatorID)
	// The write's own answer lets a call that has meanwhile lost its access withdraw the key.
	c.mayBeGranted = len(response.Responses[1].GetResponseRange().Kvs) == 0
	if !c.mayBeGranted {
		return false, nil
	}
	return true, s.confirmKey(ctx, c)
}

// waitUntilHolder returns errKeyDeleted or errKeyRewritten if the key changes first.
//
// The tracker may lag, so a linearizable read must confirm that the key still exists. When a hand-over makes the key
// the next in the queue, that read overlaps the new holder's release, and a quick hand-over takes only one commit.
func (s *Service) waitUntilHolder(ctx context.Context, c *contender) error {
	var confirmationDeadline time.Duration
	err := s.waitUntilDecided(ctx, c, func() error {
		confirmationDeadline = clock.ReadBootTime() + maxConfirmationAge
		return s.confirmKey(ctx, c)
	})
	if err != nil || clock.ReadBootTime() < confirmationDeadline {
		return err
	}
	return s.confirmKey(ctx, c)
}

// confirmKey checks that the key exists and that the caller may still read and write it.
func (s *Service) confirmKey(ctx context.Context, c *contender) error {
	request := newStateRequest(c.key)
	response, err := s.kv.Range(ctx, request)
	// A refusal must not cost a waiter its position.
	for outcome.IsOverload(err) && clock.SleepUnlessDone(ctx, retryInterval) {
		response, err = s.kv.Range(ctx, request)
	}
	if err == nil && (len(response.Kvs) == 0 || response.Kvs[0].CreateRevision != c.createRevision) {
		return errKeyDeleted
	}
	return err
}
