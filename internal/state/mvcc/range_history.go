package mvcc

import (
	"errors"
	"slices"

	"quorate/internal/kv"
	"quorate/internal/platform/cacheline"
)

// A HistoryReader finds the events of one range in one of three ways, none of which costs the writer anything:
//
//   - It scans the history where a large share of the events match.
//   - It follows the version chains of the range's keys if those are few.
//   - Otherwise it searches the blockIndex.
//
// journal/watch-catch-up.md compares them.
const (
	// probeEventCount events are scanned to estimate the share that matches.
	probeEventCount = 16
	// A scan is efficient if at least 1/denseMatchDivisor of its events match.
	denseMatchDivisor = 8
	// maxChainKeyCount and maxChainEventCount bound one read through version chains.
	maxChainKeyCount   = 1024
	maxChainEventCount = 4096
	// maxHistoryReadCost ends a read, at the end of a block. The unit is one event or key inspected.
	maxHistoryReadCost = 4096
)

// ErrDeletionPending means that the next events of a range are tombstones that are not written yet.
var ErrDeletionPending = errors.New("mvcc: the range overlaps a pending deletion")

// HistoryReader reads the events of single ranges. The zero value is ready for use by one goroutine.
type HistoryReader struct {
	// Cost is the number of events and keys that the last read inspected.
	Cost int

	state    *state
	key, end []byte
	// firstSequence is the first event that the view retains.
	firstSequence uint64
	// sequence is the next event to read.
	sequence  uint64
	visit     func(*Event) bool
	isStopped bool
	event     Event
	// chainHeads and matches are buffers of sequences.
	chainHeads, matches []uint64
}

// ReadRange visits the events of a range in order, from the position from through at most toRevision, which
// must be committed. It stops when visit returns false or after a bounded amount of work, and returns the position
// of the first event that visit has not accepted. It retains history like View.ReadHistory.
func (r *HistoryReader) ReadRange(view *View, key, end []byte, from kv.Position, toRevision int64, visit func(*Event) bool) (kv.Position, error) {
	s := view.state
	if view.store.state.Load() != s || from.Revision < view.epoch.compactRevision {
		return from, ErrCompacted
	}
	_, readerCount := s.pinEpoch()
	defer readerCount.Add(-1)
	deletions := s.getPendingDeletions()
	for _, d := range deletions {
		if d.revision >= from.Revision && d.revision <= toRevision && d.overlapsRange(key, end) {
			if toRevision = d.revision - 1; toRevision < from.Revision {
				return from, ErrDeletionPending
			}
		}
	}
	firstSequence := view.epoch.firstSequence
	endSequence := s.findSequenceAfter(toRevision, firstSequence)
	sequence := min(s.findRevisionStart(from.Revision, firstSequence, endSequence)+uint64(from.EventIndex), endSequence)
	*r = HistoryReader{state: s, key: key, end: end, firstSequence: firstSequence, sequence: sequence, visit: visit, chainHeads: r.chainHeads, matches: r.matches}
	if deletion := deletions.findOverlap(sequence, endSequence); deletion != nil {
		if r.readInterval(deletion.firstSequence); r.sequence >= deletion.firstSequence {
			r.sequence = deletion.endSequence
		}
	} else {
		r.readInterval(endSequence)
	}
	r.state, r.event = nil, Event{}
	if r.sequence == endSequence {
		return kv.Position{Revision: toRevision + 1}, nil
	}
	revision := s.getEventRevision(r.sequence)
	return kv.Position{Revision: revision, EventIndex: int64(r.sequence - s.findRevisionStart(revision, firstSequence, r.sequence))}, nil
}

// findRevisionStart returns the first sequence in [low, high) whose revision is at least revision, or high. Most revisions
// have one event, so the difference of revisions predicts the distance, and few probes miss the cache.
func (s *state) findRevisionStart(revision int64, low, high uint64) uint64 {
	const maxPredictionCount = 12
	for probe, probeCount := high-1, 0; low < high; probeCount++ {
		if probeCount >= maxPredictionCount {
			probe = low + (high-low)/2
		}
		if distance := s.getEventRevision(probe) - revision; distance >= 0 {
			high = probe
			probe -= min(uint64(distance)+1, high-low)
		} else {
			low = probe + 1
			probe += min(uint64(-distance), high-low)
		}
	}
	return low
}

func (d *rangeDeletion) overlapsRange(key, end []byte) bool {
	if len(end) == 0 {
		return d.bounds.containsKey(key)
	}
	bounds, _ := parseRange(key, end)
	_, isEmpty := d.bounds.findIntersection(bounds)
	return !isEmpty
}

