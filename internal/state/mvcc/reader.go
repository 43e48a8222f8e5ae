package mvcc

import (
	"bytes"

	"quorate/internal/platform/cacheline"
)

// reader reads the store as it was before the event at endSequence.
// Except on the writer's goroutine, its caller must have pinned an epoch.
type reader struct {
	state       *state
	endSequence uint64
	// minSequence is set within a pending deletion: values written before it are absent.
	minSequence uint64
}

// GetLatest returns the version of key at the current revision, and that revision.
func (s *Store) GetLatest(key []byte) (kv KeyValue, found bool, revision int64) {
	current := s.state.Load()
	pinned, readerCount := current.pinEpoch()
	revision = current.revision.Load()
	if deletion := current.pendingDeletion.Load(); deletion != nil && deletion.bounds.containsKey(key) {
		committed := reader{state: current, endSequence: current.findSequenceAfter(revision, pinned.firstSequence)}
		kv, _ = committed.Get(key)
	} else if _, entry := current.findKey(key, HashKey(key)); entry != nil {
		ref := entry.getHead()
		if current.readRecord(ref, &kv); kv.ModRevision > revision || ref.isTombstone() {
			if kv.ModRevision > revision {
				ref = current.resolveEntry(entry, current.findSequenceAfter(revision, pinned.firstSequence))
			}
			current.readValue(ref, &kv)
		}
	}
	readerCount.Add(-1)
	return kv, kv.Version != 0, revision
}

// readValue is readRecord, except that it clears kv and returns nil if ref is not a value.
func (s *state) readValue(ref recordRef, kv *KeyValue) []byte {
	if !ref.isValue() {
		*kv = KeyValue{}
		return nil
	}
	return s.readRecord(ref, kv)
}

// Get returns the version of key, and whether the key exists.
func (r *reader) Get(key []byte) (kv KeyValue, found bool) {
	deletion := r.state.pendingDeletion.Load()
	if _, entry := r.state.findKey(key, HashKey(key)); entry != nil {
		if ref := r.state.resolveEntry(entry, r.endSequence); !r.state.isHidden(deletion, ref, r.endSequence) {
			r.state.readValue(ref, &kv)
		}
	}
	return kv, kv.Version != 0
}

// parseRange converts a range with a nonempty end from etcd's convention.
func parseRange(key, end []byte) (r keyRange, isEmpty bool) {
	if len(end) == 1 && end[0] == 0 {
		return keyRange{start: key}, false
	}
	return keyRange{key, end}, bytes.Compare(key, end) >= 0
}

// formatEnd returns the end of r in etcd's convention.
func (r keyRange) formatEnd() []byte {
	if len(r.end) == 0 {
		return []byte{0}
	}
	return r.end
}

// Scan visits the keys of the range in ascending order until visit returns false.
// visit must not write to the store.
func (r *reader) Scan(key, end []byte, visit func(KeyValue) bool) {
	if len(end) == 0 {
		if kv, found := r.Get(key); found {
			visit(kv)
		}
	} else if bounds, isEmpty := parseRange(key, end); !isEmpty {
		r.visitParts(bounds, func(part reader, partBounds keyRange) bool {
			return part.scanNode(r.state.root.Load(), partBounds, visit)
		})
	}
}

// getKeyCount returns the number of keys below n, if it is known without a descent.
func (r *reader) getKeyCount(n *node) (keyCount int64, isKnown bool) {
	if r.minSequence != 0 {
		return 0, n.changeSequence.Load() < r.minSequence
	}
	return n.getKeyCount(r.endSequence)
}

func (r *reader) scanNode(n *node, bounds keyRange, visit func(KeyValue) bool) bool {
	if keyCount, isKnown := r.getKeyCount(n); isKnown && keyCount == 0 {
		return true
	}
	if !n.isLeaf() {
		return n.branch.Load().visitChildren(bounds, func(child *node, childBounds keyRange) bool {
			return r.scanNode(child, childBounds, visit)
		})
	}
	var kv KeyValue
	var buffer [cacheline.GroupLength]recordRef
	for slotIndexes := r.state.findLeafSlots(n, bounds); len(slotIndexes) > 0; {
		refs := r.resolveSlots(buffer[:0], n, slotIndexes[:min(len(slotIndexes), cacheline.GroupLength)])
		slotIndexes = slotIndexes[len(refs):]
		r.state.prefetchRecords(refs)
		for _, ref := range refs {
			if r.state.readValue(ref, &kv) != nil && !visit(kv) {
				return false
			}
		}
	}
	return true
}

// resolveSlots appends the result of resolveEntry for each of the leaf's slotIndexes to refs.
func (r *reader) resolveSlots(refs []recordRef, leaf *node, slotIndexes []uint8) []recordRef {
	for _, slotIndex := range slotIndexes {
		ref := r.state.resolveEntry(r.state.getEntry(leaf.slots[slotIndex].id), r.endSequence)
		if r.minSequence != 0 && ref.isValue() && decodeSequence(r.state.getRecord(ref)) < r.minSequence {
			ref = 0
		}
		refs = append(refs, ref)
	}
	return refs
}

// Count returns the number of keys in the range.
func (r *reader) Count(key, end []byte) (count int64) {
	if len(end) == 0 {
		if _, found := r.Get(key); found {
			return 1
		}
	} else if bounds, isEmpty := parseRange(key, end); !isEmpty {
		r.visitParts(bounds, func(part reader, partBounds keyRange) bool {
			count += part.countNode(r.state.root.Load(), partBounds)
			return true
		})
	}
	return count
}

func (r *reader) countNode(n *node, bounds keyRange) (count int64) {
	if keyCount, isKnown := r.getKeyCount(n); isKnown && len(bounds.start)+len(bounds.end) == 0 {
		return keyCount
	}
	if !n.isLeaf() {
		n.branch.Load().visitChildren(bounds, func(child *node, childBounds keyRange) bool {
			count += r.countNode(child, childBounds)
			return true
		})
		return count
	}
	var buffer [leafCapacity]recordRef
	for _, ref := range r.resolveSlots(buffer[:0], n, r.state.findLeafSlots(n, bounds)) {
		if ref.isValue() {
			count++
		}
	}
	return count
}
