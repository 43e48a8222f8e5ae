package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/service/lock/layout"
)

const (
	// keyWatchDelay saves a lock that is free and held briefly the watch of its key.
	keyWatchDelay = 100 * time.Millisecond
	// maxWithdrawalWait is how long a call's error waits for the release of its contender, which continues afterwards.
	maxWithdrawalWait = time.Second
)

const (
	formLock      = coordinationpb.ContenderForm_CONTENDER_FORM_COORDINATION
	formWorker    = coordinationpb.ContenderForm_CONTENDER_FORM_WORKER
	formAnyWaiter = coordinationpb.ContenderForm_CONTENDER_FORM_ANY_WAITER
)

var (
	errEmptyName = errors.New("the name is empty")
	// errLeaseUnusable means that the command needs another lease.
	errLeaseUnusable = errors.New("the lease takes no contender for this name")
)

// acquisition is what distinguishes the calls that wait as a contender. All of them share the lifecycle of a Lock.
type acquisition struct {
	// names are those for which send creates a key. The client follows that of the first.
	names       []string
	form        coordinationpb.ContenderForm
	shouldWait  bool
	isRunByWork bool
	// send makes one attempt of the command that creates the contenders.
	send func(
		ctx context.Context, stub coordinationpb.CoordinationClient, leaseID int64, epoch uint64,
	) (enrollment, error)
}

// enrollment is the response to a command that creates a contender.
type enrollment struct {
	revision int64
	// contender is nil if the command created none.
	contender *coordinationpb.Contender
	grant     grantDetails
}

// grantDetails is what a granted worker or waiter for any lock has received. It is empty for other forms.
type grantDetails struct {
	job    *coordinationpb.Job
	holder *coordinationpb.Contender
}

