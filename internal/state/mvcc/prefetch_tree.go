package mvcc

import "quorate/internal/platform/cacheline"

// PrefetchWritePaths loads the tree nodes that the creation or deletion of each key will access, and sets the path
// hints of the indexed keys. It follows a PrefetchWriteEntries whose hashes start with those of keys.
func (s *Store) PrefetchWritePaths(burst *cacheline.Burst, keys [][]byte) {
	if len(keys) == 0 {
		return
	}
	current := s.state.Load()
	var leaves [MaxPrefetchedWrites]*node
	var hints [MaxPrefetchedWrites]uint32
	current.prefetchLeaves(burst, keys, leaves[:len(keys)], hints[:len(keys)])
	for index, key := range current.prefetchedKeys[:len(keys)] {
		if key.entry != nil {
			current.pathHints[key.id%pathHintCount] = hints[index]
			continue
		}
		leaf := leaves[index]
		cacheline.PrefetchValue(leaf.order.Load())
		cacheline.PrefetchSlice(leaf.slots[:min(int(leaf.usedSlotCount)+1, leafCapacity)])
	}
}

// prefetchLeaves descends to the leaves of keys in lockstep, which all have the same depth. It stores them in nodes,
// and their paths, as findPath encodes them, in hints.
func (s *state) prefetchLeaves(burst *cacheline.Burst, keys [][]byte, nodes []*node, hints []uint32) {
	for index := range nodes {
		nodes[index] = s.root.Load()
	}
	// Each element has the selected child, and the next one, which bounds it.
	var selected [MaxPrefetchedWrites][]child
	for weight := uint32(1); !nodes[0].isLeaf(); weight *= branchCapacity {
		for index, key := range keys {
			b := nodes[index].branch.Load()
			childIndex := b.findChild(key)
			hints[index] += weight * uint32(childIndex)
			selected[index] = b.children[childIndex:min(childIndex+2, len(b.children))]
			cacheline.AddValue(burst, &selected[index][0])
			cacheline.AddValue(burst, &selected[index][len(selected[index])-1].node)
		}
		burst.Prefetch()
		for index, children := range selected[:len(keys)] {
			nodes[index] = children[0].node
			cacheline.AddValue(burst, nodes[index])
			cacheline.AddValue(burst, &nodes[index].usedSlotCount)
			burst.AddBytes(children[0].lowerBound, 1)
			burst.AddBytes(children[len(children)-1].lowerBound, 1)
		}
		burst.Prefetch()
	}
}
