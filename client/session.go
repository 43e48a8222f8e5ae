package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
)

// A session's schedule, as fractions of the TTL since it sent the last acknowledged grant or renewal.
const (
	renewFraction = 0.2
	// grantFraction is the latest time at which a lock is reported as acquired.
	grantFraction = 0.4
	// stopFraction is when the session ends. The rest of the TTL is for its work to stop.
	stopFraction = 0.7
	// pollFraction is the period of deadline checks. They poll, because Go's timers ignore host suspension.
	pollFraction = 0.02
	// retryFraction is the period of the renewals of a rejected lease.
	retryFraction = 0.1
)

// maxRetryCount limits a client's concurrent renewals of rejected leases, which would otherwise delay those of permitted ones.
const maxRetryCount = 64

// releaseTimeout bounds the wait of Close and Unlock. The revocation continues until the Client is closed.
const releaseTimeout = 5 * time.Second

// Session is a lease that is renewed until Close. Keys that are written with clientv3.WithLease(session.GetLease()) end with it.
type Session struct {
	client  *Client
	cluster *cluster
	leaseID int64
	ttl     time.Duration
	// renewalSendTime is the readClock time at which the last acknowledged grant or renewal was sent.
	renewalSendTime atomic.Int64
	ctx             context.Context
	cancel          context.CancelCauseFunc
	// releaseCtx ends when the owner has declared its work stopped. The end of ctx only tells the work to stop.
	releaseCtx context.Context
	release    context.CancelFunc
	// isRevocationDeferred makes the revocation wait for releaseCtx beyond the TTL.
	isRevocationDeferred atomic.Bool
	// renewals is nil or open. It, needsOwnStream and isRejected belong to the goroutine of maintainLease.
	renewals *subscription
	// needsOwnStream is set after a rejection, which ends a stream for all its leases.
	needsOwnStream bool
	// isRejected is set if the latest renewal was rejected on its own stream.
	isRejected bool
	// lock is nil, or the lock whose key was created with the lease.
	lock atomic.Pointer[Lock]
	// finished is closed after revokeErr is set.
	finished  chan struct{}
	revokeErr error
}

