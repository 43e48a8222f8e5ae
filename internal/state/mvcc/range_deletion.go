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
// At most one deletion is pending, and no event from its first sequence on expires meanwhile.

// maxOutOfOrderCount bounds the tombstones that puts write ahead of a pending deletion's cursor.
// Each makes the sequence of the next one more expensive to find.
const maxOutOfOrderCount = 256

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
	cursorSequence  uint64
	outOfOrderCount int
	visit           func(KeyValue)
	// The history's byte counts exclude the deletion until it ends. baseBytes is
	// history.totalBytes at its start, and chunkCosts has its share of each event chunk.
	baseBytes  int64
	chunkCosts []int64
}

func (d *rangeDeletion) containsSequence(sequence uint64) bool {
	return sequence >= d.firstSequence && sequence < d.endSequence
}

func (d *pendingDeletion) getRemainder() keyRange { return keyRange{*d.cursor.Load(), d.bounds.end} }

// isHidden reports whether ref is a value that d, which may be nil, deleted before the event at endSequence.
// A reader must load d before ref.
func (s *state) isHidden(d *pendingDeletion, ref recordRef, endSequence uint64) bool {
	if d == nil || d.firstSequence >= endSequence || !ref.isValue() {
		return false
	}
	record := s.getRecord(ref)
	return decodeSequence(record) < d.firstSequence && d.bounds.containsKey(decodeKey(record))
}

// DeleteRangeLazily is DeleteRange in logarithmic time if the range is large. visit may then be
// called from any later writer method, in any order, but before its key is written again.
// GetSizes includes a key until its visit.
func (t *Transaction) DeleteRangeLazily(key, end []byte, visit func(KeyValue)) int64 {
	s, h := t.state, &t.state.history
	if len(end) == 0 {
		return t.DeleteRange(key, end, visit)
	}
	count := t.Count(key, end)
	if count <= s.limits.maxEagerDeleteCount {
		return t.DeleteRange(key, end, visit)
	}
	s.finishDeletion()
	bounds, _ := parseRange(bytes.Clone(key), bytes.Clone(end))
	firstSequence, endSequence := h.nextSequence, h.nextSequence+uint64(count)
	s.checkSequence(endSequence - 1)
	firstChunk, lastChunk := firstSequence/eventChunkLength, (endSequence-1)/eventChunkLength
	d := &pendingDeletion{
		rangeDeletion:  rangeDeletion{bounds, s.revision.Load() + 1, firstSequence, endSequence},
		cursorSequence: firstSequence,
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
	s.pendingDeletion.Store(d)
	return count
}

// HasPendingDeletion reports whether the work of DeleteRangeLazily is incomplete.
// GetHash and Capture then complete it, in time proportional to its remaining keys.
func (s *Store) HasPendingDeletion() bool { return s.state.Load().pendingDeletion.Load() != nil }

// findRangeDeletions returns the lazy deletions that start at minSequence or later.
func (s *state) findRangeDeletions(minSequence uint64) []rangeDeletion {
	list := s.rangeDeletions.Load()
	if list == nil {
		return nil
	}
	return (*list)[sort.Search(len(*list), func(i int) bool { return (*list)[i].firstSequence >= minSequence }):]
}

func (s *state) setRangeDeletions(list []rangeDeletion) { s.rangeDeletions.Store(&list) }

func (s *state) finishDeletion() {
	if d := s.pendingDeletion.Load(); d != nil {
		s.advanceDeletion(d, d.bounds.end, math.MaxInt64)
	}
}

// advanceDeletion writes the next tombstones of d, whose keys are below end, until about maxCount are written.
func (s *state) advanceDeletion(d *pendingDeletion, end []byte, maxCount int64) {
	var lastKey []byte
	deleter := rangeDeleter{endSequence: d.firstSequence, remainingCount: maxCount}
	count := s.deleteBelow(s.root.Load(), keyRange{*d.cursor.Load(), end}, &deleter, func(entry *keyEntry) uint64 {
		for s.isEventWritten(d.cursorSequence) {
			d.cursorSequence++
		}
		lastKey = s.writeReservedTombstone(d, entry, d.cursorSequence)
		d.cursorSequence++
		return d.cursorSequence - 1
	})
	if count > 0 {
		cursor := getNextKey(lastKey)
		d.cursor.Store(&cursor)
	}
	if deleter.remainingCount > 0 && bytes.Equal(end, d.bounds.end) {
		s.endDeletion(d)
	}
	if !s.hasUncommittedEvents() {
		s.publishSizes()
	}
}

// getNextKey returns the lowest key above key.
func getNextKey(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// revealKey writes the tombstone of a key that the pending deletion hides, so that a later event can follow it.
func (s *state) revealKey(d *pendingDeletion, key []byte, entry *keyEntry) {
	if d.outOfOrderCount == maxOutOfOrderCount {
		s.advanceDeletion(d, getNextKey(key), math.MaxInt64)
		return
	}
	d.outOfOrderCount++
	sequence := d.cursorSequence
	if cursor := *d.cursor.Load(); bytes.Compare(cursor, key) < 0 {
		before := reader{state: s, endSequence: d.firstSequence}
		sequence += uint64(before.countNode(s.root.Load(), keyRange{cursor, key}))
	}
	s.writeReservedTombstone(d, entry, sequence)
	s.updateTreeCounts(key, -1, sequence)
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
		h.chunks.getElement(firstChunk + offset).endBytes += cost
	}
	if h.totalBytes += cost; s.epoch.Load().firstSequence > d.firstSequence {
		h.compactedBytes += cost
	}
	s.pendingDeletion.Store(nil)
}

// visitDeletionEvents derives the events of d from the keys that existed before it, so they need not be written yet.
func (s *state) visitDeletionEvents(d *rangeDeletion, event *Event, visit func(*Event) bool) bool {
	before := reader{state: s, endSequence: d.firstSequence}
	return before.scanNode(s.root.Load(), d.bounds, func(previous KeyValue) bool {
		*event = Event{KeyValue: KeyValue{Key: previous.Key, ModRevision: d.revision}, IsDelete: true, Previous: previous}
		return visit(event)
	})
}

// visitParts visits the nonempty parts of bounds before, within and after the remainder of a pending
// deletion, each with the reader for it, until visit returns false. No tree node that lies
// entirely in one of the outer parts counts a hidden key.
func (r *reader) visitParts(bounds keyRange, visit func(reader, keyRange) bool) {
	d := r.state.pendingDeletion.Load()
	if d == nil || d.firstSequence >= r.endSequence {
		visit(*r, bounds)
		return
	}
	inner, isEmpty := bounds.findIntersection(d.getRemainder())
	if isEmpty {
		visit(*r, bounds)
		return
	}
	if !bytes.Equal(bounds.start, inner.start) && !visit(*r, keyRange{bounds.start, inner.start}) {
		return
	}
	if visit(reader{r.state, r.endSequence, d.firstSequence}, inner) && !bytes.Equal(bounds.end, inner.end) {
		visit(*r, keyRange{inner.end, bounds.end})
	}
}
