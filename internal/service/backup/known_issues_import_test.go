package backup

import (
	"testing"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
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

// An export gives each holder a guard, whose key is the lock's name.
func TestKnownIssueImportedGuardBlocksLockOfItsParent(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	source := newMachineWithLeases(t, 3)
	requireApplied(t, source, command.KindAcquire, &coordinationpb.AcquireRequest{Name: []byte("x/3"), Lease: 3})
	guard, _, _ := exportAndImport(t, source).GetStore().GetLatest([]byte("x/3"))
	if guard.IsContender([]byte("x/")) {
		t.Error("the guard of the lock x/3 on lease 3 was imported as a contender of the lock x")
	}
}
