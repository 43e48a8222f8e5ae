package mvcc

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

func getNumberedKey(index int) []byte { return fmt.Appendf(nil, "key/%05d", index) }

// Many puts land ahead of the cursor, and the history is compacted past the deletion.
func TestPutsDuringPendingDeletionMatchModel(t *testing.T) {
	const keyCount = 6000
	for _, isCompacted := range []bool{false, true} {
		random := rand.New(rand.NewPCG(1, 2))
		h := newHarness(t, smallLimits)
		transaction := h.store.Begin()
		for index := 0; index < 2*keyCount; index += 2 {
			h.putKey(transaction, getNumberedKey(index), []byte("old"), 0)
		}
		h.commitTransaction(transaction)
		transaction = h.store.Begin()
		h.deleteRangeLazily(transaction, getNumberedKey(100), getNumberedKey(2*keyCount-100))
		h.commitTransaction(transaction)
		checkEqual(t, "unvisited key count", len(h.unvisited), keyCount-100)
		for step := 0; h.store.HasPendingDeletion(); step++ {
			transaction = h.store.Begin()
			h.putKey(transaction, getNumberedKey(random.IntN(2*keyCount)), []byte("new"), 0)
			start := random.IntN(2 * keyCount)
			h.deleteRange(transaction, getNumberedKey(start), getNumberedKey(start+2))
			h.commitTransaction(transaction)
			if step%20 == 0 {
				h.store.ReclaimMemory()
			}
			if step%100 == 99 && isCompacted {
				h.compactHistory(h.model.revision - 10)
			}
			if step%100 == 0 {
				h.checkContent()
			}
		}
		h.checkContent()
	}
}

func TestHistoryFilterSkipsOnlyLargeDeletion(t *testing.T) {
	store := newStore(smallLimits)
	transaction := store.Begin()
	for index := range 10 {
		transaction.Put(getNumberedKey(index), nil, 0)
	}
	transaction.Commit()
	transaction = store.Begin()
	transaction.Put([]byte("a"), nil, 0)
	transaction.DeleteRangeLazily([]byte("key/"), noUpperBound, nil)
	transaction.Put([]byte("z"), nil, 0)
	revision := transaction.Commit()
	var trace string
	checkError(t, "ReadHistory", store.ReadHistory(revision, revision, func(key, end []byte) bool {
		trace += fmt.Sprintf("[%q %q]", key, end)
		return false
	}, func(e *Event) bool {
		trace += string(e.Key)
		return true
	}), nil)
	checkEqual(t, "trace", trace, `a["key/" "\x00"]z`)
}

// Revision 3n+2 creates all keys, 3n+3 deletes them lazily, and 3n+4 creates the last one again.
const cycleKeyCount = 700

func checkCycleRevision(store *Store) error {
	getExpectedCount := func(revision int64) int64 { return [...]int64{0, 1, cycleKeyCount}[revision%3] }
	if _, found, revision := store.GetLatest(getNumberedKey(cycleKeyCount - 2)); found != (revision%3 == 2) {
		return fmt.Errorf("found is %t at revision %d", found, revision)
	}
	view, err := store.OpenView(max(2, store.GetRevision()-rand.Int64N(3)))
	if err != nil {
		return err
	}
	defer view.Close()
	revision := view.GetRevision()
	var scannedCount, eventCount int64
	view.Scan(nil, noUpperBound, func(KeyValue) bool { scannedCount++; return true })
	if count, expected := view.Count(nil, noUpperBound), getExpectedCount(revision); count != expected || scannedCount != expected {
		return fmt.Errorf("count is %d and scannedCount %d at revision %d, expected %d", count, scannedCount, revision, expected)
	}
	err = store.ReadHistory(revision, revision, nil, func(e *Event) bool {
		if e.ModRevision == revision && e.IsDelete == (revision%3 == 0) {
			eventCount++
		}
		return true
	})
	if expected := [...]int64{cycleKeyCount, 1, cycleKeyCount}[revision%3]; err == nil && eventCount != expected {
		return fmt.Errorf("revision %d has %d events, expected %d", revision, eventCount, expected)
	}
	return err
}

func TestReadersSeeLazyDeletionAtomically(t *testing.T) {
	store := newStore(smallLimits)
	writeKeys := func(firstIndex int) {
		transaction := store.Begin()
		for index := firstIndex; index < cycleKeyCount; index++ {
			transaction.Put(getNumberedKey(index), nil, 0)
		}
		transaction.Commit()
	}
	writeKeys(0)
	var isDone atomic.Bool
	var checkCount atomic.Int64
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			for !isDone.Load() {
				if err := checkCycleRevision(store); err != nil && !errors.Is(err, ErrCompacted) {
					t.Error(err)
					return
				}
				checkCount.Add(1)
			}
		})
	}
	for cycle := 0; !t.Failed() && (cycle < 60 || checkCount.Load() < 300); cycle++ {
		transaction := store.Begin()
		transaction.DeleteRangeLazily(nil, noUpperBound, nil)
		transaction.Commit()
		writeKeys(cycleKeyCount - 1)
		checkError(t, "Compact", store.Compact(store.GetRevision()-rand.Int64N(3)), nil)
		for remaining := []int{0, 5, math.MaxInt}[cycle%3]; remaining > 0 && store.HasPendingDeletion(); remaining-- {
			store.ReclaimMemory()
		}
		writeKeys(0)
	}
	isDone.Store(true)
	group.Wait()
	maintainFully(store)
	checkInvariants(t, store.state.Load())
}

// BenchmarkPutDuringDeletions recreates random keys of two million, while 64 overlapping deletions are pending.
func BenchmarkPutDuringDeletions(b *testing.B) {
	const keyCount, deletionCount = 2_000_000, 64
	getKey := func(index int) []byte { return fmt.Appendf(nil, "key/%07d", index) }
	random, transaction := rand.New(rand.NewPCG(1, 2)), New().Begin()
	for index := range keyCount {
		transaction.Put(getKey(index), nil, 0)
	}
	for range deletionCount - 1 {
		start := random.IntN(keyCount)
		transaction.DeleteRangeLazily(getKey(start), getKey(start+5000), nil)
	}
	transaction.DeleteRangeLazily(getKey(0), noUpperBound, nil)
	for b.Loop() {
		transaction.Put(getKey(random.IntN(keyCount)), nil, 0)
	}
}

// Keys that were created during earlier deletions leave their leaves, and their IDs are reused.
func TestWriterReadsMatchModelDuringRepeatedDeletions(t *testing.T) {
	const keyCount = 3000
	random, h := rand.New(rand.NewPCG(3, 4)), newHarness(t, smallLimits)
	for range 400 {
		transaction, start := h.store.Begin(), random.IntN(keyCount)
		h.deleteRangeLazily(transaction, getNumberedKey(start-keyCount/8), getNumberedKey(start+keyCount/8))
		for range 60 {
			h.putKey(transaction, getNumberedKey(random.IntN(keyCount)), nil, 0)
		}
		checkRange(t, transaction, h.model.keys, nil, noUpperBound, math.MaxInt)
		h.commitTransaction(transaction)
		h.compactHistory(h.model.revision)
		for range random.IntN(3) * random.IntN(100) {
			h.store.ReclaimMemory()
		}
	}
	maintainFully(h.store)
	h.checkContent()
}
