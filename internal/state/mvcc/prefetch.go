package mvcc

import (
	"math/bits"

	"quorate/internal/platform/cacheline"
)

// These functions start to load several locations in a short loop, so that their cache
// misses overlap, unlike those of a loop that also processes each element.

// prefetchRecords skips the refs that are 0.
func (s *state) prefetchRecords(refs []recordRef) {
	for _, ref := range refs {
		if ref != 0 {
			cacheline.PrefetchBytes(s.getRecord(ref)[sequenceBytes:], 1)
		}
	}
}

// prefetchHeaders loads the first two cache lines of each record that is not 0, which usually hold all but its value.
func (s *state) prefetchHeaders(refs []recordRef) {
	for _, ref := range refs {
		if ref != 0 {
			cacheline.PrefetchBytes(s.getRecord(ref), min(ref.getPrefetchedBytes(), 2*cacheline.Bytes))
		}
	}
}

// prefetchValues loads the first cache lines of each value.
func (s *state) prefetchValues(refs []recordRef) {
	for _, ref := range refs {
		if ref.isValue() {
			cacheline.PrefetchBytes(s.getRecord(ref), ref.getPrefetchedBytes())
		}
	}
}

// prefetchEvents loads both records of up to cacheline.GroupLength events from sequence up to endSequence.
func (s *state) prefetchEvents(sequence, endSequence uint64) {
	var buffer [2 * cacheline.GroupLength]recordRef
	refs := buffer[:0]
	for ; sequence < endSequence && len(refs) < len(buffer); sequence++ {
		e := s.getEvent(sequence)
		refs = append(refs, e.record, e.getPrevious())
	}
	s.prefetchRecords(refs)
}

// prefetchHashSlots loads the first slot of the probe for each hash.
func (s *state) prefetchHashSlots(keyHashes []KeyHash) {
	for _, keyHash := range keyHashes {
		if directory := s.hashShards[getShardIndex(keyHash)].Load(); directory != nil {
			slots := directory.getSlots(uint32(keyHash))
			cacheline.PrefetchValue(&slots[int(uint32(keyHash))&(len(slots)-1)])
		}
	}
}

// PrefetchKeys starts to load the latest versions of the keys that have the given hashes.
func (s *Store) PrefetchKeys(keyHashes []KeyHash) {
	current := s.state.Load()
	_, readerCount := current.pinEpoch()
	var entries [cacheline.GroupLength]*keyEntry
	// slices.Chunk would make every caller's keyHashes escape to the heap.
	for start := 0; start < len(keyHashes); start += cacheline.GroupLength {
		current.prefetchHashes(keyHashes[start:min(start+cacheline.GroupLength, len(keyHashes))], entries[:])
	}
	readerCount.Add(-1)
}

// prefetchEntries stores each hash's first candidate entry, or nil, in entries.
func (s *state) prefetchEntries(keyHashes []KeyHash, entries []*keyEntry) {
	s.prefetchHashSlots(keyHashes)
	for i, keyHash := range keyHashes {
		if _, entries[i] = s.findEntry(keyHash, nil); entries[i] != nil {
			cacheline.PrefetchValue(entries[i])
		}
	}
}

// prefetchHashes is prefetchEntries, and also loads the entries' heads. findKey compares the key of a tombstone too.
func (s *state) prefetchHashes(keyHashes []KeyHash, entries []*keyEntry) {
	s.prefetchEntries(keyHashes, entries)
	for _, entry := range entries[:len(keyHashes)] {
		if entry != nil {
			head := entry.getHead()
			cacheline.PrefetchBytes(s.getRecord(head), head.getPrefetchedBytes())
		}
	}
}

// MaxPrefetchedWrites limits the keys of one PrefetchWrites.
const MaxPrefetchedWrites = 64

