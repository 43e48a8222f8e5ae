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
