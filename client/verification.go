package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
)

// verificationState is that of the goroutine that lists a lease's contenders.
type verificationState int

const (
	verificationIdle verificationState = iota
	verificationRunning
	// verificationRequested means that the goroutine runs, and must start another listing.
	verificationRequested
)

// lossError is an ErrLockLost with another reason.
type lossError string

func (e lossError) Error() string { return string(e) }

func (lossError) Unwrap() error { return ErrLockLost }

const (
	errLockBroken    lossError = "the lock was broken"
	errKeyMoved      lossError = "the lock key was written with another lease or none"
	errKeyMissing    lossError = "the lock key was deleted or has left its lease"
	errContenderLost lossError = "the lock was broken, or its key was deleted or has left its lease"
)

// isFollowedLocked reports whether the lock is intact as far as the client knows, and has a key with the lease of s.
// During a transfer, neither lease can tell that. During a completion, a missing key is no loss.
func (l *Lock) isFollowedLocked(s *Session) bool {
	hasLease := l.session.Load() == s && (l.ownSession == nil || l.ownSession == s)
	return l.id.token != 0 && hasLease && !l.isCompleting && l.ctx.Err() == nil
}

// extendLocksLocked applies a renewal to the locks that were intact at its lossRevision, and verifies the others.
func (s *Session) extendLocksLocked(sendTime time.Duration, lossRevision int64) {
	hasWaiter := false
	for l := range s.locks {
		if !l.isFollowedLocked(s) {
			continue
		}
		hasWaiter = hasWaiter || l.state == lockWaiting
		if lossRevision > 0 && lossRevision <= l.verifiedRevision && (l.countKeys() == 1 || lossRevision <= l.groupRevision) {
			l.recordConfirmationLocked(int64(sendTime))
		} else {
			s.requestVerificationLocked()
		}
	}
	if hasWaiter {
		// A waiter sends nothing on the main connection, which would hide its grant if its server were frozen.
		s.client.waiterProbes.Do(s.client.connection.selector.requestSearch)
	}
}

// recordStateLocked takes the state and the modRevision that the lock's key had, with its lease, at revision.
func (l *Lock) recordStateLocked(state coordinationpb.ContenderState, modRevision, revision int64) {
	switch state {
	case coordinationpb.ContenderState_CONTENDER_STATE_BROKEN:
		_ = l.recordLossLocked(errLockBroken)
		return
	case coordinationpb.ContenderState_CONTENDER_STATE_GRANTED:
		if l.state == lockWaiting {
			l.state = lockGranted
			l.Tenure = modRevision
			l.fenceRevision.Store(modRevision)
			close(l.granted)
		}
	case coordinationpb.ContenderState_CONTENDER_STATE_WAITING:
	default:
		l.session.Load().requestVerificationLocked()
		return
	}
	l.verifiedRevision = max(l.verifiedRevision, revision)
}

// recordLossLocked ends a lock that may still exclude others, so its work gets the rest of the TTL to stop.
// It returns the error for cause, which wraps ErrLockLost.
func (l *Lock) recordLossLocked(cause error) error {
	// A paused process may learn that its key is gone before its timer reports why.
	l.checkDeadlineLocked()
	err := fmt.Errorf("%q: %w", l.id.key, cause)
	l.endLockLocked(err)
	return err
}

// recordDeletionLocked ends a lock that no longer excludes others, and so releases its lease at once.
func (l *Lock) recordDeletionLocked() error {
	err := l.recordLossLocked(ErrLockLost)
	l.isKeyGone = true
	if l.state == lockHeld {
		l.startReleaseLocked()
	}
	return err
}

// endLockLocked ends the lock's context, and the renewals of a lease of its own.
func (l *Lock) endLockLocked(cause error) {
	l.cancel(cause)
	if l.ownSession != nil {
		l.ownSession.endSessionLocked(cause)
	}
}

