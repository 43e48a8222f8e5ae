package raft

import (
	"encoding/binary"
	"slices"
)

// A legacy process runs a release that keeps claiming to be verified after its member was verified in another process. So its peers
// record its incarnation, mark the record as superseded along with that other Verification, and then ignore the claim.
//
// A record has the form of a Verification, because earlier releases save and share those whatever their ID:
//
//	ID                 getLegacyRecordID of the incarnation
//	CampaignTerm       legacyRecordTag, or caughtUpRecordTag once a catch-up has verified the process
//	VerificationCount  the member ID
//	Term, Index/2      the generation that last changed the record, so that the latest change prevails
//	Index%2            1 if that generation was for another process

const (
	// incarnationMarker ends the incarnation of every process but a legacy one.
	incarnationMarker       = "\xc7\x1e\x5a\x04"
	incarnationMarkerOffset = len(Incarnation{}) - len(incarnationMarker)
	// maxLegacyRecordsPerMember bounds the list, from which nothing can be deleted, if an earlier release restarts in a loop.
	maxLegacyRecordsPerMember = 64
	// legacyRecordTag is above every term.
	legacyRecordTag   = 1 << 62
	caughtUpRecordTag = legacyRecordTag + 1
)

func (i Incarnation) isLegacy() bool { return string(i[incarnationMarkerOffset:]) != incarnationMarker }

func getLegacyRecordID(incarnation Incarnation) MemberID {
	return MemberID(^binary.LittleEndian.Uint64(incarnation[:]))
}

func listLegacyRecords(verifications []Verification, memberID MemberID) (records []Verification) {
	for _, record := range verifications {
		if record.CampaignTerm >= legacyRecordTag && MemberID(record.VerificationCount) == memberID {
			records = append(records, record)
		}
	}
	return records
}

func (n *Node) recordLegacySender(m *Message) {
	if !m.Incarnation.isLegacy() {
		return
	}
	id := getLegacyRecordID(m.Incarnation)
	if _, position := findVerification(n.verifications, id); position == len(n.verifications) && len(listLegacyRecords(n.verifications, m.From)) < maxLegacyRecordsPerMember {
		n.recordVerification(Verification{ID: id, CampaignTerm: legacyRecordTag, VerificationCount: uint64(m.From)})
	}
}

// supersedeLegacyProcesses accompanies the Verification with which this node starts to verify incarnation. index is zero in a campaign.
func (n *Node) supersedeLegacyProcesses(memberID MemberID, incarnation Incarnation, index uint64) {
	for _, record := range listLegacyRecords(n.verifications, memberID) {
		if record.Term, record.Index = n.term, 2*index; record.ID != getLegacyRecordID(incarnation) {
			record.Index++
		}
		n.recordVerification(record)
	}
}

// recordLegacyCatchUp stands in for getLeaderCount, which would cost a legacy process its witness.
func (n *Node) recordLegacyCatchUp(peer *progress) {
	if record, _ := findVerification(n.verifications, getLegacyRecordID(peer.incarnation)); record.CampaignTerm == legacyRecordTag && peer.verificationIndex != 0 {
		record.CampaignTerm = caughtUpRecordTag
		n.recordVerification(record)
	}
}

// IsSenderSuperseded reports whether the node ignores m, because it is from a legacy process that another has replaced.
func (n *Node) IsSenderSuperseded(m *Message) bool {
	if !m.IsVerified || !m.Incarnation.isLegacy() {
		return false
	}
	record, _ := findVerification(n.verifications, getLegacyRecordID(m.Incarnation))
	return record.Index%2 == 1
}

// LacksCatchUp reports whether peerLog, which is not empty, ends before an entry that member id is known to have saved in a catch-up.
func (s LogSummary) LacksCatchUp(id MemberID, peerLog LogSummary) bool {
	verification, _ := findVerification(s.Verifications, id)
	isComplete := verification.VerificationCount >= getLeaderCount(verification.Index) ||
		slices.ContainsFunc(listLegacyRecords(s.Verifications, id), func(record Verification) bool {
			return record.CampaignTerm == caughtUpRecordTag && record.Term == verification.Term && record.Index == 2*verification.Index
		})
	return isComplete && peerLog.LastIndex > 0 && peerLog.IsBehind(LogSummary{LastTerm: verification.Term, LastIndex: verification.Index})
}

// LacksVerification reports whether peerLog ends before the latest verification of member id, complete or not, or before its log floor.
func (s LogSummary) LacksVerification(id MemberID, peerLog LogSummary) bool {
	verification, _ := findVerification(s.Verifications, id)
	floor, _ := findVerification(s.Verifications, getLogFloorID(id))
	return peerLog.LastTerm < verification.CampaignTerm ||
		peerLog.IsBehind(LogSummary{LastTerm: verification.Term, LastIndex: verification.Index}) ||
		peerLog.IsBehind(LogSummary{LastTerm: floor.Term, LastIndex: floor.Index})
}

// getLogFloorID returns the ID of the record whose Term and Index name a committed entry that member id has saved.
func getLogFloorID(id MemberID) MemberID { return ^id }

// recordLogFloor stands in for the generation of a verification by the first release, which records none.
func (n *Node) recordLogFloor() {
	index := min(n.commitIndex, n.storage.savedIndex)
	if n.minLogFloor.Index == 0 || !n.isVerified || index < n.log.baseIndex {
		return
	}
	if term := n.log.getTerm(index); term > n.minLogFloor.Term || index >= n.minLogFloor.Index {
		n.minLogFloor = Position{}
		n.recordVerification(Verification{ID: getLogFloorID(n.config.ID), Term: term, Index: index})
	}
}
