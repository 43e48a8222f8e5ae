package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/lock/layout"
)

const (
	// namesPerRead keeps a search for free locks within etcd's 128 operations per transaction.
	namesPerRead = 32
	// maxPollDelay bounds the interval between the searches of LockAny.
	maxPollDelay = time.Second
)

// Lock is a held lock. It excludes etcd's queued locks (the key NAME/<lease>) and try-locks (the key NAME).
//
// Each Lock has a lease to itself. If one of its writes gets no answer, that lease is revoked
// instead of reused, so the write cannot take a lock later, however long it is delayed.
type Lock struct {
	// Name is the name that was requested, and Key the holder's key under it.
	Name, Key string
	// Token is the fencing token: the create revision of Key. It grows from each holder to the next.
	Token int64

	session *Session
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// guardRevision is the create revision of the key Name, up to which no try-lock was granted since Token. It is 0 before the grant.
	guardRevision atomic.Int64
	// leaseState is one of the constants below. It changes only from leaseReusable.
	leaseState  atomic.Int32
	releaseOnce sync.Once
	releaseErr  error
}

const (
	leaseReusable int32 = iota
	// leaseNeedsRevocation means that the lease may have, or may still get, keys besides Key, its wait marker and the guard.
	leaseNeedsRevocation
	// leaseReused means that a later lock may have the lease.
	leaseReused
)

// Lock waits for the lock name, in order of arrival. ctx limits only the wait. After an error, the lock is not held.
func (c *Client) Lock(ctx context.Context, name string) (*Lock, error) {
	return c.acquireLock(ctx, name, c.owner, true)
}

// TryLock returns ErrLocked instead of waiting.
func (c *Client) TryLock(ctx context.Context, name string) (*Lock, error) {
	return c.TryLockAny(ctx, name)
}

// TryLockAny takes a random one of the free locks among names, or returns ErrLocked. A held lock costs no write.
func (c *Client) TryLockAny(ctx context.Context, names ...string) (*Lock, error) {
	return c.searchLocks(ctx, names, false)
}

// LockAny is TryLockAny that waits. While all locks are held, it polls 32 of them about once a second, and keeps no order of arrival.
func (c *Client) LockAny(ctx context.Context, names ...string) (*Lock, error) {
	return c.searchLocks(ctx, names, true)
}

func (c *Client) searchLocks(ctx context.Context, names []string, shouldWait bool) (*Lock, error) {
	if len(names) == 0 || slices.Contains(names, "") {
		return nil, errEmptyName
	}
	names = slices.Clone(names)
	for pollDelay := time.Duration(0); ; pollDelay = max(pollDelay, minRetryDelay) {
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		for chunk := range slices.Chunk(names, namesPerRead) {
			if pollDelay = min(2*pollDelay, maxPollDelay); pollDelay > 0 {
				sleepUnlessDone(ctx, pollDelay/2+rand.N(pollDelay/2))
			}
			if lock, err := c.tryFreeLocks(ctx, chunk); !errors.Is(err, ErrLocked) {
				return lock, err
			}
		}
		if !shouldWait {
			return nil, ErrLocked
		}
	}
}

// tryFreeLocks reads the keys of names in one request, and tries those that appear to be free.
func (c *Client) tryFreeLocks(ctx context.Context, names []string) (*Lock, error) {
	var reads []clientv3.Op
	for _, name := range names {
		reads = append(reads, clientv3.OpGet(name), clientv3.OpGet(name+"/", clientv3.WithPrefix(), clientv3.WithLimit(1)))
	}
	response, err := c.Txn(ctx).Then(reads...).Commit()
	if err != nil {
		return nil, err
	}
	for index, name := range names {
		if getKeyValue(response.Responses[2*index]).GetLease() != 0 ||
			slices.ContainsFunc(response.Responses[2*index+1].GetResponseRange().Kvs, layout.Name(name).IsContender) {
			continue
		}
		if lock, err := c.acquireLock(ctx, name, c.owner, false); !errors.Is(err, ErrLocked) {
			return lock, err
		}
	}
	return nil, ErrLocked
}

// Context returns a context for the work that the lock protects. It ends like that of a Session,
// before the lease can expire, and with the cause ErrLockLost soon after the lock is broken.
// Unless it is broken, the lock stays held until Unlock or until its lease can expire, so that the work has time to stop.
func (l *Lock) Context() context.Context { return sessionContext{l.ctx, l.session} }

// GetTTL returns the TTL that the cluster has granted, which can exceed Config.TTL.
func (l *Lock) GetTTL() time.Duration { return l.session.GetTTL() }

// GetRemainingTTL returns the time until the lock's lease can expire.
func (l *Lock) GetRemainingTTL() time.Duration { return l.session.GetRemainingTTL() }

// GetLease returns a lease for keys that must end with the lock. After Unlock, that lease does not exist.
func (l *Lock) GetLease() clientv3.LeaseID {
	if l.forbidLeaseReuse(); l.leaseState.Load() == leaseReused {
		// Servers choose only positive IDs.
		return -l.session.GetLease()
	}
	return l.session.GetLease()
}

