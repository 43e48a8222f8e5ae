package fsm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/testutil"
)

const restoredRevision = 1000

// restoreAsNewCluster returns the state that the replicas of a cluster load after a restore of m.
func (m *testMachine) restoreAsNewCluster(delay time.Duration) *testMachine {
	source := m.restoreCopy()
	source.PrepareNewCluster(restoredRevision, make([]byte, 32))
	source.EndFormerLocks(delay)
	return source.restoreCopy()
}

func (m *testMachine) getStoredKey(key string) kv.KeyValue {
	stored, _, _ := m.store.GetLatest([]byte(key))
	return stored
}

func (m *testMachine) listKeysByCreation() (keys []string) {
	request := &pb.RangeRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND,
	}
	for _, stored := range testutil.RequireResult(m.readRange(request, inlineWriteBudget))(m.t).Kvs {
		keys = append(keys, string(stored.Key))
	}
	return keys
}

func TestRestoreDeletesContendersAndRenumbersLeasedKeys(t *testing.T) {
	m := newLockMachine(t)
	m.putWithLeases("data", 0)
	m.putWithLeases("try-lock", 1)
	m.putWithLeases("a-later-key", 2, 2)
	m.putWithLeases("excluded/3", 0, 3)
	holder := m.acquireLock("job", 1)
	m.acquireLock("job", 2)
	tryLock := buildTxn(buildPut("job", 3))
	tryLock.Compare = []*pb.Compare{{Key: []byte("job"), Target: pb.Compare_CREATE}}
	m.applyRequest(tryLock)
	if guard := m.getStoredKey("job"); string(guard.Value) != "job/1" {
		t.Fatalf("the guard is %+v, expected one of job/1", guard)
	}
	m.applyRequest(&coordinationpb.BreakRequest{Name: []byte("job"), Token: holder.Token})
	m.putWithLeases("stock/4", 4)
	for _, key := range []string{"stock", "stock/4/waiting", "stock/4/checked"} {
		m.applyRequest(&pb.PutRequest{Key: []byte(key), Value: []byte("stock/4"), Lease: 4})
	}
	m.putWithLeases("permanent/5", 5, 0)

	restored := m.restoreAsNewCluster(0)
	expectedKeys := []string{"data", "try-lock", "a-later-key", "excluded/3", "permanent/5"}
	if keys := restored.listKeysByCreation(); !slices.Equal(keys, expectedKeys) {
		t.Fatalf("the restored keys are %q, expected %q", keys, expectedKeys)
	}
	for _, key := range expectedKeys {
		before, after := m.getStoredKey(key), restored.getStoredKey(key)
		isRenumbered := after.CreateRevision > restoredRevision && after.ModRevision > restoredRevision
		if isRenumbered != (key != "data") || after.Lease != before.Lease ||
			!slices.Equal(after.Value, before.Value) {
			t.Errorf("%+v was restored as %+v, expected new revisions only for a possible lock", before, after)
		}
	}
	restored.requireQueue("excluded", "")
	restored.requireQueue("permanent", "")

	// Neither the former queue nor the deadline of its mark may affect a new holder.
	restored.applyRequest(&pb.LeaseGrantRequest{ID: 6, TTL: 10 * lockTestTTLSeconds})
	restored.acquireLock("job", 6)
	restored.setLogTime(2 * lockTestTTLSeconds * time.Second)
	restored.requireQueue("job", "job/6:granted")
	restored.requireKeyCount(3)
}

func TestRestoredLeaseIsUnrenewable(t *testing.T) {
	m := newLockMachine(t)
	m.putWithLeases("key", 1)
	restored := m.restoreAsNewCluster(0)
	restored.setLogTime(lockTestTTLSeconds*time.Second - 1)
	if ttlSeconds := restored.renewLease(1).TtlSeconds; ttlSeconds != 0 {
		t.Errorf("the renewal returned TTL %d, expected 0", ttlSeconds)
	}
	restored.requireRefusal(buildPut("other", 1), rpctypes.ErrGRPCLeaseNotFound)
	restored.requireFailure(buildAcquire("job", 1), coordinationpb.Failure_REASON_LEASE_ENDED)
	restored.applyRequest(buildPut("key", 1))
	restored.setLogTime(lockTestTTLSeconds * time.Second)
	restored.requireKeyCount(0)
}

