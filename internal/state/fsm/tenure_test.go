package fsm

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
)

// newNewestLockMachine is newLockMachine at NewestVersion.
func newNewestLockMachine(t testing.TB) *testMachine {
	m := newLockMachine(t)
	m.RaiseVersion(NewestVersion)
	return m
}

func buildTenureFence(holder *coordinationpb.Contender) []*coordinationpb.Fence {
	return []*coordinationpb.Fence{{Key: holder.Key, Token: holder.Token, MaxModRevision: holder.ModRevision}}
}

func (m *testMachine) readFirstContender(name string) *coordinationpb.Contender {
	return m.listContenders(&coordinationpb.ListContendersRequest{Name: []byte(name)})[0]
}

func TestFenceOfFormerHolderFailsAfterTransfer(t *testing.T) {
	for _, leaseIDs := range [][]int64{{2}, {1}, {2, 1}} {
		t.Run(fmt.Sprint("to leases ", leaseIDs), func(t *testing.T) {
			m := newNewestLockMachine(t)
			former := m.acquireLock("a", 1)
			submit := buildSubmit("q", "x")
			submit.Fences = buildTenureFence(former)
			m.applyRequest(submit)
			claim := m.claimItem("q", 3)
			complete := buildComplete(claim.Contender, claim.Job.ItemRevision)
			complete.Fences = submit.Fences
			for _, leaseID := range leaseIDs {
				m.applyRequest(buildTransfer(m.readFirstContender("a"), leaseID))
			}
			m.requireFailure(submit, coordinationpb.Failure_REASON_FENCE_FAILED)
			m.requireFailure(complete, coordinationpb.Failure_REASON_FENCE_FAILED)
			complete.Fences = buildTenureFence(m.readFirstContender("a"))
			m.applyRequest(complete)
		})
	}
}

// Release 0.5 ignores these fields, and a replica of it may apply the same log.
func TestVersion5IgnoresRevisionsOfFenceAndArrival(t *testing.T) {
	m := newLockMachine(t)
	former := m.acquireLock("a", 1)
	m.applyRequest(buildTransfer(former, 2))
	submit := buildSubmit("q", "x")
	submit.Fences = buildTenureFence(former)
	m.applyRequest(submit)
	arrival := m.buildCurrentArrive(0, "x", 2)
	m.applyRequest(arrival)
	m.applyRequest(buildDelete("b/", "b0"))
	m.requireEvents(arrival, "1:put b/arrived/0/ 1:put b/arrived/0/x")
}

func TestRewrittenKeyOutlastsItsStoppedProcess(t *testing.T) {
	for name, buildRewrite := range map[string]func(*coordinationpb.Contender) proto.Message{
		"proclaim": func(holder *coordinationpb.Contender) proto.Message { return buildProclaim(holder, "new") },
		"transfer": func(holder *coordinationpb.Contender) proto.Message { return buildTransfer(holder, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newNewestLockMachine(t)
			stopped := newCallingProcess(1)
			// These calls delay the drop of the last one.
			for index := range abandonedKeysPerStep {
				m.joinQueue(stopped, fmt.Sprint("other", index), 1)
			}
			m.joinQueue(stopped, "a", 1)
			m.joinQueue(newCallingProcess(2), "a", 2)
			m.stopProcess(stopped)
			m.applyRequest(buildRewrite(m.readFirstContender("a")))
			m.finishCallBacklog()
			m.requireQueue("a", "a/1:granted a/2:waiting")
		})
	}
}

func TestTransferredWaiterOutlastsItsFailedCall(t *testing.T) {
	m := newNewestLockMachine(t)
	process := newCallingProcess(1)
	m.joinQueue(process, "a", 1)
	callNumber := m.joinQueue(process, "a", 2)
	m.applyRequest(buildTransfer(m.listContenders(&coordinationpb.ListContendersRequest{Lease: 2})[0], 3))
	m.leaveQueue(process, callNumber)
	m.requireQueue("a", "a/1:granted a/2:waiting")
}

func TestMemberRemovalKeepsHolderBehindChosenContender(t *testing.T) {
	const memberID = 9
	m := newTestMachine(t)
	m.RaiseVersion(VersionQuotas)
	for leaseID := int64(1); leaseID <= 3; leaseID++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: lockTestTTLSeconds})
	}
	m.applyRequest(buildPut("a/7", 1))
	m.applyRequest(buildPut("a/7", 1))
	m.RaiseVersion(VersionContenders)
	for leaseID := int64(2); leaseID <= 3; leaseID++ {
		key := fmt.Appendf(nil, "a/%d", leaseID)
		transaction := m.store.Begin()
		transaction.PutWithStatus(key, nil, leaseID, kv.NewCreatorID(memberID, 100))
		m.indexClientKey(key)
		transaction.Commit()
	}
	m = m.restoreCopy()
	m.Apply(BuildFinalizeCommand([]kv.KeyValue{m.readRecord("a/7")}), nil)
	m.requireQueue("a", "a/7:granted a/2:waiting a/3:waiting")
	m.WithdrawWaiters(memberID)
	m.applyRequest(buildDelete("a/7", ""))
	m.requireQueue("a", "a/2:granted")
}
