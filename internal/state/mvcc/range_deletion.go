package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"
)

// A large range delete commits in logarithmic time. It counts its keys and reserves one event
// sequence for each, in key order. ReclaimMemory then writes the tombstones, after which the store is
// exactly as if they had been written at once. Until then the deletion is pending, and readers
// treat every value of its range that is older than its first sequence as absent.
//
// Pending deletions are completed in order, and no event from the oldest one's first sequence on expires meanwhile.

const (
	// MaxPendingDeletionCount bounds the ranges that each read checks. A further deletion first completes the oldest.
	MaxPendingDeletionCount = 256
	// keyBytesPerDeletion bytes of a key take as long to copy into a tombstone as a short key takes to delete.
	keyBytesPerDeletion = 1024
)

// rangeDeletion describes the events [firstSequence, endSequence). It is immutable.
type rangeDeletion struct {
	bounds                     keyRange
	revision                   int64
	firstSequence, endSequence uint64
}

// pendingDeletion is a rangeDeletion whose tombstones are not all written.
type pendingDeletion struct {
	rangeDeletion
	// cursor is the key below which all tombstones are written and the tree's counts are exact.
	cursor atomic.Pointer[[]byte]

	// Only the writer accesses the remaining fields.
	// cursorSequence is reserved for the first deleted key from cursor on.
	cursorSequence uint64
	// marks has the start of each part into which earlier pending deletions split the range.
	marks []sequenceMark
	// firstKeys caches the keys of the first events, as far as ReadChangedKeys has read them.
	firstKeys [][]byte
	// keyCounts caches the number of keys that tree nodes had before the deletion.
	keyCounts map[*node]int64
	visit     func(KeyValue)
	// The history's byte counts exclude the deletion until it ends. baseBytes is
	// history.totalBytes at its start, and chunkCosts has its share of each event chunk.
	baseBytes  int64
	chunkCosts []int64
}

// sequenceMark holds the sequence that is reserved for the first deleted key from key on.
type sequenceMark struct {
	key      []byte
	sequence uint64
}

func (d *rangeDeletion) containsSequence(sequence uint64) bool {
	return sequence >= d.firstSequence && sequence < d.endSequence
}

func (d *pendingDeletion) getRemainder() keyRange { return keyRange{*d.cursor.Load(), d.bounds.end} }

// deletionList is immutable and in sequence order.
type deletionList []*pendingDeletion

// getPendingDeletions returns nil if there are none.
func (s *state) getPendingDeletions() deletionList {
	if list := s.pendingDeletions.Load(); list != nil {
		return *list
	}
	return nil
}

func (s *state) setPendingDeletions(list deletionList) {
	if len(list) == 0 {
		s.pendingDeletions.Store(nil)
	} else {
		s.pendingDeletions.Store(&list)
	}
}

// findOverlap returns the first deletion that has an event in [firstSequence, endSequence), or nil.
func (list deletionList) findOverlap(firstSequence, endSequence uint64) *pendingDeletion {
	for _, d := range list {
		if d.firstSequence < endSequence && d.endSequence > firstSequence {
			return d
		}
	}
	return nil
}

// findHidingDeletion returns the deletion that deleted the value at ref before the event at endSequence, or nil.
// A reader must load list before ref.
func (s *state) findHidingDeletion(list deletionList, ref recordRef, endSequence uint64) *pendingDeletion {
	if list == nil || !ref.isValue() {
		return nil
	}
	record := s.getRecord(ref)
	for _, d := range list {
		if d.firstSequence < endSequence && decodeSequence(record) < d.firstSequence && d.bounds.containsKey(decodeKey(record)) {
			return d
		}
	}
	return nil
}

// isCheapToDelete reports whether the keyCount keys of a range are few and short enough to be deleted at once.
func (t *Transaction) isCheapToDelete(key, end []byte, keyCount int64) bool {
	remainingCount := t.state.limits.maxEagerDeleteCount - keyCount
	if remainingCount >= 0 && keyCount > 1 && len(t.state.getPendingDeletions()) < MaxPendingDeletionCount {
		t.Scan(key, end, func(kv KeyValue) bool {
			remainingCount -= int64(len(kv.Key) / keyBytesPerDeletion)
			return remainingCount >= 0
		})
	}
	return remainingCount >= 0
}