func TestRestoreDelayRefusesOnlyNewLeasedKeys(t *testing.T) {
	const delay = time.Minute
	m := newTestMachine(t).restoreAsNewCluster(delay)
	if _, needsLogTime := m.GetExpiryDeadline(); !needsLogTime {
		t.Error("needsLogTime is false, so the delay of an idle cluster would never end")
	}
	m.setLogTime(delay - time.Millisecond)
	m = m.restoreCopy()
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 10})
	m.applyRequest(buildPut("data", 0))
	tryAcquire := buildAcquire("job", 1)
	tryAcquire.OnlyIfFree = true
	const reason = coordinationpb.Failure_REASON_RESTORE_DELAY
	m.requireFailure(buildAcquire("job", 1), reason)
	m.requireFailure(tryAcquire, reason)
	m.requireFailure(buildPut("key", 1), reason)
	m.requireFailure(buildPut("data", 1), reason)
	m.requireFailure(buildTxn(buildPut("other", 0), buildPut("key", 1)), reason)

	m.setLogTime(delay)
	m.applyRequest(buildPut("key", 1))
	m.acquireLock("job", 1)
	m.requireQueue("job", "job/1:granted")
}

func TestMaxHolderTTLCountsRenewedLeasesAndContenders(t *testing.T) {
	m := newTestMachine(t)
	m.RaiseVersion(VersionContenders)
	requireMaxTTL := func(expectedSeconds int64) {
		t.Helper()
		if actual := m.restoreCopy().FindMaxHolderTTL(); actual != time.Duration(expectedSeconds)*time.Second {
			t.Fatalf("FindMaxHolderTTL returned %v, expected %d s", actual, expectedSeconds)
		}
	}
	for leaseID := int64(1); leaseID <= 5; leaseID++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 100 * leaseID})
	}
	m.putWithLeases("cache", 5)
	m.putWithLeases("job/1", 1)
	requireMaxTTL(500)
	m.RaiseVersion(VersionCoordination)
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("cache")})
	requireMaxTTL(100)
	for index, useLease := range []func(){
		func() { m.renewLease(2) },
		func() { m.putWithLeases("job/3", 3) },
		func() { m.acquireLock("job", 4) },
	} {
		leaseID := int64(index + 2)
		useLease()
		m.applyRequest(&pb.LeaseRevokeRequest{ID: leaseID})
		requireMaxTTL(100 * leaseID)
	}
}

func TestRestoreReleasesQuotaOfDeletedContenders(t *testing.T) {
	m := newLockMachine(t)
	m.Apply(buildLimitCommand("job", 1000), nil)
	m.putWithLeases("jobs", 1)
	expected := m.quotas.Encode()
	m.acquireLock("job", 1)
	if actual := m.restoreAsNewCluster(0).quotas.Encode(); !slices.Equal(actual, expected) {
		t.Errorf("the restored quotas are %x, expected %x as before the lock", actual, expected)
	}
}

func TestRestoreHoldsLeasedKeysOnlyOnce(t *testing.T) {
	const keyCount, valueBytes = 4000, 10_000
	m := newLockMachine(t)
	m.acquireLock("job", 1)
	var expectedKeys []string
	for index := range keyCount {
		key := fmt.Sprint("key", keyCount-index)
		m.applyRequest(&pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes), Lease: 1})
		expectedKeys = append(expectedKeys, key)
	}
	restored := m.restoreAsNewCluster(0)
	restored.requireKeyCount(keyCount)
	previousRevision := int64(restoredRevision)
	for _, key := range expectedKeys {
		stored := restored.getStoredKey(key)
		if stored.CreateRevision <= previousRevision || len(stored.Value) != valueBytes {
			t.Fatalf("key %q has create revision %d and %d bytes, expected above %d and %d",
				key, stored.CreateRevision, len(stored.Value), previousRevision, valueBytes)
		}
		previousRevision = stored.CreateRevision
	}
	if sizes := restored.store.GetSizes(); sizes.AllocatedBytes > sizes.LiveBytes*3/2 {
		t.Errorf("the restored store has the sizes %+v, expected at most 1.5 times its live bytes", sizes)
	}
}

