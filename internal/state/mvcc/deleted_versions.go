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
		creation := s.findFirstSequence(sequence, s.findSequenceAfter(deleted.CreateRevision-1, minSequence))
		distance := uint64(s.getEvent(creation).previousDistance)
		if distance == 0 || distance > creation-minSequence {
			return false, nil
		}
		sequence = creation - distance
		ref = s.getEvent(sequence).getPrevious()
	}
	return false, ErrCompacted
}
