package fsm

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
)

func buildAcquireAll(leaseID int64, names ...string) *coordinationpb.AcquireAllRequest {
	request := &coordinationpb.AcquireAllRequest{
		Lease: leaseID, Epoch: 1, Value: []byte("owner"), ChecksLossRevision: true,
	}
	for _, name := range names {
		request.Resources = append(request.Resources, &coordinationpb.Resource{Name: []byte(name)})
	}
	return request
}

func (m *testMachine) acquireGroup(request *coordinationpb.AcquireAllRequest) []*coordinationpb.Contender {
	m.t.Helper()
	return decodeResponse[coordinationpb.AcquireAllResponse](m.t, m.applyRequest(request)).Contenders
}

func listNumberedNames(prefix string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%s%05d", prefix, index))
	}
	return names
}

func TestGroupIsGrantedAndReleasedInOneRevision(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("b", 1)
	request := buildAcquireAll(2, "a", "b")
	request.OnlyIfFree = true
	m.requireEvents(request, "")
	request.OnlyIfFree = false
	members := m.acquireGroup(request)
	requireEqual(t, "the members", formatContenders(members), "a/2:waiting b/2:waiting")
	requireEqual(t, "the second token", members[1].Token, members[0].Token)
	requireEqual(t, "the group size", members[1].GroupSize, 2)
	requireEqual(t, "the repeated token", m.acquireGroup(request)[0].Token, members[0].Token)
	m.requireFailure(buildAcquire("a", 2), coordinationpb.Failure_REASON_KEY_EXISTS)
	m.requireFailure(buildAcquireAll(2, "c", "a"), coordinationpb.Failure_REASON_KEY_EXISTS)
	m.requireFailure(buildTryLock("a", 3), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.acquireLock("a", 3)
	m = m.restoreCopy()
	m.requireEvents(buildRelease(holder), "1:delete b/1 2:put a/2 2:put b/2")
	lossRevision := m.renewLease(2).LossRevision
	m.requireEvents(buildRelease(members[1]), "1:delete b/2 1:delete a/2 2:put a/3")
	requireEqual(t, "the loss revision after a release", m.renewLease(2).LossRevision, lossRevision)
}

func TestWaitingGroupKeepsOnlyItsShare(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("b", 1)
	request := buildAcquireAll(2, "a", "b")
	request.Resources[0].Share = &coordinationpb.Share{Capacity: 2}
	m.acquireGroup(request)
	m.acquireShare("a", 3, 2, 1)
	m.acquireShare("a", 4, 2, 1)
	m.requireQueue("a", "a/2:waiting a/3:granted a/4:waiting")
}

func TestGroupIsTransferredAndMarkedWhole(t *testing.T) {
	m := newLockMachine(t)
	members := m.acquireGroup(buildAcquireAll(1, "a", "b"))
	m.applyRequest(buildTryLock("b", 5))
	m.requireEvents(buildTransfer(members[0], 2), "1:put a/1 1:put b/1 1:put b")
	m.requireEvents(&pb.LeaseRevokeRequest{ID: 1}, "")
	m.requireFailure(buildAcquire("b", 2), coordinationpb.Failure_REASON_KEY_EXISTS)
	m.requireEvents(buildBreak(members[1]), "1:put a/1 1:put b/1")
	m.requireQueue("a", "a/1:broken")
	m.requireEvents(buildDelete("a/1", ""), "1:delete a/1 1:delete b/1 1:delete b")
}

func TestGroupOutlivesTransactionThatPutsOneMemberByOneStep(t *testing.T) {
	m := newLockMachine(t)
	m.acquireGroup(buildAcquireAll(1, "a", "b"))
	m.requireEvents(buildTxn(buildDelete("a/1", ""), buildPut("b/1", 1)), "1:delete a/1 1:put b/1")
	m = m.restoreCopy()
	requireEqual(t, "the number of steps", m.drainLockBacklog(), 1)
	m.requireAbsent("b/1")
}

func TestRangeDeleteEndsManyGroupsInBoundedSteps(t *testing.T) {
	const groupCount = 3 * maxVisitedContenders
	m := newLockMachine(t)
	for _, suffix := range listNumberedNames("", groupCount) {
		m.acquireGroup(buildAcquireAll(1, "a"+suffix, "b"+suffix, "c"+suffix))
	}
	countKeys := func(replica *testMachine) int64 { return replica.store.Begin().Count([]byte("b"), []byte("d")) }
	m.applyRequest(buildDelete("a", "b"))
	requireEqual(t, "the remaining members", countKeys(m), 2*groupCount-maxCascadeCost/(contenderCost+operationCost))
	// This group has the keys of one that awaits the sweep, and must survive that.
	lastName := fmt.Sprintf("a%05d", groupCount-1)
	m.acquireGroup(buildAcquireAll(1, lastName, "d"))
	restored := m.restoreCopy()
	requireEqual(t, "the number of steps", m.drainLockBacklog(), restored.drainLockBacklog())
	requireEqual(t, "the members after the sweep", countKeys(m), 0)
	requireEqual(t, "the hash", restored.GetHash(), m.GetHash())
	m.requireEvents(buildDelete("d/1", ""), "1:delete d/1 1:delete "+lastName+"/1")
	requireEqual(t, "whether all groups have ended", m.locks.Groups.IsEmpty(), true)
}

func TestGroupThatExceedsItsLeaseChangesNothing(t *testing.T) {
	m := newLockMachine(t)
	const freeCount = 3
	for _, key := range listNumberedNames("key", MaxLeaseKeyCount-freeCount) {
		m.Apply(m.buildCommand(buildPut(key, 1)), nil)
	}
	names := listNumberedNames("a", freeCount+1)
	members := m.acquireGroup(buildAcquireAll(2, names...))
	for _, request := range []proto.Message{buildAcquireAll(1, names...), buildTransfer(members[0], 1)} {
		var result Result
		hash := m.GetHash()
		m.Apply(m.buildCommand(request), &result)
		requireEqual(t, "the error", result.Err, ErrLeaseFull)
		requireEqual(t, "the hash", m.GetHash(), hash)
	}
}

func TestInvalidGroupIsRefused(t *testing.T) {
	m := newLockMachine(t)
	tooMany := listNumberedNames("a", command.MaxGroupSize+1)
	for _, names := range [][]string{nil, {""}, {"a", "a"}, {"a/1", "a"}, tooMany} {
		m.requireInvalid(command.KindAcquireAll, buildAcquireAll(1, names...))
	}
	m.requireInvalid(command.KindAcquireAll, buildAcquireAll(0, "a"))
	m.acquireGroup(buildAcquireAll(1, listNumberedNames("a", command.MaxGroupSize)...))
}