// readInterval advances toward endSequence. All events below it must be written.
func (r *HistoryReader) readInterval(endSequence uint64) {
	matchCount := r.scanEvents(min(r.sequence+probeEventCount, endSequence))
	if r.isStopped || r.sequence >= endSequence {
		return
	}
	if matchCount*denseMatchDivisor < probeEventCount && r.findChainHeads() {
		r.readChains(endSequence)
		return
	}
	for !r.isStopped && r.sequence < endSequence && r.Cost < maxHistoryReadCost {
		r.readBlock(endSequence)
	}
}

// scanEvents inspects every event below endSequence.
func (r *HistoryReader) scanEvents(endSequence uint64) (matchCount int) {
	for prefetchSequence := r.sequence; r.sequence < endSequence; r.sequence++ {
		if r.sequence == prefetchSequence {
			r.state.prefetchEvents(r.sequence, endSequence)
			prefetchSequence += cacheline.GroupLength
		}
		if r.Cost++; !kv.IsKeyInRange(r.state.getEventKey(r.sequence), r.key, r.end) {
			continue
		}
		if matchCount++; !r.visitEvent(r.sequence) {
			break
		}
	}
	return matchCount
}

func (s *state) getEventKey(sequence uint64) []byte {
	return decodeKey(s.getRecord(s.getEvent(sequence).record))
}

func (r *HistoryReader) visitEvent(sequence uint64) bool {
	r.state.readEvent(sequence, &r.event)
	r.sequence, r.isStopped = sequence, !r.visit(&r.event)
	return !r.isStopped
}

// visitMatches visits r.matches, which are all events of the range below endSequence, in any order.
func (r *HistoryReader) visitMatches(endSequence uint64) {
	slices.Sort(r.matches)
	r.Cost += len(r.matches)
	for group := range slices.Chunk(r.matches, cacheline.GroupLength) {
		for _, sequence := range group {
			r.state.prefetchEvents(sequence, sequence+1)
		}
		for _, sequence := range group {
			if !r.visitEvent(sequence) {
				return
			}
		}
	}
	r.sequence = endSequence
}

// findChainHeads collects the last event of each key that has an unread one. It fails above maxChainKeyCount keys.
func (r *HistoryReader) findChainHeads() bool {
	r.chainHeads = r.chainHeads[:0]
	if len(r.end) == 0 {
		if _, entry := r.state.findKey(r.key, HashKey(r.key)); entry != nil {
			r.addChainHead(entry)
		}
		return true
	}
	bounds, isEmpty := parseRange(r.key, r.end)
	return isEmpty || r.findNodeChainHeads(r.state.root.Load(), bounds, r.Cost+maxChainKeyCount)
}

func (r *HistoryReader) findNodeChainHeads(n *node, bounds keyRange, maxCost int) bool {
	if !n.isLeaf() {
		return n.branch.Load().visitChildren(bounds, func(child *node, childBounds keyRange) bool {
			return r.findNodeChainHeads(child, childBounds, maxCost)
		})
	}
	slotIndexes := r.state.findLeafSlots(n, bounds)
	if r.Cost += len(slotIndexes); r.Cost > maxCost {
		return false
	}
	for _, slotIndex := range slotIndexes {
		r.addChainHead(r.state.getEntry(n.slots[slotIndex].id))
	}
	return true
}

func (r *HistoryReader) addChainHead(entry *keyEntry) {
	if sequence := entry.getLastSequence(); sequence >= r.sequence {
		r.chainHeads = append(r.chainHeads, sequence)
	}
}

// readChains shortens the interval until it has at most maxChainEventCount matches, and visits them.
func (r *HistoryReader) readChains(endSequence uint64) {
	const shrinkDivisor = 16
	for !r.collectChainEvents(endSequence) {
		r.Cost += maxChainEventCount
		endSequence = r.sequence + max((endSequence-r.sequence)/shrinkDivisor, maxChainEventCount)
	}
	r.visitMatches(endSequence)
}

func (r *HistoryReader) collectChainEvents(endSequence uint64) bool {
	r.matches = r.matches[:0]
	for _, sequence := range r.chainHeads {
		if sequence >= endSequence {
			sequence = r.state.findFirstSequence(sequence, endSequence)
		}
		for distance := uint64(1); distance != 0 && sequence >= r.sequence; sequence -= distance {
			if sequence < endSequence {
				if r.matches = append(r.matches, sequence); len(r.matches) > maxChainEventCount {
					return false
				}
			}
			distance = uint64(r.state.getEvent(sequence).previousDistance)
		}
	}
	return true
}
