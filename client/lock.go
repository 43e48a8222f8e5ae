package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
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

// Lock is a held lock, share of a semaphore or group of those. It excludes etcd's queued locks (the key NAME/<lease>)
// and try-locks (the key NAME).
// The locks of a Client share a lease, but each has a deadline of its own.
type Lock struct {
	// Name is the name that is held, and Key the holder's key under it. In a group, they are those of the first
	// resource.
	Name, Key string
	// Keys has the holder's key for each resource.
	Keys []string
	// Token is the create revision of Key. It grows from each grant to the next, and a Transfer keeps it.
	Token int64
	// Tenure is the revision at which this holder got the lock. It grows from each holder to the next, also across a
	// Transfer. Send it to other systems only if all holders do: it can exceed the next holder's Token.
	Tenure int64

	client *Client
	// ctx ends when the lock is lost or released. period is nil until the lock is held, and its context is a child of
	// ctx.
	ctx    context.Context
	cancel context.CancelCauseFunc
	period atomic.Pointer[workPeriod]
	// names and form are those of the acquisition. slot is nil for an adopted lock.
	names []string
	form  coordinationpb.ContenderForm
	slot  *leaseSlot
	// keyBytes is the size of the keys that the acquisition creates.
	keyBytes int
	// isLoginSkipped means that Acquire was sent without the configured user, because auth was disabled.
	isLoginSkipped bool
	// sharedSession has the lease of Acquire, which Key names. session has the lease that Key is known to have.
	sharedSession *Session
	session       atomic.Pointer[Session]
	// confirmedTime is the readClock send time of the last renewal at which the lock was intact and unmarked.
	// Neither an expiry nor a mark releases the lock within a TTL of it.
	confirmedTime atomic.Int64
	// fenceRevision is the last known mod revision of Key within this tenure. isTransferred is set before Transfer sends
	// its request.
	fenceRevision atomic.Int64
	isTransferred atomic.Bool
	// granted is closed at lockGranted. released is closed after releaseErr is set.
	granted, released chan struct{}
	// unusedReleaseEnded is set for a worker whose release is no attempt. It ends once a release has been answered.
	unusedReleaseEnded context.Context
	releaseErr         error
	unlockOnce         sync.Once
	unlockErr          error
	// isRunByWork is set for a worker of Work. isUnused means that the release of its claim is no attempt.
	isRunByWork bool
	isUnused    atomic.Bool
	// ownSession is nil, or has the lease of GetLease. Its writer holds transferMutex and the client's mutex.
	ownSession    *Session
	transferMutex sync.Mutex

	// The client's mutex guards the remaining fields. id and grant do not change after lockGranted, except in
	// waitForGrant.
	state lockState
	// id is that of the contender that the client follows, with token 0 until that exists. Only for LockAny does it
	// differ from Key and Token.
	id    contenderID
	grant grantDetails
	// isCompleting means that the lock's own command may delete its key. deferredEvent is the last event meanwhile.
	isCompleting  bool
	deferredEvent *mvccpb.KeyValue
	// verifiedRevision is a revision at which the lock was intact and unmarked. state reflects all changes up to it.
	verifiedRevision int64
	// groupRevision is a revision at which all keys of a group or of LockAny had the lease. Events show only one key.
	groupRevision int64
	// watchID is 0 without a watch. watchTimer starts the first one if it is not nil.
	watchID    int64
	watchTimer *time.Timer
	// hasUnknownContender means that an unanswered command may have created the lock's key with another token than that
	// of id.
	hasUnknownContender bool
	// isKeyGone means that the contender of id was deleted, or transferred to a successor.
	isKeyGone            bool
	isRevocationDeferred bool
	isSuspendable        bool
	// confirmed is nil, or is closed at the next confirmation.
	confirmed chan struct{}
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

func (id contenderID) compareToken() clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(id.key), "=", id.token)
}

// getKeyValue returns the first key of a range operation's response, or nil.
func getKeyValue(response *etcdserverpb.ResponseOp) *mvccpb.KeyValue {
	if keyValues := response.GetResponseRange().GetKvs(); len(keyValues) > 0 {
		return keyValues[0]
	}
	return nil
}
