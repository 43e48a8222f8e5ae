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
func (s *state) prefetchHashSlots(burst *cacheline.Burst, keyHashes []KeyHash) {
	for _, keyHash := range keyHashes {
		if directory := s.hashShards[getShardIndex(keyHash)].Load(); directory != nil {
			slots := directory.getSlots(uint32(keyHash))
			cacheline.AddValue(burst, &slots[int(uint32(keyHash))&(len(slots)-1)])
			cacheline.AddValue(burst, &slots[(int(uint32(keyHash))+4)&(len(slots)-1)])
		}
	}
	burst.Prefetch()
}

// PrefetchKeys starts to load the latest versions of the keys that have the given hashes.
func (s *Store) PrefetchKeys(keyHashes []KeyHash) {
	if len(keyHashes) <= 1 {
		return
	}
	current := s.state.Load()
	_, readerCount := current.pinEpoch()
	var burst cacheline.Burst
	var keys [4 * cacheline.GroupLength]indexedKey
	// slices.Chunk would make every caller's keyHashes escape to the heap.
	for start := 0; start < len(keyHashes); start += len(keys) {
		current.prefetchHashes(&burst, keyHashes[start:min(start+len(keys), len(keyHashes))], keys[:])
	}
	readerCount.Add(-1)
}

// prefetchEntries stores each hash's first candidate, or the zero value, in keys.
func (s *state) prefetchEntries(burst *cacheline.Burst, keyHashes []KeyHash, keys []indexedKey) {
	for i, keyHash := range keyHashes {
		if keys[i].id, keys[i].entry = s.findEntry(keyHash, nil); keys[i].entry != nil {
			cacheline.AddValue(burst, keys[i].entry)
		}
	}
	burst.Prefetch()
}

// addHeads includes tombstones, because findKey compares their keys too.
func (s *state) addHeads(burst *cacheline.Burst, keys []indexedKey) {
	for _, key := range keys {
		if key.entry != nil {
			head := key.entry.getHead()
			burst.AddBytes(s.getRecord(head), head.getPrefetchedBytes())
		}
	}
}

// prefetchHashes is prefetchEntries, and also loads the slots and the entries' heads.
func (s *state) prefetchHashes(burst *cacheline.Burst, keyHashes []KeyHash, keys []indexedKey) {
	s.prefetchHashSlots(burst, keyHashes)
	s.prefetchEntries(burst, keyHashes, keys)
	s.addHeads(burst, keys[:len(keyHashes)])
	burst.Prefetch()
}

// MaxPrefetchedWrites limits the keys of one PrefetchWriteEntries.
const MaxPrefetchedWrites = 64

// PrefetchWriteSlots is the first level of the writer's PrefetchKeys. PrefetchWriteEntries and PrefetchWriteRecords
// follow, and the writer loads other state between them. Each empties burst.
func (s *Store) PrefetchWriteSlots(burst *cacheline.Burst, keyHashes []KeyHash) {
	s.state.Load().prefetchHashSlots(burst, keyHashes)
}

// PrefetchWriteEntries numbers the prefetched keys like keyHashes.
func (s *Store) PrefetchWriteEntries(burst *cacheline.Burst, keyHashes []KeyHash) {
	current := s.state.Load()
	current.prefetchedKeyCount = len(keyHashes)
	current.prefetchEntries(burst, keyHashes, current.prefetchedKeys[:])
}

// PrefetchWriteRecords also loads the memory of the new records and events, and the earlier events that linkEvent
// will read. Each of those depends on the one before, so it follows the keys' chains in lockstep.
func (s *Store) PrefetchWriteRecords(burst *cacheline.Burst) {
	type chainCursor struct {
		sequence       uint64
		remainingCount int
		event          *event
	}
	current := s.state.Load()
	keys, cursors := current.prefetchedKeys[:current.prefetchedKeyCount], make([]chainCursor, 0, MaxPrefetchedWrites)
	visitEvent := func(sequence uint64, remainingCount int) {
		if remainingCount > 0 && sequence >= current.history.firstSequence {
			e := current.getEvent(sequence)
			cacheline.AddValue(burst, &e.skipDistance)
			cursors = append(cursors, chainCursor{sequence, remainingCount - 1, e})
		}
	}
	for _, key := range keys {
		if key.entry != nil {
			cacheline.AddValue(burst, &current.pathHints[key.id%pathHintCount])
			lastEvent := key.entry.lastEvent.Load()
			visitEvent(lastEvent>>chainDepthBits, bits.TrailingZeros16(uint16(lastEvent)+1))
		}
	}
	current.addHeads(burst, keys)
	burst.Prefetch()
	current.prefetchAppends(len(keys))
	for ; len(cursors) > 0; burst.Prefetch() {
		previous := cursors
		cursors = cursors[:0]
		for _, cursor := range previous {
			if cursor.remainingCount > 0 && cursor.event.skipDistance != 0 {
				visitEvent(cursor.sequence-uint64(cursor.event.skipDistance), cursor.remainingCount)
			}
		}
	}
}

