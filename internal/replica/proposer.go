package replica

import (
	"slices"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/command"
)

const (
	// maxProposalBytes bounds a proposal of several groups.
	maxProposalBytes = 256 << 10
	// maxLargeBytes bounds the large commands that are proposed and not committed. Further ones wait in the
	// proposer, where other commands overtake them, instead of in the disks' and the network's queues.
	maxLargeBytes = 2 << 20
	// cancellationCheckInterval spaces the calls of Transport.IsUnreachable, which makes system calls.
	cancellationCheckInterval = 5 * time.Millisecond
)

// proposal describes the groups that will become one log entry.
type proposal struct {
	id         raft.ProposalID
	groupCount int
	largeBytes int
	deadline   time.Duration
	// abandonedCosts are those of groups that timed out. The node still holds their commands.
	abandonedCosts priorityCosts
}

// proposer tracks this replica's commands until they are committed or known to be lost. It belongs to the consensus stage.
type proposer struct {
	admission *admissionQueue
	// waiting holds the groups that are in no proposal, in the order of arrival.
	waiting []*ProposalGroup
	// proposals and proposed, which holds their groups, are in the order of the log.
	proposals []proposal
	proposed  []*ProposalGroup
	// largeBytes is the sum over proposals.
	largeBytes int

	nextCancellationCheckTime time.Duration

	// remainingSkipCount is the number of proposals until the next attempt at compression.
	remainingSkipCount int

	// Scratch space of proposeWaiting.
	ready              []*ProposalGroup
	delayedKeys        map[orderKey]struct{}
	payload            []byte
	packer             command.Packer
	packed, compressed payloadBuffer
}

func newProposer(admission *admissionQueue) *proposer {
	return &proposer{admission: admission, delayedKeys: map[orderKey]struct{}{}}
}

// takeArrivals fixes the commands of the current consensus step, before it samples the clock.
func (p *proposer) takeArrivals() { p.waiting = p.admission.takeArrivals(p.waiting) }

// proposeWaiting must follow takeArrivals and the clock sample. deadline applies to the new arrivals.
func (p *proposer) proposeWaiting(node *raft.Node, deadline time.Duration) {
	// Proposals that are lost must be proposed again before any later command.
	if len(p.waiting) > 0 && node.CanPropose() && (len(p.proposals) == 0 || node.MayFollow(p.proposals[0].id)) {
		p.selectReadyGroups(deadline, node.ShouldDelayLargeProposals())
		for groups := p.ready; len(groups) > 0; {
			groups = groups[p.proposePrefix(node, groups):]
		}
		clear(p.ready)
	}
	for index := len(p.waiting) - 1; index >= 0 && p.waiting[index].deadline == 0; index-- {
		p.waiting[index].deadline = deadline
	}
}

// selectReadyGroups moves groups from waiting to ready. It keeps the order of the commands of each orderKey.
func (p *proposer) selectReadyGroups(deadline time.Duration, isFollowerLagging bool) {
	p.ready = p.ready[:0]
	clear(p.delayedKeys)
	p.waiting = slices.DeleteFunc(p.waiting, func(g *ProposalGroup) bool {
		if (g.isLarge() && (isFollowerLagging || p.largeBytes >= maxLargeBytes)) || p.followsDelayedCommand(g) {
			for index := range g.commands {
				p.delayedKeys[g.commands[index].getOrderKey()] = struct{}{}
			}
			return false
		}
		if g.deadline == 0 {
			g.deadline = deadline
		} else if p.admission.dropCanceledCommands(g); len(g.payload) == 0 {
			p.admission.completeGroup(g)
			return true
		}
		p.largeBytes += g.countLargeBytes()
		p.ready = append(p.ready, g)
		return true
	})
}

func (g *ProposalGroup) countLargeBytes() int {
	if g.isLarge() {
		return len(g.payload)
	}
	return 0
}

func (p *proposer) followsDelayedCommand(g *ProposalGroup) bool {
	return len(p.delayedKeys) > 0 && slices.ContainsFunc(g.commands, func(c groupCommand) bool {
		_, isDelayed := p.delayedKeys[c.getOrderKey()]
		return isDelayed && c.priority != PriorityHigh
	})
}

// proposePrefix makes one proposal of the first groupCount groups.
func (p *proposer) proposePrefix(node *raft.Node, groups []*ProposalGroup) (groupCount int) {
	first := groups[0]
	next := proposal{groupCount: 1, largeBytes: first.countLargeBytes(), deadline: first.deadline}
	payload := first.payload
	for _, g := range groups[1:] {
		if first.entryType != raft.EntryCommands || g.entryType != raft.EntryCommands ||
			g.deadline != first.deadline || g.awaitsOutcome != first.awaitsOutcome || len(payload)+len(g.payload) > maxProposalBytes {
			break
		}
		if next.groupCount == 1 {
			p.payload = append(p.payload[:0], first.payload...)
		}
		p.payload = append(p.payload, g.payload...)
		payload = p.payload
		next.groupCount++
		next.largeBytes += g.countLargeBytes()
	}
	// Large values would occupy the consensus stage for milliseconds, and are often compressed already.
	if first.entryType == raft.EntryCommands && next.largeBytes == 0 {
		payload = p.compressIfUseful(payload)
	}
	next.id = node.Propose(first.entryType, payload)
	p.proposals, p.proposed = append(p.proposals, next), append(p.proposed, groups[:next.groupCount]...)
	return next.groupCount
}

