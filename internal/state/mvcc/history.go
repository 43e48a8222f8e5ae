package mvcc

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/cacheline"
)

const (
	eventBytes = 24
	// eventChunkLength makes an eventChunk fill the allocator's 24 KiB size class.
	eventChunkLength    = 1023
	eventChunkBytes     = 24 << 10
	maxSpareEventChunks = 64
	// deletedKeyBytes is the index memory that a deleted key holds until its tombstone
	// expires: its entry, and a hash slot and a leaf slot at their typical fill.
	deletedKeyBytes = 48
)

// event is one change. Events are numbered by a sequence that starts at 1 and is ordered by revision.
type event struct {
	record recordRef
	// previous is the recordRef of the replaced value, or 0. Cleaning may move that record,
	// so after publication it is accessed atomically.
	previous uint64
	// previousDistance and skipDistance lead to earlier events of the same key; 0 is none.
	// The key's event number n skips to n with its lowest set bit cleared, as in a Fenwick
	// tree: amortized O(1) to append and O(log² n) to search.
	previousDistance, skipDistance uint32
}

func (e *event) getPrevious() recordRef    { return recordRef(atomic.LoadUint64(&e.previous)) }
func (e *event) setPrevious(ref recordRef) { atomic.StoreUint64(&e.previous, uint64(ref)) }

type eventChunk struct {
	events [eventChunkLength]event
	// endBytes is history.totalBytes after the chunk's last event. Only the writer accesses it.
	endBytes int64
}

// history is the event log. Readers access only chunks and blocks.
type history struct {
	chunks sharedTable[*eventChunk]
	blocks blockIndex
	_      cacheline.Padding
	// The events in [firstSequence, nextSequence) are retained. firstSequence trails the
	// compaction revision until readers have unpinned and ReclaimMemory has run.
	firstSequence, nextSequence uint64
	// totalBytes is the sum of getEventCost over all events so far, and compactedBytes
	// the part of it below the compaction revision.
	totalBytes, compactedBytes int64
	// spareChunks are expired. No reader can refer to one, because an event expires only after every epoch that retains it.
	spareChunks []*eventChunk
}

func (s *state) getEvent(sequence uint64) *event {
	return &cacheline.RequireNonNil(s.history.chunks.getElement(sequence / eventChunkLength)).events[sequence%eventChunkLength]
}

func (s *state) getEventRevision(sequence uint64) int64 {
	if deletion := s.getPendingDeletions().findOverlap(sequence, sequence+1); deletion != nil {
		return deletion.revision
	}
	d := decoder{data: s.getRecord(s.getEvent(sequence).record), offset: sequenceBytes}
	d.readBytes()
	return int64(d.readUvarint())
}

func (s *state) addEventChunk(chunkIndex uint64) *eventChunk {
	chunk := s.history.takeEmptyChunk()
	s.history.chunks.setElement(chunkIndex, chunk)
	s.allocatedBytes.Add(eventChunkBytes)
	return chunk
}

func (h *history) takeEmptyChunk() *eventChunk {
	last := len(h.spareChunks) - 1
	if last < 0 {
		return new(eventChunk)
	}
	chunk := h.spareChunks[last]
	*chunk, h.spareChunks = eventChunk{}, slices.Delete(h.spareChunks, last, last+1)
	return chunk
}

func (s *state) expireEventChunk(chunkIndex uint64) {
	h := &s.history
	if len(h.spareChunks) < maxSpareEventChunks {
		h.spareChunks = append(h.spareChunks, h.chunks.getElement(chunkIndex))
	}
	h.chunks.trimElement(chunkIndex)
	s.allocatedBytes.Add(-eventChunkBytes)
}

// getEventCost returns the memory that is released when an event expires.
func getEventCost(record recordRef, recordBytes, previousBytes int) int64 {
	if record.isTombstone() {
		return int64(eventBytes + previousBytes + recordBytes + deletedKeyBytes)
	}
	return int64(eventBytes + previousBytes)
}

// readEventCost returns the event's share of history.totalBytes.
func (s *state) readEventCost(sequence uint64) int64 {
	if s.getPendingDeletions().findOverlap(sequence, sequence+1) != nil {
		return 0
	}
	var kv KeyValue
	var recordBytes, previousBytes int
	e := s.getEvent(sequence)
	if e.record.isTombstone() {
		recordBytes = len(s.readRecord(e.record, &kv))
	}
	if previous := e.getPrevious(); previous != 0 {
		previousBytes = len(s.readRecord(previous, &kv))
	}
	return getEventCost(e.record, recordBytes, previousBytes)
}