// DeleteRangeLazily is DeleteRange in logarithmic time if the range is large. visit may then be
// called from any later writer method, in any order, but before its key is written again.
// GetSizes includes a key until its visit.
func (t *Transaction) DeleteRangeLazily(key, end []byte, visit func(KeyValue)) int64 {
	s, h := t.state, &t.state.history
	if len(end) == 0 {
		return t.DeleteRange(key, end, visit)
	}
	bounds, isEmpty := parseRange(bytes.Clone(key), bytes.Clone(end))
	if isEmpty {
		return 0
	}
	var count int64
	var marks []sequenceMark
	t.visitParts(bounds, func(part reader, partBounds keyRange) bool {
		marks = append(marks, sequenceMark{partBounds.start, h.nextSequence + uint64(count)})
		count += part.countNode(s.root.Load(), partBounds)
		return true
	})
	if t.isCheapToDelete(key, end, count) {
		return t.DeleteRange(key, end, visit)
	}
	if len(s.getPendingDeletions()) == MaxPendingDeletionCount {
		s.advanceDeletion(math.MaxInt64)
	}
	firstSequence, endSequence := h.nextSequence, h.nextSequence+uint64(count)
	s.checkSequence(endSequence - 1)
	firstChunk, lastChunk := firstSequence/eventChunkLength, (endSequence-1)/eventChunkLength
	d := &pendingDeletion{
		rangeDeletion:  rangeDeletion{bounds, s.revision.Load() + 1, firstSequence, endSequence},
		cursorSequence: firstSequence,
		keyCounts:      map[*node]int64{},
		marks:          marks,
		visit:          visit,
		baseBytes:      h.totalBytes,
		chunkCosts:     make([]int64, lastChunk-firstChunk+1),
	}
	d.cursor.Store(&bounds.start)
	// The chunks in between are allocated with their first tombstone.
	if firstSequence%eventChunkLength == 0 || firstSequence == 1 {
		s.addEventChunk(firstChunk).endBytes = h.totalBytes
	}
	if lastChunk != firstChunk {
		s.addEventChunk(lastChunk).endBytes = h.totalBytes
	}
	h.nextSequence = endSequence
	s.setRangeDeletions(append(s.findRangeDeletions(h.firstSequence), d.rangeDeletion))
	s.setPendingDeletions(append(slices.Clip(s.getPendingDeletions()), d))
	return count
}

// HasPendingDeletion reports whether the work of DeleteRangeLazily is incomplete.
// GetHash and Capture then complete it, in time proportional to its remaining keys.
func (s *Store) HasPendingDeletion() bool { return s.GetPendingDeletionCount() > 0 }

// GetPendingDeletionCount returns the number of calls of DeleteRangeLazily whose work is incomplete.
func (s *Store) GetPendingDeletionCount() int { return len(s.state.Load().getPendingDeletions()) }

// GetLastDeletionSequence identifies the newest pending deletion. It returns 0 if there is none.
func (s *Store) GetLastDeletionSequence() uint64 {
	if list := s.state.Load().getPendingDeletions(); list != nil {
		return list[len(list)-1].firstSequence
	}
	return 0
}

// findRangeDeletions returns the lazy deletions that start at minSequence or later.
func (s *state) findRangeDeletions(minSequence uint64) []rangeDeletion {
	list := s.rangeDeletions.Load()
	if list == nil {
		return nil
	}
	return (*list)[sort.Search(len(*list), func(i int) bool { return (*list)[i].firstSequence >= minSequence }):]
}

func (s *state) setRangeDeletions(list []rangeDeletion) { s.rangeDeletions.Store(&list) }

func (s *state) finishDeletions() {
	for s.getPendingDeletions() != nil {
		s.advanceDeletion(math.MaxInt64)
	}
}

// advanceDeletion writes up to maxCount tombstones of the oldest pending deletion.
func (s *state) advanceDeletion(maxCount int64) {
	d := s.getPendingDeletions()[0]
	var lastKey []byte
	deleter := rangeDeleter{endSequence: d.firstSequence, remainingCount: maxCount}
	count := s.deleteBelow(s.root.Load(), d.getRemainder(), &deleter, func(entry *keyEntry) uint64 {
		for s.isEventWritten(d.cursorSequence) {
			d.cursorSequence++
		}
		lastKey = s.writeReservedTombstone(d, entry, d.cursorSequence)
		deleter.remainingCount -= int64(len(lastKey) / keyBytesPerDeletion)
		d.cursorSequence++
		return d.cursorSequence - 1
	})
	if count > 0 {
		cursor := GetNextKey(lastKey)
		d.cursor.Store(&cursor)
	}
	if deleter.remainingCount > 0 {
		s.endDeletion(d)
	}
	if !s.hasUncommittedEvents() {
		s.publishSizes()
	}
}

