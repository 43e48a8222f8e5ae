package fsm

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func (m *testMachine) requireContenders(expected ...string) {
	m.t.Helper()
	request := &pb.RangeRequest{Key: []byte("n/"), RangeEnd: []byte("n0")}
	request.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, wire.KeySelectionField, protowire.VarintType), byte(wire.SelectContenders)))
	var actual []string
	for _, keyValue := range testutil.RequireResult(m.readRange(request, inlineWriteBudget))(m.t).Kvs {
		if actual = append(actual, string(keyValue.Key)); keyValue.Version < 1 || keyValue.Version > 4 {
			m.t.Errorf("the version of %v is not its number of puts", keyValue)
		}
	}
	if !slices.Equal(actual, expected) {
		m.t.Errorf("at cluster version %d the contenders are %q, expected %q", m.GetVersion(), actual, expected)
	}
}

func TestContenderIsDecidedAtCreationFromVersion4(t *testing.T) {
	for version, expected := range map[Version][]string{Version3: {"n/3", "n/4"}, Version4: {"n/1", "n/2", "n/4"}} {
		m := newTestMachine(t)
		m.RaiseVersion(version)
		for id := range int64(5) {
			m.applyRequest(&pb.LeaseGrantRequest{ID: id + 1, TTL: 10})
		}
		for key, leaseIDs := range map[string][]int64{"n/1": {1, 2, 2}, "n/2": {2, 0}, "n/3": {0, 3, 3}, "n/4": {4, 0, 1, 4}, "n/nested/1": {1, 2}, "n/5": {5, 1}} {
			for _, leaseID := range leaseIDs {
				m.applyRequest(buildPut(key, leaseID))
			}
		}
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("n/5")})
		m.applyRequest(buildPut("n/5", 1))
		m.requireContenders(expected...)
		m.restoreCopy().requireContenders(expected...)
	}
}

func TestContenderThatMovedBeforeVersion4IsRetained(t *testing.T) {
	const generatedID, generatedKey = 0x694d77aa9e38260f, "n/694d77aa9e38260f"
	for _, raiseVersion := range []func(*testMachine){
		func(m *testMachine) { m.Apply(BuildVersionCommand(Version4), nil) },
		func(m *testMachine) { m.PrepareNewCluster(100, make([]byte, 32)) },
	} {
		m := newTestMachine(t)
		m.RaiseVersion(Version3)
		for _, leaseID := range []int64{1, 2, generatedID} {
			m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 10})
		}
		moveKey := func(key string, firstLeaseID, secondLeaseID int64) {
			m.applyRequest(buildPut(key, firstLeaseID))
			m.applyRequest(buildPut(key, secondLeaseID))
		}
		moveKey(generatedKey, generatedID, 2)
		moveKey("n/7", 2, 2)
		moveKey("n/1111111111111111", 0, 0)
		m.applyRequest(&pb.LeaseRevokeRequest{ID: generatedID})
		m.requireContenders(generatedKey)
		testutil.RequireNoError(t, m.store.Compact(m.store.GetRevision()))

		moveKey("n/1", 1, 2)
		moveKey("n/2222222222222222", 2, 2)
		raiseVersion(m)
		m.requireContenders("n/1", generatedKey)
		m.restoreCopy().requireContenders("n/1", generatedKey)
		m.applyRequest(&pb.LeaseRevokeRequest{ID: 2})
		m.requireContenders()
	}
}

func TestMemberRemovalDeletesOnlyItsUnsharedWaiters(t *testing.T) {
	const removedID, otherID = 0xa1, 0xa2
	m := newNewestMachine(t)
	for index, memberID := range []uint64{removedID, removedID, otherID, 0, removedID} {
		leaseID := int64(index + 1)
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 10})
		put := &pb.PutRequest{Key: fmt.Append(nil, "n/", leaseID), Lease: leaseID}
		put.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.CreatorIDField, uint64(kv.NewCreatorID(memberID, 1))))
		m.applyRequest(put)
	}
	m.applyRequest(buildPut("n/5", 5))
	for _, replica := range []*testMachine{m.restoreCopy(), m} {
		replica.WithdrawWaiters(removedID)
		replica.requireContenders("n/1", "n/3", "n/4", "n/5")
		if keyCount := replica.leases.Find(2).GetKeyCount(); keyCount != 0 {
			t.Errorf("the lease of the deleted key has %d keys, expected 0", keyCount)
		}
	}
}

// Marking the key would block the lock for ever if its holder has gone.
func TestKnownIssueContenderThatLostItsLeaseBeforeFinalizeIsIgnored(t *testing.T) {
	testutil.ExpectFailure(t)
	m := newTestMachine(t)
	m.RaiseVersion(Version3)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 10})
	m.applyRequest(buildPut("n/1", 1))
	m.applyRequest(buildPut("n/1", 0))
	m.Apply(BuildVersionCommand(Version4), nil)
	m.requireContenders("n/1")
}
