package client

import (
	"context"
	"time"
)

// deadlineOwner is a Session or a Lock.
type deadlineOwner interface {
	// checkDeadline ends the owner's context if its deadline has passed.
	checkDeadline()
}

// deadlineContext checks the deadline in Err, so that a process that was paused need not wait for a timer.
type deadlineContext struct {
	context.Context
	owner deadlineOwner
}

func (c deadlineContext) Err() error {
	c.owner.checkDeadline()
	return c.Context.Err()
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
	if delay <= 0 {
		s.endSessionLocked(ErrLeaseUnconfirmed)
		delay = s.ttl
	}
	for l := range s.locks {
		// The session's deadline covers the locks that its last renewal has extended.
		if l.state != lockHeld || l.confirmedTime.Load() >= renewalSendTime {
			continue
		}
		if lockDelay := l.getTimeUntil(stopFraction); lockDelay > 0 {
			delay = min(delay, lockDelay)
			continue
		}
		l.checkDeadlineLocked()
		// The lease may live on for other locks, so this one must be released in place of its expiry.
		if l.GetRemainingTTL() <= 0 && !l.isRevocationDeferred {
			l.startReleaseLocked()
		}
	}
	return delay
}

// checkDeadlineLocked leaves a waiter in its queue while its lease lives, because it protects no work.
func (l *Lock) checkDeadlineLocked() {
	if s := l.session.Load(); s.getTimeUntil(stopFraction) <= 0 {
		s.endSessionLocked(ErrLeaseUnconfirmed)
	}
	if l.state == lockHeld && l.getTimeUntil(stopFraction) <= 0 {
		l.endLockLocked(ErrLeaseUnconfirmed)
	}
}

func (l *Lock) getTimeUntil(ttlFraction float64) time.Duration {
	return time.Duration(l.confirmedTime.Load()) + l.session.Load().scaleTTL(ttlFraction) - readClock()
}
