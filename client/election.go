package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
)

// Leader describes the leader of an election.
type Leader struct {
	Key, Value string
	Token      int64
}

// Campaign waits until this candidate leads the election name. An election is a lock whose key holds value, so Unlock resigns.
func (c *Client) Campaign(ctx context.Context, name, value string) (*Lock, error) {
	return c.acquireResources(ctx, []Resource{{Name: name}}, value, true)
}

// Proclaim replaces the leader's value. It returns ErrLockLost if the lock is broken, and otherwise Commit's errors.
func (l *Lock) Proclaim(ctx context.Context, value string) error {
	for {
		if l.isTransferred.Load() {
			return fmt.Errorf("%q: %w", l.Key, errTransferred)
		}
		s := l.session.Load()
		err := l.sendProclamation(ctx, s, value)
		if !isContenderLost(err) || errors.Is(err, ErrOutcomeUnknown) {
			return rpctypes.Error(err)
		}
		if err := l.recordRejection(s); err != nil {
			return err
		}
	}
}

// sendProclamation repeats an unanswered command only if the key's history lacks it. Otherwise the repetition could
// replace a later value.
func (l *Lock) sendProclamation(ctx context.Context, s *Session, value string) error {
	c := l.client
	if c.proclaimSlots.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer c.proclaimSlots.Release(1)
	ctx = s.cluster.bindContext(ctx)
	send := func(ctx context.Context, stub coordinationpb.CoordinationClient, epoch uint64) error {
		response, err := stub.Proclaim(ctx, &coordinationpb.ProclaimRequest{
			Key: []byte(l.Key), Lease: s.leaseID, Epoch: epoch, Token: l.Token, Value: []byte(value),
		})
		if err == nil {
			l.fenceRevision.Store(response.Header.GetRevision())
		}
		return err
	}
	hasValue := func(stored *mvccpb.KeyValue) bool {
		return stored.CreateRevision == l.Token && string(stored.Value) == value
	}
	return l.sendUnlessApplied(ctx, s, &largeCall{}, l.Key, send, hasValue)
}

// sendUnlessApplied repeats an unanswered command only if isApplied matches no version of key since the first attempt.
// ctx must be bound to the cluster of s.
func (l *Lock) sendUnlessApplied(
	ctx context.Context, s *Session, call *largeCall, key string, send commandFunc, isApplied func(*mvccpb.KeyValue) bool,
) error {
	sinceRevision := max(s.cluster.highestRevision.Load(), l.fenceRevision.Load())
	for delay := time.Duration(0); ; delay = repeatDelay {
		unansweredErr := s.sendInEpoch(ctx, call, send)
		if !errors.Is(unansweredErr, ErrOutcomeUnknown) || !isTransient(unansweredErr) {
			return unansweredErr
		}
		sleepUnlessDone(ctx, delay)
		isFound := false
		err := s.raiseEpoch(ctx)
		if err == nil {
			isFound, err = l.client.findVersion(ctx, []byte(key), sinceRevision, isApplied)
		}
		if err != nil {
			return newOutcomeError(cmp.Or(ctx.Err(), unansweredErr), err)
		}
		if isFound {
			return nil
		}
	}
}

// recordRejection follows a command that did not find the lock on the lease of s. It returns nil if GetLease moved it.
func (l *Lock) recordRejection(s *Session) error {
	l.transferMutex.Lock()
	defer l.transferMutex.Unlock()
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	if l.session.Load() != s {
		return nil
	}
	return l.recordLossLocked(errContenderLost)
}

// GetLeader returns the first candidate of the election name, or ErrNoLeader if there is none, it still waits,
// or it does not hold the name exclusively.
func (c *Client) GetLeader(ctx context.Context, name string) (Leader, error) {
	if name == "" {
		return Leader{}, errEmptyName
	}
	// A try-lock, which is no candidate, can precede the first one.
	request := &coordinationpb.ListContendersRequest{Name: []byte(name), Limit: 1}
	for {
		response, err := c.coordination.ListContenders(ctx, request)
		if err != nil {
			return Leader{}, rpctypes.Error(err)
		}
		for _, first := range response.Contenders {
			isExclusive := first.Share == nil && first.Form != formWorker
			if !isExclusive || first.State == coordinationpb.ContenderState_CONTENDER_STATE_WAITING {
				return Leader{}, ErrNoLeader
			}
			if first.Form != coordinationpb.ContenderForm_CONTENDER_FORM_TRY_LOCK {
				return Leader{Key: string(first.Key), Value: string(first.Value), Token: first.Token}, nil
			}
		}
		if len(response.NextPageToken) == 0 {
			return Leader{}, ErrNoLeader
		}
		request.PageToken = response.NextPageToken
	}
}
