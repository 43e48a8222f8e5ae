package raft

import (
	"fmt"
	"math/bits"
	"slices"
)

type stepKind string

// The steps up to stepPromote begin an exchange of messages.
const (
	stepCampaign     stepKind = "campaigns"
	stepLateCampaign stepKind = "campaigns after an idle period"
	stepHeartbeat    stepKind = "sends a heartbeat"
	stepSuspect      stepKind = "is found slow"
	stepLateSuspect  stepKind = "is found slow after an idle period"
	stepWrite        stepKind = "proposes a write"
	stepTransfer     stepKind = "transfers its leadership to"
	stepRemove       stepKind = "removes"
	stepReplace      stepKind = "gives a spare the vote of"
	stepPromote      stepKind = "promotes"
	stepRestart      stepKind = "restarts"
	stepReboot       stepKind = "reboots"
	stepPowerLoss    stepKind = "reboots with all others"
	stepEmptyDisk    stepKind = "restarts with an empty disk"
	stepOldDisk      stepKind = "restarts with old disk"
)

// searchStep is one transition of the search.
type searchStep struct {
	id   MemberID
	kind stepKind
	// argument is a member ID, or one plus an index of oldDisks.
	argument MemberID
	// connected exchange messages exchangeCount times. All other messages are lost.
	connected     nodeSet
	exchangeCount int
	isDiskSlow    bool
	// swapsMachines first makes searchState.unreachable the machine that the others reach.
	swapsMachines bool
}

func (step searchStep) String() string {
	text := fmt.Sprintf("node %d %s", step.id, step.kind)
	if step.swapsMachines {
		text = "the last member's other machine becomes reachable; " + text
	}
	if step.argument != 0 {
		text += fmt.Sprint(" ", step.argument)
	}
	if step.isDiskSlow {
		text += " with a slow disk"
	}
	if step.connected != 0 {
		text += fmt.Sprintf("; %v exchange messages %d times", step.connected.listIDs(), step.exchangeCount)
	}
	return text
}

// listSteps returns every step that is within the fault model, without its exchangeCount.
func (s *searchState) listSteps() []searchStep {
	steps := s.listStepsWithoutSwap()
	if len(s.unreachable) > 0 {
		s.swapMachines()
		for _, step := range s.listStepsWithoutSwap() {
			step.swapsMachines = true
			steps = append(steps, step)
		}
		s.swapMachines()
	}
	return steps
}

func (s *searchState) listStepsWithoutSwap() []searchStep {
	steps := []searchStep{{id: 1, kind: stepPowerLoss}}
	addExchanges := func(step searchStep) {
		for step.connected = 1; step.connected <= s.getAllNodes(); step.connected++ {
			if step.connected.hasNode(step.id) || step.kind == stepSuspect || step.kind == stepLateSuspect {
				steps = append(steps, step)
			}
		}
	}
	for index := range s.machines {
		m, id := &s.machines[index], MemberID(index+1)
		steps = append(steps, searchStep{id: id, kind: stepRestart}, searchStep{id: id, kind: stepReboot})
		if s.isLossTolerated(newNodeSet(id), 0) {
			steps = append(steps, searchStep{id: id, kind: stepEmptyDisk})
			for diskIndex := range MemberID(len(m.oldDisks)) {
				steps = append(steps, searchStep{id: id, kind: stepOldDisk, argument: diskIndex + 1})
			}
		}
		if m.role != roleLeader {
			addExchanges(searchStep{id: id, kind: stepCampaign})
			addExchanges(searchStep{id: id, kind: stepLateCampaign})
			continue
		}
		for _, kind := range []stepKind{stepHeartbeat, stepSuspect, stepLateSuspect} {
			addExchanges(searchStep{id: id, kind: kind})
		}
		for _, isDiskSlow := range []bool{false, true} {
			addExchanges(searchStep{id: id, kind: stepWrite, isDiskSlow: isDiskSlow})
			for _, member := range m.log.getMembership() {
				if member.IsLearner {
					addExchanges(searchStep{id: id, kind: stepPromote, argument: member.ID, isDiskSlow: isDiskSlow})
					continue
				}
				if s.isLossTolerated(0, 1) {
					addExchanges(searchStep{id: id, kind: stepRemove, argument: member.ID, isDiskSlow: isDiskSlow})
				}
				if member.ID != id && slices.ContainsFunc(m.log.getMembership(), Member.IsSpare) {
					addExchanges(searchStep{id: id, kind: stepReplace, argument: member.ID, isDiskSlow: isDiskSlow})
				}
				if member.ID != id && !isDiskSlow {
					addExchanges(searchStep{id: id, kind: stepTransfer, argument: member.ID})
				}
			}
		}
	}
	return steps
}

func (s *searchState) collectLostNodes() (lost nodeSet) {
	for index := range s.machines {
		if s.machines[index].hasLostData || s.hasTwoMachines(MemberID(index+1)) {
			lost |= 1 << index
		}
	}
	return lost
}