// prefetchAppends loads the memory of the next eventCount small writes. The atomic stores that publish an event would wait for its misses.
func (s *state) prefetchAppends(eventCount int) {
	if open := s.slabs.open[streamNew]; open != nil {
		cacheline.PrefetchBytes(open.data[open.usedBytes:], eventCount*3*cacheline.Bytes/2)
	}
	if last := s.history.nextSequence - 1; last >= s.history.firstSequence {
		if chunk := s.history.chunks.getElement(last / eventChunkLength); chunk != nil {
			remaining := chunk.events[last%eventChunkLength+1:]
			cacheline.PrefetchSlice(remaining[:min(eventCount, len(remaining))])
		}
	}
}

// GetPrefetchedLease returns the probable lease of the prefetched key at index, or 0.
func (s *Store) GetPrefetchedLease(index int) int64 {
	var kv KeyValue
	if current := s.state.Load(); index < current.prefetchedKeyCount && current.prefetchedKeys[index].entry != nil {
		current.readValue(current.prefetchedKeys[index].entry.getHead(), &kv)
	}
	return kv.Lease
}

// SelectPrefetchedKey saves the writer's next lookup if that is of the prefetched key at index, which may have any value.
func (s *Store) SelectPrefetchedKey(index int) {
	if current := s.state.Load(); index < current.prefetchedKeyCount && current.prefetchedKeys[index].entry != nil {
		key := current.prefetchedKeys[index]
		current.lastFound = foundKey{key, decodeKey(current.getRecord(key.entry.getHead()))}
	}
}

// expiryGroupLength limits the events of one prefetchExpiry.
const expiryGroupLength = 4 * cacheline.GroupLength

// prefetchExpiry loads the replaced values of the events [sequence, endSequence), and the entries of their tombstones.
func (s *state) prefetchExpiry(sequence, endSequence uint64) {
	values, tombstones := make([]recordRef, 0, expiryGroupLength), make([]recordRef, 0, 2*expiryGroupLength)
	for ; sequence < endSequence; sequence++ {
		e := s.getEvent(sequence)
		if values = append(values, e.getPrevious()); e.record.isTombstone() {
			tombstones = append(tombstones, e.record)
		}
	}
	for _, ref := range append(tombstones, values...) {
		if ref == 0 {
			continue
		}
		s.burst.AddBytes(s.getRecord(ref), min(ref.getPrefetchedBytes(), 2*cacheline.Bytes))
		if bitmap := s.slabs.table.getElement(uint64(ref.getSlabID())).deadRecords; ref.getRecordIndex()/8 < len(bitmap) {
			cacheline.AddValue(&s.burst, &bitmap[ref.getRecordIndex()/8])
		}
	}
	s.burst.Prefetch()
	keyHashes := make([]KeyHash, 0, expiryGroupLength)
	for _, ref := range tombstones {
		keyHashes = append(keyHashes, HashKey(decodeKey(s.getRecord(ref))))
	}
	var keys [expiryGroupLength]indexedKey
	s.prefetchHashSlots(&s.burst, keyHashes)
	s.prefetchEntries(&s.burst, keyHashes, keys[:])
}

// prefetchReferences loads what moveRecord reads for up to cacheline.GroupLength records. It follows their version chains in lockstep.
func (s *state) prefetchReferences(refs []recordRef, keyHashes []KeyHash) {
	var keys [cacheline.GroupLength]indexedKey
	s.prefetchHashes(&s.burst, keyHashes, keys[:])
	sequences := make([]uint64, 0, len(keys))
	for index, key := range keys[:len(keyHashes)] {
		if entry := key.entry; entry.getHead() != refs[index] && entry.getLastSequence() >= s.history.firstSequence {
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
