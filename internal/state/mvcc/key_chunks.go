package mvcc

// This file returns the memory of the key table after a mass deletion. It affects only the memory layout.

const (
	// A search for unused chunks reads all free IDs. It needs minSearchedIDCount of them, and follows each fall of the
	// used IDs to 1/searchDivisor.
	minSearchedIDCount = 64 * keyChunkLength
	searchDivisor      = 4
	// reusedChunkCount chunks share one copy of keyTable.chunks.
	reusedChunkCount = 64
	freeIDBytes      = 4
	// A hash index that has only grown has at most maxSlotsPerKey.
	maxSlotsPerKey = 3
)

// releasedKeyChunk is never written. View.GetByID may read the entry of a released ID.
var releasedKeyChunk = new([keyChunkLength]keyEntry)

func (t *keyTable) getCapacity() int {
	return (int(t.chunkCount) - len(t.releasedChunks)) * keyChunkLength
}

func (t *keyTable) getUsedCount() int { return t.getCapacity() - t.freeIDs.idCount }

// GetSpareBytes returns the memory that deleted keys have left in the indexes. It differs between replicas, and only
// the writer may call it.
func (s *Store) GetSpareBytes() int64 {
	current := s.state.Load()
	spareSlotCount := max(current.hashSlotCount.Load()-maxSlotsPerKey*int64(current.keys.getUsedCount()), 0)
	// A store that has only grown has some free IDs and slots too.
	spareIDCount := int64(current.keys.freeIDs.idCount - minSearchedIDCount)
	return max(spareIDCount*(keyEntryBytes+freeIDBytes)+spareSlotCount*hashSlotBytes, 0)
}

// releaseKeyChunks releases the chunks whose IDs are all free, if a search is due.
func (s *state) releaseKeyChunks() {
	keys := &s.keys
	usedCount := keys.getUsedCount()
	keys.peakUsedCount = max(keys.peakUsedCount, usedCount)
	if keys.freeIDs.idCount < minSearchedIDCount || usedCount*searchDivisor >= keys.peakUsedCount {
		return
	}
	keys.peakUsedCount = usedCount
	freeCounts := make([]uint16, keys.chunkCount)
	for _, batch := range keys.freeIDs.batches {
		for _, id := range batch {
			freeCounts[id/keyChunkLength]++
		}
	}
	var unusedChunks []uint64
	for index, freeCount := range freeCounts {
		if freeCount == keyChunkLength {
			unusedChunks = append(unusedChunks, uint64(index))
		}
	}
	if len(unusedChunks) == 0 {
		return
	}
	remainingIDs := make([]KeyID, 0, keys.freeIDs.idCount-len(unusedChunks)*keyChunkLength)
	for _, batch := range keys.freeIDs.batches {
		for _, id := range batch {
			if freeCounts[id/keyChunkLength] != keyChunkLength {
				remainingIDs = append(remainingIDs, id)
			}
		}
	}
	keys.freeIDs = keyIDPool{}
	keys.freeIDs.addIDs(remainingIDs)
	keys.chunks.replaceElements(unusedChunks, func() *[keyChunkLength]keyEntry { return releasedKeyChunk })
	keys.releasedChunks = append(keys.releasedChunks, unusedChunks...)
	s.allocatedBytes.Add(-int64(len(unusedChunks)) * keyChunkLength * keyEntryBytes)
}

// reuseKeyChunks allocates some released chunks again, and adds their IDs to pool. It returns false if there is none,
// as during Restore.
func (s *state) reuseKeyChunks(pool *keyIDPool) bool {
	keys := &s.keys
	if len(keys.releasedChunks) == 0 {
		return false
	}
	offset := max(len(keys.releasedChunks)-reusedChunkCount, 0)
	reusedChunks := keys.releasedChunks[offset:]
	keys.chunks.replaceElements(reusedChunks, func() *[keyChunkLength]keyEntry { return new([keyChunkLength]keyEntry) })
	for _, index := range reusedChunks {
		pool.addIDs(listChunkIDs(index * keyChunkLength))
	}
	keys.releasedChunks = keys.releasedChunks[:offset]
	s.allocatedBytes.Add(int64(len(reusedChunks)) * keyChunkLength * keyEntryBytes)
	return true
}
