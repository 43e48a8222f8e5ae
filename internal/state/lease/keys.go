package lease

import (
	"bytes"
	"slices"
	"sort"

	"quorate/internal/state/mvcc"
)

const maxBlockLength = 512

// keySet holds key IDs in ascending key order, in nonempty blocks. The order lets a lease
// end without a sort, and lets a permission check cover many keys at once.
type keySet struct {
	blocks [][]mvcc.KeyID
	// snapshotCount is that of the table when blocks was allocated. Later snapshots share the blocks.
	snapshotCount uint64
}

// getWritableKeySet returns the keys of a lease that has more than inlineKeyCapacity.
func (t *Table) getWritableKeySet(lease *Lease) *keySet {
	set := t.keySets.getWritableElement(lease.getKeySetIndex())
	if set.snapshotCount != t.snapshotCount {
		*set = keySet{slices.Clone(set.blocks), t.snapshotCount}
		for index, block := range set.blocks {
			set.blocks[index] = slices.Clone(block)
		}
	}
	return set
}

// findBlock returns the index of the only block of set that can hold key.
func (t *Table) findBlock(set *keySet, key []byte) int {
	isNextAbove := func(index int) bool { return bytes.Compare(t.getKey(set.blocks[index+1][0]), key) > 0 }
	// A range is deleted in ascending order.
	if len(set.blocks) == 1 || isNextAbove(0) {
		return 0
	}
	return sort.Search(len(set.blocks)-1, isNextAbove)
}

// findPosition returns the position of the first key of set that is not below key, or the end of the last block.
func (t *Table) findPosition(set *keySet, key []byte) (blockIndex, index int) {
	lastIndex := len(set.blocks) - 1
	// Keys are often attached in ascending order.
	if last := set.blocks[lastIndex]; bytes.Compare(t.getKey(last[len(last)-1]), key) < 0 {
		return lastIndex, len(last)
	}
	if bytes.Compare(t.getKey(set.blocks[0][0]), key) >= 0 {
		return 0, 0
	}
	blockIndex = t.findBlock(set, key)
	block := set.blocks[blockIndex]
	return blockIndex, sort.Search(len(block), func(index int) bool { return bytes.Compare(t.getKey(block[index]), key) >= 0 })
}

func (t *Table) sortKeys(ids []mvcc.KeyID) []mvcc.KeyID {
	slices.SortFunc(ids, func(left, right mvcc.KeyID) int { return bytes.Compare(t.getKey(left), t.getKey(right)) })
	return ids
}

// AttachKey adds a key that is not attached to lease.
func (t *Table) AttachKey(lease *Lease, id mvcc.KeyID, key []byte) {
	if lease.keyCount == inlineKeyCapacity {
		t.SetKeys(lease, t.sortKeys(append(lease.inlineKeys[:], id)), lease.keyBytes+int64(len(key)))
		return
	}
	lease.keyBytes += int64(len(key))
	if lease.keyCount++; lease.keyCount <= inlineKeyCapacity {
		lease.inlineKeys[lease.keyCount-1] = id
		return
	}
	set := t.getWritableKeySet(lease)
	blockIndex, index := t.findPosition(set, key)
	block := slices.Insert(set.blocks[blockIndex], index, id)
	if set.blocks[blockIndex] = block; len(block) >= maxBlockLength {
		set.blocks[blockIndex] = block[:len(block)/2]
		set.blocks = slices.Insert(set.blocks, blockIndex+1, slices.Clone(block[len(block)/2:]))
	}
}

