package mvcc

import (
	"slices"

	"quorate/internal/platform/cacheline"
)

// maxWalkedKeysPerKey is the number of leaf slots that cost about as much to walk as one key costs to sort and delete by itself.
const maxWalkedKeysPerKey = 256

// keyIDSet is a bitmap.
type keyIDSet []uint64

func (s keyIDSet) addID(id keyID)      { s[id/64] |= 1 << (id % 64) }
func (s keyIDSet) hasID(id keyID) bool { return s[id/64]&(1<<(id%64)) != 0 }

// DeleteKeys deletes keys, which must be distinct and exist, in ascending order. It may reorder keys.
// Many keys that have no other key between them are deleted as by DeleteRangeLazily.
func (t *Transaction) DeleteKeys(keys []string) {
	if keyCount := int64(len(keys)); keyCount > t.state.limits.maxEagerDeleteCount {
		first, end := []byte(slices.Min(keys)), getNextKey([]byte(slices.Max(keys)))
		switch rangeCount := t.Count(first, end); {
		case rangeCount == keyCount:
			t.DeleteRangeLazily(first, end, nil)
			return
		case rangeCount <= maxWalkedKeysPerKey*keyCount:
			// The tree supplies the order, and the records of the other keys are not read.
			t.deleteWithin(keyRange{first, end}, t.state.findKeyIDs(keys), nil)
			return
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		t.DeleteRange([]byte(key), nil, nil)
	}
}

// findKeyIDs returns the IDs of keys, which must exist.
func (s *state) findKeyIDs(keys []string) keyIDSet {
	ids := make(keyIDSet, s.keys.chunkCount*keyChunkLength/64)
	var buffer [cacheline.GroupLength]KeyHash
	for batch := range slices.Chunk(keys, cacheline.GroupLength) {
		keyHashes := buffer[:len(batch)]
		for i, key := range batch {
			keyHashes[i] = HashKey([]byte(key))
		}
		s.prefetchHashSlots(keyHashes)
		for i, keyHash := range keyHashes {
			id := s.findOnlyTagMatch(keyHash)
			if id == 0 {
				id, _ = s.findKey([]byte(batch[i]), keyHash)
			}
			ids.addID(id)
		}
	}
	return ids
}