// listPendingMemberships returns those that are in some log and not committed.
func (s *searchState) listPendingMemberships() (pending []Membership) {
	for index := range s.machines {
		records := s.machines[index].log.memberships
		last := records[len(records)-1]
		if change := last.change; change.Index > uint64(len(s.committedTerms)) || (change.Index > 0 && s.committedTerms[change.Index-1] != change.Term) {
			pending = append(pending, last.membership)
		}
	}
	return pending
}

// isLossTolerated reports whether the nodes that have lost data, with targets, are a minority even after removalCount more voters have left.
func (s *searchState) isLossTolerated(targets nodeSet, removalCount int) bool {
	lossCount := bits.OnesCount8(uint8(s.collectLostNodes() | targets))
	return !slices.ContainsFunc(append(s.listPendingMemberships(), s.membership), func(membership Membership) bool {
		return 2*lossCount >= membership.CountVoters()-removalCount
	})
}

// beginStep does everything but the exchange of messages.
func (s *searchState) beginStep(step searchStep) {
	if step.swapsMachines {
		s.swapMachines()
	}
	m := s.getMachine(step.id)
	if step.kind == stepLateCampaign || step.kind == stepLateSuspect {
		s.now += maxPromise
	}
	for index := range s.machines {
		other := &s.machines[index]
		other.TakeMessages()
		other.SetTime(Time{Boot: s.now, Raw: s.now})
		// Any node may have had a report that its leader is down.
		other.election.leaderAliveUntil = 0
	}
	switch step.kind {
	case stepCampaign, stepLateCampaign:
		if !m.isReplaced {
			m.becomeFollower()
			m.startPreVote()
		}
	case stepSuspect, stepLateSuspect:
		for _, id := range (step.connected &^ newNodeSet(step.id)).listIDs() {
			s.getMachine(id).markPeerSlow(step.id)
		}
		fallthrough
	case stepHeartbeat:
		m.leader.roundSendTime = -searchElectionTimeout
	case stepWrite:
		m.Propose(EntryCommands, nil)
	case stepTransfer:
		_ = m.TransferLeadership(step.argument) // A refusal changes nothing.
	case stepRemove:
		m.proposeChange(ChangeRemove, step.argument)
	case stepPromote:
		m.proposeChange(ChangePromote, step.argument)
	case stepReplace:
		m.markVoterDead(step.argument)
	case stepRestart:
		s.restartProcess(m)
	case stepReboot:
		s.rebootMachine(m)
	case stepPowerLoss:
		for index := range s.machines {
			s.rebootMachine(&s.machines[index])
		}
	case stepEmptyDisk:
		s.loseDisk(m, RecoveredState{Membership: s.membership})
	case stepOldDisk:
		s.loseDisk(m, m.oldDisks[step.argument-1])
	}
}

// markPeerSlow lasts until a restart, because no probe interval ends during the search.
func (m *searchMachine) markPeerSlow(id MemberID) {
	m.updateLinks()
	if link := m.probes.findLink(id); link != nil {
		link.isSlow = true
	}
}

func (m *searchMachine) proposeChange(kind ChangeKind, id MemberID) {
	member := describeSearchMember(id)
	member.IsLearner = true
	m.Propose(EntryMembership, EncodeChange(MembershipChange{Kind: kind, Member: member}))
}

func (s *searchState) rebootMachine(m *searchMachine) {
	m.disk.IsVerified = false
	s.restartProcess(m)
}

// loseDisk gives m contact with the other nodes if it would otherwise be outside the fault model: no
// voter of an earlier membership is current and intact, and one of them has a disk that may be of that time.
func (s *searchState) loseDisk(m *searchMachine, disk RecoveredState) {
	m.disk, m.hasLostData = disk, true
	s.rebootMachine(m)
	intactVoters := collectVoters(s.membership) &^ s.collectLostNodes()
	hasLog := func(id MemberID) bool { return s.getMachine(id).log.lastIndex > 0 }
	if !slices.ContainsFunc(s.earlierVoters, func(voters nodeSet) bool {
		return voters.hasNode(m.config.ID) && voters&intactVoters == 0 && slices.ContainsFunc(voters.listIDs(), hasLog)
	}) {
		return
	}
	s.announceCommitBounds(intactVoters, newNodeSet(m.config.ID))
	m.saveWrite()
}

