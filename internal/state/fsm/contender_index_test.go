package fsm

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/testutil"
)

func (m *testMachine) scanLeasedKeys(isSelected func(*kv.KeyValue) bool) (selected []kv.KeyValue) {
	view := testutil.RequireResult(m.store.OpenView(0))(m.t)
	defer view.Close()
	view.Scan([]byte{0}, []byte{0}, func(keyValue kv.KeyValue) bool {
		if keyValue.Lease != 0 && isSelected(&keyValue) {
			selected = append(selected, keyValue)
		}
		return true
	})
	return selected
}

func (m *testMachine) applyRandomQueueChange(random *rand.Rand) {
	const leaseCount = 5
	leaseID := 1 + random.Int64N(leaseCount)
	if m.leases.Find(leaseID) == nil {
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 100})
	}
	switch key := fmt.Sprintf("%c/%d", 'm'+random.IntN(2), 1+random.IntN(leaseCount)); random.IntN(16) {
	case 0:
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte(key)})
	case 1:
		m.applyRequest(&pb.LeaseRevokeRequest{ID: leaseID})
	case 2:
		// The revision may be compacted already.
		_ = m.store.Compact(m.store.GetRevision() - random.Int64N(8))
	case 3:
		m.applyRequest(buildPut(key, 0))
	case 4:
		m.ReclaimMemory()
	case 5, 6, 7, 8:
		m.createContender(leaseID, 0xa1+random.Uint64N(2))
	default:
		m.applyRequest(buildPut(key, leaseID))
	}
	if random.IntN(60) == 0 {
		// A deletion of this size stays pending.
		m.putKeys("m/data/", 1500, 0)
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("m/"), RangeEnd: []byte("n0")})
	}
}

func TestContenderIndexAgreesWithScanOfAllKeys(t *testing.T) {
	t.Parallel()
	resultCounts := map[string]int{}
	for seed := range uint64(8) {
		m, random := newVersion3Machine(t), rand.New(rand.NewPCG(seed, 0))
		for step := range 300 {
			if m.applyRandomQueueChange(random); random.IntN(50) == 0 {
				m = m.restoreCopy()
			}
			if step == 150 {
				m.Apply(BuildVersionCommand(VersionContenders), nil)
			}
			requireEqual := func(name string, actual, expected []kv.KeyValue) {
				if resultCounts[name] += len(expected); len(actual)+len(expected) > 0 && !reflect.DeepEqual(actual, expected) {
					t.Fatalf("seed %d, step %d: the %s are %+v, expected %+v", seed, step, name, actual, expected)
				}
			}
			var indexed, waiters []kv.KeyValue
			for contender := range m.locks.VisitAll {
				if contender.Lease != 0 && !m.isDeleted(contender) {
					indexed = append(indexed, m.store.GetUncommitted(contender.Key))
				}
			}
			slices.SortFunc(indexed, func(left, right kv.KeyValue) int { return slices.Compare(left.Key, right.Key) })
			for _, key := range m.findWaiters(0xa1) {
				waiters = append(waiters, m.store.GetUncommitted(key))
			}
			contenders := m.scanLeasedKeys(coord.IsContender)
			requireEqual("contenders", indexed, contenders)
			requireEqual("waiters", waiters, m.scanLeasedKeys(func(waiter *kv.KeyValue) bool {
				return waiter.Version == 1 && waiter.CreatorID.IsServedBy(0xa1) && slices.ContainsFunc(contenders, func(other kv.KeyValue) bool {
					return other.CreateRevision < waiter.CreateRevision && other.IsContender(kv.GetQueuePrefix(waiter.Key))
				})
			}))
			if m.GetVersion() < VersionContenders {
				requireEqual("moved contenders", m.findMovedContenders(), m.scanLeasedKeys(m.isMovedContender))
			}
		}
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("m/"), RangeEnd: []byte("n0")})
		if m.GetHash(); !m.locks.IsEmpty() {
			t.Fatalf("seed %d: the index of an empty store has contenders, expected none", seed)
		}
	}
	if slices.Min(slices.Collect(maps.Values(resultCounts))) == 0 {
		t.Fatalf("the numbers of compared keys are %v, expected none to be 0", resultCounts)
	}
}

func TestFinalizeAndMemberRemovalDoNotReadLeasedData(t *testing.T) {
	t.Parallel()
	m := newVersion3Machine(t)
	for range 2 {
		m.putKeys("n/f", 40_000, 2)
	}
	m.putWithLeases("n/1", 1, 2)
	measureFastestRun := func(run func()) time.Duration {
		fastest := time.Hour
		for range 5 {
			startTime := time.Now()
			run()
			fastest = min(fastest, time.Since(startTime))
		}
		return fastest
	}
	maxDuration := measureFastestRun(func() { m.scanLeasedKeys(coord.IsContender) }) / 10
	if duration := measureFastestRun(func() { m.findMovedContenders() }); duration > maxDuration {
		t.Errorf("findMovedContenders took %v, expected at most %v, a tenth of a scan", duration, maxDuration)
	}
	m.Apply(BuildVersionCommand(VersionContenders), nil)
	m.createContender(3, 0xa1)
	if duration := measureFastestRun(func() { m.findWaiters(0xa1) }); duration > maxDuration {
		t.Errorf("findWaiters took %v, expected at most %v, a tenth of a scan", duration, maxDuration)
	}
}
