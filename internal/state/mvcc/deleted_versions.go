package mvcc

// maxInspectedDeletionCount bounds the work of HasDeletedVersion. It determines how entries apply.
const maxInspectedDeletionCount = 64

// HasDeletedVersion reports whether isMatch accepts a version of key, which must be absent, that was deleted after
// revision. It returns ErrCompacted if such a version may have left the history, or if too many were deleted since.
func (t *Transaction) HasDeletedVersion(key []byte, revision int64, isMatch func(*KeyValue) bool) (bool, error) {
	if isUnchanged, err := t.IsUnchangedSince(key, revision); isUnchanged || err != nil {
		return false, err
	}
	s := t.state
	minSequence := s.findSequenceAfter(revision, s.epoch.Load().firstSequence)
	_, entry := s.findWriterKey(key)
	sequence := entry.getLastSequence()
	// The head is a value if a pending deletion hides it.
	ref := entry.getHead()
	if ref.isTombstone() {
		ref = s.getEvent(sequence).getPrevious()
	}
	for range maxInspectedDeletionCount {
		var deleted KeyValue
		s.readValue(ref, &deleted)
		if isMatch(&deleted) {
			return true, nil
		}
		if deleted.CreateRevision <= revision {
			return false, nil
		}
		// The revision of the creation is not skipped, because it can also have a deletion of the key.
		if laterSequence := s.findSequenceAfter(deleted.CreateRevision, minSequence); laterSequence < sequence {
			sequence = s.findFirstSequence(sequence, laterSequence)
		}
		if sequence = s.findPreviousDeletion(sequence, minSequence); sequence == 0 {
			return false, nil
		}
		ref = s.getEvent(sequence).getPrevious()
	}
	return false, ErrCompacted
}

// findPreviousDeletion returns the key's last tombstone before its event at sequence, or 0 if that is below minSequence.
func (s *state) findPreviousDeletion(sequence, minSequence uint64) uint64 {
	for {
		distance := uint64(s.getEvent(sequence).previousDistance)
		if distance == 0 || distance > sequence-minSequence {
			return 0
		}
		if sequence -= distance; s.getEvent(sequence).record.isTombstone() {
			return sequence
		}
	}
}
