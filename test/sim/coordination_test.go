package sim

import (
	"maps"
	"slices"
	"testing"
)

func TestSeedsWithCoordination(t *testing.T) {
	const runCount = 300
	counters := runSeeds(t, firstCoordinationSeed, runCount)
	if t.Failed() {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		t.Logf("%10d %s", counters[name], name)
	}
	for _, name := range []string{
		"Acquire OK", "Release OK", "Proclaim OK", "Transfer OK", "Break OK", "RaiseEpoch OK", "ListContenders OK",
		"Renew OK", "Acquire unknown", "Release unknown", "Transfer unknown", "Proclaim REASON_CONTENDER_LOST",
		"hold of CONTENDER_FORM_COORDINATION", "hold of CONTENDER_FORM_TRY_LOCK", "put of CONTENDER_STATE_BROKEN",
		"guard", "snapshot transfer", "read during a range delete",
	} {
		if counters[name] == 0 {
			t.Errorf("%d seeds produced no %s", runCount, name)
		}
	}
}
