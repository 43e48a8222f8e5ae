package fsm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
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
	for version, expected := range map[Version][]string{VersionQuotas: {"n/3", "n/4"}, VersionContenders: {"n/1", "n/2", "n/4"}} {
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

// newVersion3Machine has the leases 1 to 5.
func newVersion3Machine(t *testing.T) *testMachine {
	m := newTestMachine(t)
	m.RaiseVersion(VersionQuotas)
	for id := range int64(5) {
		m.applyRequest(&pb.LeaseGrantRequest{ID: id + 1, TTL: 10})
	}
	return m
}

func (m *testMachine) putWithLeases(key string, leaseIDs ...int64) {
	for _, leaseID := range leaseIDs {
		m.applyRequest(buildPut(key, leaseID))
	}
}

func (m *testMachine) createContender(leaseID int64, memberID uint64) {
	put := buildPut(fmt.Sprint("n/", leaseID), leaseID)
	put.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.CreatorIDField, uint64(kv.NewCreatorID(memberID, 1))))
	m.applyRequest(put)
}

func TestContenderThatMovedBeforeVersion4IsRetained(t *testing.T) {
	for _, raiseVersion := range []func(*testMachine){
		func(m *testMachine) { m.Apply(BuildVersionCommand(VersionContenders), nil) },
		func(m *testMachine) { m.PrepareNewCluster(100, make([]byte, 32)) },
	} {
		m := newVersion3Machine(t)
		dataKeys := []string{"n/4", "n/5", "n/694d77aa9e38260f", "n/1111111111111111"}
		m.putWithLeases("n/3", 3, 3)
		m.putWithLeases("n/4", 2, 2)
		m.putWithLeases("n/694d77aa9e38260f", 1, 2)
		m.putWithLeases("n/5", 5)
		testutil.RequireNoError(t, m.store.Compact(m.store.GetRevision()))
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("n/5")})
		m.putWithLeases("n/5", 2, 2)
		m.putWithLeases("n/1111111111111111", 2, 2)
		m.putWithLeases("n/1", 1, 2)
		m.putWithLeases("n/3", 2)
		m.applyRequest(&pb.LeaseRevokeRequest{ID: 1})

		revision := m.store.GetRevision()
		for _, replica := range []*testMachine{m.restoreCopy(), m} {
			raiseVersion(replica)
			testutil.RequireNoError(t, replica.store.Compact(replica.store.GetRevision()))
			replica.requireContenders("n/1", "n/3")
			replica.restoreCopy().requireContenders("n/1", "n/3")
			for _, key := range dataKeys {
				if keyValue, _, _ := replica.store.GetLatest([]byte(key)); keyValue.ModRevision > revision {
					t.Errorf("the data key %s was written again", key)
				}
			}
			replica.applyRequest(&pb.LeaseRevokeRequest{ID: 2})
			replica.requireContenders()
		}
	}
}

func TestCompactionBetweenPassesKeepsMovedContenderInResponse(t *testing.T) {
	m := newVersion3Machine(t)
	m.putWithLeases("n/1", 1, 2)
	request := m.decodeRange(&pb.RangeRequest{Key: []byte("n/"), RangeEnd: []byte("n0")})
	request.Selection = wire.SelectContenders
	evaluate := func(q *Query, budget Budget) ([]byte, error) {
		return q.ReadRange(&QueryOptions{Budget: budget}, request)
	}
	query, streamedBytes := m.NewQuery(), 0
	measuredBytes := testutil.RequireResult(query.MeasureResponse(evaluate, UnlimitedBudget, 100))(t)
	testutil.RequireNoError(t, m.store.Compact(m.store.GetRevision()))
	testutil.RequireNoError(t, query.StreamResponse(evaluate, UnlimitedBudget, func(part []byte) error {
		streamedBytes += len(part)
		return nil
	}))
	if streamedBytes != measuredBytes {
		t.Errorf("the response has %d bytes, expected the measured %d", streamedBytes, measuredBytes)
	}
}

