// Package reactortest starts pollers for tests.
package reactortest

import (
	"testing"

	"quorate/internal/testutil"
	"quorate/internal/transport/reactor"
)

// StartGroup returns a group of one poller that is closed when the test ends.
func StartGroup(t testing.TB) *reactor.Group {
	group, err := reactor.StartGroup(nil)
	testutil.RequireNoError(t, err)
	t.Cleanup(group.Close)
	return group
}
