package raft

import (
	"cmp"
	"slices"
	"time"
)

// A leader replaces a dead voter by a spare with two ordinary membership changes, which validateChange checks like an
// operator's. The first records in the membership what remains to be done, so any later leader completes the replacement.
//
//	An odd number above 3: promote the spare and set its ReplacedID; remove the voter.
//	3 or an even number:   remove the voter and set the spare's IsPromotionPending; promote the spare.
//
// A promotion to an odd number requires every voter to be healthy, so an even number must remove first, and five voters
// with two dead ones must promote first. Three voters can do either, and remove first so that no quorum needs the spare.
// A spare that dies before its promotion is replaced like a voter, by a removal first.

// ErrUpgradeInProgress is the Replacement.Obstacle while SetUpgrading is in effect.
const ErrUpgradeInProgress ChangeError = "an upgrade is not finalized"

// Replacement is the leader's plan to give the vote of VoterID to SpareID.
type Replacement struct {
	VoterID, SpareID MemberID
	// RemainingDelay is the time until the next step is due, unless the leader hears from the voter first.
	RemainingDelay time.Duration
	// Obstacle, if not empty, is the reason for which the next step would be refused now.
	Obstacle ChangeError
}

// quorumCheck is an entry that a majority of the new voters must save before a step. See MembershipChange.MinMatchIndex.
type quorumCheck struct {
	index    uint64
	deadline time.Duration
}

// SetUpgrading suspends all replacements while isUpgrading is true.
func (n *Node) SetUpgrading(isUpgrading bool) { n.isUpgrading = isUpgrading }

// GetReplacement returns the zero value unless the node leads and has a replacement to count down or to complete.
func (n *Node) GetReplacement() Replacement {
	if n.role != roleLeader {
		return Replacement{}
	}
	replacement := n.planReplacement()
	if replacement.VoterID != 0 {
		replacement.Obstacle = n.decideReplacementStep(replacement, 0).Error
	}
	return replacement
}

// getVoterSilence returns the time in which this leader has run, and so had a quorum, without a message from id.
// Earlier silence does not count: this node may have been the one that was cut off.
func (n *Node) getVoterSilence(id MemberID) time.Duration {
	link := n.probes.findLink(id)
	if link == nil {
		return 0
	}
	silence := n.probes.runTime - max(n.leader.electionRunTime, link.receiveRunTime, link.contactTime)
	if responseTime := n.leader.findPeer(id).responseTime; responseTime != 0 {
		return min(silence, n.now.Boot-responseTime)
	}
	return silence
}

// getSpareUptime returns the time for which one process of id has sent probes without an interruption.
func (n *Node) getSpareUptime(id MemberID) time.Duration {
	link := n.probes.findLink(id)
	if link == nil {
		return 0
	}
	return link.receiveRunTime - link.connectRunTime
}

// planReplacement returns the incomplete replacement, or else the best pair of a silent voter and a healthy spare.
// It prefers a spare that has been up for its SpareDelay, then one in the voter's zone, then the earliest due time.
func (n *Node) planReplacement() Replacement {
	membership := n.log.getMembership()
	var best Replacement
	var bestRank int
	for spareIndex := range membership {
		spare := &membership[spareIndex]
		if spare.ReplacedID != 0 {
			return Replacement{VoterID: spare.ReplacedID, SpareID: spare.ID}
		}
		if !spare.IsSpare() || !n.isHealthy(spare.ID) {
			continue
		}
		uptime := n.getSpareUptime(spare.ID)
		for voterIndex := range membership {
			voter := &membership[voterIndex]
			silence := n.getVoterSilence(voter.ID)
			if voter.IsLearner && !isPendingSpare(*voter) || silence < n.getTimeScale() {
				continue
			}
			rank := 0
			if uptime < spare.SpareDelay {
				rank += 2
			}
			if spare.Zone != voter.Zone {
				rank++
			}
			remainingDelay := max(spare.SpareDelay-min(silence, uptime), 0)
			if best.VoterID == 0 || cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(remainingDelay, best.RemainingDelay)) < 0 {
				best = Replacement{VoterID: voter.ID, SpareID: spare.ID, RemainingDelay: remainingDelay}
				bestRank = rank
			}
		}
	}
	return best
}

// decideReplacementStep returns the outcome of the next membership change of replacement.
func (n *Node) decideReplacementStep(replacement Replacement, minMatchIndex uint64) ChangeOutcome {
	if n.isUpgrading {
		return ChangeOutcome{Error: ErrUpgradeInProgress}
	}
	current := n.log.getMembership()
	voter, _ := current.FindMember(replacement.VoterID)
	isFirstStep := !current.IsVoter(replacement.SpareID)
	change := MembershipChange{Kind: ChangeRemove, Member: voter, MinMatchIndex: minMatchIndex}
	if voterCount := current.CountVoters(); isFirstStep && !voter.IsLearner && voterCount%2 == 1 && voterCount != 3 {
		change.Kind = ChangePromote
		change.Member = Member{ID: replacement.SpareID}
	}
	outcome := n.validateChange(change)
	if outcome.Error != "" || !isFirstStep {
		return outcome
	}
	spareIndex := slices.IndexFunc(outcome.Membership, func(member Member) bool { return member.ID == replacement.SpareID })
	spare := &outcome.Membership[spareIndex]
	spare.SpareDelay = 0
	spare.ReplacedName = voter.Name
	if change.Kind == ChangePromote {
		spare.ReplacedID = voter.ID
	} else {
		spare.IsPromotionPending = true
	}
	return outcome
}

// advanceReplacement appends the next step of a replacement that is due, or the quorumCheck that precedes the step.
func (n *Node) advanceReplacement() {
	check := &n.leader.quorumCheck
	replacement := n.GetReplacement()
	if replacement.VoterID == 0 || replacement.RemainingDelay > 0 || replacement.Obstacle != "" || n.leader.transferTarget != 0 {
		*check = quorumCheck{}
		return
	}
	if n.now.Boot >= check.deadline {
		n.appendOwnEntry(EntryTick, nil)
		*check = quorumCheck{index: n.log.lastIndex, deadline: n.now.Boot + n.config.ElectionTimeout}
		return
	}
	if outcome := n.decideReplacementStep(replacement, check.index); outcome.Error == "" {
		n.appendOwnChange(outcome)
		*check = quorumCheck{}
	}
}
