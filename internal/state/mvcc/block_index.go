package mvcc

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/kv"
)

const (
	// blockLength consecutive events form a block.
	blockLength = 4096
	// sparseScansPerSort scans of a block take about as long as sorting it.
	sparseScansPerSort = 8
	// blockSearchCost is the number of keys that a binary search of a block inspects.
	blockSearchCost = 12
)

// blockIndex orders the events of a block by key. Readers build it, for the blocks that they have
// repeatedly scanned with few matches. A sorted block takes 2 bytes per event.
type blockIndex struct {
	mutex  sync.Mutex
	blocks map[uint64]*historyBlock
}

type historyBlock struct {
	sparseScanCount atomic.Int32
	// offsetsByKey is nil until the block is sorted.
	offsetsByKey atomic.Pointer[[blockLength]uint16]
}

// getBlock returns the block that starts at startSequence. It may drop the blocks below minSequence.
func (x *blockIndex) getBlock(startSequence, minSequence uint64) *historyBlock {
	const insertsPerTrim = 256
	x.mutex.Lock()
	defer x.mutex.Unlock()
	block := x.blocks[startSequence]
	if block != nil {
		return block
	}
	if x.blocks == nil {
		x.blocks = map[uint64]*historyBlock{}
	}
	if len(x.blocks)%insertsPerTrim == 0 {
		maps.DeleteFunc(x.blocks, func(sequence uint64, _ *historyBlock) bool { return sequence < minSequence })
	}
	block = &historyBlock{}
	x.blocks[startSequence] = block
	return block
}

// readBlock advances to the end of the current block, or to endSequence if that is lower.
func (r *HistoryReader) readBlock(endSequence uint64) {
	s, startSequence := r.state, r.sequence/blockLength*blockLength
	blockEnd := startSequence + blockLength
	hasUnwrittenEvents := s.getPendingDeletions().findOverlap(startSequence, blockEnd) != nil
	if startSequence < r.firstSequence || blockEnd > endSequence || hasUnwrittenEvents {
		r.scanEvents(min(blockEnd, endSequence))
		return
	}
	block := s.history.blocks.getBlock(startSequence, r.firstSequence)
	offsets := block.offsetsByKey.Load()
	if offsets == nil {
		eventCount := int(blockEnd - r.sequence)
		isSparse := r.scanEvents(blockEnd)*denseMatchDivisor < eventCount && !r.isStopped
		if isSparse && block.sparseScanCount.Add(1) == sparseScansPerSort {
			block.offsetsByKey.Store(s.sortBlock(startSequence))
			r.Cost += sparseScansPerSort * blockLength
		}
		return
	}
	index, _ := slices.BinarySearchFunc(offsets[:], r.key, func(offset uint16, key []byte) int {
		return bytes.Compare(s.getEventKey(startSequence+uint64(offset)), key)
	})
	r.Cost, r.matches = r.Cost+blockSearchCost, r.matches[:0]
	for _, offset := range offsets[index:] {
		sequence := startSequence + uint64(offset)
		if !kv.IsKeyInRange(s.getEventKey(sequence), r.key, r.end) {
			break
		}
		if sequence >= r.sequence {
			r.matches = append(r.matches, sequence)
		}
	}
	r.visitMatches(blockEnd)
}

func (s *state) sortBlock(startSequence uint64) *[blockLength]uint16 {
	offsets, keys := new([blockLength]uint16), make([][]byte, blockLength)
	for offset := range offsets {
		offsets[offset], keys[offset] = uint16(offset), s.getEventKey(startSequence+uint64(offset))
	}
	slices.SortFunc(offsets[:], func(left, right uint16) int { return bytes.Compare(keys[left], keys[right]) })
	return offsets
}