// removeProposals removes the first count proposals, and appends their groups to groups.
func (p *proposer) removeProposals(count int, groups []*ProposalGroup) []*ProposalGroup {
	groupCount := 0
	for _, removed := range p.proposals[:count] {
		groupCount += removed.groupCount
		p.largeBytes -= removed.largeBytes
		p.admission.addCosts(removed.abandonedCosts, -1)
	}
	groups = append(groups, p.proposed[:groupCount]...)
	p.proposals, p.proposed = slices.Delete(p.proposals, 0, count), slices.Delete(p.proposed, 0, groupCount)
	return groups
}

func (p *proposer) removeProposalsBelow(term uint64) []*ProposalGroup {
	count := 0
	for count < len(p.proposals) && p.proposals[count].id.Term < term {
		count++
	}
	return p.removeProposals(count, nil)
}

// takeCommitted appends the groups that the committed entry holds to groups.
func (p *proposer) takeCommitted(entry *raft.Entry, groups []*ProposalGroup) []*ProposalGroup {
	if len(p.proposals) == 0 || (entry.Type != raft.EntryCommands && entry.Type != raft.EntryMembership) {
		return groups
	}
	id, payload := raft.DecodeProposal(entry)
	if id != p.proposals[0].id {
		return groups
	}
	if isWithdrawn := len(payload) == 0; isWithdrawn {
		p.requeueLost(id.Term + 1)
		return groups
	}
	start := len(groups)
	groups = p.removeProposals(1, groups)
	for _, g := range groups[start:] {
		g.entryIndex = entry.Index
	}
	return groups
}

// requeueLost is called when the remaining proposals below term can no longer take effect, as
// when an entry of term is committed and all before it have been passed to takeCommitted.
func (p *proposer) requeueLost(term uint64) {
	p.waiting = slices.Insert(p.waiting, 0, p.removeProposalsBelow(term)...)
}

// abandonThrough fails the proposals that a snapshot of term may contain.
func (p *proposer) abandonThrough(term uint64) {
	p.admission.failGroups(ErrOutcomeUnknown, p.removeProposalsBelow(term+1)...)
}

// withdrawPayload keeps pending from reaching the leader. The remaining groups of all unaccepted proposals are proposed again.
func withdrawPayload(node *raft.Node, transport Transport, pending *proposal) {
	if leaderID := node.WithdrawProposal(pending.id); leaderID != 0 {
		transport.ResetConnection(leaderID)
	}
}

// withdrawCanceled withdraws the proposals with a canceled command whose leader is unreachable.
// With a reachable leader, that would let one client's cancellations delay all other writes.
func (p *proposer) withdrawCanceled(node *raft.Node, transport Transport, now time.Duration) {
	if now < p.nextCancellationCheckTime {
		return
	}
	p.nextCancellationCheckTime = now + cancellationCheckInterval
	var checkedID raft.MemberID
	isUnreachable, remaining := false, p.proposed
	for index := range p.proposals {
		pending := &p.proposals[index]
		groups := remaining[:pending.groupCount]
		remaining = remaining[pending.groupCount:]
		if id := node.GetPendingRecipient(pending.id); id != checkedID {
			checkedID, isUnreachable = id, id != 0 && transport.IsUnreachable(id)
		}
		if isUnreachable && slices.ContainsFunc(groups, (*ProposalGroup).hasCanceledCommand) {
			withdrawPayload(node, transport, pending)
		}
	}
}

// failTimedOut fails the groups whose deadline has passed.
func (p *proposer) failTimedOut(node *raft.Node, transport Transport, now time.Duration) {
	remaining := p.proposed
	p.proposed = p.proposed[:0]
	for index := range p.proposals {
		pending := &p.proposals[index]
		groups := remaining[:pending.groupCount]
		remaining = remaining[pending.groupCount:]
		if pending.deadline > now || len(groups) > 0 && groups[0].awaitsOutcome {
			if pending.deadline <= now && slices.ContainsFunc(groups, (*ProposalGroup).hasCanceledCommand) {
				withdrawPayload(node, transport, pending)
			}
			p.proposed = append(p.proposed, groups...)
			continue
		}
		withdrawPayload(node, transport, pending)
		pending.groupCount = 0
		for _, g := range groups {
			for priority, cost := range g.costs {
				pending.abandonedCosts[priority] += cost
			}
			g.costs = priorityCosts{}
		}
		p.admission.failGroups(ErrTimeout, groups...)
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(g *ProposalGroup) bool {
		hasTimedOut := g.deadline != 0 && g.deadline <= now
		if hasTimedOut {
			p.admission.failGroups(ErrTimeout, g)
		}
		return hasTimedOut
	})
}

// failAll refuses further commands, and fails those that are not committed.
func (p *proposer) failAll() {
	p.admission.closeQueue()
	p.takeArrivals()
	p.admission.failGroups(ErrStopped, p.removeProposals(len(p.proposals), p.waiting)...)
	p.waiting = nil
}
