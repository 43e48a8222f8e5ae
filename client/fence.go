package client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
)

// A transfer keeps the create revision of a lock's keys, but raises their mod revision, so a fence compares that for
// the first key. Proclaim, GetLease and a break raise it too. The fence is then stale: nothing was written, and the
// call is repeated with the new revision.

const (
	// maxProclaimCount is the weight of Client.proclaimSlots.
	maxProclaimCount = math.MaxInt32
	// maxStaleFenceCount is the number of stale fences after which a call excludes the client's Proclaim calls.
	maxStaleFenceCount = 2
)

const errTransferred lossError = "the lock was transferred or released"

// errStaleFence means that an attempt wrote nothing, and that the next one has a newer fence.
var errStaleFence = errors.New("the key of a fence has changed within its tenure")

// retryStaleFences calls send until its error is not errStaleFence.
func (c *Client) retryStaleFences(ctx context.Context, send func() error) error {
	for staleCount := 0; ; staleCount++ {
		if staleCount == maxStaleFenceCount {
			if c.proclaimSlots.Acquire(ctx, maxProclaimCount) != nil {
				return context.Cause(ctx)
			}
			defer c.proclaimSlots.Release(maxProclaimCount)
		}
		if err := send(); !errors.Is(err, errStaleFence) {
			return err
		}
	}
}

// Commit applies operations in one transaction if the lock is still held, and otherwise returns ErrLockLost or
// ErrClusterChanged. After ErrOutcomeUnknown, they can still be applied, but only until the lock is released or
// transferred. Without operations, it is a linearizable read that proves that the lock has been held since its grant.
func (l *Lock) Commit(ctx context.Context, operations ...clientv3.Op) (response *clientv3.TxnResponse, err error) {
	ctx = l.sharedSession.cluster.bindContext(ctx)
	err = l.client.retryStaleFences(ctx, func() error {
		response, err = l.sendCommit(ctx, operations)
		return err
	})
	return response, err
}

func (l *Lock) sendCommit(ctx context.Context, operations []clientv3.Op) (*clientv3.TxnResponse, error) {
	if l.isTransferred.Load() {
		return nil, fmt.Errorf("%q: %w", l.Key, errTransferred)
	}
	revision := l.fenceRevision.Load()
	fences := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(l.Key), "=", revision)}
	for _, key := range l.Keys[1:] {
		fences = append(fences, contenderID{key: key, token: l.Token}.compareToken())
	}
	read := clientv3.OpGet(l.Key, clientv3.WithKeysOnly())
	response, err := l.client.Txn(ctx).If(fences...).Then(operations...).Else(read).Commit()
	if err != nil || response.Succeeded {
		return response, err
	}
	stored := getKeyValue(response.Responses[0])
	if l.refreshFence(revision, stored) {
		return nil, errStaleFence
	}
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	switch {
	case l.isTransferred.Load():
		return nil, fmt.Errorf("%q: %w", l.Key, errTransferred)
	case l.isCompleting:
		return nil, ErrLockLost
	case stored.GetCreateRevision() == l.Token:
		return nil, l.recordLossLocked(errKeyMissing)
	default:
		return nil, l.recordDeletionLocked()
	}
}

// refreshFence takes the state of Key, which is nil if that is absent, after a fence with revision has failed. It
// reports whether the key has only changed within this tenure.
func (l *Lock) refreshFence(revision int64, stored *mvccpb.KeyValue) (isStale bool) {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	// If no transfer has started by now, then stored precedes it.
	if stored.GetCreateRevision() != l.Token || !l.isOwnLeaseLocked(stored.Lease) || l.isTransferred.Load() {
		return false
	}
	l.fenceRevision.CompareAndSwap(revision, stored.ModRevision)
	return stored.ModRevision != revision
}

func (l *Lock) isOwnLeaseLocked(leaseID int64) bool {
	return leaseID == l.sharedSession.leaseID || l.ownSession != nil && leaseID == l.ownSession.leaseID
}

