package proxysim

import (
	"testing"

	"quorate/internal/testutil"
)

func TestKnownIssueCallExceedsLatencyBoundUnderSeveralFaults(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	for _, seed := range []uint64{4100451, 4100854} {
		runSeed(t, seed)
	}
}

// A proxy may wait 2 s before it accepts another cluster, which by then has been replaced again.
func TestKnownIssueCallExceedsLatencyBoundUnderRepeatedRestores(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	if lateCall := runSeed(t, 4101212).lateCallAcrossRestore; lateCall != "" {
		t.Errorf("%s, expected at most %v", lateCall, maxLatency)
	}
}
