package fsm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func newNewestMachine(t *testing.T) *testMachine {
	m := newTestMachine(t)
	m.RaiseVersion(NewestVersion)
	return m
}

func (m *testMachine) requireErrorText(request proto.Message, expectedText string) {
	m.t.Helper()
	var result Result
	if m.Apply(m.buildCommand(request), &result); !strings.Contains(fmt.Sprint(result.Err), expectedText) {
		m.t.Fatalf("the request returned %v, expected %s", result.Err, expectedText)
	}
}

func (m *testMachine) putKeys(prefix string, keyCount int, leaseID int64) {
	for index := range keyCount {
		m.Apply(m.buildCommand(&pb.PutRequest{Key: fmt.Appendf(nil, "%s%05d", prefix, index), Lease: leaseID}), nil)
	}
}

func TestQuotaLimitsSumOfTransaction(t *testing.T) {
	m := newNewestMachine(t)
	buildSizedPut := func(key string, valueBytes int) *pb.PutRequest {
		return &pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes)}
	}
	m.Apply(buildLimitCommand("a/", 4096), nil)
	m.Apply(buildLimitCommand("a/inner/", 100), nil)
	m.applyRequest(buildTxn(buildSizedPut("a/1", 0), buildSizedPut("a/2", 3000)))
	m.requireErrorText(buildTxn(buildSizedPut("a/1", 3000), buildTxn(buildSizedPut("a/2", 0))), "<nil>")
	m.requireErrorText(buildTxn(buildSizedPut("a/2", 4000), buildSizedPut("a/1", 0)), `"a/" is exceeded: 3134 of 4096 bytes are used, and the request adds 1000`)
	m.requireErrorText(buildTxn(buildSizedPut("a/inner/1", 100), buildSizedPut("a/1", 0)), `"a/inner/" is exceeded`)
	m.requireErrorText(buildTxn(buildSizedPut("a/2", 1000)), `"a/" is exceeded`)
	m.requireErrorText(buildSizedPut("a/2", 1000), `"a/" is exceeded`)
	m.requireKeyCount(2)
}

func TestTransactionCannotOverfillLease(t *testing.T) {
	const deletedCount = 2000
	for _, isDeletionPending := range []bool{false, true} {
		m := newNewestMachine(t)
		m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 10})
		m.applyRequest(&pb.LeaseGrantRequest{ID: 2, TTL: 10})
		m.putKeys("deleted", deletedCount, 1)
		m.putKeys("kept", MaxLeaseKeyCount-deletedCount-2, 1)
		m.requireErrorText(buildTxn(buildPut("a", 1), buildPut("b", 1), buildTxn(buildPut("c", 1))), "the lease has reached the limit")

		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("deleted"), RangeEnd: []byte("e")})
		if !isDeletionPending {
			m.GetHash()
		}
		m.applyRequest(buildTxn(buildPut("a", 1), buildPut("b", 1), buildPut("c", 1)))
		m.putKeys("refilled", deletedCount-3, 1)
		// Keys that the lease has, and those of other leases, take no room.
		m.applyRequest(buildTxn(buildPut("a", 1), buildPut("other", 2), buildPut("d", 1), buildPut("e", 1), buildPut("b", 1)))
		m.requireErrorText(buildPut("f", 1), "the lease has reached the limit")
	}
}

func TestQuotaExcludesKeysOfLargeDelete(t *testing.T) {
	t.Parallel()
	const keyCount, keyBytes = 2000, 64 + len("a/00000")
	m := newNewestMachine(t)
	m.Apply(buildLimitCommand("a/", int64(keyCount*keyBytes)), nil)
	m.putKeys("a/", keyCount, 0)
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("a/00001"), RangeEnd: []byte("a/1")})
	m.requireErrorText(buildPut("a/new", 0), "<nil>")
}

func TestUndecidedQuotaRefusesAsOverload(t *testing.T) {
	t.Parallel()
	const keyCount, keyBytes = 3500, 64 + len("a/00000")
	m := newNewestMachine(t)
	m.Apply(buildLimitCommand("a/", int64(keyCount*keyBytes)), nil)
	m.putKeys("a/", keyCount, 0)
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("a/00001"), RangeEnd: []byte("a/02001")})
	m.requireErrorText(buildPut("a/00001", 0), "too many requests")
	m.putKeys("a/", keyCount, 0)
	m.requireErrorText(buildPut("a/new", 0), "is exceeded")
}

func TestSmallLeaseExpiresBeforeBacklogOfLargeLeases(t *testing.T) {
	m := expireBehindLargeLeases(t, time.Second)
	if _, isFound, _ := m.store.GetLatest([]byte("lock")); isFound || m.leases.GetCount() == 0 {
		t.Errorf("1 s after their deadline, %d leases exist and isFound is %t for the one with one key, expected only large leases",
			m.leases.GetCount(), isFound)
	}
}

