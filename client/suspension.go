package client

import (
	"context"
	"errors"
	"fmt"
)

// ErrSuspended is the cause of a context of a suspendable lock that is in doubt. It wraps ErrLeaseUnconfirmed.
var ErrSuspended = fmt.Errorf("the lock is suspended: %w", ErrLeaseUnconfirmed)

// workPeriod is an interval in which a lock is never in doubt. Only a suspendable lock has more than one.
type workPeriod struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// RunSuspendable calls work, and pauses it during an outage instead of giving up the lock.
//
// The context of work ends with ctx, and like that of Context. If its cause is ErrSuspended and work returns an
// error, RunSuspendable waits until the cluster confirms that the lock has been held throughout, and calls work again
// with a new context. So work must keep its progress outside itself, and return nil only when it has finished.
// A write that the outage has interrupted may have been applied.
// RunSuspendable returns any other result of work, the cause of ctx's end, or the cause of the lock's loss.
//
// From the first call on, the lock is renewed through outages until Unlock or Config.SuspensionTimeout.
func (l *Lock) RunSuspendable(ctx context.Context, work func(context.Context) error) error {
	l.client.mutex.Lock()
	l.checkDeadlineLocked()
	l.isSuspendable = true
	l.client.mutex.Unlock()
	for {
		if err := l.waitForPeriod(ctx); err != nil {
			return err
		}
		period := l.Context()
		workCtx, cancel := joinWorkContext(ctx, period)
		err := work(workCtx)
		cancel(nil)
		if err == nil || period.Err() == nil || errors.Is(context.Cause(period), ErrClosed) {
			return err
		}
		// The caller must learn that a write may have been applied, which ErrLockLost denies.
		if lossErr := l.waitForPeriod(ctx); lossErr != nil && errors.Is(err, ErrOutcomeUnknown) {
			return newOutcomeError(err, lossErr)
		}
	}
}

// waitForPeriod returns nil once the lock is held and not in doubt. The lock must have been granted.
func (l *Lock) waitForPeriod(ctx context.Context) error {
	for ctx.Err() == nil {
		confirmed, err := l.startPeriod()
		if confirmed == nil {
			return err
		}
		select {
		case <-confirmed:
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// startPeriod needs a recent confirmation, because the lease may be near its end after an outage.
// Without one, it returns a channel that is closed at the next.
func (l *Lock) startPeriod() (confirmed <-chan struct{}, err error) {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	l.checkDeadlineLocked()
	switch period := l.period.Load(); {
	case l.ctx.Err() != nil:
		return nil, context.Cause(l.ctx)
	case period != nil && period.ctx.Err() == nil:
		return nil, nil
	case l.getTimeUntil(grantFraction) <= 0:
		if l.confirmed == nil {
			l.confirmed = make(chan struct{})
		}
		return l.confirmed, nil
	}
	period := &workPeriod{}
	period.ctx, period.cancel = context.WithCancelCause(l.ctx)
	l.period.Store(period)
	l.state = lockHeld
	return nil, nil
}

// recordConfirmationLocked takes the send time of a renewal at which the lock was intact and unmarked.
func (l *Lock) recordConfirmationLocked(renewalSendTime int64) {
	l.confirmedTime.Store(max(l.confirmedTime.Load(), renewalSendTime))
	if l.confirmed != nil {
		close(l.confirmed)
		l.confirmed = nil
	}
}

// outlastsOutageLocked reports whether the lease is renewed although it may have expired. Neither a waiter nor a
// suspended holder protects any work, so they need not give up their keys.
func (s *Session) outlastsOutageLocked() bool {
	if s.isRenewalRejected {
		return false
	}
	for l := range s.locks {
		usesLease := l.session.Load() == s || l.ownSession == s
		if usesLease && l.id.token != 0 && l.ctx.Err() == nil && (l.state < lockHeld || l.isSuspendable) {
			return true
		}
	}
	return false
}