// Fence is a lock that another process holds.
type Fence struct {
	// Key and Token are those of the Lock.
	Key   string
	Token int64
	// Lease is the result of the holder's GetLease. If it is 0, the fence also holds after a Transfer.
	Lease clientv3.LeaseID
}

// sendFencedCall passes send the fences of locks and of others, and repeats it while one of them is stale.
// ctx is bound to the cluster of the call.
func (c *Client) sendFencedCall(
	ctx context.Context, locks []*Lock, others []Fence, send func([]*coordinationpb.Fence) error,
) error {
	var unansweredErr error
	err := c.retryStaleFences(ctx, func() error {
		fences, checks, err := c.buildFences(ctx, locks, others)
		if err != nil {
			return err
		}
		err = send(fences)
		if !hasReason(err, coordinationpb.Failure_REASON_FENCE_FAILED) {
			return err
		}
		if errors.Is(err, ErrOutcomeUnknown) {
			unansweredErr = err
		}
		return c.explainFenceFailure(ctx, checks, err)
	})
	if err != nil && unansweredErr != nil {
		return unansweredErr
	}
	return err
}

// fenceCheck takes the current state of key, and reports whether its fence was stale.
type fenceCheck struct {
	key     string
	isStale func(stored *mvccpb.KeyValue) bool
}

func (c *Client) buildFences(
	ctx context.Context, locks []*Lock, others []Fence,
) (fences []*coordinationpb.Fence, checks []fenceCheck, err error) {
	for _, l := range locks {
		if l.sharedSession.cluster.id.Load() != c.connection.getBoundCluster(ctx).id.Load() {
			return nil, nil, fmt.Errorf("%w: %q belongs to another cluster", ErrFenceFailed, l.Name)
		}
		if l.isTransferred.Load() {
			return nil, nil, fmt.Errorf("%w: %q was transferred", ErrFenceFailed, l.Name)
		}
		revision := l.fenceRevision.Load()
		fences = append(fences, &coordinationpb.Fence{Key: []byte(l.Key), Token: l.Token, MaxModRevision: revision})
		for _, key := range l.Keys[1:] {
			fences = append(fences, &coordinationpb.Fence{Key: []byte(key), Token: l.Token})
		}
		checks = append(checks, fenceCheck{l.Key, func(stored *mvccpb.KeyValue) bool {
			return l.refreshFence(revision, stored)
		}})
	}
	for _, other := range others {
		fence := &coordinationpb.Fence{Key: []byte(other.Key), Token: other.Token}
		fences = append(fences, fence)
		if other.Lease == clientv3.NoLease {
			continue
		}
		stored, err := c.readKey(ctx, other.Key)
		if err != nil {
			return nil, nil, err
		}
		if stored.GetLease() != int64(other.Lease) {
			return nil, nil, fmt.Errorf("%w: %q does not have the lease %x", ErrFenceFailed, other.Key, other.Lease)
		}
		fence.MaxModRevision = stored.ModRevision
		checks = append(checks, fenceCheck{other.Key, func(current *mvccpb.KeyValue) bool {
			return current.GetModRevision() > stored.ModRevision
		}})
	}
	return fences, checks, nil
}

// explainFenceFailure returns errStaleFence if a fence of checks was stale, and otherwise ErrFenceFailed with failure.
func (c *Client) explainFenceFailure(ctx context.Context, checks []fenceCheck, failure error) error {
	result := fmt.Errorf("%w: %w", ErrFenceFailed, failure)
	for _, check := range checks {
		stored, err := c.readKey(ctx, check.key)
		if err != nil {
			return err
		}
		if check.isStale(stored) {
			result = errStaleFence
		}
	}
	return result
}

// readKey returns key without its value, or nil.
func (c *Client) readKey(ctx context.Context, key string) (*mvccpb.KeyValue, error) {
	response, err := c.rawKV.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key), KeysOnly: true})
	if len(response.GetKvs()) == 0 {
		return nil, convertFailure(err)
	}
	return response.Kvs[0], nil
}