// DeferRevocation keeps the Client from revoking the lease before Unlock, unless the lock is broken. It is for
// a caller that renews the lease itself if its work outlasts Context, and must precede the end of Context.
func (l *Lock) DeferRevocation() {
	if l.forbidLeaseReuse(); l.leaseState.Load() != leaseReused {
		l.session.isRevocationDeferred.Store(true)
	}
}

func (l *Lock) forbidLeaseReuse() { l.leaseState.CompareAndSwap(leaseReusable, leaseNeedsRevocation) }

// Commit applies operations in one transaction if the lock is still held, and otherwise returns ErrLockLost or ErrClusterChanged.
// After ErrOutcomeUnknown, they can still be applied, but only until the lock is released.
// Without operations, it is a linearizable read that proves that the lock has been held since its grant.
func (l *Lock) Commit(ctx context.Context, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	for ctx = l.session.cluster.bindContext(ctx); ; {
		guardRevision := l.guardRevision.Load()
		response, err := l.session.client.Txn(ctx).If(l.compareKeys(guardRevision)...).Then(operations...).Else(clientv3.OpGet(l.Key)).Commit()
		if err != nil || response.Succeeded {
			return response, err
		}
		if getKeyValue(response.Responses[0]).GetCreateRevision() != l.Token {
			return nil, l.markLost(ErrLockLost)
		}
		if err := l.waitForNextGuard(ctx, guardRevision); err != nil {
			return nil, err
		}
	}
}

// Unlock ends the context and releases the lock, so call it only when the work has stopped.
// After an error, the lock is released when its lease expires. Further calls return the same result.
func (l *Lock) Unlock() error {
	l.cancel(ErrClosed)
	l.releaseOnce.Do(func() {
		if l.leaseState.Load() == leaseReusable && l.deleteKeys() && l.leaseState.CompareAndSwap(leaseReusable, leaseReused) {
			l.session.lock.Store(nil)
			l.session.client.addIdleSession(l.session)
		} else {
			l.releaseErr = l.session.Close()
		}
	})
	return l.releaseErr
}

// deleteKeys is conditional on Token, so a delayed copy cannot affect a later lock with the same lease.
// It returns false if a key may remain, or if Key was gone, as it is after the end of the lease.
func (l *Lock) deleteKeys() bool {
	ctx, cancel := context.WithTimeout(l.session.ctx, releaseTimeout)
	defer cancel()
	// The holder may have replaced the guard by data of its own.
	isGuard := []clientv3.Cmp{clientv3.Compare(clientv3.LeaseValue(l.Name), "=", l.session.leaseID)}
	deletions := []clientv3.Op{
		clientv3.OpDelete(l.Key), clientv3.OpDelete(l.Key + layout.WaitMarkerSuffix), clientv3.OpTxn(isGuard, []clientv3.Op{clientv3.OpDelete(l.Name)}, nil),
	}
	response, _, err := l.session.client.repeatTransaction(ctx, clientv3.OpTxn([]clientv3.Cmp{compareCreateRevision(l.Key, l.Token)}, deletions, nil))
	return err == nil && response.Responses[0].GetResponseTxn().GetSucceeded()
}

// newDeletion returns an operation that deletes key if its create revision is Token and conditions hold.
func (l *Lock) newDeletion(key string, conditions ...clientv3.Cmp) clientv3.Op {
	return clientv3.OpTxn(append(conditions, compareCreateRevision(key, l.Token)), []clientv3.Op{clientv3.OpDelete(key)}, nil)
}

// deletePermanentKey follows the end of the lease. A put without a lease has made Key permanent if it still exists without one.
func (l *Lock) deletePermanentKey(ctx context.Context) error {
	isPermanent := clientv3.Compare(clientv3.LeaseValue(l.Key), "=", clientv3.NoLease)
	response, err := l.session.client.Txn(ctx).If(compareCreateRevision(l.Key, l.Token), isPermanent).Commit()
	if err == nil && response.Succeeded {
		_, _, err = l.session.client.repeatTransaction(ctx, l.newDeletion(l.Key, isPermanent))
	}
	return err
}

// lossError is an ErrLockLost with another reason.
type lossError string

func (e lossError) Error() string { return string(e) }

func (lossError) Unwrap() error { return ErrLockLost }

// stopWork ends a lock that has no other known holder, so its work gets the rest of the TTL to stop.
func (l *Lock) stopWork(cause error) {
	if l.forbidLeaseReuse(); l.leaseState.Load() != leaseReused {
		l.session.cancel(fmt.Errorf("%q: %w", l.Key, cause))
	}
}

// markLost ends a lock that no longer excludes other holders, and so releases it at once. cause wraps ErrLockLost.
func (l *Lock) markLost(cause error) error {
	// A paused process may learn that its key is gone before its timer reports why.
	l.session.checkDeadline()
	err := fmt.Errorf("%q: %w", l.Key, cause)
	l.forbidLeaseReuse()
	l.cancel(err)
	go l.Unlock()
	return err
}

func compareCreateRevision(key string, createRevision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(key), "=", createRevision)
}
