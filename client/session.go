package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
)

// The schedule of a session or a lock, as fractions of the TTL since the send time of its last confirmed renewal.
const (
	renewFraction = 0.2
	// grantFraction is the latest time at which a lock is reported as acquired.
	grantFraction = 0.4
	// stopFraction is when the context ends. The rest of the TTL is for its work to stop.
	stopFraction = 0.7
	// pollFraction is the period of deadline checks. They poll, because Go's timers ignore host suspension.
	pollFraction = 0.02
	// retryFraction is the interval between the hedged attempts of a late renewal, and between rejected calls.
	retryFraction = 0.1
	// usedExtensionFraction is the part of a lease's extension that counts. The rest covers a slow local clock.
	usedExtensionFraction = 0.9
)

// releaseTimeout bounds the wait of Close and Unlock. The release continues until the Client is closed.
const releaseTimeout = 5 * time.Second

// leaseState says what a session's lease is used for.
type leaseState int

const (
	// leaseExclusive belongs to a caller of NewSession or to one lock, which closes it.
	leaseExclusive leaseState = iota
	// leaseShared takes new locks.
	leaseShared
	// leaseRetired takes no new lock, and is renewed until its last one is released.
	leaseRetired
	// leaseAbandoned has no keys and no unanswered command, so it expires without a revocation.
	leaseAbandoned
)

// Session is a lease that is renewed until Close.
// Keys that are written with clientv3.WithLease(session.GetLease()) end with it.
type Session struct {
	client  *Client
	cluster *cluster
	leaseID int64
	ttl     time.Duration
	// renewalSendTime is the readClock time at which the last acknowledged grant or renewal was sent.
	// An extension by an overloaded cluster is added to it, and so postpones every deadline that the renewal confirms.
	renewalSendTime atomic.Int64
	ctx             context.Context
	cancel          context.CancelCauseFunc
	// releaseCtx ends when the owner has declared its work stopped. The end of ctx only tells the work to stop.
	releaseCtx context.Context
	release    context.CancelFunc
	// isRevocationDeferred makes the revocation wait for releaseCtx beyond the TTL.
	isRevocationDeferred atomic.Bool
	// finishedCtx ends after revokeErr is set.
	finishedCtx context.Context
	finish      context.CancelFunc
	revokeErr   error

	// epoch is that of the next command. It exceeds that of every command whose outcome is unknown.
	epoch atomic.Uint64
	// raisedEpoch is the last epoch for which RaiseEpoch has succeeded. epochSlot guards it.
	raisedEpoch uint64
	epochSlot   *semaphore.Weighted

	// The client's mutex guards the remaining fields.
	state leaseState
	// locks are those that have a key with this lease, or may get one. keyCount and keyBytes sum up those keys.
	locks              map[*Lock]struct{}
	keyCount, keyBytes int
	verification       verificationState
	// isRenewalRejected refers to the last answer. A rejection is no outage, so nothing waits for its end.
	isRenewalRejected bool
}

// NewSession grants a lease of Config.TTL. ctx limits only this call.
func (c *Client) NewSession(ctx context.Context) (*Session, error) {
	return c.openSession(ctx, c.releasesAtExit)
}

// openSession binds the lease to this process if isBound.
func (c *Client) openSession(ctx context.Context, isBound bool) (*Session, error) {
	s, err := c.grantSession(ctx)
	if err != nil || !isBound {
		return s, err
	}
	if err := s.BindToProcesses(ctx, os.Getpid()); err != nil {
		// The lease has no keys, so nobody waits for its revocation.
		s.endSession(ErrClosed)
		s.release()
		return nil, err
	}
	return s, nil
}

