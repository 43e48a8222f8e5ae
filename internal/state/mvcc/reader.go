package mvcc

import (
	"bytes"
	"slices"
	"sync/atomic"

	"quorate/internal/platform/cacheline"
)

// reader reads the store as it was before the event at endSequence.
// Except on the writer's goroutine, its caller must have pinned an epoch.
type reader struct {
	state       *state
	endSequence uint64
	// minSequence is set within a pending deletion: values written before it are absent.
	minSequence uint64
	isWriter    bool
	// meter may be nil.
	meter Meter
	// summary may be nil.
	summary *summaryState
	// keyCounts, if not nil, caches the results of countNode for whole nodes.
	keyCounts map[*node]int64
}

// Meter limits the part of a read's work that does not result in visited keys.
type Meter interface {
	// ChargeSlots receives the number of index slots that Scan skipped or Count inspected. If it
	// returns false, the read ends with an incomplete result, and further calls must return false too.
	ChargeSlots(slotCount int) bool
}

// SetMeter makes Scan and Count report to meter, which may be nil. The charges differ between replicas.
func (r *reader) SetMeter(meter Meter) { r.meter = meter }

func (r *reader) chargeSlots(slotCount int) bool {
	return r.meter == nil || r.meter.ChargeSlots(slotCount)
}

// GetLatest returns the version of key at the current revision, and that revision.
func (s *Store) GetLatest(key []byte) (kv KeyValue, found bool, revision int64) {
	points := s.OpenPointReader()
	defer points.Close()
	points.ReadKey(key, HashKey(key), &kv)
	return kv, kv.Version != 0, points.revision
}

// PointReader reads single keys at one revision. It delays all reclamation, so its user must not block before Close.
type PointReader struct {
	state       *state
	pinned      *epoch
	readerCount *atomic.Int64
	revision    int64
}

// OpenPointReader returns a reader of the current revision.
func (s *Store) OpenPointReader() PointReader {
	current := s.state.Load()
	pinned, readerCount := current.pinEpoch()
	return PointReader{current, pinned, readerCount, current.revision.Load()}
}

// GetRevision returns 0 unless p is open.
func (p *PointReader) GetRevision() int64 { return p.revision }

// Close does nothing unless p is open.
func (p *PointReader) Close() {
	if p.revision != 0 {
		p.readerCount.Add(-1)
		*p = PointReader{}
	}
}

// ReadKey stores the version of key in kv, which must be zero and stays so if the key does not exist.
// keyHash is HashKey(key). Unless versionID is 0, all reads of this process that return it store the same kv.
func (p *PointReader) ReadKey(key []byte, keyHash KeyHash, kv *KeyValue) (versionID uint64) {
	s := p.state
	if slices.ContainsFunc(s.getPendingDeletions(), func(d *pendingDeletion) bool { return d.bounds.containsKey(key) }) {
		committed := reader{state: s, endSequence: s.findSequenceAfter(p.revision, p.pinned.firstSequence)}
		*kv, _ = committed.Get(key)
	} else if _, entry := s.findKey(key, keyHash); entry != nil {
		ref := entry.getHead()
		if record := s.readRecord(ref, kv); kv.ModRevision > p.revision {
			s.readValue(s.resolveEntry(entry, s.findSequenceAfter(p.revision, p.pinned.firstSequence)), kv)
		} else if ref.isTombstone() {
			*kv = KeyValue{}
		} else if sequence := decodeSequence(record); sequence != 0 && s.number <= maxStateNumber {
			return s.number<<(8*sequenceBytes) | sequence
		}
	}
	return 0
}

// stateCount numbers the states of all stores, because a Restore may give a sequence to another version.
var stateCount atomic.Uint64

// maxStateNumber fits beside a sequence in a version ID.
const maxStateNumber = 1<<(64-8*sequenceBytes) - 1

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
	deletions := r.state.getPendingDeletions()
	var entry *keyEntry
	if r.isWriter {
		_, entry = r.state.findWriterKey(key)
	} else {
		_, entry = r.state.findKey(key, HashKey(key))
	}
	if entry != nil {
		r.readEntry(deletions, entry, &kv)
	}
	return kv, kv.Version != 0
}