// PrefetchWrites is the writer's PrefetchKeys for up to MaxPrefetchedWrites keys. It also loads the earlier
// events that linkEvent will read. Each depends on the one before, so it follows the keys' chains in lockstep.
// It appends the keys' current leases to leaseIDs.
func (s *Store) PrefetchWrites(keyHashes []KeyHash, leaseIDs []int64) []int64 {
	type chainCursor struct {
		sequence       uint64
		remainingCount int
		event          *event
	}
	current := s.state.Load()
	cursors := make([]chainCursor, 0, MaxPrefetchedWrites)
	visitEvent := func(sequence uint64, remainingCount int) {
		if remainingCount > 0 && sequence >= current.history.firstSequence {
			e := current.getEvent(sequence)
			cacheline.PrefetchValue(&e.skipDistance)
			cursors = append(cursors, chainCursor{sequence, remainingCount - 1, e})
		}
	}
	var entries [MaxPrefetchedWrites]*keyEntry
	current.prefetchHashes(keyHashes, entries[:])
	for _, entry := range entries[:len(keyHashes)] {
		if entry != nil {
			lastEvent := entry.lastEvent.Load()
			visitEvent(lastEvent>>chainDepthBits, bits.TrailingZeros16(uint16(lastEvent)+1))
		}
	}
	for len(cursors) > 0 {
		previous := cursors
		cursors = cursors[:0]
		for _, cursor := range previous {
			if cursor.remainingCount > 0 && cursor.event.skipDistance != 0 {
				visitEvent(cursor.sequence-uint64(cursor.event.skipDistance), cursor.remainingCount)
			}
		}
	}
	var kv KeyValue
	for _, entry := range entries[:len(keyHashes)] {
		if entry != nil && current.readValue(entry.getHead(), &kv) != nil && kv.Lease != 0 {
			leaseIDs = append(leaseIDs, kv.Lease)
		}
	}
	return leaseIDs
}

// expiryGroupLength limits the events of one prefetchExpiry.
const expiryGroupLength = 4 * cacheline.GroupLength

// prefetchExpiry loads the replaced values of the events [sequence, endSequence), and the entries of their tombstones.
func (s *state) prefetchExpiry(sequence, endSequence uint64) {
	values, tombstones := make([]recordRef, 0, expiryGroupLength), make([]recordRef, 0, expiryGroupLength)
	for ; sequence < endSequence; sequence++ {
		e := s.getEvent(sequence)
		if values = append(values, e.getPrevious()); e.record.isTombstone() {
			tombstones = append(tombstones, e.record)
		}
	}
	s.prefetchHeaders(tombstones)
	s.prefetchHeaders(values)
	for _, ref := range values {
		if ref == 0 {
			continue
		}
		if bitmap := s.slabs.table.getElement(uint64(ref.getSlabID())).deadRecords; ref.getRecordIndex()/8 < len(bitmap) {
			cacheline.PrefetchValue(&bitmap[ref.getRecordIndex()/8])
		}
	}
	keyHashes := make([]KeyHash, 0, expiryGroupLength)
	for _, ref := range tombstones {
		keyHashes = append(keyHashes, HashKey(decodeKey(s.getRecord(ref))))
	}
	var entries [expiryGroupLength]*keyEntry
	s.prefetchEntries(keyHashes, entries[:])
}

// prefetchReferences loads what moveRecord reads for up to cacheline.GroupLength records. It follows their version chains in lockstep.
func (s *state) prefetchReferences(refs []recordRef, keyHashes []KeyHash) {
	var entries [cacheline.GroupLength]*keyEntry
	s.prefetchHashes(keyHashes, entries[:])
	sequences := make([]uint64, 0, len(entries))
	for index, entry := range entries[:len(keyHashes)] {
		if entry.getHead() != refs[index] && entry.getLastSequence() >= s.history.firstSequence {
			sequences = append(sequences, entry.getLastSequence())
		}
	}
	for len(sequences) > 0 {
		for _, sequence := range sequences {
			cacheline.PrefetchValue(&s.getEvent(sequence).skipDistance)
		}
		earlier := sequences[:0]
		for _, sequence := range sequences {
			if distance := s.getEvent(sequence).findLongestLink(sequence - s.history.firstSequence); distance != 0 {
				earlier = append(earlier, sequence-distance)
			}
		}
		sequences = earlier
	}
}