// acquireLock queues again with a new lease if an attempt outlasts its lease or its cluster.
// queued is nil, or is the first attempt, which already has its contender.
func (c *Client) acquireLock(ctx context.Context, request acquisition, queued *Lock) (*Lock, error) {
	if len(request.names) == 0 || slices.Contains(request.names, "") {
		return nil, errEmptyName
	}
	for l := queued; ; l = nil {
		var err error
		if l == nil {
			if l, err = c.newLock(ctx, request); err != nil {
				return nil, err
			}
			err = l.createContender(ctx, request)
		}
		if err == nil {
			err = l.waitForGrant(ctx)
		}
		if err == nil {
			return l, nil
		}
		isOverdue := l.sharedSession.getTimeUntil(stopFraction) <= 0
		hasExpired := isOverdue && (errors.Is(err, ErrLockLost) || errors.Is(err, ErrLeaseEnded))
		// The caller has started no work, so the contender is released at once.
		_ = l.releaseLock(err, maxWithdrawalWait)
		if !hasExpired && !l.shouldQueueAgain(ctx, err) {
			return nil, err
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
}

// shouldQueueAgain takes the error of an attempt.
func (l *Lock) shouldQueueAgain(ctx context.Context, err error) bool {
	if l.form == formWorker && (errors.Is(err, ErrLockLost) || errors.Is(err, ErrLeaseEnded)) {
		// Any other item serves the caller as well as one that it has lost before its start.
		return true
	}
	if errors.Is(err, ErrLockLost) && l.isLoginSkipped {
		// Once auth is enabled, the cluster deletes a waiter that has no user instead of granting it. A read logs in.
		_, _, err := l.sharedSession.findContender(ctx, l.id.key)
		token := l.sharedSession.cluster.token.Load()
		return err == nil && token != nil && *token != ""
	}
	return errors.Is(err, ErrLeaseUnconfirmed) || errors.Is(err, ErrClusterChanged) || errors.Is(err, errLeaseUnusable)
}

// createContender sets the token of id, and starts to follow the contender's state.
func (l *Lock) createContender(ctx context.Context, request acquisition) error {
	ctx, cancel := joinContexts(ctx, l.ctx)
	defer cancel(nil)
	s := l.sharedSession
	var response enrollment
	var call *largeCall
	if l.form == formWorker {
		call = &largeCall{}
	}
	err := s.sendCommand(ctx, call, func(
		ctx context.Context, stub coordinationpb.CoordinationClient, epoch uint64,
	) (err error) {
		// The response tells the contender's state at a time after this renewal.
		l.confirmedTime.Store(s.renewalSendTime.Load())
		l.isLoginSkipped = l.client.connection.isLoginSkipped(ctx)
		response, err = request.send(ctx, stub, s.leaseID, epoch)
		return err
	})
	if err != nil {
		return l.recordAcquireError(ctx, err)
	}
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	if response.contender == nil {
		return ErrLocked
	}
	l.recordEnrollmentLocked(response)
	if l.state == lockWaiting && !request.shouldWait {
		return ErrLocked
	}
	l.scheduleWatchLocked()
	return nil
}

func (l *Lock) recordEnrollmentLocked(response enrollment) {
	l.id.token = response.contender.Token
	l.grant = response.grant
	l.groupRevision = max(response.revision, response.contender.ModRevision)
	l.recordStateLocked(response.contender.State, response.contender.ModRevision, l.groupRevision)
}

func (l *Lock) scheduleWatchLocked() {
	c := l.client
	if l.state == lockWaiting {
		c.watcher.addLockLocked(l)
		return
	}
	l.watchTimer = time.AfterFunc(keyWatchDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.watcher.addLockLocked(l)
	})
}

// recordAcquireError returns err as callers match it.
func (l *Lock) recordAcquireError(ctx context.Context, err error) error {
	isUnanswered := errors.Is(err, ErrOutcomeUnknown)
	l.client.mutex.Lock()
	l.hasUnknownContender = isUnanswered
	l.client.mutex.Unlock()
	switch isDenied := hasStatus(err, rpctypes.ErrGRPCPermissionDenied); {
	case hasReason(err, coordinationpb.Failure_REASON_LEASE_ENDED), errors.Is(context.Cause(l.ctx), ErrLeaseEnded):
		l.sharedSession.endSession(ErrLeaseEnded)
		return errLeaseUnusable
	case hasReason(err, coordinationpb.Failure_REASON_KEY_EXISTS):
		l.client.mutex.Lock()
		defer l.client.mutex.Unlock()
		l.sharedSession.retireLeaseLocked()
		return errLeaseUnusable
	case isDenied && l.form == formWorker:
		return fmt.Errorf("%w: a worker needs read and write permission for the prefix %q",
			rpctypes.ErrPermissionDenied, l.names[0]+"/")
	case isDenied && l.form == formLock && len(l.names) == 1:
		return fmt.Errorf("%w: a lock needs read and write permission for the key %q and the prefix %q",
			rpctypes.ErrPermissionDenied, l.names[0], l.names[0]+"/")
	case isDenied:
		return fmt.Errorf("%w: each lock needs read and write permission for the key NAME and the prefix NAME/",
			rpctypes.ErrPermissionDenied)
	case isUnanswered:
		// The release resolves the outcome.
		return cmp.Or(context.Cause(ctx), convertFailure(err))
	default:
		return convertFailure(err)
	}
}

// waitForGrant returns nil once the lock is held, and its exported fields are set.
func (l *Lock) waitForGrant(ctx context.Context) error {
	ctx, cancel := joinContexts(ctx, l.ctx)
	defer cancel(nil)
	select {
	case <-l.granted:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := l.fetchGrant(ctx); err != nil {
		return err
	}
	l.publishIdentity()
	return l.waitForPeriod(ctx)
}

// fetchGrant reads the details of a grant that a listing has reported instead of an event.
func (l *Lock) fetchGrant(ctx context.Context) error {
	if l.form == formLock || l.grant != (grantDetails{}) {
		return nil
	}
	ctx = l.sharedSession.cluster.bindContext(ctx)
	err := l.client.sendRestartableCall(ctx, true, &largeCall{}, func(
		ctx context.Context, stub coordinationpb.CoordinationClient,
	) error {
		response, err := stub.Wait(ctx, &coordinationpb.WaitRequest{Key: []byte(l.id.key), Token: l.id.token})
		l.grant = grantDetails{job: response.GetJob(), holder: response.GetHolder()}
		return err
	})
	if hasReason(err, coordinationpb.Failure_REASON_CONTENDER_LOST) || err == nil && l.grant == (grantDetails{}) {
		return fmt.Errorf("%q: %w", l.id.key, errContenderLost)
	}
	return convertFailure(err)
}

func (l *Lock) publishIdentity() {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	l.Name = l.names[0]
	l.Token = l.id.token
	if holder := l.grant.holder; holder != nil {
		l.Keys = []string{string(holder.Key)}
		l.Name = string(layout.ParseName(holder.Key))
		l.Token = holder.Token
	}
	l.Key = l.Keys[0]
}
