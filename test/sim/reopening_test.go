package sim

import "testing"

func TestSeedsWithSnapshotsThatDoNotFitInMemory(t *testing.T) {
	const runCount = 200
	if counters := runSeeds(t, firstReopeningSeed, runCount); !t.Failed() && counters["reopening after a snapshot"] == 0 {
		t.Errorf("%d seeds produced no reopening after a snapshot", runCount)
	}
}
