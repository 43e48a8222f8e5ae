package raft

import "slices"

// MemberID identifies a member within a cluster. Zero means no member.
type MemberID uint64

// Member describes one replica. Addresses have the form HOST:PORT or SCHEME://HOST:PORT.
type Member struct {
	ID            MemberID `json:"id"`
	Name          string   `json:"name"`
	PeerAddress   string   `json:"peerAddress"`
	ClientAddress string   `json:"clientAddress"`
	IsLearner     bool     `json:"isLearner"`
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