func TestFailedCreationRewritesOnlyKeyOfLockService(t *testing.T) {
	for version, expectedWriteCount := range map[Version]int64{VersionQuotas: 0, VersionContenders: 1} {
		m := newVersion3Machine(t)
		m.RaiseVersion(version)
		m.createContender(1, 0xa1)
		m.putWithLeases("n/2", 2)
		m.createContender(3, 0xa1)
		expectedRevision := m.store.GetRevision() + expectedWriteCount
		for key, leaseID := range map[string]int64{"n/1": 1, "n/2": 2, "n/3": 4} {
			txn := buildTxn(buildPut(key, leaseID))
			txn.Compare = []*pb.Compare{{Key: []byte(key), Target: pb.Compare_CREATE}}
			txn.Failure = buildTxn(&pb.RangeRequest{Key: []byte(key)}).Success
			m.applyRequest(txn)
			m.applyRequest(txn)
		}
		if revision := m.store.GetRevision(); revision != expectedRevision {
			t.Errorf("at cluster version %d the revision is %d, expected %d", version, revision, expectedRevision)
		}
	}
}

// buildStockAcquisition returns the transaction with which etcd's concurrency package takes the key n/1.
func buildStockAcquisition() *pb.TxnRequest {
	txn := buildTxn(buildPut("n/1", 1))
	txn.Compare = []*pb.Compare{{Key: []byte("n/1"), Target: pb.Compare_CREATE}}
	txn.Failure = buildTxn(&pb.RangeRequest{Key: []byte("n/1")}).Success
	return txn
}

func TestStockClientOwnsContenderDespitePlainPut(t *testing.T) {
	for name, requests := range map[string][]proto.Message{
		"put after the acquisition":  {buildStockAcquisition(), buildPut("n/1", 1)},
		"put before the acquisition": {buildPut("n/1", 1), buildStockAcquisition()},
	} {
		m := newVersion3Machine(t)
		m.RaiseVersion(VersionContenders)
		m.createContender(1, 0xa1)
		for _, request := range requests {
			m.applyRequest(request)
			m = m.restoreCopy()
		}
		transaction := m.store.Begin()
		if current, _ := transaction.Get([]byte("n/1")); current.CreatorID != kv.ClientCreatorID {
			t.Errorf("%s: the creator ID is %d, expected %d", name, current.CreatorID, kv.ClientCreatorID)
		}
		transaction.Commit()
	}
}

func TestComparisonOfRangeDoesNotRewriteContender(t *testing.T) {
	m := newVersion3Machine(t)
	m.RaiseVersion(VersionContenders)
	m.createContender(1, 0xa1)
	expectedRevision, txn := m.store.GetRevision(), buildStockAcquisition()
	txn.Compare[0].RangeEnd = []byte("n/2")
	if m.applyRequest(txn); m.store.GetRevision() != expectedRevision {
		t.Errorf("the revision is %d, expected %d", m.store.GetRevision(), expectedRevision)
	}
}

func TestTransactionThatMayWriteOrFailDoesNotRewriteContender(t *testing.T) {
	for _, testCase := range []struct {
		operation          proto.Message
		expectedWriteCount int64
	}{{buildPut("other", 0), 1}, {buildPut("other", 0x999), 0}, {&pb.RangeRequest{Key: []byte("other"), Revision: 1000}, 0}} {
		m := newVersion3Machine(t)
		m.RaiseVersion(VersionContenders)
		m.createContender(1, 0xa1)
		expectedRevision := m.store.GetRevision() + testCase.expectedWriteCount
		txn := buildTxn(buildPut("n/1", 1))
		txn.Compare = []*pb.Compare{{Key: []byte("n/1"), Target: pb.Compare_CREATE}}
		txn.Failure = buildTxn(&pb.RangeRequest{Key: []byte("n/1")}, testCase.operation).Success
		if m.Apply(m.buildCommand(txn), nil); m.store.GetRevision() != expectedRevision {
			t.Errorf("after %v the revision is %d, expected %d", testCase.operation, m.store.GetRevision(), expectedRevision)
		}
	}
}

func TestMemberRemovalDeletesWaiterBehindRewrittenHolder(t *testing.T) {
	m := newVersion3Machine(t)
	m.Apply(BuildVersionCommand(VersionContenders), nil)
	m.putWithLeases("n/1", 1, 1, 2)
	m.createContender(3, 0xa1)
	m.WithdrawWaiters(0xa1)
	m.requireContenders("n/1")
}

