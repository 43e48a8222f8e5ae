package raft

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

// ChangeKind selects the operation of a MembershipChange.
type ChangeKind uint8

// The values are part of the peer format.
const (
	// ChangeAdd adds Member. Its ID must never have been used in the cluster.
	// A voter is added as a learner with IsPromotionPending.
	ChangeAdd ChangeKind = iota + 1
	// ChangePromote turns the learner Member.ID into a voter.
	ChangePromote
	// ChangeUpdate replaces the name and addresses of Member.ID by those that are not empty.
	ChangeUpdate
	// ChangeRemove removes Member.ID.
	ChangeRemove
	// ChangeSettings applies Member.ApplySettings to Member.ID. Leaders of release 0.4 refuse it.
	ChangeSettings
)

// MembershipChange is a request to change one member.
type MembershipChange struct {
	Kind   ChangeKind `json:"kind"`
	Member Member     `json:"member"`
	// MinMatchIndex is the entry that a voter must have saved to count toward the quorum that remains.
	// Heartbeats alone would count a voter for half an election timeout after it froze.
	MinMatchIndex uint64 `json:"minMatchIndex,omitempty"`
	// ExpectedVoters, unless it is empty, is FormatVoters of the membership against which the proposer has checked the change.
	// A leader of release 0.5 ignores it.
	ExpectedVoters string `json:"expectedVoters,omitempty"`
	// KeepsRedundancy refuses a removal that leaves one member, or that of a voter which leaves one voter.
	// A leader of release 0.5 ignores it.
	KeepsRedundancy bool `json:"keepsRedundancy,omitempty"`
}

// ChangeError is the reason for which a leader refused a MembershipChange.
type ChangeError string

func (e ChangeError) Error() string { return string(e) }

// The texts are part of the disk and peer formats.
const (
	ErrChangeInProgress ChangeError = "another membership change is not yet committed"
	ErrChangeMalformed  ChangeError = "membership change is malformed"
	ErrMemberNotFound   ChangeError = "member not found"
	ErrMemberExists     ChangeError = "a member with this ID or name exists"
	ErrAddressExists    ChangeError = "a member with this peer address exists"
	ErrTooManyMembers   ChangeError = "the cluster has the maximum number of members"
	ErrNotLearner       ChangeError = "member is not a learner"
	ErrLearnerNotReady  ChangeError = "learner has not caught up with the leader"
	ErrVoterNotReady    ChangeError = "a promotion to an odd number of voters needs every voter to be healthy; remove failed members first"
	ErrQuorumAtRisk     ChangeError = "too few healthy voters would remain for a quorum"
	ErrVotersChanged    ChangeError = "another change of the voters has preceded this one"
	ErrRedundancyAtRisk ChangeError = "the removal would leave one voter or one member"
	ErrSingleReplica    ChangeError = "a one-replica cluster cannot grow in place; back it up and restore it as a larger cluster"
)

// MaxMembers limits voters and learners together.
const MaxMembers = 16

// ChangeOutcome is the content of EntryTermStart and EntryMembership.
type ChangeOutcome struct {
	// Membership is nil if the change was refused.
	Membership Membership  `json:"membership,omitempty"`
	Error      ChangeError `json:"error,omitempty"`
}

// DecodeChangeOutcome returns the zero value for entries of other types.
func DecodeChangeOutcome(entry *Entry) ChangeOutcome {
	var outcome ChangeOutcome
	data := entry.Data
	switch entry.Type {
	case EntryCommands, EntryTick:
		return outcome
	case EntryMembership:
		_, data = DecodeProposal(entry)
	case EntryTermStart:
	}
	if err := json.Unmarshal(data, &outcome); err != nil {
		panic(fmt.Sprintf("decode membership of entry %d: %v", entry.Index, err))
	}
	return outcome
}

func appendJSON[T ChangeOutcome | MembershipChange](buffer []byte, value T) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return append(buffer, encoded...)
}

// decideChange validates an encoded MembershipChange on the leader.
func (n *Node) decideChange(encodedChange []byte) ChangeOutcome {
	var change MembershipChange
	if json.Unmarshal(encodedChange, &change) != nil || change.Member.ID == 0 {
		return ChangeOutcome{Error: ErrChangeMalformed}
	}
	return n.validateChange(change)
}

