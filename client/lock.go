package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/lock/layout"
)

const (
	// namesPerRead keeps a read of many locks within the 128 operations of a transaction.
	namesPerRead = 32
	// maxPollDelay bounds the interval between the searches of LockAny.
	maxPollDelay = time.Second
)

// lockState changes only in this order, and may skip states.
type lockState int

const (
	lockWaiting lockState = iota
	// lockGranted means that the cluster has granted the lock, but the call has not returned it.
	lockGranted
	// lockHeld lasts beyond the end of the lock's context, while the caller's work may still run.
	lockHeld
	lockReleasing
)

// Lock is a held lock. It excludes etcd's queued locks (the key NAME/<lease>) and try-locks (the key NAME).
// The locks of a Client share a lease, but each has a deadline of its own.
type Lock struct {
	// Name is the name that was requested, and Key the holder's key under it.
	Name, Key string
	// Token is the fencing token: the create revision of Key. It grows from each holder to the next.
	Token int64

	client *Client
	// ctx ends when the lock is lost or released. period is nil until the lock is held, and its context is a child of ctx.
	ctx    context.Context
	cancel context.CancelCauseFunc
	period atomic.Pointer[workPeriod]
	slot   *leaseSlot
	// isLoginSkipped means that Acquire was sent without the configured user, because auth was disabled.
	isLoginSkipped bool
	// sharedSession has the lease of Acquire, which Key names. session has the lease that Key is known to have.
	sharedSession *Session
	session       atomic.Pointer[Session]
	// confirmedTime is the readClock send time of the last renewal at which the lock was intact and unmarked.
	// Neither an expiry nor a mark releases the lock within a TTL of it.
	confirmedTime atomic.Int64
	// granted is closed at lockGranted. released is closed after releaseErr is set.
	granted, released chan struct{}
	releaseErr        error
	unlockOnce        sync.Once
	unlockErr         error
	// ownSession is nil, or has the lease of GetLease. Its writer holds transferMutex and the client's mutex.
	ownSession    *Session
	transferMutex sync.Mutex

	// The client's mutex guards the remaining fields, and Token until the lock is held.
	state lockState
	// verifiedRevision is a revision at which the lock was intact and unmarked. state reflects all changes up to it.
	verifiedRevision int64
	// watchID is 0 before the first watch, which watchTimer starts if it is not nil.
	watchID    int64
	watchTimer *time.Timer
	// isAcquireUnanswered means that the lock may have a contender although Token is 0.
	isAcquireUnanswered  bool
	isKeyDeleted         bool
	isRevocationDeferred bool
	isSuspendable        bool
	// confirmed is nil, or is closed at the next confirmation.
	confirmed chan struct{}
}

// Lock waits for the lock name, in order of arrival. ctx limits only the wait. After an error, the lock is not held.
func (c *Client) Lock(ctx context.Context, name string) (*Lock, error) {
	return c.acquireLock(ctx, name, c.owner, true)
}

// TryLock returns ErrLocked instead of waiting.
func (c *Client) TryLock(ctx context.Context, name string) (*Lock, error) {
	return c.acquireLock(ctx, name, c.owner, false)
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

// Context returns a context for the work that the lock protects. It ends like that of a Session, 30% of the TTL before
// the lock can expire, and with the cause ErrLockLost soon after the lock is broken. Unless its key is deleted, the
// lock stays held until Unlock or the end of GetRemainingTTL, so that the work has time to stop.
// A context that has ended stays so: after a suspension, Context returns a new one.
func (l *Lock) Context() context.Context {
	return deadlineContext{l.period.Load().ctx, l.checkDeadline}
}

// GetTTL returns the TTL that the cluster has granted, which can exceed Config.TTL.
func (l *Lock) GetTTL() time.Duration { return l.session.Load().GetTTL() }

// GetRemainingTTL returns the time until the lock can expire. It does not rise after the lock is broken.
func (l *Lock) GetRemainingTTL() time.Duration { return l.getTimeUntil(1) }

// Commit applies operations in one transaction if the lock is still held, and otherwise returns ErrLockLost or
// ErrClusterChanged. After ErrOutcomeUnknown, they can still be applied, but only until the lock is released.
// Without operations, it is a linearizable read that proves that the lock has been held since its grant.
func (l *Lock) Commit(ctx context.Context, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	ctx = l.sharedSession.cluster.bindContext(ctx)
	response, err := l.client.Txn(ctx).If(l.compareToken()).Then(operations...).Commit()
	if err != nil || response.Succeeded {
		return response, err
	}
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	return nil, l.recordDeletionLocked()
}

func (l *Lock) compareToken() clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(l.Key), "=", l.Token)
}

// getKeyValue returns the first key of a range operation's response, or nil.
func getKeyValue(response *etcdserverpb.ResponseOp) *mvccpb.KeyValue {
	if keyValues := response.GetResponseRange().GetKvs(); len(keyValues) > 0 {
		return keyValues[0]
	}
	return nil
}
