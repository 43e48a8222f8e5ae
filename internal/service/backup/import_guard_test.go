package backup

import (
	"testing"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
)

// An export gives each holder a guard, whose key is the lock's name.
func TestImportedGuardIsNoContenderOfItsParent(t *testing.T) {
	t.Parallel()
	source := newMachineWithLeases(t, 4)
	requireApplied(t, source, command.KindAcquire, &coordinationpb.AcquireRequest{Name: []byte("x/3"), Lease: 3})
	// The value of this contender only has the form of a guard's.
	requireApplied(t, source, command.KindAcquire, &coordinationpb.AcquireRequest{Name: []byte("y"), Lease: 4, Value: []byte("y/4/4")})
	store := exportAndImport(t, source).GetStore()
	for key, isExpected := range map[string]bool{"x/3": false, "x/3/3": true, "y/4": true} {
		stored, _, _ := store.GetLatest([]byte(key))
		if stored.Version == 0 || stored.IsContender([]byte(key[:len(key)-1])) != isExpected {
			t.Errorf("%s was imported as %+v, expected to be a contender: %v", key, stored, isExpected)
		}
	}
}
