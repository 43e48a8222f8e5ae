package mvcc

import "math/bits"

// recentSlots includes every slot of a leaf whose key was created since the oldest pending deletion began. Only those keys
// can exist in a deletion's remainder, so the writer's reads skip the hidden ones. It includes no removed slot.
// Only the writer accesses it.
type recentSlots struct {
	bitmap [(leafCapacity + 63) / 64]uint64
	// lastSequence is at least that of every creation in bitmap.
	lastSequence uint64
}

// markRecentSlot records that the event at sequence, or an earlier one, created the key of a slot.
func (s *state) markRecentSlot(leaf *node, slotIndex uint8, sequence uint64) {
	deletions := s.getPendingDeletions()
	if deletions == nil || sequence < deletions[0].firstSequence {
		return
	}
	if leaf.recent.lastSequence < deletions[0].firstSequence {
		leaf.recent = recentSlots{}
	}
	leaf.recent.bitmap[slotIndex/64] |= 1 << (slotIndex % 64)
	leaf.recent.lastSequence = max(leaf.recent.lastSequence, sequence)
}

// findReadableSlots is findLeafSlots, except that the writer's reads omit most hidden keys. It may use buffer.
func (r *reader) findReadableSlots(buffer []uint8, leaf *node, bounds keyRange, needsOrder bool) []uint8 {
	if !r.isWriter || r.minSequence == 0 {
		return r.state.findLeafSlots(leaf, bounds)
	}
	for wordIndex, word := range leaf.recent.bitmap {
		for ; word != 0; word &= word - 1 {
			buffer = append(buffer, uint8(wordIndex*64+bits.TrailingZeros64(word)))
		}
	}
	if len(bounds.start)+len(bounds.end) == 0 && (!needsOrder || len(buffer) <= 1) {
		return buffer
	}
	buffer = buffer[:0]
	for _, slotIndex := range r.state.findLeafSlots(leaf, bounds) {
		if leaf.recent.bitmap[slotIndex/64]&(1<<(slotIndex%64)) != 0 {
			buffer = append(buffer, slotIndex)
		}
	}
	return buffer
}