// validateChange returns the membership after change, or the reason for which it is unsafe now.
func (n *Node) validateChange(change MembershipChange) ChangeOutcome {
	// Majorities of consecutive memberships intersect only if changes commit one at a time.
	if n.log.getMembershipIndex() > n.commitIndex {
		return ChangeOutcome{Error: ErrChangeInProgress}
	}
	current := n.log.getMembership()
	changed, refusal := applyChange(current, change)
	isWorking := func(id MemberID) bool {
		return id == n.config.ID || (n.isHealthy(id) && n.leader.findPeer(id).matchIndex >= change.MinMatchIndex)
	}
	switch {
	case refusal != "":
		return ChangeOutcome{Error: refusal}
	case change.ExpectedVoters != "" && change.ExpectedVoters != current.FormatVoters():
		return ChangeOutcome{Error: ErrVotersChanged}
	case current.CountVoters() == 2 && changed.CountVoters() == 1 && slices.ContainsFunc(changed, isPendingSpare):
		// The caller may have seen three voters, of which a spare is replacing one.
		return ChangeOutcome{Error: ErrChangeInProgress}
	case change.KeepsRedundancy && (len(changed) == 1 || (changed.CountVoters() == 1 && current.CountVoters() > 1)):
		return ChangeOutcome{Error: ErrRedundancyAtRisk}
	case change.Kind == ChangePromote && !n.isHealthy(change.Member.ID):
		return ChangeOutcome{Error: ErrLearnerNotReady}
	case changed.CountVoters() != current.CountVoters() && !changed.hasQuorumWhere(isWorking):
		return ChangeOutcome{Error: ErrQuorumAtRisk}
	case change.Kind == ChangePromote && changed.CountVoters()%2 == 1:
		if refusal := n.checkAllVotersCurrent(); refusal != "" {
			return ChangeOutcome{Error: refusal}
		}
	}
	return ChangeOutcome{Membership: changed}
}

func isPendingSpare(member Member) bool {
	return member.IsPromotionPending && member.ReplacedName != ""
}

// checkAllVotersCurrent guards a promotion that tolerates one more lost disk. A voter that
// is still in an older membership could elect unanimously with the members that lost theirs.
func (n *Node) checkAllVotersCurrent() ChangeError {
	membership := n.log.getMembership()
	hasSavedMembership := func(id MemberID) bool {
		return id == n.config.ID || n.leader.findPeer(id).matchIndex >= n.log.getMembershipIndex()
	}
	switch voterCount := membership.CountVoters(); {
	case membership.countVotersWhere(n.isHealthy) < voterCount:
		return ErrVoterNotReady
	case membership.countVotersWhere(hasSavedMembership) < voterCount:
		return ErrChangeInProgress
	}
	return ""
}

// promotePendingLearners appends a promotion that would be accepted.
func (n *Node) promotePendingLearners() {
	for _, member := range n.log.getMembership() {
		if !member.IsPromotionPending || n.leader.transferTarget != 0 || !n.isHealthy(member.ID) {
			continue
		}
		if outcome := n.validateChange(MembershipChange{Kind: ChangePromote, Member: member}); outcome.Error == "" {
			n.appendOwnChange(outcome)
		}
	}
}

// appendOwnChange appends an accepted change under the zero ProposalID.
func (n *Node) appendOwnChange(outcome ChangeOutcome) {
	n.appendOwnEntry(EntryMembership, appendJSON(make([]byte, proposalHeaderBytes), outcome))
}

func applyChange(current Membership, change MembershipChange) (Membership, ChangeError) {
	member := change.Member
	for _, other := range current {
		switch {
		case other.ID == member.ID || change.Kind == ChangePromote || change.Kind == ChangeRemove:
		case member.PeerAddress != "" && other.PeerAddress == member.PeerAddress:
			return nil, ErrAddressExists
		case member.Name != "" && other.Name == member.Name:
			return nil, ErrMemberExists
		}
	}
	index := slices.IndexFunc(current, func(other Member) bool { return other.ID == member.ID })
	if index < 0 && change.Kind != ChangeAdd {
		return nil, ErrMemberNotFound
	}
	changed := slices.Clone(current)
	switch change.Kind {
	case ChangeAdd:
		switch {
		case index >= 0:
			return nil, ErrMemberExists
		case len(current) == 1:
			return nil, ErrSingleReplica
		case len(current) >= MaxMembers:
			return nil, ErrTooManyMembers
		}
		// A voter that has never started would block a unanimous election, and cannot join without a leader.
		member.IsLearner, member.IsPromotionPending = true, !member.IsLearner
		return append(changed, member), ""
	case ChangePromote:
		if !changed[index].IsLearner {
			return nil, ErrNotLearner
		}
		changed[index].IsLearner, changed[index].IsPromotionPending = false, false
		changed[index].SpareDelay = 0
	case ChangeSettings:
		changed[index] = changed[index].ApplySettings(member)
	case ChangeUpdate:
		target := &changed[index]
		target.Name = cmp.Or(member.Name, target.Name)
		target.PeerAddress = cmp.Or(member.PeerAddress, target.PeerAddress)
		target.ClientAddress = cmp.Or(member.ClientAddress, target.ClientAddress)
	case ChangeRemove:
		changed = slices.Delete(changed, index, index+1)
		// The removal of any voter restores the number of voters, and so ends a replacement.
		if !current[index].IsLearner {
			for position := range changed {
				changed[position].ReplacedID = 0
			}
		}
	default:
		return nil, ErrChangeMalformed
	}
	return changed, ""
}
