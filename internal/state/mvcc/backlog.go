package mvcc

// FinishDeletions completes the pending deletions, in time proportional to their remaining keys. Until the next one,
// LiveBytes and HistoryBytes of GetSizes are equal on all replicas. Only the writer may call it.
func (s *Store) FinishDeletions() { s.getCommittedState().finishDeletions() }

// ReclaimBacklog releases up to twice writtenBytes, while the records exceed the keys and the history by writtenBytes
// and toleratedPercent. It is for a writer that has written much more than it has received: the other methods pace
// their work by the number of events, and an old history of small events delays the expiry of the large ones.
func (s *Store) ReclaimBacklog(writtenBytes int64) {
	current := s.getCommittedState()
	neededBytes := current.totals.liveBytes + current.history.totalBytes - current.history.compactedBytes
	toleratedBytes := neededBytes + neededBytes/100*toleratedPercent + writtenBytes
	targetBytes := max(toleratedBytes, current.slabs.usedBytes-2*writtenBytes)
	for current.slabs.usedBytes > targetBytes && s.ReclaimMemory() {
	}
}