// appendEvent writes kv as the next event and the new head of entry, and returns its record.
func (s *state) appendEvent(entry *keyEntry, kv *KeyValue, previousBytes int) []byte {
	h := &s.history
	sequence := h.nextSequence
	s.checkSequence(sequence)
	if sequence%eventChunkLength == 0 || sequence == 1 {
		s.addEventChunk(sequence / eventChunkLength)
	}
	record, cost := s.writeEvent(entry, kv, previousBytes, sequence)
	h.totalBytes += cost
	h.chunks.getElement(sequence / eventChunkLength).endBytes = h.totalBytes
	h.nextSequence++
	return record
}

func (s *state) checkSequence(sequence uint64) {
	if firstSequence := s.history.firstSequence; sequence > maxSequence || sequence-firstSequence > math.MaxUint32 {
		panic(fmt.Sprintf("mvcc: event sequence %d is out of range, first retained sequence is %d", sequence, firstSequence))
	}
}

// writeEvent writes kv as the event at sequence, whose chunk exists, and as the new head of entry.
func (s *state) writeEvent(entry *keyEntry, kv *KeyValue, previousBytes int, sequence uint64) (record []byte, cost int64) {
	e := s.getEvent(sequence)
	e.record, record = s.writeRecord(sequence, kv)
	s.linkEvent(entry, e, sequence)
	return record, getEventCost(e.record, len(record), previousBytes)
}

// linkEvent adds e, whose record is set, to the version chain of entry.
func (s *state) linkEvent(entry *keyEntry, e *event, sequence uint64) {
	if head := entry.getHead(); head.isValue() {
		e.previous = uint64(head)
	}
	lastEvent := entry.lastEvent.Load()
	depth := uint16(lastEvent) + 1
	if target := lastEvent >> chainDepthBits; target >= s.history.firstSequence {
		e.previousDistance = uint32(sequence - target)
		for range bits.TrailingZeros16(depth) {
			distance := uint64(s.getEvent(target).skipDistance)
			if target -= distance; distance == 0 || target < s.history.firstSequence {
				target = sequence
				break
			}
		}
		e.skipDistance = uint32(sequence - target)
	}
	entry.lastEvent.Store(sequence<<chainDepthBits | uint64(depth))
	entry.head.Store(uint64(e.record))
}

// findFirstEvent follows a key's version chain from the event at sequence to its earliest
// event at or after minSequence. It accesses no event below minSequence.
func (s *state) findFirstEvent(sequence, minSequence uint64) *event {
	return s.getEvent(s.findFirstSequence(sequence, minSequence))
}

func (s *state) findFirstSequence(sequence, minSequence uint64) uint64 {
	for {
		distance := s.getEvent(sequence).findLongestLink(sequence - minSequence)
		if distance == 0 {
			return sequence
		}
		sequence -= distance
	}
}

// findLongestLink returns the longest distance up to maxDistance from e to an earlier event of its key, or 0.
func (e *event) findLongestLink(maxDistance uint64) uint64 {
	if distance := uint64(e.skipDistance); distance != 0 && distance <= maxDistance {
		return distance
	}
	if distance := uint64(e.previousDistance); distance <= maxDistance {
		return distance
	}
	return 0
}

// findSequenceAfter returns the first committed sequence from minSequence on whose revision
// is above revision, or the end of the committed events. The exponential search starts at
// the newest event, so its cost is logarithmic in the age of revision.
func (s *state) findSequenceAfter(revision int64, minSequence uint64) uint64 {
	low, high := minSequence, s.committedEndSequence.Load()
	for step := uint64(1); step <= high-low; step *= 2 {
		if s.getEventRevision(high-step) <= revision {
			low = high - step + 1
			break
		}
		high -= step
	}
	return low + uint64(sort.Search(int(high-low), func(i int) bool { return s.getEventRevision(low+uint64(i)) > revision }))
}

// getChunkEnd returns the sequence after the last event of a chunk, and totalBytes at that point.
func (s *state) getChunkEnd(chunkIndex uint64) (endSequence uint64, endBytes int64) {
	if endSequence = (chunkIndex + 1) * eventChunkLength; endSequence >= s.history.nextSequence {
		return s.history.nextSequence, s.history.totalBytes
	}
	if chunk := s.history.chunks.getElement(chunkIndex); chunk != nil {
		return endSequence, chunk.endBytes
	}
	return endSequence, s.getPendingDeletions().findOverlap(endSequence-1, endSequence).baseBytes
}

// compactHistory sets the compaction revision, which must not be above the current revision.
func (s *state) compactHistory(revision int64) {
	firstSequence := s.findSequenceAfter(revision-1, s.epoch.Load().firstSequence)
	sequence, compactedBytes := s.getChunkEnd(firstSequence / eventChunkLength)
	for ; sequence > firstSequence; sequence-- {
		compactedBytes -= s.readEventCost(sequence - 1)
	}
	s.history.compactedBytes = compactedBytes
	s.startEpoch(revision, firstSequence)
	s.publishSizes()
}

