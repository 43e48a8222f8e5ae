package client

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
)

// GetLease returns a lease for keys that must end with the lock. After Unlock, that lease does not exist.
// If the lock shares its lease, the first call moves it to a new one, and waits for that until the lock ends,
// also while the cluster refuses new leases.
func (l *Lock) GetLease() clientv3.LeaseID {
	if own := l.takeOwnLease(); own != nil {
		return own.GetLease()
	}
	// Servers choose only positive IDs.
	return -l.sharedSession.GetLease()
}

// DeferRevocation keeps the Client from revoking the lease of GetLease before Unlock, unless the lock's key is deleted.
// It is for a caller that renews the lease itself if its work outlasts Context, and must precede the end of Context.
func (l *Lock) DeferRevocation() {
	l.client.mutex.Lock()
	l.isRevocationDeferred = true
	l.client.mutex.Unlock()
	if own := l.takeOwnLease(); own != nil {
		own.isRevocationDeferred.Store(true)
	}
}

// takeOwnLease returns a session that no other lock uses, or nil if the lock has ended without one.
func (l *Lock) takeOwnLease() *Session {
	for {
		own, err := l.tryTakeOwnLease()
		if err == nil || !sleepUnlessDone(l.ctx, min(maxRetryDelay, l.sharedSession.scaleTTL(retryFraction))) {
			return own
		}
	}
}

// tryTakeOwnLease is takeOwnLease that fails if the cluster refuses a new lease. The lock is then still held.
func (l *Lock) tryTakeOwnLease() (*Session, error) {
	l.transferMutex.Lock()
	defer l.transferMutex.Unlock()
	c := l.client
	c.mutex.Lock()
	if l.ownSession == nil && l.state == lockHeld && len(l.sharedSession.locks) == 1 && !c.bindsSharedLeases {
		l.ownSession = l.sharedSession
		l.ownSession.state = leaseExclusive
	}
	c.mutex.Unlock()
	if l.ownSession != nil || l.ctx.Err() != nil {
		return l.ownSession, nil
	}
	own, err := c.NewSession(l.ctx)
	if err != nil {
		return nil, err
	}
	if err := l.moveToLease(own); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		_ = l.recordLossLocked(lossError(fmt.Sprint("the lock key cannot move to a lease of its own: ", err)))
	}
	return own, nil
}

func (l *Lock) moveToLease(own *Session) error {
	c := l.client
	c.mutex.Lock()
	l.ownSession = own
	own.locks[l] = struct{}{}
	l.confirmedTime.Store(min(l.confirmedTime.Load(), own.renewalSendTime.Load()))
	c.mutex.Unlock()
	revision, err := l.sendTransfer(l.ctx, l.sharedSession, own.leaseID)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l.session.Store(own)
	l.verifiedRevision = max(l.verifiedRevision, revision)
	if own.ctx.Err() != nil {
		l.cancel(context.Cause(own.ctx))
	}
	c.watcher.resumeWatchLocked(l)
	return nil
}

// sendTransfer returns a revision at which the key was intact and had the lease newLeaseID instead of that of s.
// Only this client may have newLeaseID, because the command is repeated after an unknown outcome.
func (l *Lock) sendTransfer(ctx context.Context, s *Session, newLeaseID int64) (revision int64, err error) {
	err = s.sendCommand(ctx, nil, l.buildTransfer(s, newLeaseID, &revision))
	if !errors.Is(err, ErrOutcomeUnknown) {
		return revision, err
	}
	// A repetition fails if the unanswered attempt has moved the key.
	if revision, isFound := l.findGrantOnLease(s.cluster.bindContext(ctx), newLeaseID); isFound {
		return revision, nil
	}
	return 0, err
}

// buildTransfer returns the command that moves the key from s to newLeaseID. It stores its response's revision.
// The command must run under transferMutex.
func (l *Lock) buildTransfer(s *Session, newLeaseID int64, revision *int64) commandFunc {
	return func(ctx context.Context, stub coordinationpb.CoordinationClient, epoch uint64) error {
		response, err := stub.Transfer(ctx, &coordinationpb.TransferRequest{
			Key: []byte(l.id.key), Lease: s.leaseID, Epoch: epoch, Token: l.id.token, NewLease: newLeaseID,
			KeepsHolder: l.ownSession != nil && l.ownSession.leaseID == newLeaseID && l.ownSession != s,
		})
		*revision = response.GetHeader().GetRevision()
		return err
	}
}

// findGrantOnLease reports whether the key is intact and has leaseID, with the revision of the read.
func (l *Lock) findGrantOnLease(ctx context.Context, leaseID int64) (revision int64, isFound bool) {
	contender, revision, _ := l.client.findContender(ctx, leaseID, l.id.key)
	isGranted := contender.GetState() == coordinationpb.ContenderState_CONTENDER_STATE_GRANTED
	return revision, contender.GetToken() == l.id.token && isGranted
}
