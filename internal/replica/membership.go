package replica

import (
	"context"
	"errors"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
)

// maxQuorumChecks attempts, spread over an election timeout, let slow voters confirm a membership change.
const maxQuorumChecks = 50

// ProposeChange submits a membership change like Propose. A refusal is a result with a raft.ChangeError.
func (r *Replica) ProposeChange(change raft.MembershipChange, waiter ProposalWaiter) error {
	return r.submitSingle(newChangeCommand(change, waiter))
}

func newChangeCommand(change raft.MembershipChange, waiter ProposalWaiter) *singleCommand {
	single := newSingleCommand(raft.EncodeChange(change), PriorityNormal, waiter)
	single.group.entryType = raft.EntryMembership
	return single
}

// ChangeMembership commits change, after any that is in progress, and returns the applied membership.
// The voters change only if a majority of the new ones saves an entry that is newer than the call.
func (r *Replica) ChangeMembership(ctx context.Context, change raft.MembershipChange) (raft.Membership, error) {
	if err := r.WaitForReadBarrier(ctx); err != nil {
		return nil, err
	}
	// A refusal is an entry too, so this index exists by the second attempt.
	change.MinMatchIndex = r.appliedIndex.Load() + 1
	retryInterval := r.config.ElectionTimeout / maxQuorumChecks
	for quorumCheckCount, isPromoted := 1, false; ; {
		_, err := r.waitForProposal(ctx, newChangeCommand(change, nil))
		switch {
		case errors.Is(err, raft.ErrChangeInProgress):
			time.Sleep(retryInterval)
		case errors.Is(err, raft.ErrQuorumAtRisk) && quorumCheckCount < maxQuorumChecks:
			quorumCheckCount++
			time.Sleep(retryInterval)
		case err == nil && change.Kind == raft.ChangePromote:
			// A majority saves this empty update together with the fact that the promotion committed, so the new voter counts after any crash.
			change.Kind, change.Member = raft.ChangeUpdate, raft.Member{ID: change.Member.ID}
			isPromoted = true
		case err != nil && isPromoted:
			// A refusal of the update would say that the promotion changed nothing.
			return nil, ErrOutcomeUnknown
		default:
			return *r.appliedMembership.Load(), err
		}
	}
}

// publishMembership completes an entry of type raft.EntryTermStart or raft.EntryMembership, after applyToMachine.
func (a *applyStage) publishMembership(entry *raft.Entry, outcome raft.ChangeOutcome) error {
	_, wasMember := a.appliedMembership.Load().FindMember(a.config.MemberID)
	var result fsm.Result
	if outcome.Membership != nil {
		a.appliedMembership.Store(&outcome.Membership)
	} else {
		result.Err = outcome.Error
	}
	if entry.Type == raft.EntryTermStart {
		return nil
	}
	if group := a.takeOwnGroup(); group != nil {
		*group.GetResult(0) = result
		a.admission.completeGroup(group)
	}
	if _, isMember := a.appliedMembership.Load().FindMember(a.config.MemberID); wasMember && !isMember {
		return ErrRemoved
	}
	return nil
}

// isUpgrading reports whether some member supports a later cluster version than the applied one.
func (c *consensusStage) isUpgrading() bool {
	return c.getVersion() < fsm.NewestVersion || (c.config.HasNewerPeer != nil && c.config.HasNewerPeer(c.latestMembership))
}

// logReplacements logs each spare that has begun to replace a voter since committedMembership.
func (c *consensusStage) logReplacements(committed raft.Membership) {
	for _, member := range committed {
		previous, _ := c.committedMembership.FindMember(member.ID)
		if previous.IsSpare() && member.ReplacedName != "" {
			c.config.Logger.Warn("a spare replaces a dead voter", "spare", member.Name, "voter", member.ReplacedName)
		}
	}
}

// StartTransfer starts to move leadership to target, or to the best voter if target is zero.
func (r *Replica) StartTransfer(target raft.MemberID) error {
	r.consensus.mutex.Lock()
	defer r.consensus.mutex.Unlock()
	r.signalStage(StageConsensus)
	return r.consensus.node.TransferLeadership(target)
}

// TransferLeadership is StartTransfer, and waits until the new leader is known.
func (r *Replica) TransferLeadership(ctx context.Context, target raft.MemberID) error {
	if err := r.StartTransfer(target); err != nil {
		return err
	}
	transferContext, cancel := context.WithTimeout(ctx, r.config.ElectionTimeout+100*time.Millisecond)
	defer cancel()
	err := r.waitUntil(transferContext, func() bool {
		if target == 0 {
			return r.HasLeader() && !r.isLeader()
		}
		return raft.MemberID(r.leaderID.Load()) == target
	})
	if ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded) {
		return ErrTimeout
	}
	return err
}

// BeginShutdown keeps the leadership from returning to this replica for its zone.
func (r *Replica) BeginShutdown() {
	r.consensus.mutex.Lock()
	defer r.consensus.mutex.Unlock()
	r.consensus.node.BeginShutdown()
}

// HandOverLeadership moves leadership elsewhere if this replica leads and a healthy voter exists. It begins a shutdown.
func (r *Replica) HandOverLeadership() {
	r.BeginShutdown()
	err := r.TransferLeadership(context.Background(), 0)
	if errors.Is(err, ErrTimeout) {
		r.config.Logger.Warn("leadership was not handed over within an election timeout")
	}
}
