package fsm

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
)

func TestLockDoesNotWriteOrDeleteDataOfItsName(t *testing.T) {
	m := newLockMachine(t)
	m.requireEvents(buildAcquire("counter", 1), "1:put counter/1")
	m.requireEvents(buildTryLock("counter", 0), "1:put counter")
	m.requireEvents(buildDelete("counter", ""), "1:delete counter")
	m.requireEvents(buildTryLock("counter", 2), "1:put counter")
	// The holder's put replaces the guard, also if the same transaction ends the lock.
	m.requireEvents(buildTxn(buildDelete("counter/1", ""), buildPut("counter", 0)), "1:delete counter/1 1:put counter")
	requireEqual(t, "the value", string(m.readRecord("counter").Value), "value of counter")
}

func TestTryLockFailsAgainstGuard(t *testing.T) {
	nested := buildTxn(buildTryLock("a", 2))
	rangeCompare := buildTryLock("a", 2)
	rangeCompare.Compare[0].RangeEnd = []byte("a\x00")
	for name, request := range map[string]*pb.TxnRequest{
		"conditional write": buildTryLock("a", 2), "nested": nested, "range": rangeCompare,
		"own lease": buildTryLock("a", 1),
	} {
		t.Run(name, func(t *testing.T) {
			m := newLockMachine(t)
			m.acquireLock("a", 1)
			var result Result
			m.Apply(m.prepareCommand(request), &result)
			requireEqual(t, "the error", result.Err, nil)
			guard := m.readRecord("a")
			if string(guard.Value) != "a/1" || guard.Lease != 1 || guard.Version != 1 {
				t.Fatalf("the key is %+v, expected the guard of a/1", guard)
			}
			m.requireQueue("a", "a/1:granted")
		})
	}
}

func TestGuardEndsInRevisionOfItsHolder(t *testing.T) {
	for name, buildEnd := range map[string]func(*coordinationpb.Contender) proto.Message{
		"release":     func(holder *coordinationpb.Contender) proto.Message { return buildRelease(holder) },
		"delete":      func(*coordinationpb.Contender) proto.Message { return buildDelete("a/1", "") },
		"small range": func(*coordinationpb.Contender) proto.Message { return buildDelete("a/", "a/2") },
		"large range": func(*coordinationpb.Contender) proto.Message { return buildDelete("a/", "a0") },
		"revocation after a move": func(*coordinationpb.Contender) proto.Message {
			return &pb.LeaseRevokeRequest{ID: 3}
		},
		"immediate break": func(holder *coordinationpb.Contender) proto.Message {
			return &coordinationpb.BreakRequest{Name: []byte("a"), Token: holder.Token, Immediately: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newLockMachine(t)
			m.putKeys("a/data/", 2*maxChargedDeleteCount, 0)
			holder := m.acquireLock("a", 1)
			m.requireEvents(buildTryLock("a", 2), "1:put a")
			m.applyRequest(buildPut("a/1", 3))
			holder.Lease = 3
			revision := m.store.GetRevision()
			m.applyRequest(buildEnd(holder))
			m.requireAbsent("a")
			m.requireAbsent("a/1")
			requireEqual(t, "the revision", m.store.GetRevision(), revision+1)
		})
	}
}

func TestPutCannotTakeProtectedName(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("a", 1)
	m.requireFailure(buildPut("a", 2), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.requireFailure(buildTxn(buildPut("b", 0), buildPut("a", 2)), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.applyRequest(buildPut("a", 0))
	m.requireFailure(buildPut("a", 2), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.applyRequest(buildDelete("a", ""))
	m.applyRequest(buildTryLock("a", 2))
	m.requireFailure(buildPut("a", 2), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.applyRequest(buildDelete("a", ""))
	m.requireEvents(buildPut("a", 1), "1:put a")
	m.requireEvents(buildRelease(holder), "1:delete a/1")
	m.requireEvents(buildPut("a", 2), "1:put a")
}

func TestPutOfGuardValueOutlastsDeletionOfHolderInSameTransaction(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("a", 1)
	put := &pb.PutRequest{Key: []byte("a"), Value: []byte("a/1"), Lease: 1}
	m.requireEvents(buildTxn(put, buildDelete("a/1", "")), "1:put a 1:delete a/1")
}

func TestEarlierTryLockDelaysGrant(t *testing.T) {
	for name, end := range map[string]proto.Message{
		"delete":        buildDelete("a", ""),
		"large range":   buildDelete("0", "a/"),
		"revocation":    &pb.LeaseRevokeRequest{ID: 2},
		"loss of lease": buildPut("a", 0),
	} {
		t.Run(name, func(t *testing.T) {
			m := newLockMachine(t)
			m.putKeys("0/", 2*maxChargedDeleteCount, 0)
			m.applyRequest(buildTryLock("a", 2))
			m.acquireLock("a", 1)
			m.applyRequest(buildPut("a", 2))
			m.requireQueue("a", "a:granted a/1:waiting")
			m.applyRequest(end)
			m.requireQueue("a", "a/1:granted")
		})
	}
}

func TestOnlyOldestContenderOfVersion4CreatesItsGuard(t *testing.T) {
	m := newLockMachine(t)
	buildGuard := func(value string, leaseID int64) *pb.PutRequest {
		return &pb.PutRequest{Key: []byte("a"), Value: []byte(value), Lease: leaseID}
	}
	marker := &pb.PutRequest{Key: []byte("a/1/waiting"), Value: []byte("a/1"), Lease: 1}
	m.applyRequest(buildTxn(buildPut("a/1", 1), marker))
	m.applyRequest(buildPut("a/2", 2))
	m.acquireLock("a", 3)
	m.requireQueue("a", "a/1:waiting a/2:waiting a/3:waiting")
	m.requireFailure(buildTryLock("a", 4), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.requireFailure(buildGuard("a/2", 2), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.requireFailure(buildGuard("a/1", 2), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.applyRequest(buildTxn(buildGuard("a/1", 1), buildDelete("a/1/waiting", "")))
	m.requireQueue("a", "a/1:granted a/2:waiting a/3:waiting")
	m.applyRequest(buildDelete("a/1", "a/3"))
	m.requireQueue("a", "a:granted a/3:waiting")
}

func TestSearchForGuardsIsWithinCostLimit(t *testing.T) {
	const groupCount = 60
	m := newLockMachine(t)
	// No branch with a put runs, so only the search for a compare of each put's key is costly.
	var groups []proto.Message
	for group := range groupCount {
		var leaves []proto.Message
		for leaf := range groupCount {
			name := fmt.Sprint("a", group, "-", leaf)
			m.acquireLock(name, 1)
			leaves = append(leaves, &pb.TxnRequest{Failure: buildTxn(buildPut(name, 2)).Success})
		}
		groups = append(groups, buildTxn(leaves...))
	}
	m.requireRefusal(buildTxn(groups...), ErrWriteTooCostly)
}
