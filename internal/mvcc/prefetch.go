package mvcc

import (
	"runtime"
	"sync/atomic"
)

// Go has no prefetch instruction, so these functions load a byte from each of several
// locations in a short loop. The loads are independent and their cache misses overlap,
// unlike those of a loop that also processes each element.

// prefetchLength is the number of elements that a loop prefetches at a time.
const prefetchLength = 16

// prefetchRecords skips the refs that are 0.
func (s *state) prefetchRecords(refs []recordRef) {
	var sum byte
	for _, ref := range refs {
		if ref != 0 {
			sum += s.getRecord(ref)[sequenceBytes]
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchValues loads the first cache lines of each value, after which the hardware takes over.
// It may read past a record's end, so only the writer may call it.
func (s *state) prefetchValues(refs []recordRef) {
	const prefetchBytes = 6 * cacheLineBytes
	var sum byte
	for _, ref := range refs {
		if ref.isValue() {
			data := s.getRecord(ref)
			for offset := 0; offset < min(prefetchBytes, len(data)); offset += cacheLineBytes {
				sum += data[offset]
			}
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchEvents loads both records of up to prefetchLength events from sequence up to endSequence.
func (s *state) prefetchEvents(sequence, endSequence uint64) {
	var buffer [2 * prefetchLength]recordRef
	refs := buffer[:0]
	for ; sequence < endSequence && len(refs) < len(buffer); sequence++ {
		e := s.getEvent(sequence)
		refs = append(refs, e.record, e.getPrevious())
	}
	s.prefetchRecords(refs)
}

// prefetchHashSlots loads the first slot of the probe for each hash.
func (s *state) prefetchHashSlots(keyHashes []uint64) {
	var sum uint64
	for _, keyHash := range keyHashes {
		if directory := s.hashShards[getShardIndex(keyHash)].Load(); directory != nil {
			slots := directory.getSegment(uint32(keyHash)).slots
			sum += atomic.LoadUint64(&slots[int(uint32(keyHash))&(len(slots)-1)])
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchKeys loads the hash slots, entries and values of up to prefetchLength keys. Only the writer may call it.
func (s *state) prefetchKeys(keys [][]byte) {
	var keyHashes [prefetchLength]uint64
	var heads [prefetchLength]recordRef
	for i, key := range keys {
		keyHashes[i] = hashKey(key)
	}
	s.prefetchHashSlots(keyHashes[:len(keys)])
	for i := range keys {
		s.findEntry(keyHashes[i], func(head recordRef) bool { heads[i] = head; return true })
	}
	s.prefetchValues(heads[:len(keys)])
}
