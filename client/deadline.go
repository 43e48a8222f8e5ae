package client

import (
	"context"
	"time"
)

// deadlineContext checks the deadline in Err, so that a process that was paused need not wait for a timer.
type deadlineContext struct {
	context.Context
	// checkDeadline ends the context if its deadline has passed.
	checkDeadline func()
}

func (c deadlineContext) Err() error {
	c.checkDeadline()
	return c.Context.Err()
}

// joinWorkContext is joinContexts for a lockCtx of Lock.Context, whose deadline the result checks in Err too.
func joinWorkContext(parent, lockCtx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := joinContexts(parent, lockCtx)
	checkDeadline := func() {
		if lockCtx.Err() != nil {
			cancel(context.Cause(lockCtx))
		}
	}
	checkDeadline()
	return deadlineContext{ctx, checkDeadline}, cancel
}

func (s *Session) checkDeadline() {
	if s.getTimeUntil(stopFraction) <= 0 {
		s.endSession(ErrLeaseUnconfirmed)
	}
}

func (l *Lock) checkDeadline() {
	if l.getTimeUntil(stopFraction) <= 0 {
		l.client.mutex.Lock()
		defer l.client.mutex.Unlock()
		l.checkDeadlineLocked()
	}
}

// enforceDeadlines ends the sessions and locks of the client on time, until it is closed.
func (c *Client) enforceDeadlines() {
	for delay := time.Duration(0); sleepUnlessDone(c.connection.ctx, max(delay, minRetryDelay)); {
		delay = c.scaleTTL(pollFraction)
		c.mutex.Lock()
		now := readClock()
		for s := range c.sessions {
			delay = min(delay, s.checkDeadlinesLocked(now))
		}
		c.mutex.Unlock()
	}
}

// checkDeadlinesLocked checks the session and its locks at the readClock time now, which costs a system call.
// It returns the time until the next of them can end.
func (s *Session) checkDeadlinesLocked(now time.Duration) (delay time.Duration) {
	renewalSendTime := s.renewalSendTime.Load()
	delay = time.Duration(renewalSendTime) + s.scaleTTL(stopFraction) - now
	isOverdue := delay <= 0
	if isOverdue {
		delay = s.ttl
		if !s.outlastsOutageLocked() {
			s.endSessionLocked(ErrLeaseUnconfirmed)
		}
	}
	// The session's deadline covers the locks that its last renewal has extended, unless the session outlasts it.
	coversLocks := !isOverdue || s.ctx.Err() != nil
	for l := range s.locks {
		if l.state != lockHeld || coversLocks && l.confirmedTime.Load() >= renewalSendTime {
			continue
		}
		if lockDelay := l.getTimeUntil(stopFraction); lockDelay > 0 {
			delay = min(delay, lockDelay)
			continue
		}
		l.checkDeadlineLocked()
		// The lease may live on for other locks, so this one must be released in place of its expiry.
		if l.ctx.Err() != nil && l.GetRemainingTTL() <= 0 && !l.isRevocationDeferred {
			l.startReleaseLocked()
		}
	}
	return delay
}

// checkDeadlineLocked leaves a waiter in its queue while its lease lives, because it protects no work.
func (l *Lock) checkDeadlineLocked() {
	if l.state != lockHeld {
		return
	}
	overdueDuration := -l.getTimeUntil(stopFraction)
	switch timeout := l.client.suspensionTimeout; {
	case overdueDuration < 0:
	case l.isSuspendable && (timeout == 0 || overdueDuration < timeout):
		l.period.Load().cancel(ErrSuspended)
	default:
		l.endLockLocked(ErrLeaseUnconfirmed)
	}
}

func (l *Lock) getTimeUntil(ttlFraction float64) time.Duration {
	return time.Duration(l.confirmedTime.Load()) + l.session.Load().scaleTTL(ttlFraction) - readClock()
}
