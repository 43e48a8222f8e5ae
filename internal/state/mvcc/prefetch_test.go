package mvcc

import (
	"testing"

	"quorate/internal/platform/cacheline"
)

func TestPrefetchedKeyMayBeRemovedBeforeItsWrite(t *testing.T) {
	store, key := New(), []byte("lock")
	transaction := store.Begin()
	transaction.Put(key, nil, 0)
	transaction.Commit()
	store.Begin().DeleteRange(key, nil, nil)
	store.AdvanceRevision(transaction.Commit() + 1)
	store.PrefetchWriteEntries(new(cacheline.Burst), []KeyHash{HashKey(key)})
	for hasMore := true; hasMore; {
		hasMore = store.ReclaimMemory()
	}
	store.SelectPrefetchedKey(0)
	store.Begin().Put(key, []byte("value"), 0)
	transaction.Commit()
	if kv, _, _ := store.GetLatest(key); string(kv.Value) != "value" {
		t.Fatalf("value is %q, expected %q", kv.Value, "value")
	}
}
