package fsm

import (
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/coord"
)

// The error would otherwise tell whether an unreadable contender follows a position of the caller's choice.
func TestListingOfLeaseWithUnreadableContenderFailsOnEveryPage(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("a", 1)
	unreadable := m.acquireLock("z", 1)
	m.acquireLock("aa", 1)
	m.enableAuth()
	m.caller = auth.Identity{Name: "alice"}
	for token := unreadable.Token - 2; token <= unreadable.Token+2; token++ {
		for _, key := range []string{"a", "y", "zz"} {
			cursor := pageCursor{after: coord.Position{Token: token, Key: []byte(key)}}
			request := &coordinationpb.ListContendersRequest{Lease: 1, Limit: 1, PageToken: cursor.encodeToken()}
			_, err := m.readContenderPage(request)
			requireEqual(t, "the error of the listing", err, rpctypes.ErrGRPCPermissionDenied)
		}
	}
}

func TestListingOfLeaseIgnoresUnreadableData(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("a", 1)
	m.applyRequest(buildPut("w", 1))
	m.enableAuth()
	m.caller = auth.Identity{Name: "alice"}
	listing := m.listContenders(&coordinationpb.ListContendersRequest{Lease: 1})
	requireEqual(t, "the listing", formatContenders(listing), "a/1:granted")
}

func TestWaiterFromBeforeAuthIsGranted(t *testing.T) {
	for name, test := range map[string]struct {
		addWaiter func(*testMachine)
		grantName string
	}{
		"Acquire":    {func(m *testMachine) { m.acquireLock("a", 2) }, "a"},
		"AcquireAll": {func(m *testMachine) { m.acquireGroup(buildAcquireAll(2, "a", "ab")) }, "a"},
		"AcquireAny": {func(m *testMachine) { m.acquireAny(buildAcquireAny(2, "a", "aa")) }, "aa"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newLockMachine(t)
			m.RaiseVersion(VersionTenures)
			m.acquireLock("a", 1)
			m.acquireLock("aa", 1)
			test.addWaiter(m)
			m.enableAuth()
			m.caller = auth.Identity{Name: auth.RootName}
			m.applyRequest(buildDelete(test.grantName+"/1", ""))
			m.requireQueue(test.grantName, test.grantName+"/2:granted")
		})
	}
}
