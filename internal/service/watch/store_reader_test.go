package watch

import (
	"testing"

	"quorate/internal/platform/budget"
	"quorate/internal/state/mvcc"
	"quorate/internal/testutil"
)

func TestReaderRetainsCompactedHistoryWithinBudget(t *testing.T) {
	const budgetBytes, maxAllocatedBytes, putCount = 8 << 20, 24 << 20, 100
	store, value := mvcc.New(), make([]byte, 1<<20)
	reader := NewHub(nil, Options{Budget: budget.New(budgetBytes)}).OpenStoreReader(store)
	defer reader.Close()
	for range putCount {
		transaction := store.Begin()
		transaction.Put([]byte("key"), value, 0)
		revision := transaction.Commit()
		testutil.RequireNoError(t, store.Compact(revision))
		// No time passes, as if the writes were arbitrarily fast.
		reader.ReleaseHistory(0, revision)
		for store.ReclaimMemory() {
			continue
		}
		if allocatedBytes := store.GetSizes().AllocatedBytes; allocatedBytes > maxAllocatedBytes {
			t.Fatalf("the store has %d bytes at revision %d, expected at most %d", allocatedBytes, revision, maxAllocatedBytes)
		}
	}
}
