package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
)

// keysPerRead keeps a read of many keys within the 128 operations of a transaction.
const keysPerRead = 32

// Unlock ends the context and releases the lock, so call it only when the work has stopped. After an error, the
// client keeps trying, and the lock ends with its lease at the latest. Further calls return the same result.
func (l *Lock) Unlock() error {
	l.unlockOnce.Do(func() { l.unlockErr = l.releaseLock(ErrClosed, l.session.Load().getReleaseTimeout()) })
	return l.unlockErr
}

// releaseLock ends the context with cause, and waits up to timeout for the release.
func (l *Lock) releaseLock(cause error, timeout time.Duration) error {
	l.cancel(cause)
	l.client.mutex.Lock()
	l.startReleaseLocked()
	l.client.mutex.Unlock()
	select {
	case <-l.released:
		return l.releaseErr
	case <-time.After(timeout):
		return fmt.Errorf("release %q: %w", l.id.key, context.DeadlineExceeded)
	}
}

// startReleaseLocked follows the end of the lock's context.
func (l *Lock) startReleaseLocked() {
	if l.state == lockReleasing {
		return
	}
	l.state = lockReleasing
	if l.watchTimer != nil {
		l.watchTimer.Stop()
	}
	l.client.watcher.removeLockLocked(l)
	reportAnswer := func() {}
	if l.form == formWorker && l.ownSession == nil && (l.period.Load() == nil || l.isUnused.Load()) {
		l.unusedReleaseEnded, reportAnswer = context.WithCancel(context.Background())
	}
	go l.runRelease(reportAnswer)
}

// runRelease calls reportAnswer after each answered release, and before it waits for a revocation.
func (l *Lock) runRelease(reportAnswer func()) {
	defer reportAnswer()
	// This waits for a transfer or a completion, and no further one can start. GetLease must not wait for the release,
	// which lasts as long as an outage.
	l.transferMutex.Lock()
	c := l.client
	c.mutex.Lock()
	mayHaveKey := l.hasUnknownContender || l.id.token != 0 && !l.isKeyGone
	c.mutex.Unlock()
	l.transferMutex.Unlock()
	// After a transfer without an answer, the key can have either lease.
	if l.ownSession != nil {
		reportAnswer()
		if mayHaveKey && l.isUnused.Load() {
			// The revocation would count as an attempt. It follows in any case, so an error costs only that.
			ctx, cancel := context.WithTimeout(l.ownSession.finishedCtx, releaseTimeout/2)
			_ = l.sendRelease(ctx, l.ownSession)
			cancel()
		}
		l.releaseErr = l.ownSession.Close()
	}
	if mayHaveKey && l.session.Load() != l.ownSession {
		l.releaseErr = errors.Join(l.releaseErr, l.releaseContender(reportAnswer))
	}
	c.mutex.Lock()
	l.leaveSharedLeaseLocked()
	c.mutex.Unlock()
	// Only an adopted lock has no slot.
	if l.slot == nil && l.sharedSession != l.ownSession {
		l.releaseErr = errors.Join(l.releaseErr, l.sharedSession.Close())
	}
	close(l.released)
}

// releaseContender returns when the key is gone or its lease is no longer renewed, because other locks keep that alive.
func (l *Lock) releaseContender(reportAnswer func()) error {
	s := l.sharedSession
	for s.finishedCtx.Err() == nil {
		err := l.sendRelease(s.finishedCtx, s)
		if reportAnswer(); err == nil {
			return nil
		}
		if hasReason(err, coordinationpb.Failure_REASON_LEASE_ENDED) {
			s.endSession(ErrLeaseEnded)
		}
		// The release is rejected, as after the loss of a permission.
		if s.retireIfUnused() {
			return s.Close()
		}
		sleepUnlessDone(s.finishedCtx, s.scaleTTL(retryFraction))
	}
	return s.Close()
}

func (l *Lock) sendRelease(ctx context.Context, s *Session) error {
	token := l.id.token
	if l.hasUnknownContender {
		if err := s.raiseEpoch(ctx); err != nil {
			return err
		}
		var err error
		if token, err = l.findOwnToken(ctx, s); token == 0 {
			return err
		}
	}
	isUnused := l.form == formWorker && (l.period.Load() == nil || l.isUnused.Load() || token != l.id.token)
	return s.sendCommand(ctx, nil, func(ctx context.Context, stub coordinationpb.CoordinationClient, epoch uint64) error {
		_, err := stub.Release(ctx, &coordinationpb.ReleaseRequest{
			Key: []byte(l.id.key), Lease: s.leaseID, Epoch: epoch, Token: token, IsUnused: isUnused,
		})
		return err
	})
}

// findOwnToken returns the token of the contender that the lock's commands have created, or 0. The lease can instead
// have a key of that name from a LockAny call, which is in a group of two and has a token of its own.
func (l *Lock) findOwnToken(ctx context.Context, s *Session) (int64, error) {
	first, _, err := s.findContender(ctx, l.id.key)
	switch {
	case first.GetForm() != l.form || l.form == formLock && max(int(first.GroupSize), 1) != len(l.names):
		return 0, err
	case len(l.names) == 2:
		if second, _, err := s.findContender(ctx, l.Keys[1]); second.GetToken() != first.Token {
			return 0, err
		}
	}
	return first.Token, nil
}

// waitForUnusedReleases precedes the revocation, which would use an attempt of each item that such a worker has.
// Both can be pending throughout an outage.
func (s *Session) waitForUnusedReleases() {
	var releases []context.Context
	s.client.mutex.Lock()
	for l := range s.locks {
		if l.unusedReleaseEnded != nil && l.sharedSession == s {
			releases = append(releases, l.unusedReleaseEnded)
		}
	}
	s.client.mutex.Unlock()
	for _, release := range releases {
		select {
		case <-release.Done():
		case <-s.cluster.ctx.Done():
		}
	}
}

// retireIfUnused keeps new locks off the lease, and reports whether all its locks are being released.
func (s *Session) retireIfUnused() (isUnused bool) {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	s.retireLeaseLocked()
	for l := range s.locks {
		if l.state != lockReleasing && l.session.Load() == s {
			return false
		}
	}
	return true
}

// deletePermanentKeys follows the end of the lease of locks. A put without a lease has made a key permanent if it
// still exists without one.
func (c *Client) deletePermanentKeys(ctx context.Context, locks []*Lock) error {
	for chunk := range slices.Chunk(locks, keysPerRead) {
		var reads []clientv3.Op
		for _, l := range chunk {
			reads = append(reads, clientv3.OpGet(l.id.key))
		}
		response, err := c.Txn(ctx).Then(reads...).Commit()
		if err != nil {
			return err
		}
		for index, l := range chunk {
			key := getKeyValue(response.Responses[index])
			if key.GetCreateRevision() != l.id.token || key.GetLease() != 0 {
				continue
			}
			if err := c.connection.sendRequest(ctx, true, l.sendPermanentKeyDeletion); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Lock) sendPermanentKeyDeletion(ctx context.Context, server *link) error {
	isPermanent := clientv3.Compare(clientv3.LeaseValue(l.id.key), "=", clientv3.NoLease)
	kv := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(server), nil)
	_, err := kv.Txn(ctx).If(l.id.compareToken(), isPermanent).Then(clientv3.OpDelete(l.id.key)).Commit()
	return err
}
