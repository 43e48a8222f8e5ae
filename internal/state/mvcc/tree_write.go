package mvcc

import (
	"bytes"
	"slices"
)

// staleHints is the hintPrefixLength of slots whose hints must be computed again.
const staleHints = -1

// newLeaf returns a leaf of slots, which are in key order and whose hints skip prefixLength bytes.
func (s *state) newLeaf(slots []leafSlot, prefixLength int, keyCount int64, changeSequence uint64) *node {
	leaf := &node{slots: new([leafCapacity]leafSlot), prefixLength: uint32(prefixLength), usedSlotCount: uint8(len(slots))}
	order := &leafOrder{length: uint8(len(slots))}
	for i, slot := range slots {
		leaf.slots[i], order.slotIndexes[i] = slot, uint8(i)
	}
	leaf.order.Store(order)
	leaf.addKeyCount(keyCount, changeSequence)
	s.allocatedBytes.Add(leafBytes)
	return leaf
}

// buildLeaf is newLeaf for slots taken from other leaves. It counts the keys and may update the hints.
func (s *state) buildLeaf(slots []leafSlot, hintPrefixLength int, bounds keyRange, changeSequence uint64) child {
	var heads [leafCapacity]recordRef
	keyCount, hasEqualHints := int64(0), false
	for i, slot := range slots {
		hasEqualHints = hasEqualHints || i > 0 && slots[i-1].hint == slot.hint
		if heads[i] = s.getEntry(slot.id).getHead(); heads[i].isValue() {
			keyCount++
		}
	}
	// New hints cost a cache miss per key, so distinct ones are kept even if the prefix grew.
	prefixLength := getCommonPrefixLength(bounds.start, bounds.end)
	if hintPrefixLength == staleHints || hasEqualHints && prefixLength > hintPrefixLength {
		hintPrefixLength = prefixLength
		s.prefetchRecords(heads[:len(slots)])
		for i := range slots {
			slots[i].hint = getLeafHint(decodeKey(s.getRecord(heads[i])), prefixLength)
		}
	}
	leaf := s.newLeaf(slots, hintPrefixLength, keyCount, changeSequence)
	for i := 0; i < len(slots) && s.getPendingDeletions() != nil; i++ {
		s.markRecentSlot(leaf, uint8(i), s.getEntry(slots[i].id).getLastSequence())
	}
	return child{bounds.start, leaf}
}

// buildLeaves returns one leaf if slots fit, and otherwise two that are split at splitIndex.
func (s *state) buildLeaves(slots []leafSlot, splitIndex, hintPrefixLength int, bounds keyRange, changeSequence uint64) []child {
	if len(slots) <= maxRebuiltLeafSize {
		return []child{s.buildLeaf(slots, hintPrefixLength, bounds, changeSequence)}
	}
	separator := buildSeparator(s.getKey(slots[splitIndex-1].id), s.getKey(slots[splitIndex].id))
	return []child{
		s.buildLeaf(slots[:splitIndex], hintPrefixLength, keyRange{bounds.start, separator}, changeSequence),
		s.buildLeaf(slots[splitIndex:], hintPrefixLength, keyRange{separator, bounds.end}, changeSequence),
	}
}

// buildSeparator returns the shortest key in (low, high], as a copy that retains no slab.
func buildSeparator(low, high []byte) []byte {
	return bytes.Clone(high[:getCommonPrefixLength(low, high)+1])
}

// removeLeaf appends the slots of a leaf that is being replaced to slots, in key order.
func (s *state) removeLeaf(slots []leafSlot, leaf *node) []leafSlot {
	for _, slotIndex := range leaf.order.Load().getSlotIndexes() {
		slots = append(slots, leaf.slots[slotIndex])
	}
	s.allocatedBytes.Add(-leafBytes)
	return slots
}