// NewSession grants a lease of Config.TTL. ctx limits only this call.
func (c *Client) NewSession(ctx context.Context) (*Session, error) {
	s := &Session{client: c, finished: make(chan struct{})}
	// The lease of an unanswered attempt has no keys, and expires.
	err := c.connection.sendRequest(ctx, true, func(ctx context.Context, l *link) error {
		s.cluster = l.cluster
		s.renewalSendTime.Store(int64(readClock()))
		response, err := etcdserverpb.NewLeaseClient(l).LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{TTL: c.ttlSeconds})
		s.leaseID, s.ttl = response.GetID(), time.Duration(response.GetTTL())*time.Second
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
	go s.maintainLease()
	go func() {
		for sleepUnlessDone(s.ctx, min(s.scaleTTL(pollFraction), s.getTimeUntil(stopFraction))) {
			s.checkDeadline()
		}
	}()
	return s, nil
}

// GetLease returns the ID of the session's lease.
func (s *Session) GetLease() clientv3.LeaseID { return clientv3.LeaseID(s.leaseID) }

// Context returns a context that ends 30% of the TTL before the lease can expire.
// context.Cause is then ErrLeaseUnconfirmed, or else ErrLeaseEnded, ErrClusterChanged or ErrClosed.
// The lease is not revoked during those 30%, except by Close.
func (s *Session) Context() context.Context { return sessionContext{s.ctx, s} }

// GetTTL returns the TTL that the cluster has granted, which can exceed Config.TTL.
func (s *Session) GetTTL() time.Duration { return s.ttl }

// GetRemainingTTL returns the time until the lease can expire, counted from when its last acknowledged renewal was sent.
func (s *Session) GetRemainingTTL() time.Duration { return s.getTimeUntil(1) }

// Close ends the context and revokes the lease, so call it only when the work has stopped. After an error, the lease expires by itself.
func (s *Session) Close() error {
	s.cancel(ErrClosed)
	s.release()
	err := context.DeadlineExceeded
	select {
	case <-s.finished:
		if err = s.revokeErr; err == nil {
			return nil
		}
	case <-time.After(min(releaseTimeout, max(s.GetRemainingTTL(), maxRetryDelay))):
	}
	return fmt.Errorf("revoke lease %x, which expires within %v: %w", s.leaseID, s.ttl, err)
}

// sessionContext checks the deadline in Err, so that a process that was paused need not wait for a timer to learn of it.
type sessionContext struct {
	context.Context
	session *Session
}

func (c sessionContext) Err() error {
	c.session.checkDeadline()
	return c.Context.Err()
}

func (s *Session) checkDeadline() {
	if s.getTimeUntil(stopFraction) <= 0 {
		s.cancel(ErrLeaseUnconfirmed)
	}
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
	for sleepUnlessDone(s.ctx, max(s.getTimeUntil(renewFraction), s.scaleTTL(pollFraction))) {
		switch {
		case c.removeIdleSession(s):
			// The lease has no keys, so it needs no revocation.
			s.cancel(ErrLeaseEnded)
		case s.isRejected:
			s.retryRejectedRenewal()
		default:
			// After any error, the loop tries again until the deadline.
			_ = c.connection.sendRequest(s.ctx, true, s.sendRenewal)
		}
		if s.isRejected {
			sleepUnlessDone(s.ctx, s.scaleTTL(retryFraction-pollFraction))
		}
	}
	// In another cluster, the same ID may be another client's lease.
	if err := s.releaseKeys(s.cluster.ctx); !errors.Is(err, ErrClusterChanged) {
		s.revokeErr = err
	}
	s.release()
	c.mutex.Lock()
	delete(c.sessions, s)
	delete(c.idleSessions, s)
	c.mutex.Unlock()
	close(s.finished)
}

// retryRejectedRenewal waits for one of maxRetryCount slots, or until another rejected lease is renewed, which suggests a restored permission.
func (s *Session) retryRejectedRenewal() {
	c := s.client
	select {
	case c.retrySlots <- struct{}{}:
		defer func() { <-c.retrySlots }()
	case <-*c.retrySucceeded.Load():
	case <-s.ctx.Done():
		return
	}
	if c.connection.sendRequest(s.ctx, true, s.sendRenewal) == nil && s.ctx.Err() == nil {
		close(*c.retrySucceeded.Swap(new(make(chan struct{}))))
	}
}

func (s *Session) releaseKeys(ctx context.Context) (err error) {
	if s.isRevocationDeferred.Load() {
		<-s.releaseCtx.Done()
	}
	if !errors.Is(context.Cause(s.ctx), ErrLeaseEnded) {
		sleepUnlessDone(s.releaseCtx, s.GetRemainingTTL())
		err = s.client.connection.sendRequest(ctx, true, s.sendRevocation)
	}
	if lock := s.lock.Load(); lock != nil && err == nil {
		return lock.deletePermanentKey(ctx)
	}
	return err
}

// sendRenewal keeps its stream open. At a server's limit of streams per connection, a new one would wait behind all other calls.
func (s *Session) sendRenewal(ctx context.Context, l *link) error {
	if s.needsOwnStream {
		err := s.sendUnaryRenewal(ctx, l)
		s.isRejected = err != nil && isDefinite(err)
		s.needsOwnStream = s.isRejected || err != nil && l.ctx.Err() != nil
		return err
	}
	key := streamKey{method: etcdserverpb.Lease_LeaseKeepAlive_FullMethodName}
	callMetadata, _ := metadata.FromOutgoingContext(ctx)
	previous := s.renewals
	if s.renewals = l.openSubscription(metadata.NewOutgoingContext(s.ctx, callMetadata), key); previous != nil {
		previous.cancel()
	}
	sendTime := readClock()
	s.renewals.sendRequest(&etcdserverpb.LeaseKeepAliveRequest{ID: s.leaseID})
	response, err := receiveResponse[etcdserverpb.LeaseKeepAliveResponse](s.renewals)
	s.needsOwnStream = err != nil && !isTransient(err)
	switch s.checkDeadline(); {
	case err != nil:
	case response.TTL <= 0:
		s.cancel(ErrLeaseEnded)
	default:
		s.recordRenewal(sendTime)
	}
	return err
}

func (s *Session) recordRenewal(sendTime time.Duration) {
	s.checkDeadline()
	for {
		if previous := s.renewalSendTime.Load(); s.renewalSendTime.CompareAndSwap(previous, max(previous, int64(sendTime))) {
			return
		}
	}
}

func (s *Session) sendRevocation(ctx context.Context, l *link) error {
	_, err := etcdserverpb.NewLeaseClient(l).LeaseRevoke(ctx, &etcdserverpb.LeaseRevokeRequest{ID: s.leaseID})
	if hasStatus(err, rpctypes.ErrGRPCLeaseNotFound) {
		return nil
	}
	return err
}

// takeSession returns a session that no lock uses.
func (c *Client) takeSession(ctx context.Context) (*Session, error) {
	c.mutex.Lock()
	for session := range c.idleSessions {
		delete(c.idleSessions, session)
		if session.Context().Err() == nil {
			c.mutex.Unlock()
			return session, nil
		}
	}
	c.mutex.Unlock()
	return c.NewSession(ctx)
}

func (c *Client) addIdleSession(session *Session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleSessions[session] = struct{}{}
}

func (c *Client) removeIdleSession(session *Session) (wasIdle bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, wasIdle = c.idleSessions[session]
	delete(c.idleSessions, session)
	return wasIdle
}

func (s *Session) sendUnaryRenewal(ctx context.Context, l *link) error {
	ctx, cancel := joinContexts(ctx, l.ctx)
	defer cancel(nil)
	sendTime := readClock()
	request := &etcdserverpb.LeaseKeepAliveRequest{ID: s.leaseID}
	response := &etcdserverpb.LeaseKeepAliveResponse{}
	if err := l.Invoke(ctx, etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, request, response); err != nil {
		return err
	}
	s.checkDeadline()
	if response.TTL <= 0 {
		s.cancel(ErrLeaseEnded)
	} else {
		s.recordRenewal(sendTime)
	}
	return nil
}
