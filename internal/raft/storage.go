package raft

import "time"

// Write is the state that the driver must save durably before it calls ReportSaved.
type Write struct {
	// IsWitnessStale requires that the witness is removed before anything is saved.
	IsWitnessStale bool
	// If HasCommitBound is set, CommitBound, Verifications and DataLoss must be durable before the later fields.
	HasCommitBound bool
	CommitBound    CommitBound
	Verifications  []Verification
	DataLoss       DataLoss
	HardState      HardState
	// Snapshot, if its Index is not zero, is an accepted snapshot that replaces the log before Entries.
	Snapshot Position
	// Entries replace any saved entries at and after their first index.
	Entries []Entry
	// IsVerified allows the driver to update the witness.
	IsVerified bool
}

// storageState tracks the one outstanding Write. Everything that arrives
// meanwhile joins the next one, which is the group commit.
type storageState struct {
	// Invariant: savedIndex <= issuedIndex <= log.lastIndex.
	savedIndex, issuedIndex uint64
	// writeIndex is the value of savedIndex once the outstanding write completes.
	writeIndex         uint64
	isDirty            bool
	isWitnessStale     bool
	isCommitBoundDirty bool
	pendingSnapshot    Position
	isWriting          bool
	// writeTimeout is the age at which the outstanding write is stalled.
	writeStartTime, writeTimeout time.Duration
	// saveDuration is that of the latest write. It estimates the time that any member needs to save a vote.
	saveDuration time.Duration
	// writeVerifications replaces savedVerifications once the outstanding write completes.
	savedVerifications, writeVerifications []Verification
	savedDataLoss, writeDataLoss           DataLoss
	// Votes wait in nextMessages until their write is issued, then in writeMessages until it completes.
	nextMessages, writeMessages []Message
}

func (s *storageState) markDirty() { s.isDirty = true }

// forgetAfter records that the entries after index are no longer part of the log.
func (s *storageState) forgetAfter(index uint64) {
	s.savedIndex = min(s.savedIndex, index)
	s.writeIndex = min(s.writeIndex, index)
	s.issuedIndex = min(s.issuedIndex, index)
}

// sendAfterSave sends m once the current term and vote are durable.
func (n *Node) sendAfterSave(m Message) {
	n.storage.markDirty()
	n.storage.nextMessages = append(n.storage.nextMessages, n.addSender(m))
}

// TakeWrite returns the next write, unless one is outstanding or nothing has changed.
// Its Entries reuse the capacity of buffer, and their data is valid until ReportSaved.
func (n *Node) TakeWrite(buffer []Entry) (Write, bool) {
	s := &n.storage
	if s.isWriting || (!s.isDirty && s.issuedIndex == n.log.lastIndex) {
		return Write{}, false
	}
	// A backlog is saved in several writes, which bounds the driver's buffer. A write that a vote may wait for holds the whole log.
	lastIndex := n.log.lastIndex
	if !s.isDirty && n.role != roleLeader {
		lastIndex = max(s.issuedIndex+1, n.log.findIndexWithinBytes(s.issuedIndex, 2*n.config.MaxInflightBytes))
	}
	write := Write{
		// After a crash during this write, the entries that it replaces may remain,
		// so the commit index covers only what was saved before.
		HardState:  HardState{Term: n.term, Vote: n.vote, Commit: min(n.commitIndex, s.savedIndex)},
		Snapshot:   s.pendingSnapshot,
		Entries:    n.log.copyEntries(buffer[:0], s.issuedIndex, lastIndex),
		IsVerified: n.isVerified, IsWitnessStale: s.isWitnessStale,
		HasCommitBound: s.isCommitBoundDirty, CommitBound: n.commitBound, Verifications: n.verifications, DataLoss: n.dataLoss,
	}
	s.isCommitBoundDirty, s.isWitnessStale, s.writeVerifications, s.writeDataLoss = false, false, n.verifications, n.dataLoss
	s.issuedIndex, s.writeIndex = lastIndex, lastIndex
	s.isDirty, s.pendingSnapshot = false, Position{}
	s.isWriting, s.writeStartTime, s.writeTimeout = true, n.now.Boot, n.getWriteTimeout(&write)
	s.writeMessages, s.nextMessages = s.nextMessages, nil
	return write, true
}

// ReportSaved reports that the outstanding write is durable.
func (n *Node) ReportSaved() {
	s := &n.storage
	s.isWriting, s.savedIndex, s.savedVerifications, s.savedDataLoss = false, s.writeIndex, s.writeVerifications, s.writeDataLoss
	s.saveDuration = min(n.now.Boot-s.writeStartTime, n.config.ElectionTimeout)
	messages := s.writeMessages
	s.writeMessages = nil
	if len(messages) > 0 {
		n.restartVoteTimer()
	}
	for index := range messages {
		if messages[index].To == n.config.ID {
			n.HandleMessage(&messages[index])
		} else {
			n.messages = append(n.messages, messages[index])
		}
	}
}

func (s *storageState) hasUnsavedVote() bool { return len(s.nextMessages)+len(s.writeMessages) > 0 }
