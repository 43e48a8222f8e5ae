package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
)

const (
	// keyWatchDelay saves a lock that is free and held briefly the watch of its key.
	keyWatchDelay = 100 * time.Millisecond
	// maxWithdrawalWait is how long a call's error waits for the release of its contender, which continues afterwards.
	maxWithdrawalWait = time.Second
)

var (
	errEmptyName = errors.New("the lock name is empty")
	// errLeaseUnusable means that Acquire needs another lease.
	errLeaseUnusable = errors.New("the lease takes no contender for this name")
)

// acquireLock queues again with a new lease if an attempt outlasts its lease or its cluster.
func (c *Client) acquireLock(ctx context.Context, name, value string, shouldWait bool) (*Lock, error) {
	if name == "" {
		return nil, errEmptyName
	}
	for {
		l, err := c.newLock(ctx, name)
		if err != nil {
			return nil, err
		}
		err = l.runAttempt(ctx, value, shouldWait)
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

// shouldQueueAgain takes the error of runAttempt.
func (l *Lock) shouldQueueAgain(ctx context.Context, err error) bool {
	if errors.Is(err, ErrLockLost) && l.isLoginSkipped {
		// Once auth is enabled, the cluster deletes a waiter that has no user instead of granting it. A read logs in.
		_, _, err := l.sharedSession.findContender(ctx, l.Name)
		token := l.sharedSession.cluster.token.Load()
		return err == nil && token != nil && *token != ""
	}
	return errors.Is(err, ErrLeaseUnconfirmed) || errors.Is(err, ErrClusterChanged) || errors.Is(err, errLeaseUnusable)
}

func (l *Lock) runAttempt(ctx context.Context, value string, shouldWait bool) error {
	ctx, cancel := joinContexts(ctx, l.ctx)
	defer cancel(nil)
	if err := l.createContender(ctx, value, shouldWait); err != nil {
		return err
	}
	select {
	case <-l.granted:
	case <-ctx.Done():
	}
	return l.waitForPeriod(ctx)
}

// createContender sets Token, and starts to follow the contender's state.
func (l *Lock) createContender(ctx context.Context, value string, shouldWait bool) error {
	s := l.sharedSession
	var response *coordinationpb.AcquireResponse
	err := s.sendCommand(ctx, func(ctx context.Context, stub coordinationpb.CoordinationClient, epoch uint64) (err error) {
		// The response tells the contender's state at a time after this renewal.
		l.confirmedTime.Store(s.renewalSendTime.Load())
		l.isLoginSkipped = l.client.connection.isLoginSkipped(ctx)
		response, err = stub.Acquire(ctx, &coordinationpb.AcquireRequest{
			Name: []byte(l.Name), Lease: s.leaseID, Epoch: epoch, Value: []byte(value),
			OnlyIfFree: !shouldWait, ChecksLossRevision: true,
		})
		return err
	})
	c := l.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		l.isAcquireUnanswered = errors.Is(err, ErrOutcomeUnknown)
		return l.convertAcquireErrorLocked(ctx, err)
	}
	if response.Contender == nil {
		return ErrLocked
	}
	l.Token = response.Contender.Token
	l.recordStateLocked(response.Contender.State, response.Header.GetRevision())
	if l.state == lockWaiting {
		if !shouldWait {
			return ErrLocked
		}
		c.watcher.addLockLocked(l)
		return nil
	}
	l.watchTimer = time.AfterFunc(keyWatchDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.watcher.addLockLocked(l)
	})
	return nil
}

func (l *Lock) convertAcquireErrorLocked(ctx context.Context, err error) error {
	switch {
	case hasReason(err, coordinationpb.Failure_REASON_LEASE_ENDED), errors.Is(context.Cause(l.ctx), ErrLeaseEnded):
		l.sharedSession.endSessionLocked(ErrLeaseEnded)
		return errLeaseUnusable
	case hasReason(err, coordinationpb.Failure_REASON_KEY_EXISTS):
		l.sharedSession.retireLeaseLocked()
		return errLeaseUnusable
	case hasStatus(err, rpctypes.ErrGRPCPermissionDenied):
		return fmt.Errorf("%w: a lock needs read and write permission for the key %q and the prefix %q",
			rpctypes.ErrPermissionDenied, l.Name, l.Name+"/")
	case l.isAcquireUnanswered:
		// The release resolves the outcome.
		return cmp.Or(context.Cause(ctx), err)
	default:
		return rpctypes.Error(err)
	}
}
