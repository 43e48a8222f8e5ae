package proxysim

import (
	"testing"

	"quorate/internal/testutil"
)

func TestKnownIssueCallExceedsLatencyBoundUnderSeveralFaults(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	for _, seed := range []uint64{4100272, 4100411, 4101422} {
		runSeed(t, seed)
	}
}

func TestKnownIssueCallExceedsLatencyBoundUnderLossOrRestores(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	for _, seed := range []uint64{4101184, 4100832} {
		for cause, violation := range runSeed(t, seed).knownIssuesByCause {
			t.Errorf("seed %d, %s: %s, expected at most %v", seed, cause, violation, maxLatency)
		}
	}
}
