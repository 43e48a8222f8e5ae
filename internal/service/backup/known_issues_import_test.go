package backup

import (
	"testing"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
)

// The holder lock/a was created with lease a and moved to lease b. Only the compacted version tells it from data, and
// the operator's choice applies to all ambiguous keys.
func TestKnownIssueImportAsDataDropsMovedHolder(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	if !testutil.RequireResult(importKeyHistory(t, fsm.AmbiguousAsData, 5, 0xb))(t) {
		t.Error("the moved holder lock/a was imported as data, so its lock is free")
	}
}
