package replica

import (
	"testing"
	"time"
)

func TestSnapshotWaitsForTheCompactionOfAHistoryAboveTheMemory(t *testing.T) {
	config := &Config{HistoryBytes: 64 << 20, MaxStateBytes: 512 << 20}
	var excess historyExcess
	for index, step := range []struct {
		historyMiB int64
		now        time.Duration
		isDelayed  bool
	}{
		{500, time.Second, false},
		{2500, time.Second, true},
		{500, 2 * time.Second, true},
		{100, 3 * time.Second, false},
		{2500, time.Minute, true},
		{2500, time.Minute + maxExcessDelay, false},
		{2500, time.Hour, false},
	} {
		if actual := excess.delaysSnapshot(config, step.historyMiB<<20, step.now); actual != step.isDelayed {
			t.Errorf("the delay in step %d is %v, expected %v", index, actual, step.isDelayed)
		}
	}
}
