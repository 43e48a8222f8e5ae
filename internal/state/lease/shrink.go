package lease

const (
	// Shrink reads all slots and inserts each lease again, so it waits until few are in use.
	shrinkDivisor          = 8
	minShrunkFreeSlotCount = 1 << 16
)

// NeedsShrink reports whether the slots of ended leases are worth a call of Shrink.
func (t *Table) NeedsShrink() bool {
	return t.freeSlots.length >= minShrunkFreeSlotCount && t.GetCount() <= int(t.slots.length)/shrinkDivisor
}

// Shrink moves all leases to new slots, and releases the former ones. It affects only the memory layout, and
// invalidates each *Lease.
func (t *Table) Shrink() {
	former := *t
	*t = Table{freeKeySets: former.freeKeySets, snapshotCount: former.snapshotCount, getKey: former.getKey}
	t.keySets = former.keySets
	t.unrenewable = former.unrenewable
	t.initializeIndexes()
	for formerIndex := range former.slots.length {
		lease := former.slots.getElement(formerIndex)
		if lease.ID == 0 {
			continue
		}
		t.queuePositions.appendElement(0)
		slotIndex := t.slots.appendElement(*lease)
		t.slotIndexes.Insert(uint64(lease.ID), slotIndex)
		t.enqueueSlot(slotIndex, former.findQueueIndex(formerIndex))
		if lease.HasFlag(flagHasOwner) {
			t.storeOwner(slotIndex, *former.owners.getElement(formerIndex))
		}
		if lease.HasFlag(flagHasLockState) {
			t.growLockStates()
			*t.lockStates.getWritableElement(slotIndex) = *former.lockStates.getElement(formerIndex)
		}
	}
	t.hash = former.hash
}
