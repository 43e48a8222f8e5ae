package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

// The content of the concurrent test is a function of the revision, so readers check every answer
// without synchronizing with the writer. Revision r creates window key r, deletes window key
// r-windowLength, and writes the counter twice. The static keys are imported first.
const (
	windowLength   = 3000
	staticKeyCount = 200
)

var counterKey = []byte("counter")

// getWindowKey scatters consecutive revisions over the tree.
func getWindowKey(revision int64) []byte {
	return fmt.Appendf(nil, "window/%03d/%d", revision*389%1000, revision)
}

func getStaticKey(index int) []byte { return fmt.Appendf(nil, "static/%d", index) }

func writeWindowRevision(store *Store) {
	transaction := store.Begin()
	revision := transaction.GetRevision() + 1
	transaction.Put(counterKey, []byte("intermediate"), 0)
	transaction.Put(getWindowKey(revision), getWindowKey(revision), 0)
	transaction.DeleteRange(getWindowKey(revision-windowLength), nil, nil)
	transaction.Put(counterKey, strconv.AppendInt(nil, revision, 10), 0)
	transaction.Commit()
}

func isInWindow(keyRevision, revision int64) bool {
	return keyRevision >= 2 && keyRevision <= revision && keyRevision > revision-windowLength
}

func checkLatestKeys(store *Store, random *rand.Rand) error {
	for range 100 {
		kv, _, revision := store.GetLatest(counterKey)
		if string(kv.Value) != strconv.FormatInt(revision, 10) {
			return fmt.Errorf("counter is %q at revision %d", kv.Value, revision)
		}
		keyRevision := revision + random.Int64N(4) - windowLength*random.Int64N(2)
		if _, found, revision := store.GetLatest(getWindowKey(keyRevision)); found != isInWindow(keyRevision, revision) {
			return fmt.Errorf("found is %t for window key %d at revision %d", found, keyRevision, revision)
		}
		key := getStaticKey(random.IntN(staticKeyCount))
		if kv, _, _ := store.GetLatest(key); !bytes.Equal(kv.Value, key) {
			return fmt.Errorf("value of %q is %q", key, kv.Value)
		}
	}
	return nil
}

func checkWindowView(store *Store, random *rand.Rand) (err error) {
	view, err := store.OpenView(max(2, store.GetRevision()-random.Int64N(2)*random.Int64N(400)))
	if err != nil {
		return err
	}
	defer view.Close()
	revision := view.GetRevision()
	expectedCount, start, end := min(revision-1, windowLength), []byte("window/"), []byte("window0")
	middle := getWindowKey(random.Int64N(1000))
	if count := view.Count(start, middle) + view.Count(middle, end); count != expectedCount {
		return fmt.Errorf("count is %d at revision %d, expected %d", count, revision, expectedCount)
	}
	var previousKey []byte
	view.Scan(start, end, func(kv KeyValue) bool {
		if !isInWindow(kv.ModRevision, revision) || !bytes.Equal(kv.Key, kv.Value) || bytes.Compare(previousKey, kv.Key) >= 0 {
			err = fmt.Errorf("scan at revision %d returned %q after %q", revision, kv.Key, previousKey)
		}
		previousKey = kv.Key
		expectedCount--
		return err == nil
	})
	if kv, _ := view.Get(counterKey); err == nil && (expectedCount != 0 || kv.ModRevision != revision) {
		return fmt.Errorf("view at revision %d lacks %d keys, and its counter has revision %d", revision, expectedCount, kv.ModRevision)
	}
	return err
}

func checkWindowHistory(store *Store, _ *rand.Rand) (err error) {
	expectedRevision, isComplete := max(2, store.GetCompactRevision()), true
	readError := store.ReadHistory(expectedRevision, math.MaxInt64, nil, func(e *Event) bool {
		if e.ModRevision != expectedRevision || e.IsDelete && !bytes.Equal(e.Previous.Value, e.Key) {
			err = fmt.Errorf("event is %+v, expected revision %d", e, expectedRevision)
		}
		if isComplete = string(e.Previous.Value) == "intermediate"; isComplete {
			expectedRevision++
		}
		return err == nil
	})
	if err == nil && !isComplete {
		return fmt.Errorf("history ends inside revision %d", expectedRevision)
	}
	return errors.Join(err, readError)
}

func TestReadersSeeCommittedRevisionsDuringWritesAndReclamation(t *testing.T) {
	store := newStore(smallLimits)
	for i := range staticKeyCount {
		store.Import(KeyValue{Key: getStaticKey(i), Value: getStaticKey(i), CreateRevision: 1, ModRevision: 1, Version: 1})
	}
	writeWindowRevision(store)

	var isDone atomic.Bool
	var group sync.WaitGroup
	checks := []func(*Store, *rand.Rand) error{checkLatestKeys, checkWindowView, checkWindowHistory}
	successCounts := make([]atomic.Int64, len(checks))
	for i, check := range checks {
		group.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(i), 0)); !isDone.Load(); runtime.Gosched() {
				if err := check(store, random); err == nil {
					successCounts[i].Add(1)
				} else if !errors.Is(err, ErrCompacted) {
					t.Error(err)
					return
				}
			}
		})
	}
	hasEnoughChecks := func() bool {
		return min(successCounts[0].Load(), successCounts[1].Load(), successCounts[2].Load()) >= 50
	}
	for revision := int64(3); !t.Failed() && (revision < 40_000 || !hasEnoughChecks()); revision++ {
		writeWindowRevision(store)
		if revision%100 == 0 && revision > 500 {
			checkError(t, "Compact", store.Compact(revision-500), nil)
		}
		store.ReclaimMemory()
		if revision%15_000 == 0 {
			checkError(t, "Restore", store.Restore(store.Capture().BuildImage(), nil), nil)
		} else if revision%5000 == 0 {
			capture := store.Capture()
			group.Go(func() {
				if err := New().Restore(capture.BuildImage(), nil); err != nil {
					t.Errorf("Restore of the capture at revision %d: %v", revision, err)
				}
			})
		}
	}
	isDone.Store(true)
	group.Wait()
	checkInvariants(t, store.state.Load())
}
