package mvcc

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
)

// The ordered index is a B+ tree of key IDs, including those of deleted keys with retained events.
//
// A node's key bounds never change: a split or merge builds new nodes, and the writer stops
// updating the old ones. A reader that is still in an old node misses only changes made after
// it opened its view, which it must not see anyway. So readers neither lock nor retry.
const (
	// leafCapacity is the most that a leafOrder can index. A leaf is four objects for the garbage collector to mark.
	leafCapacity   = 255
	branchCapacity = 64
	// minNodeSize is the size below which a removal merges a node with its sibling.
	minNodeSize = 16
	// maxRebuiltLeafSize leaves free slots in a new leaf, to amortize the next rebuild.
	maxRebuiltLeafSize = 224
	// leafBytes is a leaf's node, slots and order, plus its share of the branches.
	leafBytes = 96 + 2048 + 256 + 64
)

// node is a leaf if slots is set, and a branch otherwise.
type node struct {
	// keyCount is the number of existing keys below the node after the event at
	// changeSequence, which is the last one to have created or deleted such a key.
	// The writer stores changeSequence first, and readers load it last.
	keyCount       atomic.Int64
	changeSequence atomic.Uint64

	branch atomic.Pointer[branch]

	// slots is append-only. order lists the valid slots in key order and is copied on write.
	slots *[leafCapacity]leafSlot
	order atomic.Pointer[leafOrder]
	// prefixLength bytes are common to all keys within the leaf's bounds.
	prefixLength  uint32
	usedSlotCount uint8
	recent        recentSlots
}

type leafSlot struct {
	id KeyID
	// hint is the high half of getKeyHint. It decides most comparisons without a cache miss.
	hint uint32
}

type leafOrder struct {
	slotIndexes [leafCapacity]uint8
	length      uint8
}

func (o *leafOrder) getSlotIndexes() []uint8 { return o.slotIndexes[:o.length] }

// branch is the immutable content of an inner node.
type branch struct {
	prefixLength int
	// hints[i] is getKeyHint of children[i].lowerBound.
	hints    [branchCapacity]uint64
	children []child
}

// child holds the keys from lowerBound up to the next child's lowerBound.
type child struct {
	lowerBound []byte
	node       *node
}

// keyRange is the interval [start, end). An empty start or end is no bound.
type keyRange struct{ start, end []byte }

func (r keyRange) containsKey(key []byte) bool {
	return bytes.Compare(key, r.start) >= 0 && (len(r.end) == 0 || bytes.Compare(key, r.end) < 0)
}

func (r keyRange) findIntersection(other keyRange) (common keyRange, isEmpty bool) {
	if bytes.Compare(other.start, r.start) > 0 {
		r.start = other.start
	}
	if len(r.end) == 0 || len(other.end) > 0 && bytes.Compare(other.end, r.end) < 0 {
		r.end = other.end
	}
	return r, len(r.end) > 0 && bytes.Compare(r.start, r.end) >= 0
}

func (n *node) isLeaf() bool { return n.slots != nil }

func (n *node) addKeyCount(delta int64, sequence uint64) {
	// A pending deletion writes events that precede others.
	n.changeSequence.Store(max(sequence, n.changeSequence.Load()))
	n.keyCount.Store(n.keyCount.Load() + delta)
}

// getKeyCount returns the number of keys before the event at endSequence, if it is known.
func (n *node) getKeyCount(endSequence uint64) (keyCount int64, isKnown bool) {
	keyCount = n.keyCount.Load()
	return keyCount, n.changeSequence.Load() < endSequence
}

// getKeyHint returns the 8 bytes of key after prefixLength, zero-padded, as a number that
// orders like the keys. Equal hints decide nothing.
func getKeyHint(key []byte, prefixLength int) uint64 {
	if len(key) >= prefixLength+8 {
		return binary.BigEndian.Uint64(key[prefixLength:])
	}
	var hint uint64
	for i, keyByte := range key[prefixLength:] {
		hint |= uint64(keyByte) << (uint(56-8*i) & 63)
	}
	return hint
}

func getLeafHint(key []byte, prefixLength int) uint32 {
	return uint32(getKeyHint(key, prefixLength) >> 32)
}

func getCommonPrefixLength(a, b []byte) int {
	length := 0
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}

// findChild returns the index of the child that holds key, which must be within b's bounds.
func (b *branch) findChild(key []byte) int {
	hint := getKeyHint(key, b.prefixLength)
	low, high := 1, len(b.children)
	for low < high {
		middle := (low + high) / 2
		if b.hints[middle] < hint || b.hints[middle] == hint && bytes.Compare(b.children[middle].lowerBound, key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// getBounds returns the bounds of the children from first to last, given the upper bound of b.
func (b *branch) getBounds(first, last int, upperBound []byte) keyRange {
	if last+1 < len(b.children) {
		upperBound = b.children[last+1].lowerBound
	}
	return keyRange{b.children[first].lowerBound, upperBound}
}

// visitChildren visits the children that overlap r until visit returns false. Each
// receives only those limits of r that lie within its own bounds.
func (b *branch) visitChildren(r keyRange, visit func(*node, keyRange) bool) bool {
	first, last := 0, len(b.children)-1
	if len(r.start) > 0 {
		first = b.findChild(r.start)
	}
	if len(r.end) > 0 {
		last = b.findChild(r.end)
	}
	for i := first; i <= last; i++ {
		var childRange keyRange
		if i == first {
			childRange.start = r.start
		}
		if i == last {
			childRange.end = r.end
		}
		if !visit(b.children[i].node, childRange) {
			return false
		}
	}
	return true
}

// findLeafPosition returns the number of slots in slotIndexes whose key is below key,
// which must be within the leaf's bounds.
func (s *state) findLeafPosition(leaf *node, slotIndexes []uint8, key []byte) int {
	hint := getLeafHint(key, int(leaf.prefixLength))
	low, high := 0, len(slotIndexes)
	for low < high {
		middle := (low + high) / 2
		slot := leaf.slots[slotIndexes[middle]]
		if slot.hint < hint || slot.hint == hint && bytes.Compare(s.getKey(slot.id), key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// findLeafSlots returns the indexes of the leaf's slots within r, in key order.
func (s *state) findLeafSlots(leaf *node, r keyRange) []uint8 {
	slotIndexes := leaf.order.Load().getSlotIndexes()
	if len(r.end) > 0 {
		slotIndexes = slotIndexes[:s.findLeafPosition(leaf, slotIndexes, r.end)]
	}
	if len(r.start) > 0 {
		slotIndexes = slotIndexes[s.findLeafPosition(leaf, slotIndexes, r.start):]
	}
	return slotIndexes
}