func buildComparedPut(comparedKey, key string, leaseID int64) *pb.TxnRequest {
	request := buildTxn(buildPut(key, leaseID))
	request.Compare = []*pb.Compare{{Key: []byte(comparedKey), Target: pb.Compare_CREATE}}
	return request
}

func TestMaxHolderTTLCountsTryLocksAndMovedContenders(t *testing.T) {
	m := newTestMachine(t)
	m.RaiseVersion(VersionCoordination)
	revokeAndRequireMaxTTL := func(leaseID, expectedSeconds int64) {
		t.Helper()
		m.applyRequest(&pb.LeaseRevokeRequest{ID: leaseID})
		if actual := m.restoreCopy().FindMaxHolderTTL(); actual != time.Duration(expectedSeconds)*time.Second {
			t.Fatalf("FindMaxHolderTTL returned %v without lease %d, expected %d s", actual, leaseID, expectedSeconds)
		}
	}
	for leaseID := int64(1); leaseID <= 7; leaseID++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 100 * leaseID})
	}
	m.applyRequest(buildComparedPut("unrecorded", "unrecorded", 5))
	revokeAndRequireMaxTTL(7, 500)
	m.RaiseVersion(VersionTenures)
	m.applyRequest(buildComparedPut("fence", "fenced data", 6))
	revokeAndRequireMaxTTL(4, 500)
	revokeAndRequireMaxTTL(5, 0)
	m.applyRequest(buildComparedPut("try-lock", "try-lock", 2))
	revokeAndRequireMaxTTL(2, 200)
	m.putWithLeases("job/1", 1, 3)
	revokeAndRequireMaxTTL(3, 300)
}

func TestRestoreKeepsItemWithLease(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildSubmit("q", "a"))
	m.putWithLeases("q/items/a", 1)
	restored := m.restoreAsNewCluster(0)
	restored.applyRequest(&pb.LeaseGrantRequest{ID: 6, TTL: lockTestTTLSeconds})
	if response := restored.claimItem("q", 6); string(response.GetJob().GetItem().GetId()) != "a" {
		t.Errorf("the claim returned %v, expected the item a", response)
	}
}

func TestRestoreKeepsChosenAmbiguousKeyAsData(t *testing.T) {
	m := newTestMachine(t)
	m.RaiseVersion(VersionContenders)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: lockTestTTLSeconds})
	m.putWithLeases("carts/1001", 1, 1)
	m.Apply(BuildFinalizeCommand([]kv.KeyValue{m.getStoredKey("carts/1001")}), nil)
	if stored := m.getStoredKey("carts/1001"); !stored.IsContender([]byte("carts/")) {
		t.Fatalf("the chosen key is %+v, expected a contender", stored)
	}
	restored := m.restoreAsNewCluster(0)
	restored.requireQueue("carts", "")
	stored := restored.getStoredKey("carts/1001")
	if string(stored.Value) != "value of carts/1001" || stored.Lease != 1 || stored.CreateRevision <= restoredRevision {
		t.Errorf("the restored key is %+v, expected its value and lease with a new create revision", stored)
	}
}

func TestKeyWithoutLeaseIsAmbiguousWhileLeaseOfItsNameExists(t *testing.T) {
	m := newTestMachine(t)
	m.RaiseVersion(VersionQuotas)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: lockTestTTLSeconds})
	m.putWithLeases("job/1", 1, 0)
	m.putWithLeases("users/2", 0, 0)
	testutil.RequireNoError(t, m.store.Compact(m.store.GetRevision()))
	if keys := m.ListAmbiguousContenders(); len(keys) != 1 || string(keys[0].Key) != "job/1" {
		t.Errorf("the ambiguous keys are %+v, expected only job/1", keys)
	}
}