func (s *Session) requestVerificationLocked() {
	if s.verification == verificationIdle {
		go s.runVerifications()
	}
	s.verification = verificationRequested
}

// runVerifications lists the lease's contenders once for any number of locks, at a limited rate.
func (s *Session) runVerifications() {
	c := s.client
	for {
		c.mutex.Lock()
		if s.verification != verificationRequested || s.ctx.Err() != nil {
			s.verification = verificationIdle
			c.mutex.Unlock()
			return
		}
		s.verification = verificationRunning
		// A lock that is intact after this moment was intact at the last renewal.
		renewalSendTime := s.renewalSendTime.Load()
		var locks []*Lock
		for l := range s.locks {
			if l.isFollowedLocked(s) {
				locks = append(locks, l)
			}
		}
		c.mutex.Unlock()
		listed, err := s.listContenders()
		c.mutex.Lock()
		for _, l := range locks {
			l.applyListingLocked(s, listed, err, renewalSendTime)
		}
		c.mutex.Unlock()
		sleepUnlessDone(s.ctx, min(pollInterval, s.scaleTTL(retryFraction)))
	}
}

// listedContender has the state of a contender at revision.
type listedContender struct {
	state                 coordinationpb.ContenderState
	modRevision, revision int64
}

// contenderID identifies a contender. A transaction can create several keys with one token.
type contenderID struct {
	key   string
	token int64
}

func (s *Session) listContenders() (map[contenderID]listedContender, error) {
	listed := map[contenderID]listedContender{}
	request := &coordinationpb.ListContendersRequest{Lease: s.leaseID, OmitValues: true}
	for {
		response, err := s.client.coordination.ListContenders(s.ctx, request)
		if err != nil {
			return nil, err
		}
		for _, contender := range response.Contenders {
			id := contenderID{key: string(contender.Key), token: contender.Token}
			listed[id] = listedContender{
				state: contender.State, modRevision: contender.ModRevision, revision: response.Header.GetRevision(),
			}
		}
		if len(response.NextPageToken) == 0 {
			return listed, nil
		}
		request.PageToken = response.NextPageToken
	}
}

// applyListingLocked takes the result of a listing of s that started after the renewal of renewalSendTime.
func (l *Lock) applyListingLocked(
	s *Session, listed map[contenderID]listedContender, err error, renewalSendTime int64,
) {
	defer l.client.watcher.resumeWatchLocked(l)
	l.checkDeadlineLocked()
	if !l.isFollowedLocked(s) {
		return
	}
	contender, isListed := listed[l.id]
	switch {
	case err != nil:
		// A holder ends at its deadline. A waiter or a suspended holder has none, and would wait for ever.
		if (l.state != lockHeld || l.period.Load().ctx.Err() != nil) && isDefinite(err) {
			l.cancel(rpctypes.Error(err))
		}
	case !isListed || !l.hasListedKeysLocked(listed, contender):
		_ = l.recordLossLocked(errKeyMissing)
	default:
		l.recordStateLocked(contender.state, contender.modRevision, contender.revision)
		// The key that LockAny was granted is known only once the call has published it.
		isGroupKnown := l.form != formAnyWaiter || l.Token != 0 || l.state == lockWaiting
		if l.ctx.Err() == nil && l.verifiedRevision >= contender.revision && isGroupKnown {
			l.groupRevision = max(l.groupRevision, contender.revision)
			l.recordConfirmationLocked(renewalSendTime)
		}
	}
}

// hasListedKeysLocked reports whether listed has all of Keys. followed is its entry for the lock's id.
func (l *Lock) hasListedKeysLocked(listed map[contenderID]listedContender, followed listedContender) bool {
	// A listing can precede the grant that has created the key of LockAny.
	token := cmp.Or(l.Token, l.id.token)
	return followed.revision < token || !slices.ContainsFunc(l.Keys, func(key string) bool {
		_, isListed := listed[contenderID{key: key, token: token}]
		return !isListed
	})
}
