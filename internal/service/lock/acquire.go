package lock

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// withdrawTimeout bounds the removal of a failed call's key. After it, the key stays until its lease ends.
	withdrawTimeout = 30 * time.Second
	retryInterval   = 100 * time.Millisecond
)

// contender is one call's key in a queue.
type contender struct {
	prefix, key []byte
	// createRevision is the position in the queue and the fencing token.
	createRevision int64
	// header is that of this call's write to key.
	header *etcdserverpb.ResponseHeader
	// isHolder is true if key was known to be first at that write.
	isHolder bool
}

// acquireLock queues a key for leaseID under name, and blocks until it holds the lock.
func (s *Service) acquireLock(ctx context.Context, name []byte, leaseID int64, value []byte) (*contender, error) {
	if len(name) == 0 {
		return nil, errMissingName
	}
	if leaseID == 0 {
		return nil, errMissingLease
	}
	// The write ignores cancellation, because only its response says what to withdraw.
	// The replica's request timeout bounds it.
	c, err := s.enqueueKey(context.WithoutCancel(ctx), getPrefix(name), leaseID, value)
	if err != nil {
		return nil, err
	}
	if !c.isHolder {
		if err = s.waitUntilDecided(ctx, c); err == nil {
			err = s.confirmKey(ctx, c)
		}
	}
	switch {
	case ctx.Err() != nil:
		s.withdrawKey(ctx, c)
		return nil, status.FromContextError(ctx.Err()).Err()
	case err != nil:
		go s.withdrawKey(ctx, c)
		return nil, err
	}
	return c, nil
}

// enqueueKey writes the key in one transaction. A key that exists keeps its position, and is
// written again so that a delayed withdrawal by an earlier call no longer matches it.
func (s *Service) enqueueKey(ctx context.Context, prefix []byte, leaseID int64, value []byte) (*contender, error) {
	c := &contender{prefix: prefix, key: formatKey(prefix, leaseID)}
	put := newPutOperation(c.key, value, leaseID)
	request := &etcdserverpb.TxnRequest{
		Compare: compareCreateRevision(c.key, 0),
		Success: []*etcdserverpb.RequestOp{put},
		// Permissions are checked for both branches, so the second range also proves that
		// the caller may read the queue that a shared tracker follows.
		Failure: []*etcdserverpb.RequestOp{put, newRangeOperation(&etcdserverpb.RangeRequest{Key: c.key}), newRangeOperation(newHolderRequest(prefix))},
	}
	// Counting the keys saves an uncontended call its watch. With a tracker, the lock is contended.
	if !s.hasTracker(prefix) {
		request.Success = append(request.Success, newRangeOperation(&etcdserverpb.RangeRequest{Key: prefix, RangeEnd: getPrefixEnd(prefix), CountOnly: true}))
	}
	response, err := s.kv.Txn(ctx, request)
	if err != nil {
		return nil, err
	}
	c.header = response.Header
	if response.Succeeded {
		c.createRevision = response.Header.Revision
		c.isHolder = len(response.Responses) > 1 && response.Responses[1].GetResponseRange().Count == 1
	} else {
		c.createRevision = response.Responses[1].GetResponseRange().Kvs[0].CreateRevision
		c.isHolder = bytes.Equal(response.Responses[2].GetResponseRange().Kvs[0].Key, c.key)
	}
	return c, nil
}

// confirmKey checks with a linearizable read that the key still exists. The tracker may lag,
// so without it a waiter whose lease has ended could be told that it holds the lock.
func (s *Service) confirmKey(ctx context.Context, c *contender) error {
	response, err := s.kv.Range(ctx, &etcdserverpb.RangeRequest{Key: c.key})
	if err != nil {
		return err
	}
	if len(response.Kvs) == 0 || response.Kvs[0].CreateRevision != c.createRevision {
		return errKeyDeleted
	}
	return nil
}

// withdrawKey deletes the key of a failed call, unless a later call has written it again.
func (s *Service) withdrawKey(ctx context.Context, c *contender) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTimeout)
	defer cancel()
	request := &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key:         c.key,
			Target:      etcdserverpb.Compare_MOD,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: c.header.Revision},
		}},
		Success: []*etcdserverpb.RequestOp{newDeleteOperation(c.key)},
	}
	if c.createRevision != c.header.Revision {
		// The call that created the key may have reported success, so the key stays if it is the holder.
		request.Success = []*etcdserverpb.RequestOp{newDeleteUnlessHolderOperation(c)}
	}
	for {
		if _, err := s.kv.Txn(ctx, request); !isUnavailable(err) && status.Code(err) != codes.ResourceExhausted {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(retryInterval):
		}
	}
}

func isUnavailable(err error) bool { return status.Code(err) == codes.Unavailable }

func getPrefix(name []byte) []byte { return append(bytes.Clone(name), '/') }

// getPrefixEnd returns the end of the range of keys under prefix, which ends with '/'.
func getPrefixEnd(prefix []byte) []byte { return append(bytes.Clone(prefix[:len(prefix)-1]), '/'+1) }

// formatKey returns the key that etcd's client library uses for the same prefix and lease.
func formatKey(prefix []byte, leaseID int64) []byte { return fmt.Appendf(nil, "%s%x", prefix, leaseID) }
