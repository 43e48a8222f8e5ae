package fsm

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
)

func TestBreakEndsLeaseOfSuccessorWithoutLossCheck(t *testing.T) {
	for name, buildRequest := range map[string]func(leaseID int64, checksLoss bool) proto.Message{
		"Acquire": func(leaseID int64, checksLoss bool) proto.Message {
			return &coordinationpb.AcquireRequest{Name: []byte("a"), Lease: leaseID, Epoch: 1, ChecksLossRevision: checksLoss}
		},
		"Claim": func(leaseID int64, checksLoss bool) proto.Message {
			return &coordinationpb.ClaimRequest{Name: []byte("a"), Lease: leaseID, Epoch: 1, ChecksLossRevision: checksLoss}
		},
	} {
		for _, checksLoss := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", checksLoss), func(t *testing.T) {
				m := newNewestLockMachine(t)
				if name == "Claim" {
					m.applyRequest(buildSubmit("a", "x"))
				}
				m.applyRequest(buildRequest(1, true))
				holder := m.readFirstContender("a")
				m.applyRequest(buildTransfer(holder, 2))
				m.applyRequest(buildRequest(2, checksLoss))
				m = m.restoreCopy()
				m.breakLock(buildBreak(holder))
				requireEqual(t, "whether the successor can renew", m.renewLease(2).TtlSeconds > 0, checksLoss)
			})
		}
	}
}

func TestBreakEndsLeaseOfEveryMovedMember(t *testing.T) {
	m := newNewestLockMachine(t)
	members := m.acquireGroup(buildAcquireAll(1, "a", "b"))
	m.applyRequest(buildPut("b/1", 2))
	m.breakLock(buildBreak(members[0]))
	requireEqual(t, "the TTL of the group's lease", m.renewLease(1).TtlSeconds, 0)
	requireEqual(t, "the TTL of the moved member's lease", m.renewLease(2).TtlSeconds, 0)
}

func TestMutexTakesNoKeyThatAnotherLeaseCanHold(t *testing.T) {
	for name, prepareKey := range map[string]func(m *testMachine){
		"transferred lock": func(m *testMachine) { m.applyRequest(buildTransfer(m.acquireLock("a", 1), 2)) },
		"share":            func(m *testMachine) { m.acquireShare("a", 1, 0, 1) },
		"worker":           func(m *testMachine) { m.claimItem("a", 1) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newNewestLockMachine(t)
			prepareKey(m)
			request := buildMutexTxn("a/1", 1)
			for _, data := range [][]byte{m.buildCommand(request), m.prepareCommand(request)} {
				var result Result
				m.Apply(data, &result)
				requireEqual(t, "the code of the transaction", status.Code(result.Err), codes.FailedPrecondition)
			}
		})
	}
}

func TestTransactionLeavesNoTryLockBesideMovedHolder(t *testing.T) {
	m := newNewestLockMachine(t)
	m.acquireLock("a", 1)
	m.requireFailure(buildTxn(buildPut("a/1", 2), buildPut("a", 1)), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.requireFailure(buildTxn(buildTxn(buildPut("a", 1)), buildPut("a/1", 0)), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.applyRequest(buildTxn(buildPut("a/1", 1), buildPut("a", 1)))
}

// acquireSplitGroups creates groups on leaseID that each have one member under jobs/, and memberCount under gpus/.
func (m *testMachine) acquireSplitGroups(leaseID int64, groupCount, memberCount int) {
	for index := range groupCount {
		names := listNumberedNames(fmt.Sprintf("gpus/%d-", index), memberCount)
		m.acquireGroup(buildAcquireAll(leaseID, append(names, fmt.Sprintf("jobs/%05d", index))...))
	}
}

func TestWriteEndsGroupsInOneRevisionOrFails(t *testing.T) {
	m := newNewestLockMachine(t)
	m.acquireSplitGroups(1, 9, 127)
	m.requireFailure(buildDelete("jobs/", "jobs0"), coordinationpb.Failure_REASON_LIMIT_REACHED)
	m.requireFailure(buildTxn(buildDelete("jobs/", "jobs/00005"), buildDelete("jobs/00005", "jobs0")),
		coordinationpb.Failure_REASON_LIMIT_REACHED)
	m.requireFailure(buildTxn(buildDelete("jobs/00000/1", ""), buildPut("gpus/0-00000/1", 1)),
		coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.applyRequest(buildDelete("jobs/", "jobs/00008"))
	m.requireKeyCount(128)
}

// The split group follows more members in the range than a large range delete visits.
func TestLargeRangeDeleteEndsSplitGroupInOneRevision(t *testing.T) {
	m := newNewestLockMachine(t)
	for index := range 10 {
		m.acquireGroup(buildAcquireAll(1, listNumberedNames(fmt.Sprintf("jobs/%d-", index), 128)...))
	}
	m.acquireGroup(buildAcquireAll(1, "jobs/last", "other"))
	m.applyRequest(buildDelete("jobs/", "jobs0"))
	m.requireAbsent("other/1")
}

func TestEndOfLeaseEndsGroupsOfMovedMembersInOneRevision(t *testing.T) {
	const groupCount = 12
	m := newNewestLockMachine(t)
	m.acquireSplitGroups(1, groupCount, 127)
	for index := range groupCount {
		m.applyRequest(buildPut(fmt.Sprintf("jobs/%05d/1", index), 2))
	}
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 2})
	m.requireKeyCount(0)
}

func TestOnlyIfFreeMissesNoFreeNameDuringBacklog(t *testing.T) {
	m := newNewestLockMachine(t)
	// The grants of these waiters precede that of the set's waiter.
	for _, name := range listNumberedNames("other", 300) {
		m.acquireLock(name, 1)
		m.acquireLock(name, 2)
	}
	m.acquireLock("y", 1)
	m.acquireLock("z", 1)
	m.acquireAny(buildAcquireAny(3, "y", "z"))
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 1})
	requireEqual(t, "whether the waiter is granted", m.readRecord("y/3").Version+m.readRecord("z/3").Version, 0)
	request := buildAcquireAny(4, "y", "z")
	request.OnlyIfFree = true
	m.requireRefusal(request, rpctypes.ErrGRPCRequestTooManyRequests)
	// The search reaches z first, which the older waiter may take.
	names := append(listNumberedNames("other", 100), "z", "zz")
	withFreeName := buildAcquireAny(5, names...)
	withFreeName.OnlyIfFree = true
	requireEqual(t, "the granted name", string(m.acquireAny(withFreeName).Holder.GetName()), "zz")
	m.drainLockBacklog()
	requireEqual(t, "whether the repeated request has a holder", m.acquireAny(request).Holder != nil, true)
}

func TestLockCallFailsOnNameOfQueue(t *testing.T) {
	m := newNewestLockMachine(t)
	process := newCallingProcess(1)
	m.joinQueue(process, "a", 1)
	m.applyRequest(buildSubmit("q", "x"))
	_, err := m.applyJoinRequest(process.buildJoin("q", 1))
	requireEqual(t, "the reason", coordinationpb.GetFailure(err).GetReason(), coordinationpb.Failure_REASON_DEFINITION_MISMATCH)
}