func buildBranch(children []child, upperBound []byte) *branch {
	b := &branch{children: children, prefixLength: getCommonPrefixLength(children[0].lowerBound, upperBound)}
	for i := range children {
		b.hints[i] = getKeyHint(children[i].lowerBound, b.prefixLength)
	}
	return b
}

// buildParents distributes children evenly over the fewest new nodes that hold them.
func buildParents(children []child, upperBound []byte) []child {
	parents := make([]child, (len(children)+branchCapacity-1)/branchCapacity)
	for i := range parents {
		start, end := i*len(children)/len(parents), (i+1)*len(children)/len(parents)
		parent, parentBound := &node{}, upperBound
		if end < len(children) {
			parentBound = children[end].lowerBound
		}
		keyCount, changeSequence := int64(0), uint64(0)
		for _, c := range children[start:end] {
			keyCount += c.node.keyCount.Load()
			changeSequence = max(changeSequence, c.node.changeSequence.Load())
		}
		parent.addKeyCount(keyCount, changeSequence)
		// A shared array would keep the replaced children of a sibling alive.
		parent.branch.Store(buildBranch(slices.Clone(children[start:end]), parentBound))
		parents[i] = child{children[start].lowerBound, parent}
	}
	return parents
}

// setRoot makes nodes, which cover all keys, the content of the tree.
func (s *state) setRoot(nodes []child) {
	for len(nodes) > 1 {
		nodes = buildParents(nodes, nil)
	}
	s.root.Store(nodes[0].node)
}

// insertTreeKey adds an absent key, which the event at sequence created.
func (s *state) insertTreeKey(key []byte, id KeyID, sequence uint64) {
	if replacements := s.insertBelow(s.root.Load(), keyRange{}, key, id, sequence); replacements != nil {
		s.setRoot(replacements)
	}
}

// insertBelow returns the nodes that replace n, or nil if n stays.
func (s *state) insertBelow(n *node, bounds keyRange, key []byte, id KeyID, sequence uint64) []child {
	n.addKeyCount(1, sequence)
	if n.isLeaf() {
		return s.insertInLeaf(n, bounds, key, id)
	}
	b := n.branch.Load()
	index := b.findChild(key)
	replacements := s.insertBelow(b.children[index].node, b.getBounds(index, index, bounds.end), key, id, sequence)
	if replacements == nil {
		return nil
	}
	children := slices.Concat(b.children[:index], replacements, b.children[index+1:])
	if len(children) > branchCapacity {
		return buildParents(children, bounds.end)
	}
	n.branch.Store(buildBranch(children, bounds.end))
	return nil
}

func (s *state) insertInLeaf(leaf *node, bounds keyRange, key []byte, id KeyID) []child {
	old := leaf.order.Load()
	position := s.findLeafPosition(leaf, old.getSlotIndexes(), key)
	slot := leafSlot{id, getLeafHint(key, int(leaf.prefixLength))}
	if leaf.usedSlotCount < leafCapacity {
		order := &leafOrder{old.slotIndexes, old.length + 1}
		copy(order.slotIndexes[position+1:], old.slotIndexes[position:])
		order.slotIndexes[position], leaf.slots[leaf.usedSlotCount] = leaf.usedSlotCount, slot
		s.markRecentSlot(leaf, leaf.usedSlotCount, s.history.nextSequence)
		leaf.usedSlotCount++
		leaf.order.Store(order)
		return nil
	}
	var buffer [leafCapacity + 1]leafSlot
	slots := slices.Insert(s.removeLeaf(buffer[:0], leaf), position, slot)
	splitIndex := len(slots) / 2
	if position >= maxRebuiltLeafSize {
		// Ascending insertions never return to the left leaf, so it stays nearly full.
		splitIndex = maxRebuiltLeafSize
	}
	return s.buildLeaves(slots, splitIndex, int(leaf.prefixLength), bounds, leaf.changeSequence.Load())
}

// pathHintCount exceeds the number of keys, such as locks, that a typical workload keeps deleting and creating.
const pathHintCount = 1 << 15