// checkReads requires that no node of a deposed leader's term confirms a stale read. It overwrites scratch.
func (s *searchState) checkReads(scratch *searchState) {
	committedIndex := uint64(len(s.committedTerms))
	for index := range s.machines {
		leader := &s.machines[index]
		if leader.role != roleLeader || leader.commitIndex >= committedIndex {
			continue
		}
		for connected := nodeSet(1); connected <= s.getAllNodes(); connected++ {
			if !connected.hasNode(leader.config.ID) || slices.ContainsFunc(connected.listIDs(), func(id MemberID) bool { return s.getMachine(id).term > leader.term }) {
				continue
			}
			scratch.copyFrom(s)
			scratch.beginStep(searchStep{id: leader.config.ID, kind: stepHeartbeat})
			for _, id := range connected.listIDs() {
				scratch.getMachine(id).RequestReadIndex()
			}
			scratch.runUntilIdle(connected)
			s.checkSpeculativeReads(scratch)
			for _, id := range connected.listIDs() {
				// A replaced process has a confirmed read from before its replacement.
				earlierSequence, _ := s.getMachine(id).GetConfirmedRead()
				if sequence, readIndex := scratch.getMachine(id).GetConfirmedRead(); sequence != earlierSequence && readIndex < committedIndex {
					panic(fmt.Sprintf("linearizability violated at node %d, connected to %v: read index is %d, expected %d", id, connected.listIDs(), readIndex, committedIndex))
				}
			}
		}
	}
}

// checkDeposedLeaders lets each node whose log conflicts with a leader's campaign in every set of nodes without that leader.
// All nodes then announce their commit bounds, and s.messages reach the nodes outside the set. It overwrites scratch.
func (s *searchState) checkDeposedLeaders(scratch *searchState) {
	all := s.getAllNodes()
	for _, leaderID := range all.listIDs() {
		for _, rivalID := range all.listIDs() {
			leader, rival := s.getMachine(leaderID), s.getMachine(rivalID)
			if index := min(leader.log.lastIndex, rival.log.lastIndex); leader.role != roleLeader || leader.log.getTerm(index) == rival.log.getTerm(index) {
				continue
			}
			for connected := nodeSet(1); connected <= all; connected++ {
				if !connected.hasNode(rivalID) || connected.hasNode(leaderID) {
					continue
				}
				scratch.copyFrom(s)
				// A first campaign may only teach the candidate a higher term.
				for range 2 {
					scratch.beginStep(searchStep{id: rivalID, kind: stepLateCampaign})
					scratch.runUntilIdle(connected)
				}
				scratch.announceCommitBounds(all, all)
				scratch.messages = append(scratch.messages, s.messages...)
				scratch.runUntilIdle(all &^ connected)
			}
		}
	}
}

// announceCommitBounds delivers what senders tell recipients on a new connection.
func (s *searchState) announceCommitBounds(senders, recipients nodeSet) {
	for _, senderID := range senders.listIDs() {
		sender := s.getMachine(senderID)
		for _, id := range (recipients &^ newNodeSet(senderID)).listIDs() {
			sender.ReportPeerConnected(id)
		}
		for _, message := range sender.TakeMessages() {
			s.getMachine(message.To).HandleMessage(&message)
		}
	}
}

// expirePostponements ends each wait for a rival's campaign. It lasts a heartbeat interval, which never passes in the search.
func (s *searchState) expirePostponements() {
	for index := range s.machines {
		follower := &s.machines[index].follower
		follower.postponedUntil = min(follower.postponedUntil, s.now)
	}
}

// checkAvailability requires that, if all processes are killed, any majority with witnesses commits again.
// It exempts a change of membership that is uncommitted, or whose commit is not yet known to that majority.
func (s *searchState) checkAvailability(scratch *searchState) {
	if len(s.listPendingMemberships()) > 0 {
		return
	}
	voters := collectVoters(s.membership)
	lacksWitness := func(id MemberID) bool { return !s.getMachine(id).disk.IsVerified || s.hasTwoMachines(id) }
	knowsVoters := func(id MemberID) bool {
		m := s.getMachine(id)
		return m.commitIndex >= m.log.memberships[len(m.log.memberships)-1].change.Index && slices.Equal(m.log.getMembership(), s.membership)
	}
	for majority := nodeSet(1); majority <= voters; majority++ {
		ids := majority.listIDs()
		if majority&^voters != 0 || len(ids) != s.membership.GetQuorumSize() || slices.ContainsFunc(ids, lacksWitness) || !slices.ContainsFunc(ids, knowsVoters) {
			continue
		}
		scratch.copyFrom(s)
		for _, id := range ids {
			scratch.runUntilIdle(newNodeSet(id))
			scratch.restartProcess(scratch.getMachine(id))
		}
		committedCount := len(scratch.committedTerms)
		// A first campaign may only teach the candidate a higher term.
		if !slices.ContainsFunc(slices.Repeat(ids, 2), func(id MemberID) bool {
			scratch.expirePostponements()
			scratch.beginStep(searchStep{id: id, kind: stepLateCampaign})
			scratch.runUntilIdle(majority)
			return len(scratch.committedTerms) > committedCount
		}) {
			panic(fmt.Sprintf("liveness violated at a restart of all nodes: the majority %v commits nothing", ids))
		}
	}
}