func TestMemberRemovalDeletesOnlyItsUnsharedWaiters(t *testing.T) {
	const removedID, otherID = 0xa1, 0xa2
	m := newNewestMachine(t)
	for index, memberID := range []uint64{removedID, removedID, otherID, 0, removedID} {
		leaseID := int64(index + 1)
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 10})
		m.createContender(leaseID, memberID)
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

// Without its earlier versions, such a key equals leased data. A key without a lease would block its lock for ever.
func TestContenderThatMovedBeforeFinalizeNeedsChoice(t *testing.T) {
	m := newVersion3Machine(t)
	m.putWithLeases("n/1", 1, 2)
	m.putWithLeases("n/2", 2, 1)
	m.putWithLeases("n/10", 0, 0)
	m.putWithLeases("n/name", 1, 2)
	testutil.RequireNoError(t, m.store.Compact(m.store.GetRevision()))
	m.putWithLeases("n/3", 3, 0)
	m.putWithLeases("n/4", 4, 1)
	m.putWithLeases("n/5", 1, 2)
	requireAmbiguousKeys := func() {
		t.Helper()
		var keys []string
		for _, stored := range m.ListAmbiguousContenders() {
			keys = append(keys, string(stored.Key))
		}
		if expected := []string{"n/1", "n/2", "n/3"}; !slices.Equal(keys, expected) {
			t.Fatalf("at cluster version %d the ambiguous keys are %q, expected %q", m.GetVersion(), keys, expected)
		}
	}
	requireAmbiguousKeys()
	m.Apply(BuildVersionCommand(VersionContenders), nil)
	m.putWithLeases("n/6", 1, 2)
	requireAmbiguousKeys()

	ambiguous := m.ListAmbiguousContenders()
	if _, err := AmbiguousChoice("").SelectContenders(ambiguous); err == nil {
		t.Error("SelectContenders succeeded without a choice")
	}
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("n/2")})
	m.putWithLeases("n/2", 1, 1)
	for choice, expected := range map[AmbiguousChoice][]string{AmbiguousAsLocks: {"n/1", "n/3", "n/4"}, AmbiguousAsData: {"n/4"}} {
		replica := m.restoreCopy()
		replica.Apply(BuildFinalizeCommand(testutil.RequireResult(choice.SelectContenders(ambiguous))(t)), nil)
		replica.requireContenders(expected...)
		replica.restoreCopy().requireContenders(expected...)
		replica.applyRequest(&pb.DeleteRangeRequest{Key: []byte("n/4")})
		isGranted := replica.acquireLock("n", 4).State == coordinationpb.ContenderState_CONTENDER_STATE_GRANTED
		if isGranted != (choice == AmbiguousAsData) {
			t.Errorf("with the choice %q, isGranted is %t for a new contender", choice, isGranted)
		}
	}
}

func TestMemberRemovalDeletesWaiterBehindRewrittenKeyOfVersion3(t *testing.T) {
	m := newVersion3Machine(t)
	m.putWithLeases("n/1", 1, 1)
	m.Apply(BuildVersionCommand(VersionContenders), nil)
	testutil.RequireNoError(t, m.store.Compact(m.store.GetRevision()))
	m.createContender(3, 0xa1)
	m.WithdrawWaiters(0xa1)
	m.requireContenders("n/1")
}

// adoptContender commits before the cost check, so the estimate alone must cover the failure branch.
func TestContenderAdoptionSucceedsWithExhaustedOverrunBudget(t *testing.T) {
	for readCount := 1; readCount <= 2; readCount++ {
		for _, ignoresValue := range []bool{false, true} {
			m := newVersion3Machine(t)
			m.RaiseVersion(VersionContenders)
			m.createContender(1, 0xa1)
			expectedRevision, txn := m.store.GetRevision()+1, buildStockAcquisition()
			txn.Success[0].GetRequestPut().IgnoreValue = ignoresValue
			txn.Success[0].GetRequestPut().Value = nil
			txn.Failure = slices.Repeat(txn.Failure, readCount)
			m.costBuckets.overrun = time.Duration(maxOverrunCost) * overrunRefillTime
			var result Result
			if m.Apply(m.prepareCommand(txn), &result); result.Err != nil || m.store.GetRevision() != expectedRevision {
				t.Errorf("readCount %d, ignoresValue %t: error is %v at revision %d, expected none at %d",
					readCount, ignoresValue, result.Err, m.store.GetRevision(), expectedRevision)
			}
		}
	}
}
