package raft

import (
	"encoding/binary"
	"slices"
	"time"
)

// Admission records the latest attempts to verify a member without a witness.
//
// A witness knows only the runs on its machine. A run elsewhere must first be verified by a majority without
// it or by every voter, and each of those saves its Admission. So every later quorum holds a node that
// can tell the member, when it returns with its former disk and witness, of an admission that it has not saved.
type Admission struct {
	ID MemberID `json:"id"`
	// Term and Index identify the admission entry of a catch-up.
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// CampaignTerm is that of an election that may have been unanimous.
	CampaignTerm uint64 `json:"campaignTerm"`
	// VerificationCount is incremented by the member itself. It covers the verifications that no peer
	// records: by the operator, and by a leader of the first release.
	VerificationCount uint64 `json:"verificationCount"`
}

// findAdmission returns the position at which to append if id has none.
func findAdmission(admissions []Admission, id MemberID) (Admission, int) {
	for position, admission := range admissions {
		if admission.ID == id {
			return admission, position
		}
	}
	return Admission{ID: id}, len(admissions)
}

func (n *Node) recordAdmission(admission Admission) {
	known, position := findAdmission(n.admissions, admission.ID)
	if admission.Term < known.Term || (admission.Term == known.Term && admission.Index < known.Index) {
		admission.Term, admission.Index = known.Term, known.Index
	}
	admission.VerificationCount = max(admission.VerificationCount, known.VerificationCount)
	if admission.CampaignTerm = max(admission.CampaignTerm, known.CampaignTerm); admission == known {
		return
	}
	n.admissions = replaceAdmission(n.admissions, position, admission)
	n.storage.isFloorDirty = true
	n.storage.markDirty()
	if admission.ID == n.config.ID && n.reliesOnWitness {
		n.isVerified, n.reliesOnWitness, n.storage.isWitnessStale = false, false, true
		n.follower.reads = overlappedReads{}
		n.becomeFollower()
	}
}

// CountVerification returns a copy of admissions in which the VerificationCount of id is one higher.
func CountVerification(admissions []Admission, id MemberID) []Admission {
	admission, position := findAdmission(admissions, id)
	admission.VerificationCount++
	return replaceAdmission(admissions, position, admission)
}

func replaceAdmission(admissions []Admission, position int, admission Admission) []Admission {
	return slices.Concat(admissions[:position], []Admission{admission}, admissions[min(position+1, len(admissions)):])
}

// shareAdmissions spreads those of failed campaigns and deposed leaders. A member that
// first heard of one after a restart would give up its witness when the quorum may need it.
func (n *Node) shareAdmissions() {
	if n.now.Boot-n.admissionsSendTime < n.config.ElectionTimeout/2 {
		return
	}
	n.admissionsSendTime = n.now.Boot
	for _, member := range n.log.getMembership() {
		if member.ID != n.config.ID {
			n.queueMessage(Message{Type: MessageFloor, To: member.ID})
		}
	}
}

// learnFromPeer must precede all other processing of m.
func (n *Node) learnFromPeer(m *Message) {
	n.raiseFloor(m.Floor)
	for _, admission := range m.Admissions {
		n.recordAdmission(admission)
	}
}

// encodeAdmissions returns entries for the position of the proposals, which the first release reads only in an append response.
func encodeAdmissions(admissions []Admission) (entries []Entry) {
	for _, a := range admissions {
		data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(a.ID)), a.VerificationCount)
		entries = append(entries, Entry{Index: a.Index, Term: a.Term, LogTime: time.Duration(a.CampaignTerm), Data: data})
	}
	return entries
}

func (d *messageDecoder) readAdmissions() (admissions []Admission) {
	const numberBytes = 8
	for _, entry := range d.readEntries(nil) {
		if len(entry.Data) != 2*numberBytes {
			d.hasFailed = true
			return nil
		}
		admissions = append(admissions, Admission{
			ID: MemberID(binary.LittleEndian.Uint64(entry.Data)), Term: entry.Term, Index: entry.Index, CampaignTerm: uint64(entry.LogTime),
			VerificationCount: binary.LittleEndian.Uint64(entry.Data[numberBytes:]),
		})
	}
	return admissions
}
