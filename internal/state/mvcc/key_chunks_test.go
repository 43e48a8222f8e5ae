package mvcc

import (
	"fmt"
	"sync"
	"testing"
)

func TestMassDeletionReleasesTheKeyTable(t *testing.T) {
	const keyCount, retainedKeyCount = 2 * minSearchedIDCount, 8
	store := New()
	putKeys := func(prefix string) {
		transaction := store.Begin()
		for index := range keyCount {
			key := fmt.Append(nil, prefix, index)
			if index%(keyCount/retainedKeyCount) == 0 {
				key = fmt.Append(nil, "retained/", prefix, index)
			}
			transaction.Put(key, key, 0)
		}
		transaction.Commit()
	}
	putKeys("a")
	current := store.getCommittedState()
	releasedID, chunkCount := store.FindKeyID([]byte("a5000")), current.keys.chunkCount
	transaction := store.Begin()
	transaction.DeleteRange([]byte("a"), []byte("b"), nil)
	transaction.Commit()
	transaction = store.Begin()
	transaction.Put([]byte("last"), nil, 0)
	checkError(t, "Compact", store.Compact(transaction.Commit()), nil)

	view, _ := store.OpenView(0)
	defer view.Close()
	var readers sync.WaitGroup
	defer readers.Wait()
	readers.Go(func() {
		for range keyCount {
			if stored, isFound := view.GetByID(releasedID); isFound {
				t.Errorf("the ID of a deleted key resolves to %q", stored.Key)
				return
			}
		}
	})
	maintainFully(store)
	readers.Wait()
	maintainFully(store)
	checkInvariants(t, current)
	if spareBytes := store.GetSpareBytes(); spareBytes > minSearchedIDCount*keyEntryBytes {
		t.Errorf("%d bytes are spare, expected less than the entries of %d keys", spareBytes, minSearchedIDCount)
	}
	putKeys("b")
	checkInvariants(t, current)
	checkEqual(t, "KeyCount", store.GetSizes().KeyCount, keyCount+retainedKeyCount+1)
	checkEqual(t, "the reuse of the chunks", current.keys.chunkCount <= chunkCount+1, true)
	checkEqual(t, "an entry of releasedKeyChunk", releasedKeyChunk[0].getHead(), 0)
}
