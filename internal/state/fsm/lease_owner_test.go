package fsm

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/wire/bindingpb"
)

// newOwnerMachine has lease 1 from before auth, and lease 2 of alice. She shares no key with "stranger", and those from
// "am" to "b" with "partner".
func newOwnerMachine(t *testing.T, version Version) *testMachine {
	m := newTestMachine(t)
	m.RaiseVersion(version)
	m.grantLeaseAs("alice", 1)
	m.enableAuth()
	for name, key := range map[string]string{"stranger": "b", "partner": "am"} {
		permission := auth.Permission{Type: authpb.Permission_READWRITE, Key: []byte(key), End: []byte("c")}
		m.changeAuth(auth.Change{Operation: auth.AddUser, User: name}, auth.Change{Operation: auth.AddRole, Role: name},
			auth.Change{Operation: auth.GrantRole, User: name, Role: name},
			auth.Change{Operation: auth.GrantPermission, Role: name, Permission: permission})
	}
	m.grantLeaseAs("alice", 2)
	return m
}

// grantLeaseAs leaves userName as the caller.
func (m *testMachine) grantLeaseAs(userName string, leaseID int64) {
	m.caller = auth.Identity{Name: userName}
	m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 60})
}

func listAttachments(name string, leaseID int64) []proto.Message {
	return []proto.Message{
		buildPut(name, leaseID), buildTxn(buildPut(name, leaseID)), buildAcquire(name, leaseID),
		buildAcquireAll(leaseID, name, name+"2"), buildAcquireAny(leaseID, name, name+"2"),
		&coordinationpb.ClaimRequest{Name: []byte(name), Lease: leaseID},
	}
}

func TestUnrelatedUserCannotUseLeaseWithoutKeys(t *testing.T) {
	original := newOwnerMachine(t, VersionTenures)
	// A key that has come and gone changes nothing.
	original.applyRequest(buildPut("a", 2))
	original.applyRequest(buildDelete("a", "b"))
	for _, m := range []*testMachine{original, original.restoreCopy()} {
		m.grantLeaseAs("stranger", 3)
		requests := append(listAttachments("b", 2), &pb.LeaseRevokeRequest{ID: 2},
			&coordinationpb.RaiseEpochRequest{Lease: 2, Epoch: 9}, &bindingpb.UpdateBindingRequest{Lease: 2, Binding: 1},
			buildTransfer(m.acquireLock("bb", 3), 2))
		// A renewal is harmless, and must not grant more through the cache of the check.
		m.renewLease(2)
		for _, request := range requests {
			m.requireRefusal(request, rpctypes.ErrGRPCPermissionDenied)
		}
	}
}

func TestOtherUserAttachesOnlyKeysThatOwnerMayWrite(t *testing.T) {
	m := newOwnerMachine(t, VersionTenures)
	m.grantLeaseAs("partner", 3)
	requests := append(listAttachments("b", 2), buildTransfer(m.acquireLock("bb", 3), 2), buildAcquireAny(2, "an", "bb"))
	for _, request := range requests {
		m.requireRefusal(request, rpctypes.ErrGRPCPermissionDenied)
	}
	m.applyRequest(buildTransfer(m.acquireLock("an", 3), 2))
	m.applyRequest(buildPut("ao", 2))
	m.caller = auth.Identity{Name: "alice"}
	requireEqual(t, "the TTL", m.renewLease(2).TtlSeconds, 60)
}

func TestLeasesStayUsableByOtherUsers(t *testing.T) {
	for name, prepareLease := range map[string]func(m *testMachine) (leaseID int64){
		"from before auth": func(*testMachine) int64 { return 1 },
		"granted by root": func(m *testMachine) int64 {
			m.grantLeaseAs(auth.RootName, 3)
			return 3
		},
		"of a deleted user": func(m *testMachine) int64 {
			m.changeAuth(auth.Change{Operation: auth.DeleteUser, User: "alice"})
			return 2
		},
		"in the slot of an owned lease": func(m *testMachine) int64 {
			m.applyRequest(&pb.LeaseRevokeRequest{ID: 2})
			m.grantLeaseAs("stranger", 2)
			return 2
		},
		"with a key that root has attached": func(m *testMachine) int64 {
			m.caller = auth.Identity{Name: auth.RootName}
			m.applyRequest(buildPut("b", 2))
			return 2
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newOwnerMachine(t, VersionTenures)
			leaseID := prepareLease(m)
			m.caller = auth.Identity{Name: "stranger"}
			m.applyRequest(buildPut("b", leaseID))
			m.applyRequest(&pb.LeaseRevokeRequest{ID: leaseID})
			requireEqual(t, "the hash after a snapshot", m.restoreCopy().GetHash(), m.GetHash())
		})
	}
}

func TestLeaseOfVersion5HasNoOwner(t *testing.T) {
	m := newOwnerMachine(t, VersionCoordination)
	m.Apply(BuildVersionCommand(VersionTenures), nil)
	m.caller = auth.Identity{Name: "stranger"}
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 2})
}

// The same users must be able to transfer a lock to that lease, and a lease's keys then decide who may revoke it.
func TestKnownIssueUserWithCommonKeyEndsLeaseWithoutKeys(t *testing.T) {
	testutil.ExpectFailure(t)
	m := newOwnerMachine(t, VersionTenures)
	var result Result
	request := marshalMessage(t, &pb.LeaseRevokeRequest{ID: 2})
	m.Apply(command.Append(nil, command.KindLeaseRevoke, auth.Identity{Name: "partner"}, request), &result)
	if result.Err == nil {
		t.Error("a user who shares only some keys with alice has revoked her lease")
	}
}
