package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

// directTransport delivers frames to the inboxes of replicas at once.
type directTransport struct {
	noPeers
	from     raft.MemberID
	replicas map[raft.MemberID]steppedReplica
}

func (d directTransport) Send(to raft.MemberID, frame []byte) {
	d.replicas[to].ReceiveFrame(d.from, slices.Clone(frame))
}

// hookedContext calls beforeDone in Done, which waitForProposal calls before each submission.
type hookedContext struct {
	context.Context
	beforeDone func()
}

func (c hookedContext) Done() <-chan struct{} {
	c.beforeDone()
	return c.Context.Done()
}

// The member is removed between its promotion and the update that follows it, so the leader refuses that update.
func TestAppliedPromotionIsNotReportedAsRefused(t *testing.T) {
	const learnerID = 4
	var membership raft.Membership
	for id := raft.MemberID(1); id <= learnerID; id++ {
		membership = append(membership, raft.Member{ID: id, Name: fmt.Sprint("n", id), IsLearner: id == learnerID})
	}
	replicas := map[raft.MemberID]steppedReplica{}
	for _, member := range membership {
		config := newTestConfig()
		config.MemberID, config.InitialMembership, config.Transport = member.ID, membership, directTransport{from: member.ID, replicas: replicas}
		replicas[member.ID] = steppedReplica{testutil.RequireResult(Open(config))(t), t}
	}
	stepReplicas := func(elapsed time.Duration) {
		for _, r := range replicas {
			r.advanceClock(elapsed)
			for stage := range StageCount {
				if err := r.Step(stage); !errors.Is(err, ErrRemoved) {
					testutil.RequireNoError(t, err)
				}
			}
		}
	}
	for range 3000 {
		stepReplicas(time.Millisecond)
	}
	caller, outcome := replicas[1], make(chan error, 1)
	removalErr := errors.New("the member was not promoted")
	go func() {
		_, err := caller.ChangeMembership(hookedContext{t.Context(), func() {
			if caller.appliedMembership.Load().IsVoter(learnerID) {
				_, removalErr = caller.ChangeMembership(t.Context(), raft.MembershipChange{Kind: raft.ChangeRemove, Member: raft.Member{ID: learnerID}})
			}
		}}, raft.MembershipChange{Kind: raft.ChangePromote, Member: raft.Member{ID: learnerID}})
		outcome <- err
	}()
	for len(outcome) == 0 {
		stepReplicas(10 * time.Microsecond)
	}
	if err := <-outcome; !errors.Is(err, ErrOutcomeUnknown) || removalErr != nil {
		t.Fatalf("promotion returned %v and removal %v, expected ErrOutcomeUnknown and nil", err, removalErr)
	}
}
