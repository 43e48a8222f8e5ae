package mvcc

import (
	"math"
	"slices"

	"quorate/internal/kv"
	"quorate/internal/platform/cacheline"
)

// FindKeyID returns the ID of key, which must exist or have a retained event. Only the writer may call it.
func (s *Store) FindKeyID(key []byte) KeyID {
	id, _ := s.state.Load().findWriterKey(key)
	return id
}

// GetUncommitted returns the version of key that the writer's transaction sees, whose Version is 0 if key is absent.
// Only the writer may call it, also between a write and Commit.
func (s *Store) GetUncommitted(key []byte) KeyValue {
	keyValue, _ := s.state.Load().transaction.Get(key)
	return keyValue
}

// GetKey is the inverse of FindKeyID. Only the writer may call it.
func (s *Store) GetKey(id KeyID) []byte { return s.state.Load().getKey(id) }

// IsKeyHidden reports whether a pending deletion has deleted the key but not yet visited it. Only the writer may call it.
func (s *Store) IsKeyHidden(id KeyID) bool { return s.state.Load().isKeyHidden(id) }

func (s *state) isKeyHidden(id KeyID) bool {
	return s.findHidingDeletion(s.getPendingDeletions(), s.getEntry(id).getHead(), math.MaxUint64) != nil
}

// FindCoveringDeletion returns the revision of the newest pending deletion that includes all of [key, end), or 0.
// Any goroutine may call it.
func (s *Store) FindCoveringDeletion(key, end []byte) (revision int64) {
	for _, d := range s.state.Load().getPendingDeletions() {
		if d.bounds.containsKey(key) && (len(d.bounds.end) == 0 || string(end) <= string(d.bounds.end)) {
			revision = d.revision
		}
	}
	return revision
}

// ListPendingDeletions returns the calls of DeleteRangeLazily whose work is incomplete, oldest first.
func (s *Store) ListPendingDeletions() (deletions []kv.RangeDeletion) {
	for _, d := range s.state.Load().getPendingDeletions() {
		deletions = append(deletions, kv.RangeDeletion{Key: d.bounds.start, End: d.bounds.formatEnd(), Revision: d.revision})
	}
	return deletions
}

// DeleteKeys deletes the keys of ids, which must exist and be in ascending key order.
// Many keys that have no other key between them are deleted as by DeleteRangeLazily.
func (t *Transaction) DeleteKeys(ids []KeyID) {
	s := t.state
	if keyCount := int64(len(ids)); keyCount > s.limits.maxEagerDeleteCount && s.getPendingDeletions() == nil {
		if first, end := s.getKey(ids[0]), GetNextKey(s.getKey(ids[keyCount-1])); t.Count(first, end) == keyCount {
			t.DeleteRangeLazily(first, end, nil)
			return
		}
	}
	var heads [cacheline.GroupLength]recordRef
	for group := range slices.Chunk(ids, cacheline.GroupLength) {
		for index, id := range group {
			heads[index] = s.getEntry(id).getHead()
		}
		s.prefetchValues(heads[:len(group)])
		for _, id := range group {
			key := s.getKey(id)
			s.updateTreeCounts(id, key, -1, s.deleteEntry(s.getEntry(id), nil))
		}
	}
}
