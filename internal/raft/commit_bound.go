package raft

// CommitBound is a lower bound of the committed log, which is saved apart from the log and before any entry.
//
// A log that is being restored, or was cut short by damage, ends in an earlier membership. The voters
// of that membership could elect one of themselves without any current voter. So a log below the commit bound
// neither campaigns nor receives a vote. Every log that may win holds all committed entries, so it is not below.
type CommitBound struct {
	// Index and Term identify the newest committed entry that is known to have changed the membership, or a later one.
	// Without such a change, they identify the first committed entry.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// CommitIndex is the leader's commit index when this replica began to catch up. It is
	// the only bound that a leader of release 0.1 provides, and is not sent in messages.
	CommitIndex uint64 `json:"commitIndex,omitempty"`
}

// IsAbove reports whether a log that ends at lastIndex and lastTerm lacks a committed entry.
func (f CommitBound) IsAbove(lastIndex, lastTerm uint64) bool {
	return lastIndex < max(f.Index, f.CommitIndex) || lastTerm < f.Term
}

// MergeWith returns the lowest commit bound that is at least f and other.
func (f CommitBound) MergeWith(other CommitBound) CommitBound {
	if other.Index > f.Index {
		f.Index, f.Term = other.Index, other.Term
	}
	f.CommitIndex = max(f.CommitIndex, other.CommitIndex)
	return f
}

// LostEntriesAdvice ends the reason of a wait for entries that may be on no disk.
const LostEntriesAdvice = "restore a new cluster with `quorate snapshot restore`, from the newest data directory or a backup. " +
	"To start an empty cluster instead, stop all replicas, and then rename their data directories"

// GetCommitBound returns the highest commit bound that the node knows of.
func (n *Node) GetCommitBound() CommitBound { return n.commitBound }

// IsBelowCommitBound reports whether the log lacks a committed entry, so that its membership may be obsolete.
func (n *Node) IsBelowCommitBound() bool {
	return n.commitBound.IsAbove(n.log.lastIndex, n.log.getLastEntry().Term)
}

func (n *Node) raiseCommitBound(commitBound CommitBound) {
	if commitBound = n.commitBound.MergeWith(commitBound); commitBound == n.commitBound {
		return
	}
	n.commitBound, n.storage.isCommitBoundDirty = commitBound, true
	n.storage.markDirty()
	if commitBound.Term > n.term {
		n.adoptTerm(commitBound.Term)
	}
	n.commitThroughCommitBound()
}

// commitThroughCommitBound lets a provisional voter count as soon as any member is known to have seen its promotion commit.
func (n *Node) commitThroughCommitBound() {
	if n.commitBound.Index > n.commitIndex && n.log.hasEntry(n.commitBound.Index, n.commitBound.Term) {
		n.commitIndex = n.commitBound.Index
	}
}

// contradictsCommitBound reports whether the append m conflicts with an entry that the commit bound has committed.
//
// A commit bound names the term in which its entry was created, which may be lower than the term in which it committed.
// So a leader of this node's term or a later one may lack the entry. That leader is deposed and can commit nothing.
func (n *Node) contradictsCommitBound(m *Message) bool {
	// Logs that differ at one index differ at all later ones, so the last common index decides.
	index, term := min(m.Index+uint64(len(m.Entries)), n.commitBound.Index, n.commitIndex), m.LogTerm
	if index < max(m.Index, n.log.baseIndex) {
		return false
	}
	if index > m.Index {
		term = m.Entries[index-m.Index-1].Term
	}
	return term != n.log.getTerm(index)
}

// raiseCommitBoundFromLog must precede the messages that follow a change of the log or the commit index.
func (n *Node) raiseCommitBoundFromLog() {
	if n.log.getMembershipIndex() > n.commitBound.Index {
		n.raiseCommitBound(n.log.findCommittedChange(n.commitIndex))
	}
	// Only a cluster that has never committed may elect from empty logs.
	if n.commitBound.Index == 0 && n.commitIndex > 0 {
		firstIndex := max(n.log.baseIndex, 1)
		n.raiseCommitBound(CommitBound{Index: firstIndex, Term: n.log.getTerm(firstIndex)})
	}
}