func (c *Client) grantSession(ctx context.Context) (*Session, error) {
	s := &Session{client: c, locks: map[*Lock]struct{}{}, epochSlot: semaphore.NewWeighted(1)}
	s.epoch.Store(1)
	// The lease of an unanswered attempt has no keys, and expires.
	err := c.connection.sendRequest(ctx, true, func(ctx context.Context, l *link) error {
		ctx, cancel := joinContexts(ctx, l.ctx)
		defer cancel(nil)
		s.cluster = l.cluster
		s.renewalSendTime.Store(int64(readClock()))
		response, err := etcdserverpb.NewLeaseClient(l).LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{TTL: c.ttlSeconds})
		s.leaseID = response.GetID()
		s.ttl = time.Duration(response.GetTTL()) * time.Second
		return err
	})
	if err != nil {
		return nil, rpctypes.Error(err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions == nil {
		return nil, ErrClosed
	}
	c.sessions[s] = struct{}{}
	s.ctx, s.cancel = context.WithCancelCause(s.cluster.ctx)
	s.releaseCtx, s.release = context.WithCancel(s.cluster.ctx)
	s.finishedCtx, s.finish = context.WithCancel(s.cluster.bindContext(context.Background()))
	go s.maintainLease()
	c.deadlineChecks.Do(func() { go c.enforceDeadlines() })
	return s, nil
}

// GetLease returns the ID of the session's lease.
func (s *Session) GetLease() clientv3.LeaseID { return clientv3.LeaseID(s.leaseID) }

// Context returns a context that ends 30% of the TTL before the lease can expire.
// context.Cause is then ErrLeaseUnconfirmed, or else ErrLeaseEnded, ErrClusterChanged or ErrClosed.
// The lease is not revoked during those 30%, except by Close.
func (s *Session) Context() context.Context { return deadlineContext{s.ctx, s.checkDeadline} }

// GetTTL returns the TTL that the cluster has granted, which can exceed Config.TTL.
func (s *Session) GetTTL() time.Duration { return s.ttl }

// GetRemainingTTL returns the time until the lease can expire, counted from when its last acknowledged renewal was sent.
// It exceeds GetTTL while an overloaded cluster extends leases.
func (s *Session) GetRemainingTTL() time.Duration { return s.getTimeUntil(1) }

// Close ends the context and revokes the lease, so call it only when the work has stopped.
// After an error, the lease expires by itself.
func (s *Session) Close() error { return s.closeWithin(s.getReleaseTimeout()) }

func (s *Session) closeWithin(timeout time.Duration) error {
	s.endSession(ErrClosed)
	s.release()
	err := context.DeadlineExceeded
	select {
	case <-s.finishedCtx.Done():
		err = s.revokeErr
	case <-time.After(timeout):
	}
	if err != nil {
		return fmt.Errorf("revoke lease %x, which expires within %v: %w", s.leaseID, s.ttl, err)
	}
	return nil
}

func (s *Session) getReleaseTimeout() time.Duration {
	return min(releaseTimeout, max(s.GetRemainingTTL(), maxRetryDelay))
}

// endSession ends the contexts of the session and its locks, and so its renewals.
func (s *Session) endSession(cause error) {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	s.endSessionLocked(cause)
}

func (s *Session) endSessionLocked(cause error) {
	if s.ctx.Err() != nil {
		return
	}
	for l := range s.locks {
		if l.session.Load() == s {
			l.cancel(cause)
		}
	}
	s.cancel(cause)
}

func (s *Session) scaleTTL(fraction float64) time.Duration {
	return time.Duration(fraction * float64(s.ttl))
}

func (s *Session) getTimeUntil(ttlFraction float64) time.Duration {
	return time.Duration(s.renewalSendTime.Load()) + s.scaleTTL(ttlFraction) - readClock()
}

// maintainLease renews the lease until the session ends, and revokes it once the session's work must have stopped.
func (s *Session) maintainLease() {
	c := s.client
	delay := s.getTimeUntil(renewFraction)
	for sleepUnlessDone(s.ctx, delay) && !s.abandonIdleLease() {
		delay = s.scaleTTL(retryFraction)
		if nextRenewalTime, isRenewed := s.sendRenewal(); isRenewed {
			delay = max(nextRenewalTime-readClock(), s.scaleTTL(pollFraction))
		}
	}
	// In another cluster, the same ID may be another client's lease.
	if err := s.releaseKeys(s.cluster.ctx); !errors.Is(err, ErrClusterChanged) {
		s.revokeErr = err
	}
	s.release()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.sessions, s)
	s.finish()
	// The caller need not unlock a lock that has ended with its lease.
	for l := range s.locks {
		if l.state == lockHeld && l.session.Load() == s {
			l.startReleaseLocked()
		}
	}
}

// abandonIdleLease ends a session for locks that has none.
func (s *Session) abandonIdleLease() (isAbandoned bool) {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	if s.state == leaseExclusive || len(s.locks) > 0 {
		return false
	}
	s.state = leaseAbandoned
	s.cancel(ErrLeaseEnded)
	return true
}

func (s *Session) sendRenewal() (nextRenewalTime time.Duration, isRenewed bool) {
	answer := s.client.renewer.renewLease(s, s.scaleTTL(retryFraction))
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	s.isRenewalRejected = answer.err != nil
	s.checkDeadlinesLocked(readClock())
	switch {
	case answer.err != nil:
		// A lease with a key that the user may no longer write would also reject the commands of new locks.
		s.retireLeaseLocked()
	case answer.response.TtlSeconds <= 0:
		s.endSessionLocked(ErrLeaseEnded)
	default:
		extension := max(time.Duration(answer.response.TtlSeconds)*time.Second-s.ttl, 0)
		sendTime := answer.sendTime + time.Duration(usedExtensionFraction*float64(extension))
		s.renewalSendTime.Store(max(s.renewalSendTime.Load(), int64(sendTime)))
		s.extendLocksLocked(sendTime, answer.response.LossRevision)
		return answer.sendTime + time.Duration(renewFraction*float64(s.ttl+extension)), true
	}
	return 0, false
}

// releaseKeys also revokes a lease that a renewal has reported as ended, because an unrenewable one still has its keys.
func (s *Session) releaseKeys(ctx context.Context) error {
	c := s.client
	c.mutex.Lock()
	state := s.state
	c.mutex.Unlock()
	if state == leaseAbandoned {
		return nil
	}
	if s.isRevocationDeferred.Load() {
		<-s.releaseCtx.Done()
	}
	sleepUnlessDone(s.releaseCtx, s.GetRemainingTTL())
	s.waitForUnusedReleases()
	if err := c.connection.sendRequest(ctx, true, s.sendRevocation); err != nil {
		return err
	}
	c.mutex.Lock()
	locks := slices.DeleteFunc(slices.Collect(maps.Keys(s.locks)), func(l *Lock) bool {
		return l.id.token == 0 || l.isKeyGone || l.session.Load() != s
	})
	c.mutex.Unlock()
	return c.deletePermanentKeys(ctx, locks)
}

func (s *Session) sendRevocation(ctx context.Context, l *link) error {
	_, err := etcdserverpb.NewLeaseClient(l).LeaseRevoke(ctx, &etcdserverpb.LeaseRevokeRequest{ID: s.leaseID})
	if hasStatus(err, rpctypes.ErrGRPCLeaseNotFound) {
		return nil
	}
	return err
}