// updateTreeCounts records that the event at sequence created (delta 1) or deleted (-1) an indexed key.
func (s *state) updateTreeCounts(id KeyID, key []byte, delta int64, sequence uint64) {
	path := s.findPath(make([]*node, 0, 8), key, &s.pathHints[id%pathHintCount])
	for _, n := range path {
		n.addKeyCount(delta, sequence)
	}
	if leaf := path[len(path)-1]; delta > 0 && s.getPendingDeletions() != nil {
		s.markRecentSlot(leaf, s.findLeafSlots(leaf, keyRange{start: key})[0], sequence)
	}
}

// findPath appends the nodes from the root to the leaf of key to the empty path. It first tries the child indexes
// that are the digits of *hint, which may have any value. If key is not within the bounds of that leaf, it searches and sets *hint.
func (s *state) findPath(path []*node, key []byte, hint *uint32) []*node {
	var start, end []byte
	n := s.root.Load()
	for digits := *hint; !n.isLeaf(); digits /= branchCapacity {
		b := n.branch.Load()
		index := min(int(digits%branchCapacity), len(b.children)-1)
		// getBounds would return both through memory.
		if start = b.children[index].lowerBound; index+1 < len(b.children) {
			end = b.children[index+1].lowerBound
		}
		path, n = append(path, n), b.children[index].node
	}
	if (keyRange{start, end}).containsKey(key) {
		return append(path, n)
	}
	path, n, *hint = path[:0], s.root.Load(), 0
	for weight := uint32(1); !n.isLeaf(); weight *= branchCapacity {
		b := n.branch.Load()
		index := b.findChild(key)
		path, n, *hint = append(path, n), b.children[index].node, *hint+weight*uint32(index)
	}
	return append(path, n)
}

// removeTreeKey removes an indexed key whose head is a tombstone, so no count changes.
func (s *state) removeTreeKey(key []byte, id KeyID) {
	root := s.root.Load()
	if s.removeBelow(root, nil, key, id) == 1 && !root.isLeaf() {
		s.setRoot(root.branch.Load().children)
	}
}

// removeBelow returns the number of slots or children that n has afterwards.
func (s *state) removeBelow(n *node, upperBound, key []byte, id KeyID) int {
	if n.isLeaf() {
		old := n.order.Load()
		position := slices.IndexFunc(old.getSlotIndexes(), func(slotIndex uint8) bool { return n.slots[slotIndex].id == id })
		n.recent.bitmap[old.slotIndexes[position]/64] &^= 1 << (old.slotIndexes[position] % 64)
		order := &leafOrder{old.slotIndexes, old.length - 1}
		copy(order.slotIndexes[position:], old.slotIndexes[position+1:])
		n.order.Store(order)
		return int(order.length)
	}
	b := n.branch.Load()
	index := b.findChild(key)
	if s.removeBelow(b.children[index].node, b.getBounds(index, index, upperBound).end, key, id) >= minNodeSize {
		return len(b.children)
	}
	first := min(index, len(b.children)-2)
	merged := s.mergeNodes(b.children[first].node, b.children[first+1].node, b.getBounds(first, first+1, upperBound))
	children := slices.Concat(b.children[:first], merged, b.children[first+2:])
	n.branch.Store(buildBranch(children, upperBound))
	return len(children)
}

// mergeNodes returns one or two nodes with the content of two adjacent ones.
func (s *state) mergeNodes(left, right *node, bounds keyRange) []child {
	if !left.isLeaf() {
		return buildParents(slices.Concat(left.branch.Load().children, right.branch.Load().children), bounds.end)
	}
	var buffer [2 * leafCapacity]leafSlot
	slots := s.removeLeaf(s.removeLeaf(buffer[:0], left), right)
	return s.buildLeaves(slots, len(slots)/2, staleHints, bounds, max(left.changeSequence.Load(), right.changeSequence.Load()))
}
