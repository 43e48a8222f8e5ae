package mvcc

import (
	"fmt"
	"testing"
	"time"
)

// A guard of a transaction is charged per event, so the time of a read must not depend on keys without one.
func TestReadOfCompletedDeletionPassesNoLaterKeys(t *testing.T) {
	const deletedCount, createdCount, readCount = 1100, 200_000, 500
	store := New()
	putKeys := func(prefix string, keyCount int) {
		for index := range keyCount {
			transaction := store.Begin()
			transaction.Put(fmt.Appendf(nil, "%s%06d", prefix, index), nil, 0)
			transaction.Commit()
		}
	}
	putKeys("jobs/old/", deletedCount)
	transaction := store.Begin()
	transaction.DeleteRangeLazily([]byte("jobs/"), []byte("jobs0"), nil)
	revision := transaction.Commit()
	maintainFully(store)
	startTime := time.Now()
	putKeys("jobs/new/", createdCount)
	creationTime := time.Since(startTime)

	// The fastest of several rounds excludes a pause of the machine.
	readTime := time.Hour
	for range 3 {
		startTime = time.Now()
		for range readCount {
			checkError(t, "ReadHistory", store.ReadHistory(revision, revision, nil, func(event *Event) bool {
				checkEqual(t, "first key", string(event.Key), "jobs/old/000000")
				return false
			}), nil)
		}
		readTime = min(readTime, time.Since(startTime))
	}
	if readTime > creationTime {
		t.Errorf("%d reads of one event took %v, expected less than the %v in which %d keys were created", readCount, readTime, creationTime, createdCount)
	}
}
