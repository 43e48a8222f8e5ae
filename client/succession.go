package client

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
)

// Transfer passes the lock, with its token and ahead of all waiters, to the session that has the lease successor.
// That session's owner calls AdoptLock or AdoptJob. Like Unlock, Transfer ends the context, so call it only when the
// work has stopped. If it fails, the lock is released. After ErrOutcomeUnknown, the successor may have it instead.
// No write that this Lock fences is applied after the transfer, and the successor has a higher Tenure.
func (l *Lock) Transfer(ctx context.Context, successor clientv3.LeaseID) error {
	// ctx can be the lock's own context, or a child of it.
	isClosed := func(cause error) bool { return errors.Is(cause, ErrClosed) }
	ctx, cancel := delayCancellation(ctx, l.session.Load().getReleaseTimeout(), isClosed)
	defer cancel()
	l.cancel(ErrClosed)
	l.isTransferred.Store(true)
	// The release does not affect a key that has moved.
	defer l.Unlock()
	l.transferMutex.Lock()
	defer l.transferMutex.Unlock()
	c := l.client
	c.mutex.Lock()
	isHeld := l.state == lockHeld
	c.mutex.Unlock()
	if !isHeld {
		return context.Cause(l.ctx)
	}
	err := l.transferOnce(ctx, l.session.Load(), int64(successor))
	if !errors.Is(err, ErrOutcomeUnknown) && hasReason(err, coordinationpb.Failure_REASON_CONTENDER_LOST) {
		return fmt.Errorf("%q: %w", l.Key, errContenderLost)
	}
	if err != nil {
		return fmt.Errorf("transfer %q to lease %x: %w", l.Key, successor, convertFailure(err))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l.isKeyGone = true
	return nil
}

// transferOnce resolves an unanswered attempt by the key's history, because the successor can transfer the key back.
func (l *Lock) transferOnce(ctx context.Context, s *Session, successorID int64) error {
	ctx = s.cluster.bindContext(ctx)
	hasSuccessor := func(stored *mvccpb.KeyValue) bool {
		return stored.CreateRevision == l.id.token && stored.Lease == successorID
	}
	err := l.sendUnlessApplied(ctx, s, nil, l.id.key, l.buildTransfer(s, successorID, new(int64)), hasSuccessor)
	if errors.Is(err, ErrOutcomeUnknown) {
		// The lease of s can have ended since the transfer.
		if _, isFound := l.findGrantOnLease(ctx, successorID); isFound {
			return nil
		}
	}
	return err
}

// AdoptLock waits until a holder has transferred its lock to the session's lease. The session then belongs to that
// lock, and Unlock closes it, so use one session for each transfer. After an error, Close releases a lock that arrives
// later. The key keeps the former holder's value until Proclaim replaces it, as by the result of GetOwner.
func (s *Session) AdoptLock(ctx context.Context) (*Lock, error) { return s.adoptContenders(ctx, false) }

// GetOwner returns Config.Owner, or its default.
func (c *Client) GetOwner() string { return c.owner }

// AdoptJob is AdoptLock for a transferred Job.
func (s *Session) AdoptJob(ctx context.Context) (*Job, error) {
	claim, err := s.adoptContenders(ctx, true)
	if err != nil {
		return nil, err
	}
	return newJob(claim), nil
}

// adoptContenders polls, because a session does not know the key that it could watch.
func (s *Session) adoptContenders(ctx context.Context, isJob bool) (*Lock, error) {
	ctx, cancel := joinContexts(s.cluster.bindContext(ctx), s.ctx)
	defer cancel(nil)
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, pollInterval) {
		renewalSendTime := s.renewalSendTime.Load()
		request := &coordinationpb.ListContendersRequest{Lease: s.leaseID, OmitValues: true}
		listing, err := s.client.coordination.ListContenders(ctx, request)
		if err != nil {
			return nil, convertFailure(err)
		}
		if len(listing.Contenders) == 0 {
			sleepUnlessDone(ctx, delay)
			continue
		}
		l, err := s.attachListedLock(listing, isJob, renewalSendTime)
		if err != nil {
			return nil, err
		}
		if err := l.waitForGrant(ctx); err != nil {
			_ = l.releaseLock(err, maxWithdrawalWait)
			return nil, err
		}
		return l, nil
	}
	return nil, context.Cause(ctx)
}

// attachListedLock takes a listing of the lease that started after the renewal of renewalSendTime.
func (s *Session) attachListedLock(
	listing *coordinationpb.ListContendersResponse, isJob bool, renewalSendTime int64,
) (*Lock, error) {
	// The waiter of LockAny moves with its lock, and need not be followed.
	var holders []*coordinationpb.Contender
	var names, keys []string
	for _, contender := range listing.Contenders {
		if contender.Form != formAnyWaiter {
			holders = append(holders, contender)
			names = append(names, string(contender.Name))
			keys = append(keys, string(contender.Key))
		}
	}
	c := s.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case s.ctx.Err() != nil:
		return nil, context.Cause(s.ctx)
	case len(s.locks) > 0 || len(holders) == 0 || len(listing.Contenders) != max(int(holders[0].GroupSize), 1):
		return nil, fmt.Errorf("lease %x has %d contenders and %d adopted locks, expected one transfer per session",
			s.leaseID, len(listing.Contenders), len(s.locks))
	case holders[0].Form != formLock && !isJob || holders[0].Form != formWorker && isJob:
		return nil, fmt.Errorf("%q has the form %v: use AdoptJob for a job, and AdoptLock for a lock",
			keys[0], holders[0].Form)
	}
	l := c.allocateLock(names, holders[0].Form)
	l.attachLocked(s, keys)
	if !c.bindsSharedLeases {
		l.ownSession = s
	}
	l.confirmedTime.Store(renewalSendTime)
	l.recordEnrollmentLocked(enrollment{revision: listing.Header.GetRevision(), contender: holders[0]})
	l.scheduleWatchLocked()
	return l, nil
}
