package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/service/lock/layout"
)

// repeatDelay is the interval between the attempts of a command whose outcome stays unknown.
const repeatDelay = 100 * time.Millisecond

// commandFunc makes one attempt of an idempotent command of the Coordination service.
type commandFunc func(ctx context.Context, service coordinationpb.CoordinationClient, epoch uint64) error

// sendCommand repeats send until it has a definite answer. No earlier attempt can then take effect any more.
// An error matches ErrOutcomeUnknown if any attempt may have been executed.
func (s *Session) sendCommand(ctx context.Context, call *largeCall, send commandFunc) error {
	ctx = s.cluster.bindContext(ctx)
	err := s.sendInEpoch(ctx, call, send)
	for delay := time.Duration(0); errors.Is(err, ErrOutcomeUnknown) && isTransient(err); delay = repeatDelay {
		if !sleepUnlessDone(ctx, delay) {
			return newOutcomeError(ctx.Err(), context.Cause(ctx))
		}
		err = s.raiseEpoch(ctx)
		if err == nil {
			err = s.sendInEpoch(ctx, call, send)
		}
		if err != nil && !errors.Is(err, ErrOutcomeUnknown) {
			if ctx.Err() != nil {
				return newOutcomeError(ctx.Err(), context.Cause(ctx))
			}
			return newOutcomeError(err, nil)
		}
	}
	return err
}

// sendInEpoch repeats send only after refusals. After an unknown outcome, later commands get a newer epoch.
func (s *Session) sendInEpoch(ctx context.Context, call *largeCall, send commandFunc) error {
	for {
		var epoch uint64
		err := s.client.sendRestartableCall(ctx, false, call, func(
			ctx context.Context, stub coordinationpb.CoordinationClient,
		) error {
			epoch = s.epoch.Load()
			return send(ctx, stub, epoch)
		})
		if errors.Is(err, ErrOutcomeUnknown) {
			s.advanceEpoch(epoch + 1)
		}
		if !hasReason(err, coordinationpb.Failure_REASON_STALE_EPOCH) {
			return err
		}
		s.advanceEpoch(coordinationpb.GetFailure(err).Epoch)
	}
}

// sendCall cancels an attempt when the client leaves its link. Other writes finish there, and so do reads that have been
// restarted, but these calls are small and can be repeated, and a slow link must not keep a lock from its release.
func (c *Client) sendCall(
	ctx context.Context, isRepeatable bool, send func(context.Context, coordinationpb.CoordinationClient) error,
) error {
	return c.sendRestartableCall(ctx, isRepeatable, nil, send)
}

// largeCall is the state, across its attempts, of a call that can carry an item or a result. On a narrow network its
// own data delays the probes, so like a read it is not canceled again after a restart. It is nil for a small call.
type largeCall struct{ isRestarted bool }

func (c *Client) sendRestartableCall(
	ctx context.Context, isRepeatable bool, call *largeCall,
	send func(context.Context, coordinationpb.CoordinationClient) error,
) error {
	return c.connection.sendRequest(ctx, isRepeatable, func(ctx context.Context, l *link) error {
		if call != nil && call.isRestarted {
			l.restartedCallCount.Add(1)
			defer l.restartedCallCount.Add(-1)
		} else {
			var cancel context.CancelCauseFunc
			ctx, cancel = joinContexts(ctx, l.ctx)
			defer cancel(nil)
		}
		err := send(ctx, coordinationpb.NewCoordinationClient(l))
		if call != nil {
			call.isRestarted = status.Code(err) == codes.Canceled
		}
		return err
	})
}

// sendIdempotentCommand is sendCommand for a command without an epoch, of which a late copy changes nothing.
func (c *Client) sendIdempotentCommand(
	ctx context.Context, send func(context.Context, coordinationpb.CoordinationClient) error,
) error {
	isUnanswered := false
	call := &largeCall{}
	err := c.sendRestartableCall(ctx, true, call, func(ctx context.Context, stub coordinationpb.CoordinationClient) error {
		err := send(ctx, stub)
		isUnanswered = isUnanswered || err != nil && outcome.Classify(err) != outcome.NotExecuted
		return err
	})
	if err != nil && isUnanswered {
		return newOutcomeError(cmp.Or(ctx.Err(), err), context.Cause(ctx))
	}
	return err
}

func (s *Session) advanceEpoch(minEpoch uint64) {
	for epoch := s.epoch.Load(); epoch < minEpoch && !s.epoch.CompareAndSwap(epoch, minEpoch); {
		epoch = s.epoch.Load()
	}
}

// raiseEpoch returns nil once no command whose outcome is unknown can take effect. Concurrent callers share one call.
func (s *Session) raiseEpoch(ctx context.Context) error {
	request := &coordinationpb.RaiseEpochRequest{Lease: s.leaseID, Epoch: s.epoch.Load()}
	if s.epochSlot.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer s.epochSlot.Release(1)
	if s.raisedEpoch >= request.Epoch {
		return nil
	}
	var response *coordinationpb.RaiseEpochResponse
	err := s.client.sendCall(ctx, true, func(ctx context.Context, stub coordinationpb.CoordinationClient) (err error) {
		response, err = stub.RaiseEpoch(ctx, request)
		return err
	})
	if err == nil {
		s.raisedEpoch = response.Epoch
		s.advanceEpoch(response.Epoch)
	}
	return err
}

// findContender returns the contender of key if that has the session's lease, or nil, and the revision of the read.
// After transfers, a lease can have several contenders of one name.
func (s *Session) findContender(ctx context.Context, key string) (*coordinationpb.Contender, int64, error) {
	return s.client.findContender(s.cluster.bindContext(ctx), s.leaseID, key)
}

func (c *Client) findContender(
	ctx context.Context, leaseID int64, key string,
) (*coordinationpb.Contender, int64, error) {
	request := &coordinationpb.ListContendersRequest{
		Name: []byte(layout.ParseName([]byte(key))), Lease: leaseID, OmitValues: true,
	}
	for {
		var response *coordinationpb.ListContendersResponse
		err := c.sendCall(ctx, true, func(ctx context.Context, stub coordinationpb.CoordinationClient) (err error) {
			response, err = stub.ListContenders(ctx, request)
			return err
		})
		for _, contender := range response.GetContenders() {
			if string(contender.Key) == key {
				return contender, response.Header.GetRevision(), nil
			}
		}
		if len(response.GetNextPageToken()) == 0 {
			return nil, response.GetHeader().GetRevision(), err
		}
		request.PageToken = response.NextPageToken
	}
}

func hasReason(err error, reason coordinationpb.Failure_Reason) bool {
	return coordinationpb.GetFailure(err).GetReason() == reason
}

// isContenderLost reports whether a command did not find its contender intact on its lease.
func isContenderLost(err error) bool {
	return hasReason(err, coordinationpb.Failure_REASON_CONTENDER_LOST) ||
		hasReason(err, coordinationpb.Failure_REASON_LEASE_ENDED)
}