// GetNextKey returns the lowest key above key.
func GetNextKey(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// revealKey writes the tombstone of a key that the pending deletion hides, so that a later event can follow it.
func (s *state) revealKey(d *pendingDeletion, key []byte, id KeyID, entry *keyEntry) {
	start := sequenceMark{*d.cursor.Load(), d.cursorSequence}
	if index := sort.Search(len(d.marks), func(i int) bool { return bytes.Compare(d.marks[i].key, key) > 0 }); bytes.Compare(d.marks[index-1].key, start.key) > 0 {
		start = d.marks[index-1]
	}
	sequence := start.sequence
	if bytes.Compare(start.key, key) < 0 {
		before := reader{state: s, endSequence: d.firstSequence, isWriter: true, keyCounts: d.keyCounts}
		sequence += uint64(before.countWithin(keyRange{start.key, key}))
	}
	s.writeReservedTombstone(d, entry, sequence)
	s.updateTreeCounts(id, key, -1, sequence)
}

// saveKeyCounts caches the counts that the creation of key will change, so that revealKey need not recount those nodes.
// It skips the nodes that overlap an earlier deletion, because their counts include hidden keys.
func (s *state) saveKeyCounts(list deletionList, key []byte) {
	index := slices.IndexFunc(list, func(d *pendingDeletion) bool { return d.getRemainder().containsKey(key) })
	if index < 0 {
		return
	}
	d, bounds := list[index], keyRange{}
	overlapsNode := func(earlier *pendingDeletion) bool {
		_, isEmpty := bounds.findIntersection(earlier.getRemainder())
		return !isEmpty
	}
	for n := s.root.Load(); ; {
		if keyCount, isKnown := n.getKeyCount(d.firstSequence); isKnown && !slices.ContainsFunc(list[:index], overlapsNode) {
			d.keyCounts[n] = keyCount
		}
		if n.isLeaf() {
			return
		}
		b := n.branch.Load()
		childIndex := b.findChild(key)
		n, bounds = b.children[childIndex].node, b.getBounds(childIndex, childIndex, bounds.end)
	}
}

func (s *state) isEventWritten(sequence uint64) bool {
	chunk := s.history.chunks.getElement(sequence / eventChunkLength)
	return chunk != nil && chunk.events[sequence%eventChunkLength].record != 0
}

// writeReservedTombstone returns the entry's key. The caller updates the tree's counts.
func (s *state) writeReservedTombstone(d *pendingDeletion, entry *keyEntry, sequence uint64) []byte {
	if !d.containsSequence(sequence) || s.isEventWritten(sequence) {
		panic(fmt.Sprintf("mvcc: sequence %d is not a free one of [%d, %d)", sequence, d.firstSequence, d.endSequence))
	}
	chunkIndex := sequence / eventChunkLength
	if s.history.chunks.getElement(chunkIndex) == nil {
		s.addEventChunk(chunkIndex).endBytes = d.baseBytes
	}
	var previous KeyValue
	previousRecord := s.readRecord(entry.getHead(), &previous)
	s.totals.addValue(previousRecord, &previous, -1)
	_, cost := s.writeEvent(entry, &KeyValue{Key: previous.Key, ModRevision: d.revision}, len(previousRecord), sequence)
	d.chunkCosts[chunkIndex-d.firstSequence/eventChunkLength] += cost
	if d.visit != nil {
		d.visit(previous)
	}
	return previous.Key
}

// endDeletion adds the events of d, which are all written, to the history's byte counts.
func (s *state) endDeletion(d *pendingDeletion) {
	h, firstChunk, cost := &s.history, d.firstSequence/eventChunkLength, int64(0)
	for offset := uint64(0); (firstChunk+offset)*eventChunkLength < h.nextSequence; offset++ {
		if offset < uint64(len(d.chunkCosts)) {
			cost += d.chunkCosts[offset]
		}
		if chunk := h.chunks.getElement(firstChunk + offset); chunk != nil {
			chunk.endBytes += cost
		}
	}
	if h.totalBytes += cost; s.epoch.Load().firstSequence > d.firstSequence {
		h.compactedBytes += cost
	}
	remaining := slices.Clone(s.getPendingDeletions()[1:])
	for _, later := range remaining {
		later.baseBytes += cost
	}
	s.setPendingDeletions(remaining)
}

// visitDeletionEvents derives the events of d from the keys that existed before it, so they need not be written yet.
func (s *state) visitDeletionEvents(d *rangeDeletion, event *Event, visit func(*Event) bool) bool {
	before := reader{state: s, endSequence: d.firstSequence}
	return s.getPendingDeletions().visitParts(before, d.bounds, func(part reader, bounds keyRange) bool {
		return part.scanNode(s.root.Load(), bounds, func(previous KeyValue) bool {
			*event = Event{KeyValue: KeyValue{Key: previous.Key, ModRevision: d.revision}, IsDelete: true, Previous: previous}
			return visit(event)
		})
	})
}

// visitParts splits bounds at the remainders of the pending deletions, and visits each nonempty part with the reader
// for it, until visit returns false. No tree node that lies entirely outside the remainders counts a hidden key.
func (r *reader) visitParts(bounds keyRange, visit func(reader, keyRange) bool) {
	r.state.getPendingDeletions().visitParts(*r, bounds, visit)
}

func (list deletionList) visitParts(outer reader, bounds keyRange, visit func(reader, keyRange) bool) bool {
	for index, d := range list {
		common, isEmpty := bounds.findIntersection(d.getRemainder())
		if isEmpty || d.firstSequence >= outer.endSequence {
			continue
		}
		inner, later := outer, list[index+1:]
		inner.minSequence = d.firstSequence
		return (bytes.Equal(bounds.start, common.start) || later.visitParts(outer, keyRange{bounds.start, common.start}, visit)) &&
			later.visitParts(inner, common, visit) &&
			(bytes.Equal(bounds.end, common.end) || later.visitParts(outer, keyRange{common.end, bounds.end}, visit))
	}
	return visit(outer, bounds)
}
