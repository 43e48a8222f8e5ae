package testutil

import (
	"os"
	"testing"
)

// KnownIssuesVariable names the environment variable that enables the tests of known issues.
const KnownIssuesVariable = "QUORATE_KNOWN_ISSUES"

// ExpectFailure marks a test named TestKnownIssue..., which asserts the correct behavior for a bug or a limit that the manual lists.
// It skips the test unless KnownIssuesVariable is set. `make test-known-issues` runs such tests and prints their results.
func ExpectFailure(t testing.TB) {
	t.Helper()
	if os.Getenv(KnownIssuesVariable) == "" {
		t.Skipf("expected to fail; set %s=1 to run it", KnownIssuesVariable)
	}
}
