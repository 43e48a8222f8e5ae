package fsm

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/wire/bindingpb"
)

func buildExit(leaseID int64) *bindingpb.UpdateBindingRequest {
	return &bindingpb.UpdateBindingRequest{Lease: leaseID, Binding: 7, HasExited: true}
}

func TestExitRevokesLeaseAndGrantsItsLock(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("a", 1)
	m.acquireLock("a", 2)
	m.applyRequest(&bindingpb.UpdateBindingRequest{Lease: 1, Binding: 7})
	m.restoreCopy().requireEvents(buildExit(1), "1:delete a/1 2:put a/2")
}

func TestExitSparesLaterLeaseWithSameID(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(&bindingpb.UpdateBindingRequest{Lease: 1, Binding: 7})
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 1})
	m.requireFailure(buildExit(1), coordinationpb.Failure_REASON_LEASE_ENDED)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: lockTestTTLSeconds})
	m.requireFailure(buildExit(1), coordinationpb.Failure_REASON_DEFINITION_MISMATCH)
	m.applyRequest(&bindingpb.UpdateBindingRequest{Lease: 1, Binding: 8})
	m.requireFailure(buildExit(1), coordinationpb.Failure_REASON_DEFINITION_MISMATCH)
}

func TestExitNeedsPermissionForKeysAttachedSinceBinding(t *testing.T) {
	m := newLockMachine(t)
	m.enableAuth()
	m.caller = auth.Identity{Name: "alice"}
	m.applyRequest(&bindingpb.UpdateBindingRequest{Lease: 1, Binding: 7})
	m.caller = auth.Identity{Name: auth.RootName}
	m.applyRequest(buildPut("z", 1))
	m.caller = auth.Identity{Name: "alice"}
	m.requireRefusal(buildExit(1), rpctypes.ErrGRPCPermissionDenied)
}
