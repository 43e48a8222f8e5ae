package workqueue

import "math"

// A claim copies its item into the worker's key. The table reserves that memory for each item without a claim, so
// that claims cannot take a replica past its quota. Sizes are not replicated: apply must not decide by them.

// itemSizeUnitBytes is the resolution of an item's size. It is small beside the memory of a worker.
const itemSizeUnitBytes = 256

// SetItemSize sets the length of the key and value of e, an item that is in no Table.
func (e *Entry) SetItemSize(byteCount int) {
	e.itemSizeUnits = uint16(min(byteCount/itemSizeUnitBytes, math.MaxUint16))
}

func (e *Entry) getItemBytes() int64 { return int64(e.itemSizeUnits) * itemSizeUnitBytes }

// GetReservedBytes returns the part of GetBytes that is not allocated yet. Any goroutine may call it.
func (t *Table) GetReservedBytes() int64 {
	return t.itemBytes[StateReady].Load() + t.itemBytes[StateExhausted].Load()
}

// GetClaimedBytes returns the size of the claimed items. Any goroutine may call it.
func (t *Table) GetClaimedBytes() int64 { return t.itemBytes[StateClaimed].Load() }

// GetDueGrantCount returns the number of waiting workers for which an item is ready. Any goroutine may call it.
func (t *Table) GetDueGrantCount() int64 { return t.dueGrantCount.Load() }

func (q *queue) getDueGrantCount() int64 {
	return min(q.sets[StateWaiting].count, q.sets[StateReady].count)
}

// GetItemBytes returns the size of all items of name, which must have an entry.
func (t *Table) GetItemBytes(name []byte) int64 {
	sets := &t.findQueue(name).sets
	return sets[StateClaimed].itemBytes + sets[StateReady].itemBytes + sets[StateExhausted].itemBytes
}

// RestoreItemSizes must follow Restore, and precede TakeSnapshot. getSize returns the argument of SetItemSize.
func (t *Table) RestoreItemSizes(getSize func(name []byte, item *Entry) int) {
	for owner := range t.queues.VisitValues {
		for _, state := range [...]State{StateClaimed, StateReady, StateExhausted} {
			if owner.sets[state].count == 0 {
				continue
			}
			var restored totals
			owner.sets[state].tree.Ascend(func(item *Entry) bool {
				item.SetItemSize(getSize(getBytes(owner.name), item))
				restored.itemBytes += item.getItemBytes()
				return true
			})
			t.addTotals(owner, state, restored, 1)
		}
	}
}
