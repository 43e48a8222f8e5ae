package raft

// Floor is a lower bound of the committed log, which is saved apart from the log and before any entry.
//
// A log that is being restored, or was cut short by damage, ends in an earlier membership. The voters
// of that membership could elect one of themselves without any current voter. So a log below the floor
// neither campaigns nor receives a vote. Every log that may win holds all committed entries, so it is not below.
type Floor struct {
	// Index and Term identify the newest committed entry that is known to have changed the membership, or a later one.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// CommitIndex is the leader's commit index when this replica began to catch up. It is
	// the only bound that a leader of the first release provides, and is not sent in messages.
	CommitIndex uint64 `json:"commitIndex,omitempty"`
}

// IsAbove reports whether a log that ends at lastIndex and lastTerm lacks a committed entry.
func (f Floor) IsAbove(lastIndex, lastTerm uint64) bool {
	return lastIndex < max(f.Index, f.CommitIndex) || lastTerm < f.Term
}

// MergeWith returns the lowest floor that is at least f and other.
func (f Floor) MergeWith(other Floor) Floor {
	if other.Index > f.Index {
		f.Index, f.Term = other.Index, other.Term
	}
	f.CommitIndex = max(f.CommitIndex, other.CommitIndex)
	return f
}

// LostEntriesAdvice ends the reason of a wait for entries that may be on no disk.
const LostEntriesAdvice = "restore a new cluster with `quorate snapshot restore`, from the newest data directory or a backup. " +
	"To start an empty cluster instead, stop all replicas, and then rename their data directories"

// GetFloor returns the highest floor that the node knows of.
func (n *Node) GetFloor() Floor { return n.floor }

// IsBelowFloor reports whether the log lacks a committed entry, so that its membership may be obsolete.
func (n *Node) IsBelowFloor() bool {
	return n.floor.IsAbove(n.log.lastIndex, n.log.getLastEntry().Term)
}

func (n *Node) raiseFloor(floor Floor) {
	if floor = n.floor.MergeWith(floor); floor == n.floor {
		return
	}
	n.floor, n.storage.isFloorDirty = floor, true
	n.storage.markDirty()
	if floor.Term > n.term {
		n.adoptTerm(floor.Term)
	}
	n.commitThroughFloor()
}

// commitThroughFloor lets a provisional voter count as soon as any member is known to have seen its promotion commit.
func (n *Node) commitThroughFloor() {
	if n.floor.Index > n.commitIndex && n.log.hasEntry(n.floor.Index, n.floor.Term) {
		n.commitIndex = n.floor.Index
	}
}

// contradictsFloor reports whether the append m conflicts with an entry that the floor has committed.
//
// A floor names the term in which its entry was created, which may be lower than the term in which it committed.
// So a leader of this node's term or a later one may lack the entry. That leader is deposed and can commit nothing.
func (n *Node) contradictsFloor(m *Message) bool {
	// Logs that differ at one index differ at all later ones, so the last common index decides.
	index, term := min(m.Index+uint64(len(m.Entries)), n.floor.Index, n.commitIndex), m.LogTerm
	if index < max(m.Index, n.log.baseIndex) {
		return false
	}
	if index > m.Index {
		term = m.Entries[index-m.Index-1].Term
	}
	return term != n.log.getTerm(index)
}

// raiseFloorFromLog must precede the messages that follow a change of the log or the commit index.
func (n *Node) raiseFloorFromLog() {
	if n.log.getMembershipIndex() > n.floor.Index {
		n.raiseFloor(n.log.findCommittedChange(n.commitIndex))
	}
}
