package raft

// maxCopiedEntries bounds the time that CopyCommittedEntries takes from the consensus step.
const maxCopiedEntries = 1024

// FindPosition returns the position of the entry at index, if it is committed and in memory.
func (n *Node) FindPosition(index uint64) (_ Position, isFound bool) {
	if index < n.log.baseIndex || index > n.commitIndex {
		return Position{}, false
	}
	entry := &n.log.getSlot(index).entry
	return Position{Index: index, Term: entry.Term, LogTime: entry.LogTime}, true
}

// CopyCommittedEntries returns the first committed entries of (afterIndex, maxIndex], about maxBytes at most.
// It returns none if the first has left the memory. The saved log is final up to maxSavedIndex. The entries stay valid indefinitely.
func (n *Node) CopyCommittedEntries(afterIndex, maxIndex uint64, maxBytes int64) (_ []Entry, maxSavedIndex uint64) {
	maxIndex = min(maxIndex, n.commitIndex, afterIndex+maxCopiedEntries)
	if afterIndex < n.log.baseIndex || afterIndex >= maxIndex {
		return nil, n.getMaxReadIndex()
	}
	maxIndex = min(maxIndex, max(n.log.findIndexWithinBytes(afterIndex, maxBytes), afterIndex+1))
	n.log.arena.shareFrom(afterIndex + 1)
	return n.log.copyEntries(make([]Entry, 0, maxIndex-afterIndex), afterIndex, maxIndex), n.getMaxReadIndex()
}