// DetachKey removes a key if it is attached to lease.
func (t *Table) DetachKey(lease *Lease, id mvcc.KeyID, key []byte) {
	if ids, isInline := lease.getInlineKeys(); isInline {
		if index := slices.Index(ids, id); index >= 0 {
			ids[index] = ids[len(ids)-1]
			lease.keyCount--
			lease.keyBytes -= int64(len(key))
		}
		return
	}
	set := t.getWritableKeySet(lease)
	blockIndex := t.findBlock(set, key)
	block := set.blocks[blockIndex]
	// Unlike a binary search, this reads no key.
	index := slices.Index(block, id)
	if index < 0 {
		return
	}
	if set.blocks[blockIndex] = slices.Delete(block, index, index+1); len(block) == 1 {
		set.blocks = slices.Delete(set.blocks, blockIndex, blockIndex+1)
	}
	lease.keyBytes -= int64(len(key))
	if lease.keyCount == inlineKeyCapacity+1 {
		t.SetKeys(lease, slices.Concat(set.blocks...), lease.keyBytes)
	} else {
		lease.keyCount--
	}
}

// SetKeys replaces the keys of lease. ids must be in ascending key order, and keyBytes their total length.
func (t *Table) SetKeys(lease *Lease, ids []mvcc.KeyID, keyBytes int64) {
	if lease.keyCount > inlineKeyCapacity {
		*t.keySets.getWritableElement(lease.getKeySetIndex()) = keySet{}
		t.freeKeySets.appendElement(lease.getKeySetIndex())
	}
	lease.keyCount, lease.keyBytes = uint32(len(ids)), keyBytes
	if len(ids) <= inlineKeyCapacity {
		copy(lease.inlineKeys[:], ids)
		return
	}
	set := keySet{snapshotCount: t.snapshotCount}
	for block := range slices.Chunk(ids, maxBlockLength/2) {
		set.blocks = append(set.blocks, slices.Clone(block))
	}
	if t.freeKeySets.length == 0 {
		t.freeKeySets.appendElement(t.keySets.appendElement(keySet{}))
	}
	lease.inlineKeys[0] = mvcc.KeyID(t.freeKeySets.removeLast())
	*t.keySets.getWritableElement(lease.getKeySetIndex()) = set
}

// AppendKeys appends the keys of lease to ids, in no particular order.
func (s *Snapshot) AppendKeys(ids []mvcc.KeyID, lease *Lease) []mvcc.KeyID {
	if inlineIDs, isInline := lease.getInlineKeys(); isInline {
		return append(ids, inlineIDs...)
	}
	ids = slices.Grow(ids, int(lease.keyCount))
	for _, block := range s.keySets.getElement(lease.getKeySetIndex()).blocks {
		ids = append(ids, block...)
	}
	return ids
}

// GetSortedKeys returns the keys of lease in ascending key order. It reuses the memory of buffer.
func (t *Table) GetSortedKeys(buffer []mvcc.KeyID, lease *Lease) []mvcc.KeyID {
	if buffer = t.AppendKeys(buffer[:0], lease); len(buffer) <= inlineKeyCapacity {
		return t.sortKeys(buffer)
	}
	return buffer
}

// AreKeysCovered reports whether coversRange, which takes a range in etcd's convention, holds for every key of lease.
// It takes logarithmic time per covered range that the keys span.
func (t *Table) AreKeysCovered(lease *Lease, coversRange func(key, end []byte) bool) bool {
	if ids, isInline := lease.getInlineKeys(); isInline {
		return !slices.ContainsFunc(ids, func(id mvcc.KeyID) bool { return !coversRange(t.getKey(id), nil) })
	}
	return t.areBlocksCovered(t.keySets.getElement(lease.getKeySetIndex()).blocks, coversRange)
}

func (t *Table) areBlocksCovered(blocks [][]mvcc.KeyID, coversRange func(key, end []byte) bool) bool {
	first, last := blocks[0], blocks[len(blocks)-1]
	switch lastKey := t.getKey(last[len(last)-1]); {
	case !coversRange(lastKey, nil):
		return false
	case (len(blocks) == 1 && len(first) == 1) || coversRange(t.getKey(first[0]), lastKey):
		return true
	case len(blocks) == 1:
		blocks = [][]mvcc.KeyID{first[:len(first)/2], first[len(first)/2:]}
	}
	return t.areBlocksCovered(blocks[:len(blocks)/2], coversRange) && t.areBlocksCovered(blocks[len(blocks)/2:], coversRange)
}