// Machine.exactLeases lists the leases whose keys were read because of a pending deletion.
func TestExpiryDuringDeletionReadsOnlyLeasesThatItRemoves(t *testing.T) {
	t.Parallel()
	const leaseCount = 200
	m := newNewestMachine(t)
	for id := int64(1); id <= leaseCount; id++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: id, TTL: 1})
		m.putKeys(fmt.Sprint(id, "/"), 400, id)
	}
	m.putKeys("unrelated/", 2000, 0)
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("unrelated/"), RangeEnd: []byte("unrelated0")})
	m.setLogTime(2 * time.Second)
	if removedCount := leaseCount - m.leases.GetCount(); removedCount == leaseCount || len(m.exactLeases) != removedCount {
		t.Errorf("one entry read the keys of %d leases and removed %d, expected equal numbers below %d", len(m.exactLeases), removedCount, leaseCount)
	}
}

// Expiry deletes about 1,250,000 keys of large leases a second.
func TestLeasesWithMillionsOfKeysExpireWithinSeconds(t *testing.T) {
	if leaseCount := expireBehindLargeLeases(t, 2*time.Second).leases.GetCount(); leaseCount > 0 {
		t.Errorf("%d leases exist 2 s after their deadline", leaseCount)
	}
}

// expireBehindLargeLeases returns a machine maxDelay after the common deadline of 30 full leases and the lease of the key "lock".
func expireBehindLargeLeases(t *testing.T, maxDelay time.Duration) *testMachine {
	t.Parallel()
	const largeLeaseCount, ttl = 30, time.Second
	m := newNewestMachine(t)
	for id := int64(1); id <= largeLeaseCount; id++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: id, TTL: int64(ttl.Seconds())})
		m.putKeys(fmt.Sprint(id, "/"), MaxLeaseKeyCount, id)
	}
	m.applyRequest(&pb.LeaseGrantRequest{ID: largeLeaseCount + 1, TTL: int64(ttl.Seconds())})
	m.applyRequest(buildPut("lock", largeLeaseCount+1))
	for logTime := ttl; logTime <= ttl+maxDelay; logTime += time.Millisecond {
		m.setLogTime(logTime)
	}
	return m
}

func TestLargeLeaseOfVersion3IsMarked(t *testing.T) {
	t.Parallel()
	for name, raiseVersion := range map[string]func(*testMachine){
		"finalize": func(m *testMachine) { m.Apply(BuildVersionCommand(VersionContenders), nil) },
		"restore":  func(m *testMachine) { m.PrepareNewCluster(10_000, make([]byte, 32)) },
	} {
		var hashes []uint64
		for _, isDeletionPending := range []bool{false, true} {
			m := newVersion3Machine(t)
			m.putKeys("kept/", 200, 1)
			m.putKeys("small/", 100, 2)
			m.putKeys("deleted/", 2000, 3)
			if m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("deleted/"), RangeEnd: []byte("deleted0")}); !isDeletionPending {
				m.GetHash()
			}
			raiseVersion(m)
			if largeIDs := m.leases.ListLargeIDs(); !slices.Equal(largeIDs, []int64{1}) {
				t.Errorf("after %s with isDeletionPending %t, the large leases are %v, expected only 1", name, isDeletionPending, largeIDs)
			}
			hashes = append(hashes, m.leases.GetHash())
		}
		if hashes[0] != hashes[1] {
			t.Errorf("after %s, the hashes of the leases are %x, expected equal ones", name, hashes)
		}
	}
}

func TestQuotaCountOfWritesIsChargedAndBounded(t *testing.T) {
	t.Parallel()
	const keyCount, keyBytes, putCount = 90_000, Cost(64 + len("a/00000")), 80
	m := newNewestMachine(t)
	m.Apply(buildLimitCommand("a/", keyCount*keyBytes), nil)
	m.setLogTime(time.Second)
	m.putKeys("a/", keyCount, 0)
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("a/00001"), RangeEnd: []byte("a/02001")})
	previousCost := m.totalCost
	for range putCount {
		m.requireErrorText(buildPut("a/00001", 0), "is being counted")
	}
	scannedCount, chargedCost := m.ListQuotas()[0].CountedBytes/keyBytes, m.totalCost-previousCost
	if scannedCount > min(chargedCost, MaxWriteCost) {
		t.Errorf("%d puts scanned %d keys, expected at most their cost %d and %d", putCount, scannedCount, chargedCost, MaxWriteCost)
	}
	if remainingCost := maxOverrunCost - Cost(m.costBuckets.overrun/overrunRefillTime); remainingCost < MaxWriteCost {
		t.Errorf("other writes may exceed their estimates by %d, expected at least %d", remainingCost, MaxWriteCost)
	}
	for step := range 6 {
		m.setLogTime(time.Duration(2+step) * time.Second)
	}
	m.requireErrorText(buildPut("a/00001", 0), "<nil>")
}
