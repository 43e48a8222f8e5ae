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
