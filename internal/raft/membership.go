package raft

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// MemberID identifies a member within a cluster. Zero means no member.
type MemberID uint64

// Member describes one replica. Addresses have the form HOST:PORT or SCHEME://HOST:PORT.
type Member struct {
	ID            MemberID `json:"id"`
	Name          string   `json:"name"`
	PeerAddress   string   `json:"peerAddress"`
	ClientAddress string   `json:"clientAddress"`
	IsLearner     bool     `json:"isLearner"`
	// IsPromotionPending marks a learner that the leader promotes as soon as it has caught up.
	IsPromotionPending bool `json:"isPromotionPending,omitempty"`
	// InitialVersion, on a founding member, is the cluster version from the log's first entry on. A Node only stores it.
	InitialVersion uint32 `json:"initialVersion,omitempty"`

	// Zone is the failure domain that the member has published, or "".
	Zone string `json:"zone,omitempty"`
	// SpareDelay, if positive, makes a learner a spare, which replaces a voter that has been silent for that long.
	SpareDelay time.Duration `json:"spareDelay,omitempty"`
	// ReplacedID, on a former spare, is a voter that the leader has yet to remove. At most one member has it.
	ReplacedID MemberID `json:"replacedID,omitempty"`
	// ReplacedName, on a former spare, is the name of the voter that it replaced.
	ReplacedName string `json:"replacedName,omitempty"`
}

// IsSpare reports whether the leader may promote the member in place of a dead voter.
func (m Member) IsSpare() bool { return m.SpareDelay > 0 }

// ApplySettings returns m with the Zone and SpareDelay of settings. Only a learner that awaits no promotion becomes a spare.
func (m Member) ApplySettings(settings Member) Member {
	m.Zone = settings.Zone
	if m.IsLearner && !m.IsPromotionPending {
		m.SpareDelay = settings.SpareDelay
	}
	return m
}

// Membership is an immutable list of members.
type Membership []Member

// FindMember returns the member with the given id.
func (m Membership) FindMember(id MemberID) (Member, bool) {
	index := slices.IndexFunc(m, func(member Member) bool { return member.ID == id })
	if index < 0 {
		return Member{}, false
	}
	return m[index], true
}

// IsVoter reports whether id is a member and not a learner.
func (m Membership) IsVoter(id MemberID) bool {
	for index := range m {
		if m[index].ID == id {
			return !m[index].IsLearner
		}
	}
	return false
}

// CountVoters returns the number of members that are not learners.
func (m Membership) CountVoters() int {
	return m.countVotersWhere(func(MemberID) bool { return true })
}

// GetQuorumSize returns the size of the smallest majority of the voters.
func (m Membership) GetQuorumSize() int {
	return m.CountVoters()/2 + 1
}

// FormatVoters returns a text that differs between two memberships if their voters or those voters' peer addresses do.
func (m Membership) FormatVoters() string {
	var text strings.Builder
	for _, member := range m {
		if !member.IsLearner {
			fmt.Fprintf(&text, "%x=%s ", member.ID, member.PeerAddress)
		}
	}
	return text.String()
}

func (m Membership) countVotersWhere(isCounted func(MemberID) bool) int {
	count := 0
	for index := range m {
		if !m[index].IsLearner && isCounted(m[index].ID) {
			count++
		}
	}
	return count
}

func (m Membership) hasQuorumWhere(isCounted func(MemberID) bool) bool {
	return m.countVotersWhere(isCounted) >= m.GetQuorumSize()
}
