package sim

import (
	"maps"
	"slices"
	"testing"

	"quorate/test/lockcheck"
)

func TestSeedsWithPrimitives(t *testing.T) {
	const runCount = 150
	counters := runSeeds(t, firstPrimitiveSeed, runCount)
	if t.Failed() {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		t.Logf("%10d %s", counters[name], name)
	}
	for _, name := range slices.Concat(lockcheck.PrimitiveCases, lockcheck.RarePrimitiveCases, []string{
		"AcquireAll unknown", "AcquireAny unknown", "Submit unknown", "Claim unknown", "Arrive unknown",
		"Complete REASON_CONTENDER_LOST", "Arrive REASON_GENERATION_AHEAD", "Transfer OK",
		"hold of CONTENDER_FORM_TRY_LOCK", "snapshot transfer", "read during a range delete",
	}) {
		if counters[name] == 0 {
			t.Errorf("%d seeds produced no %s", runCount, name)
		}
	}
}
