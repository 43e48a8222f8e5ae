package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/state/mvcc"
)

// buildSparseTable returns a table in which most leases have ended, and the others have each kind of state.
func buildSparseTable() *Table {
	const leaseCount, retainedStride = 2 * minShrunkFreeSlotCount, 101
	table := NewTable(func(id mvcc.KeyID) []byte { return fmt.Appendf(nil, "%09d", id) })
	for id := int64(1); id <= leaseCount; id++ {
		table.Grant(id, 1+id%50, time.Duration(id%7))
	}
	for id := int64(1); id <= leaseCount; id++ {
		target := table.Find(id)
		switch {
		case id%retainedStride != 0:
			table.Remove(target)
		case id%4 == 0:
			table.MarkLarge(target)
		case id%4 == 1:
			table.SetLockState(target, LockState{Epoch: uint64(id)})
		case id%4 == 2:
			table.Renew(target, time.Minute)
			table.SetOwner(target, Owner(id))
		default:
			var keyIDs []mvcc.KeyID
			for index := range id % 20 {
				keyIDs = append(keyIDs, mvcc.KeyID(id+index))
			}
			table.SetKeys(target, keyIDs, 9*int64(len(keyIDs)))
		}
	}
	return table
}

// removeAllLeases describes each lease in the order of expiry.
func removeAllLeases(table *Table) (descriptions []string) {
	for table.GetCount() > 0 {
		target := table.FindExpired(time.Hour, true)
		keyIDs := table.AppendKeys(nil, target)
		descriptions = append(descriptions, fmt.Sprint(*target, table.GetLockState(target), table.GetOwner(target), keyIDs,
			table.GetHash()))
		table.Remove(target)
	}
	return descriptions
}

func TestShrinkKeepsEveryLease(t *testing.T) {
	shrunk := buildSparseTable()
	if !shrunk.NeedsShrink() {
		t.Fatal("NeedsShrink is false, expected true")
	}
	if shrunk.Shrink(); shrunk.GetSpareBytes() != 0 || shrunk.NeedsShrink() {
		t.Errorf("%d bytes are spare, expected 0", shrunk.GetSpareBytes())
	}
	if !slices.Equal(removeAllLeases(shrunk), removeAllLeases(buildSparseTable())) {
		t.Error("the leases differ from those of a table that has not shrunk")
	}
}
