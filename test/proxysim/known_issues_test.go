package proxysim

import (
	"fmt"
	"testing"

	"quorate/internal/testutil"
)

// A seed can pass after any change of timing, so only the failure rate of thousands of seeds shows a fix.
// See journal/read-order.md.
func TestKnownIssueCallExceedsLatencyBoundUnderSeveralFaults(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	for _, seed := range []uint64{1734, 1819, 1985, 2410, 2515, 2536, 2954, 4100451, 4100854} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

// The fetch of a put's response fails with its saturated rack proxy, and by then the session has dropped the outcome.
func TestKnownIssueSaturatedRackProxiesLoseLargeWriteResponse(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	runSeed(t, 1723)
}