// FindCompactionRevision returns the lowest revision at which compaction brings the history
// within historyBudgetBytes, or the current revision if its own events exceed the budget.
// It returns 0 if no compaction is needed or possible. Only the writer may call it.
func (s *Store) FindCompactionRevision(historyBudgetBytes int64) int64 {
	current := s.state.Load()
	h, currentEpoch := &current.history, current.epoch.Load()
	minCompactedBytes := h.totalBytes - max(historyBudgetBytes, 0)
	if h.compactedBytes >= minCompactedBytes {
		return 0
	}
	firstChunk := currentEpoch.firstSequence / eventChunkLength
	chunkOffset := sort.Search(int(h.nextSequence/eventChunkLength-firstChunk), func(i int) bool {
		_, endBytes := current.getChunkEnd(firstChunk + uint64(i))
		return endBytes >= minCompactedBytes
	})
	sequence, compactedBytes := current.getChunkEnd(firstChunk + uint64(chunkOffset))
	for compactedBytes >= minCompactedBytes {
		sequence--
		compactedBytes -= current.readEventCost(sequence)
	}
	// The event at sequence is the newest one that does not fit.
	revision := min(current.getEventRevision(sequence)+1, current.revision.Load())
	if revision <= currentEpoch.compactRevision {
		return 0
	}
	return revision
}

// RangeFilter reports whether a reader needs the events of a range. It lets a large range delete be skipped in constant time.
type RangeFilter func(key, end []byte) bool

// ReadHistory visits the committed events from fromRevision to toRevision inclusive, in order,
// until visit returns false. The *Event is valid only during the call. It returns ErrCompacted
// if fromRevision is below the compaction revision; a later compaction does not interrupt it.
// Events in a range that filter rejects may be omitted; a nil filter rejects none.
func (s *Store) ReadHistory(fromRevision, toRevision int64, filter RangeFilter, visit func(*Event) bool) error {
	current := s.state.Load()
	pinned, readerCount := current.pinEpoch()
	defer readerCount.Add(-1)
	return current.readHistory(pinned, fromRevision, eventScan{toRevision: toRevision}, filter, visit)
}

// ReadChangedKeys is ReadHistory for the keys of all committed events from fromRevision on.
// Repeated calls search the range of a pending deletion only once.
func (t *Transaction) ReadChangedKeys(fromRevision int64, visit func(key []byte) bool) error {
	scan := eventScan{toRevision: math.MaxInt64, cachesDeletedKeys: true}
	return t.state.readHistory(t.state.epoch.Load(), fromRevision, scan, nil, func(event *Event) bool { return visit(event.Key) })
}

// ReadHistory is like the store's, and also reads events committed after the view was opened,
// but compares fromRevision with the compaction revision at the time of opening. Every revision
// above the view's own therefore stays readable, until a Restore makes it return ErrCompacted.
func (v *View) ReadHistory(fromRevision, toRevision int64, filter RangeFilter, visit func(*Event) bool) error {
	return v.ScanHistory(fromRevision, toRevision, filter, nil, visit)
}

// KeySelector receives the keys of up to cacheline.GroupLength events. Bit i of mask is set if event i must be visited.
type KeySelector func(keys [][]byte) (mask uint32)

// ScanHistory is ReadHistory, but may skip the events that selectKeys does not select. selectKeys may be nil.
func (v *View) ScanHistory(fromRevision, toRevision int64, filter RangeFilter, selectKeys KeySelector, visit func(*Event) bool) error {
	if v.store.state.Load() != v.state {
		return ErrCompacted
	}
	_, readerCount := v.state.pinEpoch()
	defer readerCount.Add(-1)
	return v.state.readHistory(v.epoch, fromRevision, eventScan{toRevision: toRevision, selectKeys: selectKeys}, filter, visit)
}

