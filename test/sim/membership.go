package sim

import (
	"errors"
	"fmt"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
)

// changeWaiter receives the outcome of a membership change.
type changeWaiter func(err error)

// CompleteProposal implements replica.ProposalWaiter.
func (w changeWaiter) CompleteProposal(result *fsm.Result) { w(result.Err) }

// changeMembership adds, promotes, updates or removes a member through a random replica.
func (f *faultInjector) changeMembership(target *node) {
	proposer, membership := drawElement(f.random, f.nodes...), f.checker.membership
	if !proposer.isRunning() {
		return
	}
	change := raft.MembershipChange{Kind: raft.ChangeUpdate, Member: raft.Member{ID: target.id, ClientAddress: fmt.Sprint("client:", f.eventCount)}}
	for _, member := range membership {
		if member.IsLearner && f.drawChance(0.7) {
			change = raft.MembershipChange{Kind: raft.ChangePromote, Member: member}
		}
	}
	switch choice := f.random.IntN(10); {
	case change.Kind == raft.ChangePromote:
	case choice < 4 && len(f.nodes) < maxNodeCount:
		change = raft.MembershipChange{Kind: raft.ChangeAdd, Member: f.addJoiner()}
		change.Member.IsLearner = f.drawChance(0.7)
	case choice < 9 && !f.config.hasSpares && f.isWithinFaultModel(nil, 1):
		change.Kind = raft.ChangeRemove
	}
	f.proposeChange(proposer, change)
}

func (f *faultInjector) addJoiner() raft.Member {
	joiner := f.addNode()
	f.superviseProcess(joiner)
	return describeMember(joiner.id)
}

func (f *faultInjector) proposeChange(proposer *node, change raft.MembershipChange) {
	target := f.getNode(change.Member.ID)
	if change.Kind == raft.ChangeRemove {
		target.isRemovalRequested = true
		f.pendingRemovalCount++
		f.checker.minVoterCount = min(f.checker.minVoterCount, f.checker.membership.CountVoters()-f.pendingRemovalCount)
	}
	f.tracef("n%d proposes %+v", proposer.id, change)
	_ = proposer.replica.ProposeChange(change, changeWaiter(func(err error) {
		f.tracef("change %+v: error %v", change, err)
		if err == nil {
			f.counters["committed membership change"]++
		}
		if _, isRefused := errors.AsType[raft.ChangeError](err); change.Kind == raft.ChangeRemove && isRefused {
			f.pendingRemovalCount--
		} else if change.Kind == raft.ChangeRemove {
			f.waitForRemoval(target)
		}
	}))
	proposer.scheduleSignaledStages()
}

// waitForRemoval counts the removal of target as pending until the checker has observed it.
func (f *faultInjector) waitForRemoval(target *node) {
	f.scheduleAfter(pollInterval, func() {
		if _, isMember := f.checker.membership.FindMember(target.id); isMember || target.initialMembership == nil {
			f.waitForRemoval(target)
		} else {
			f.pendingRemovalCount--
		}
	})
}

// scheduleOperator periodically does what the operator and the peer transport do once a change has
// committed: it starts added members, and tells removed members of their removal.
func (c *cluster) scheduleOperator() {
	c.scheduleAfter(c.drawDuration(2*c.config.electionTimeout), func() {
		for _, n := range c.nodes {
			switch _, isMember := c.checker.membership.FindMember(n.id); {
			case isMember && n.initialMembership == nil:
				n.initialMembership = c.checker.membership
				n.startProcess()
			case !isMember && n.isRunning() && c.drawChance(0.3):
				n.replica.ReportRemoved()
			}
		}
		c.scheduleOperator()
	})
}
