package fsm

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func newVersion2Machine(t testing.TB) *testMachine {
	m := newTestMachine(t)
	m.RaiseVersion(VersionSessions)
	return m
}

func (m *testMachine) prepareTxn(request *pb.TxnRequest) (Write, error) {
	m.t.Helper()
	var decoded wire.TxnRequest
	message := marshalMessage(m.t, request)
	testutil.RequireNoError(m.t, decoded.Decode(message))
	return m.PrepareTxn(&decoded, message)
}

func TestCostlyWriteChangesNothing(t *testing.T) {
	compares := buildTxn(buildPut("a", 0))
	compares.Compare = slices.Repeat([]*pb.Compare{{Key: []byte("large/"), RangeEnd: []byte("z"), Target: pb.Compare_LEASE, Result: pb.Compare_GREATER}}, 11)
	copies := buildTxn(slices.Repeat([]proto.Message{&pb.PutRequest{Key: []byte("a"), IgnoreValue: true}}, 9)...)
	deletes := buildTxn(slices.Repeat([]proto.Message{buildLargeDelete()}, 16)...)
	m := newTestMachine(t)
	m.loadLargeRange(1)
	m.applyRequest(&pb.PutRequest{Key: []byte("a"), Value: make([]byte, 1<<20)})
	m.RaiseVersion(VersionSessions)
	for _, request := range []*pb.TxnRequest{compares, copies, deletes} {
		m.requireRefusal(request, ErrWriteTooCostly)
	}
	compares.Compare, copies.Success, deletes.Success = compares.Compare[1:], copies.Success[2:], deletes.Success[1:]
	for _, request := range []*pb.TxnRequest{copies, compares, deletes} {
		m.applyRequest(request)
	}
}

func TestWritesAboveTheirEstimateShareOneBudget(t *testing.T) {
	m := newVersion2Machine(t)
	m.applyRequest(buildPut("a", 0))
	write := testutil.RequireResult(m.prepareTxn(buildTxn(&pb.PutRequest{Key: []byte("a"), IgnoreValue: true})))(t)
	m.applyRequest(&pb.PutRequest{Key: []byte("a"), Value: make([]byte, 1<<20)})
	for _, expectedCount := range []int{16, 1} {
		var result Result
		appliedCount := -1
		for ; result.Err == nil && appliedCount <= expectedCount; appliedCount++ {
			m.Apply(command.Append(nil, write.Kind, m.caller, write.Request), &result)
		}
		if appliedCount != expectedCount || !errors.Is(result.Err, rpctypes.ErrGRPCRequestTooManyRequests) {
			t.Fatalf("%d copies were applied before error %v, expected %d before too many requests", appliedCount, result.Err, expectedCount)
		}
		m = m.restoreCopy()
		m.setLogTime(m.GetLogTime() + 10*time.Millisecond)
	}
}

func TestLeaseLimitExcludesKeysOfPendingDeletion(t *testing.T) {
	m := newVersion2Machine(t)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 5})
	for index := range MaxLeaseKeyCount {
		m.applyRequest(buildPut(getLargeKey(index), 1))
	}
	m.requireRefusal(buildPut("a", 1), ErrLeaseFull)
	m.applyRequest(buildPut(getLargeKey(0), 1))
	if write, _ := m.restoreCopy().PrepareRevoke(marshalMessage(t, &pb.LeaseRevokeRequest{ID: 1})); write.Cost < MaxLeaseKeyCount*deletedKeyCost {
		t.Errorf("estimated cost of the revocation is %d, expected that of %d keys", write.Cost, MaxLeaseKeyCount)
	}
	m.applyRequest(buildLargeDelete())
	m.applyRequest(buildPut("a", 1))
}

func TestLaterWritesDoNotCompletePendingDeletion(t *testing.T) {
	const putCount = 1000
	m := newVersion2Machine(t)
	m.loadLargeRange(1)
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("large/"), RangeEnd: []byte(getLargeKey(largeKeyCount / 2))})
	m.applyRequest(buildLargeDelete())
	for index := range putCount {
		m.applyRequest(buildPut(getLargeKey(largeKeyCount-1-6*index), 0))
	}
	// The key count falls only as tombstones are written.
	m.requireKeyCount(largeKeyCount)
	m.GetHash()
	m.requireKeyCount(putCount)
}

func TestMassExpiryDoesNotDelayShortLease(t *testing.T) {
	const leaseCount, shortID, dueTime = 900_000, -1, time.Minute
	m := newVersion2Machine(t)
	for id := range int64(leaseCount) {
		m.Apply(m.buildCommand(&pb.LeaseGrantRequest{ID: id + 1, TTL: 60}), nil)
	}
	m.setLogTime(dueTime - 2*time.Second + time.Millisecond)
	m.applyRequest(&pb.LeaseGrantRequest{ID: shortID, TTL: 2})
	for delay := time.Duration(0); m.leases.GetCount() > 0; delay += 5 * time.Millisecond {
		previousCount := m.leases.GetCount()
		m.setLogTime(dueTime + delay)
		if previousCount-m.leases.GetCount() > 10_000 || delay > 2*time.Second || (delay > 510*time.Millisecond && m.leases.Find(shortID) != nil) {
			t.Fatalf("after %v, %d of %d leases remain, and the short lease is %v", delay, m.leases.GetCount(), previousCount, m.leases.Find(shortID))
		}
	}
}
