package sim

import (
	"testing"

	"quorate/internal/testutil"
)

// In the first seed a backlog drains through the smallest window. In the second, the appends of a leader that was a slow
// machine do not arrive. A seed can pass after any change of timing. See journal/spares.md.
func TestKnownIssueClusterWithSparesRecoversLate(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	runSeeds(t, 1000000000805, 1)
	runSeeds(t, 1000500000670, 1)
}