// readEntry leaves kv zero if the key does not exist. It reads no tombstone, whose slab may be released once its key is.
func (r *reader) readEntry(deletions deletionList, entry *keyEntry, kv *KeyValue) {
	if ref := r.state.resolveEntry(entry, r.endSequence); r.state.findHidingDeletion(deletions, ref, r.endSequence) == nil {
		r.state.readValue(ref, kv)
	}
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
		return r.chargeSlots(1)
	}
	if !n.isLeaf() {
		return n.branch.Load().visitChildren(bounds, func(child *node, childBounds keyRange) bool {
			return r.scanNode(child, childBounds, visit)
		})
	}
	if r.summary != nil && r.trySummarizeLeaf(n, bounds) {
		return true
	}
	var kv KeyValue
	var buffer [cacheline.GroupLength]recordRef
	for slotIndexes := r.findReadableSlots(make([]uint8, 0, leafCapacity), n, bounds, true); len(slotIndexes) > 0; {
		refs := r.resolveSlots(buffer[:0], n, slotIndexes[:min(len(slotIndexes), cacheline.GroupLength)])
		slotIndexes = slotIndexes[len(refs):]
		r.state.prefetchRecords(refs)
		for _, ref := range refs {
			if r.state.readValue(ref, &kv) == nil {
				if !r.chargeSlots(1) {
					return false
				}
			} else if !visit(kv) {
				return false
			}
		}
	}
	return true
}

// resolveSlots appends the value of each of the leaf's slotIndexes to refs, or 0 for an absent key.
func (r *reader) resolveSlots(refs []recordRef, leaf *node, slotIndexes []uint8) []recordRef {
	for _, slotIndex := range slotIndexes {
		entry := r.state.getEntry(leaf.slots[slotIndex].id)
		ref := r.state.resolveEntry(entry, r.endSequence)
		if !ref.isValue() || r.minSequence != 0 && (entry.getLastSequence() < r.minSequence || decodeSequence(r.state.getRecord(ref)) < r.minSequence) {
			ref = 0
		}
		refs = append(refs, ref)
	}
	return refs
}

// Count returns the number of keys in the range.
func (r *reader) Count(key, end []byte) int64 {
	if len(end) == 0 {
		if _, found := r.Get(key); found {
			return 1
		}
	} else if bounds, isEmpty := parseRange(key, end); !isEmpty {
		return r.countWithin(bounds)
	}
	return 0
}

func (r *reader) countWithin(bounds keyRange) (count int64) {
	r.visitParts(bounds, func(part reader, partBounds keyRange) bool {
		count += part.countNode(r.state.root.Load(), partBounds)
		return true
	})
	return count
}

func (r *reader) countNode(n *node, bounds keyRange) int64 {
	if len(bounds.start)+len(bounds.end) > 0 {
		return r.countChildren(n, bounds)
	}
	keyCount, isKnown := r.getKeyCount(n)
	if !isKnown {
		keyCount, isKnown = r.keyCounts[n]
	}
	if !isKnown {
		if keyCount = r.countChildren(n, bounds); r.keyCounts != nil {
			r.keyCounts[n] = keyCount
		}
	}
	return keyCount
}

func (r *reader) countChildren(n *node, bounds keyRange) (count int64) {
	if !n.isLeaf() {
		n.branch.Load().visitChildren(bounds, func(child *node, childBounds keyRange) bool {
			count += r.countNode(child, childBounds)
			return r.chargeSlots(1)
		})
		return count
	}
	var buffer [leafCapacity]recordRef
	refs := r.resolveSlots(buffer[:0], n, r.findReadableSlots(make([]uint8, 0, leafCapacity), n, bounds, false))
	r.chargeSlots(len(refs))
	for _, ref := range refs {
		if ref != 0 {
			count++
		}
	}
	return count
}
