package lease

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// largeQueueIndex follows the queue of every TTL, so the leases in it come last for FindExpired with prefersShortTTL.
const largeQueueIndex = 63

// IsLarge reports whether MarkLarge was called for lease. Unlike its key count, that is the same on all replicas.
func (t *Table) IsLarge(lease *Lease) bool {
	slotIndex, _ := t.slotIndexes.Find(uint64(lease.ID))
	return t.findQueueIndex(slotIndex) == largeQueueIndex
}

func (t *Table) findQueueIndex(slotIndex uint32) int {
	entries := &t.queues[largeQueueIndex].entries
	if position := *t.queuePositions.getElement(slotIndex); position < entries.length && entries.getElement(position).slotIndex == slotIndex {
		return largeQueueIndex
	}
	return t.slots.getElement(slotIndex).getQueueIndex()
}

// MarkLarge moves lease to the queue of the large leases, for the rest of its lifetime.
func (t *Table) MarkLarge(lease *Lease) {
	slotIndex, _ := t.slotIndexes.Find(uint64(lease.ID))
	t.dequeueSlot(slotIndex)
	t.enqueueSlot(slotIndex, largeQueueIndex)
}

// ListLargeIDs returns the IDs of the large leases, in no particular order.
func (t *Table) ListLargeIDs() []int64 {
	entries := &t.queues[largeQueueIndex].entries
	ids := make([]int64, entries.length)
	for position := range entries.length {
		ids[position] = entries.getElement(position).id
	}
	return ids
}

// EncodeLargeIDs sorts ids, and returns them as little-endian 64-bit integers.
func EncodeLargeIDs(ids []int64) (data []byte) {
	slices.Sort(ids)
	for _, id := range ids {
		data = binary.LittleEndian.AppendUint64(data, uint64(id))
	}
	return data
}

// RestoreLargeIDs marks the leases in the result of EncodeLargeIDs.
func (t *Table) RestoreLargeIDs(data []byte) error {
	const idBytes = 8
	for encoded := range slices.Chunk(data, idBytes) {
		var lease *Lease
		if len(encoded) == idBytes {
			lease = t.Find(int64(binary.LittleEndian.Uint64(encoded)))
		}
		if lease == nil {
			return fmt.Errorf("decode large leases: %x is not the ID of a lease", encoded)
		}
		t.MarkLarge(lease)
	}
	return nil
}
