package reactor

import (
	"testing"
	"time"
)

func TestLowPriorityWritesFollowIterationTime(t *testing.T) {
	for _, test := range []struct {
		waitingCount, expectedCount int
		elapsed                     time.Duration
	}{
		{waitingCount: 8, elapsed: 0, expectedCount: minLowPriorityWrites},
		{waitingCount: 100, elapsed: 0, expectedCount: 25},
		{waitingCount: 100, elapsed: lowPrioritySpreadTime / 2, expectedCount: 50},
		{waitingCount: 100, elapsed: time.Hour, expectedCount: 100},
		{waitingCount: 100_000, elapsed: time.Hour, expectedCount: maxLowPriorityWrites},
	} {
		if dueCount := countDueWrites(test.waitingCount, test.elapsed); dueCount != test.expectedCount {
			t.Errorf("countDueWrites(%d, %v) = %d, expected %d", test.waitingCount, test.elapsed, dueCount, test.expectedCount)
		}
	}
}
