package fleet

import (
	"testing"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/report"
)

func TestRecordsTotalTwoGigabytes(t *testing.T) {
	const sampleCount = 100_000
	totalBytes := 0
	for index := range sampleCount {
		size := getRecordSize(index)
		if size < 64 || size > 1024 {
			t.Fatalf("record %d has %d bytes", index, size)
		}
		totalBytes += size + len(fleetPrefix+"rec/") + codec.IndexDigits
	}
	if gigabytes := float64(totalBytes) / sampleCount * baseRecordCount / 1e9; gigabytes < 2 || gigabytes > 2.1 {
		t.Fatalf("records total %.2f GB, expected 2", gigabytes)
	}
}

func TestLeaseLossIsChargedToGeneratorOnlyIfItMissedTheTTL(t *testing.T) {
	const second, ttl = time.Second, 10 * time.Second
	cases := []struct {
		name                string
		lease               lease
		expectedIsUnrenewed bool
	}{
		{"sent on schedule", lease{renewals: []renewal{{3 * second, 3 * second, 3 * second}}}, false},
		{"sent late, within the TTL", lease{renewals: []renewal{{3 * second, 9 * second, 9 * second}}}, false},
		{"repeated after the TTL", lease{renewals: []renewal{{3 * second, 3 * second, 11 * second}}}, false},
		{"grant answered after the TTL", lease{nextRenewalTime: 13 * second}, false},
		{"sent after the TTL", lease{renewals: []renewal{{3 * second, 11 * second, 11 * second}}}, true},
		{"never sent", lease{nextRenewalTime: 3 * second}, true},
	}
	for _, testCase := range cases {
		testCase.lease.earliestExpiry = ttl
		if description, isUnrenewed := testCase.lease.explainLoss(ttl, 12*second); isUnrenewed != testCase.expectedIsUnrenewed {
			t.Errorf("%s: isUnrenewed is %v: %s", testCase.name, isUnrenewed, description)
		}
	}
}

func TestLockHistoryFindsConflictsInEitherOrder(t *testing.T) {
	acquisition := lockChange{revision: 15, previousRevision: 14}
	cases := []struct {
		name     string
		other    lockChange
		expected report.Violation
	}{
		{"watch delivers it", lockChange{revision: 15, previousRevision: 10}, ""},
		{"watch delivers its release", lockChange{revision: 20, previousRevision: 15, isDelete: true}, ""},
		{"watch skips it", lockChange{revision: 20, previousRevision: 10, isDelete: true}, report.WatchGap},
		{"another tenure contains it", lockChange{revision: 20, previousRevision: 10, isDelete: true, isClaimedByHolder: true}, report.LockExclusion},
		{"a delete shares its revision", lockChange{revision: 15, previousRevision: 10, isDelete: true}, report.RevisionOrder},
	}
	for _, testCase := range cases {
		for _, order := range [][2]lockChange{{acquisition, testCase.other}, {testCase.other, acquisition}} {
			history := lockHistory{changes: make([]lockChange, 0, 4)}
			history.addChange(order[0])
			if violation, _ := history.addChange(order[1]); violation != testCase.expected {
				t.Errorf("%s, order %v: violation is %q, expected %q", testCase.name, order, violation, testCase.expected)
			}
		}
	}
}

func TestLockHistoryAcceptsLateReportsAfterTrimming(t *testing.T) {
	history := lockHistory{changes: make([]lockChange, 0, 4)}
	for range 2 {
		for revision := int64(10); revision < 200; revision += 10 {
			if violation, _ := history.addChange(lockChange{revision: revision, previousRevision: revision - 10}); violation != "" {
				t.Fatalf("revision %d: violation is %q", revision, violation)
			}
		}
	}
	if cap(history.changes) != 4 {
		t.Fatalf("capacity grew to %d", cap(history.changes))
	}
}
