package raft

import (
	"encoding/binary"
	"slices"
	"time"
)

// Verification records the latest attempts to verify a member without a witness.
//
// A witness knows only the runs on its machine. A run elsewhere must first be verified by a majority without
// it or by every voter, and each of those saves its Verification. So every later quorum holds a node that
// can tell the member, when it returns with its former disk and witness, of a verification that it has not saved.
//
// Release 0.4 also saves and shares records about older processes in this form. Their IDs are those of no member.
type Verification struct {
	ID MemberID `json:"id"`
	// Term and Index identify the verification entry of a catch-up.
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// CampaignTerm is that of an election that may have been unanimous.
	CampaignTerm uint64 `json:"campaignTerm"`
	// VerificationCount grows with each completed verification. It covers those that no peer records: by the operator, and by a leader
	// of release 0.1. A catch-up raises it above the count of an earlier process that no peer has heard: see getLeaderCount.
	VerificationCount uint64 `json:"verificationCount"`
}

// findVerification returns the position at which to append if id has none.
func findVerification(verifications []Verification, id MemberID) (Verification, int) {
	for position, verification := range verifications {
		if verification.ID == id {
			return verification, position
		}
	}
	return Verification{ID: id}, len(verifications)
}

func (n *Node) recordVerification(verification Verification) {
	known, position := findVerification(n.verifications, verification.ID)
	if verification.Term < known.Term || (verification.Term == known.Term && verification.Index < known.Index) {
		verification.Term, verification.Index = known.Term, known.Index
	}
	verification.VerificationCount = max(verification.VerificationCount, known.VerificationCount)
	if verification.CampaignTerm = max(verification.CampaignTerm, known.CampaignTerm); verification == known {
		return
	}
	n.verifications = replaceVerification(n.verifications, position, verification)
	n.storage.isCommitBoundDirty = true
	n.storage.markDirty()
	if verification.ID == n.config.ID {
		n.handleOwnVerification(known, verification)
	}
}

// CountVerification returns a copy of verifications in which the VerificationCount of id is one higher.
func CountVerification(verifications []Verification, id MemberID) []Verification {
	verification, position := findVerification(verifications, id)
	verification.VerificationCount++
	return replaceVerification(verifications, position, verification)
}

// getLeaderCount returns the VerificationCount that a leader records once the catch-up to index has verified a member.
// It is above the counts of all earlier catch-ups, and below the one that the member itself saves and announces.
func getLeaderCount(index uint64) uint64 { return 2 * index }

func (n *Node) countOwnVerification() {
	verification, position := findVerification(n.verifications, n.config.ID)
	verification.VerificationCount = max(verification.VerificationCount+1, getLeaderCount(n.commitIndex)+1)
	n.verifications, n.storage.isCommitBoundDirty = replaceVerification(n.verifications, position, verification), true
}

func replaceVerification(verifications []Verification, position int, verification Verification) []Verification {
	return slices.Concat(verifications[:position], []Verification{verification}, verifications[min(position+1, len(verifications)):])
}

// shareVerifications spreads those of failed campaigns and deposed leaders. A member that
// first heard of one after a restart would give up its witness when the quorum may need it.
func (n *Node) shareVerifications() {
	if n.now.Boot-n.verificationsSendTime < n.config.ElectionTimeout/2 {
		return
	}
	n.verificationsSendTime = n.now.Boot
	for _, member := range n.log.getMembership() {
		if member.ID != n.config.ID {
			n.queueMessage(Message{Type: MessageCommitBound, To: member.ID})
		}
	}
}

// learnFromPeer must precede all other processing of m.
func (n *Node) learnFromPeer(m *Message) {
	n.raiseCommitBound(m.CommitBound)
	for _, verification := range m.Verifications {
		n.recordVerification(verification)
	}
}

// encodeVerifications returns entries for the position of the proposals.
func encodeVerifications(verifications []Verification) (entries []Entry) {
	for _, a := range verifications {
		data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(a.ID)), a.VerificationCount)
		entries = append(entries, Entry{Index: a.Index, Term: a.Term, LogTime: time.Duration(a.CampaignTerm), Data: data})
	}
	return entries
}

func (d *messageDecoder) readVerifications() (verifications []Verification) {
	const numberBytes = 8
	for _, entry := range d.readEntries(nil) {
		if len(entry.Data) != 2*numberBytes {
			d.hasFailed = true
			return nil
		}
		verifications = append(verifications, Verification{
			ID: MemberID(binary.LittleEndian.Uint64(entry.Data)), Term: entry.Term, Index: entry.Index, CampaignTerm: uint64(entry.LogTime),
			VerificationCount: binary.LittleEndian.Uint64(entry.Data[numberBytes:]),
		})
	}
	return verifications
}
