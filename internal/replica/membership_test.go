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

func (d directTransport) SendControl(to raft.MemberID, frame []byte) { d.Send(to, frame) }

func (directTransport) IsUnreachable(raft.MemberID) bool { return false }

// hookedContext calls beforeDone in Done, which waitForProposal calls before each submission.
type hookedContext struct {
	context.Context
	beforeDone func()
}

func (c hookedContext) Done() <-chan struct{} {
	c.beforeDone()
	return c.Context.Done()
}

// startVotersWithLearner starts the members 1 to learnerID. stepReplicas lets the member stalledID save nothing.
func startVotersWithLearner(t *testing.T, learnerID raft.MemberID) (replicas map[raft.MemberID]steppedReplica, stepReplicas func(time.Duration, raft.MemberID)) {
	var membership raft.Membership
	for id := raft.MemberID(1); id <= learnerID; id++ {
		membership = append(membership, raft.Member{ID: id, Name: fmt.Sprint("n", id), IsLearner: id == learnerID})
	}
	replicas = map[raft.MemberID]steppedReplica{}
	for _, member := range membership {
		config := newTestConfig()
		config.MemberID, config.InitialMembership, config.Transport = member.ID, membership, directTransport{from: member.ID, replicas: replicas}
		replicas[member.ID] = steppedReplica{testutil.RequireResult(Open(config))(t), t}
	}
	stepReplicas = func(elapsed time.Duration, stalledID raft.MemberID) {
		for id, r := range replicas {
			r.advanceClock(elapsed)
			for stage := range StageCount {
				if id == stalledID && stage == StageStorage {
					continue
				}
				if err := r.Step(stage); !errors.Is(err, ErrRemoved) {
					testutil.RequireNoError(t, err)
				}
			}
		}
	}
	for range 3000 {
		stepReplicas(time.Millisecond, 0)
	}
	return replicas, stepReplicas
}

// The member is removed between its promotion and the update that follows it, so the leader refuses that update.
func TestAppliedPromotionIsNotReportedAsRefused(t *testing.T) {
	const learnerID = 4
	replicas, stepReplicas := startVotersWithLearner(t, learnerID)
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
		stepReplicas(10*time.Microsecond, 0)
	}
	if err := <-outcome; !errors.Is(err, ErrOutcomeUnknown) || removalErr != nil {
		t.Fatalf("promotion returned %v and removal %v, expected ErrOutcomeUnknown and nil", err, removalErr)
	}
}

func TestPromotionBehindStalledDiskDoesNotFloodLog(t *testing.T) {
	const stalledID, learnerID = 4, 5
	replicas, stepReplicas := startVotersWithLearner(t, learnerID)
	caller, outcome := replicas[1], make(chan error, 1)
	if replicas[stalledID].isLeader() {
		testutil.RequireNoError(t, replicas[stalledID].StartTransfer(1))
		for range 3000 {
			stepReplicas(time.Millisecond, 0)
		}
	}
	firstIndex := caller.appliedIndex.Load()
	go func() {
		_, err := caller.ChangeMembership(t.Context(), raft.MembershipChange{Kind: raft.ChangeUpdate, Member: raft.Member{ID: learnerID}})
		if err == nil {
			ctx, cancel := context.WithTimeout(t.Context(), caller.config.ElectionTimeout/2)
			defer cancel()
			_, err = caller.ChangeMembership(ctx, raft.MembershipChange{Kind: raft.ChangePromote, Member: raft.Member{ID: learnerID}})
		}
		outcome <- err
	}()
	for len(outcome) == 0 {
		stepReplicas(time.Microsecond, stalledID)
	}
	if err, entryCount := <-outcome, caller.appliedIndex.Load()-firstIndex; err == nil || entryCount < 2 || entryCount > maxQuorumChecks {
		t.Fatalf("promotion returned %v after %d entries, expected an error after 2 to %d", err, entryCount, maxQuorumChecks)
	}
}