func (s *state) readHistory(pinned *epoch, fromRevision int64, options eventScan, filter RangeFilter, visit func(*Event) bool) error {
	if fromRevision < pinned.compactRevision {
		return ErrCompacted
	}
	scan := eventScanPool.Get().(*eventScan)
	defer scan.releaseScan()
	*scan = options
	if scan.state, scan.toRevision = s, min(scan.toRevision, s.revision.Load()); fromRevision > scan.toRevision {
		return nil
	}
	sequence := s.findSequenceAfter(fromRevision-1, pinned.firstSequence)
	endSequence := s.committedEndSequence.Load()
	deletions := s.findRangeDeletions(sequence)
	for ; len(deletions) > 0 && deletions[0].revision <= scan.toRevision; deletions = deletions[1:] {
		d := &deletions[0]
		if !scan.visitEvents(sequence, d.firstSequence, visit) {
			return nil
		}
		if (filter == nil || filter(d.bounds.start, d.bounds.formatEnd())) && !scan.visitDeletion(d, visit) {
			return nil
		}
		sequence = d.endSequence
	}
	if len(deletions) > 0 {
		// The events of a later deletion may be unwritten.
		endSequence = min(endSequence, deletions[0].firstSequence)
	}
	scan.visitEvents(sequence, endSequence, visit)
	return nil
}

// eventScan is the state of one readHistory.
type eventScan struct {
	*state
	toRevision int64
	selectKeys KeySelector
	// cachesDeletedKeys is only for the writer. The events of a pending deletion then have only their Key.
	cachesDeletedKeys bool
	decoded           Event
	groupKeys         [cacheline.GroupLength][]byte
}

// An eventScan escapes through its callbacks, and each poller starts hundreds a second.
var eventScanPool = sync.Pool{New: func() any { return new(eventScan) }}

func (s *eventScan) releaseScan() {
	*s = eventScan{}
	eventScanPool.Put(s)
}

// visitDeletion derives the events of d only while it is pending, because that passes every key that was created in its range since.
func (s *eventScan) visitDeletion(d *rangeDeletion, visit func(*Event) bool) bool {
	switch pending := s.getPendingDeletions().findOverlap(d.firstSequence, d.endSequence); {
	case pending == nil:
		return s.visitEvents(d.firstSequence, d.endSequence, visit)
	case s.cachesDeletedKeys:
		return s.visitDeletedKeys(pending, visit)
	default:
		return s.visitDeletionEvents(d, &s.decoded, visit)
	}
}

func (s *eventScan) visitDeletedKeys(d *pendingDeletion, visit func(*Event) bool) bool {
	for _, key := range d.firstKeys {
		if s.decoded = (Event{KeyValue: KeyValue{Key: key}}); !visit(&s.decoded) {
			return false
		}
	}
	remainder := d.rangeDeletion
	if keyCount := len(d.firstKeys); uint64(keyCount) == d.endSequence-d.firstSequence {
		return true
	} else if keyCount > 0 {
		remainder.bounds.start = GetNextKey(d.firstKeys[keyCount-1])
	}
	return s.visitDeletionEvents(&remainder, &s.decoded, func(event *Event) bool {
		d.firstKeys = append(d.firstKeys, event.Key)
		return visit(event)
	})
}

// visitEvents visits the events [sequence, endSequence) through toRevision, and reports whether it reached endSequence.
func (s *eventScan) visitEvents(sequence, endSequence uint64, visit func(*Event) bool) bool {
	for ; sequence < endSequence; sequence += cacheline.GroupLength {
		for mask := s.selectEvents(sequence, min(endSequence-sequence, cacheline.GroupLength)); mask != 0; mask &= mask - 1 {
			if s.readEvent(sequence+uint64(bits.TrailingZeros32(mask)), &s.decoded); s.decoded.ModRevision > s.toRevision || !visit(&s.decoded) {
				return false
			}
		}
	}
	return true
}

// selectEvents returns the mask of eventCount events from sequence on. It includes the last one, whose revision can end the scan.
func (s *eventScan) selectEvents(sequence, eventCount uint64) (mask uint32) {
	if s.selectKeys == nil {
		s.prefetchEvents(sequence, sequence+eventCount)
		return 1<<eventCount - 1
	}
	var refs [cacheline.GroupLength]recordRef
	for index := range eventCount {
		refs[index] = s.getEvent(sequence + index).record
	}
	s.prefetchHeaders(refs[:eventCount])
	for index, ref := range refs[:eventCount] {
		s.groupKeys[index] = decodeKey(s.getRecord(ref))
	}
	mask = s.selectKeys(s.groupKeys[:eventCount]) | 1<<(eventCount-1)
	previousRefs := refs[:0]
	for remaining := mask; remaining != 0; remaining &= remaining - 1 {
		previousRefs = append(previousRefs, s.getEvent(sequence+uint64(bits.TrailingZeros32(remaining))).getPrevious())
	}
	s.prefetchRecords(previousRefs)
	return mask
}

func (s *state) readEvent(sequence uint64, decoded *Event) {
	e := s.getEvent(sequence)
	s.readRecord(e.record, &decoded.KeyValue)
	decoded.IsDelete = e.record.isTombstone()
	s.readValue(e.getPrevious(), &decoded.Previous)
}
