package fsm

import (
	"fmt"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
)

func buildShare(name string, leaseID, capacity, weight int64) *coordinationpb.AcquireRequest {
	request := buildAcquire(name, leaseID)
	request.Share = &coordinationpb.Share{Capacity: capacity, Weight: weight}
	return request
}

func (m *testMachine) acquireShare(name string, leaseID, capacity, weight int64) *coordinationpb.Contender {
	m.t.Helper()
	response := m.applyRequest(buildShare(name, leaseID, capacity, weight))
	return decodeResponse[coordinationpb.AcquireResponse](m.t, response).Contender
}

// drainLockBacklog advances the log time until no grant or sweep is pending, and returns the number of entries.
func (m *testMachine) drainLockBacklog() (entryCount int) {
	for ; m.hasLockBacklog(); entryCount++ {
		m.setLogTime(m.GetLogTime() + grantStepInterval)
	}
	return entryCount
}

// requireInvalid checks that both the proposer and apply refuse request.
func (m *testMachine) requireInvalid(kind command.Kind, request proto.Message) {
	m.t.Helper()
	_, err := m.PrepareCoordination(kind, marshalMessage(m.t, request))
	requireEqual(m.t, fmt.Sprintf("the proposer's code for %.100v", request), status.Code(err), codes.InvalidArgument)
	var result Result
	m.Apply(m.buildCommand(request), &result)
	requireEqual(m.t, fmt.Sprintf("apply's code for %.100v", request), status.Code(result.Err), codes.InvalidArgument)
}

func TestHeavyShareIsNotOvertaken(t *testing.T) {
	m := newLockMachine(t)
	first := m.acquireShare("a", 1, 3, 0)
	requireEqual(t, "the default weight", first.Share.Weight, 1)
	heavy := m.acquireShare("a", 2, 3, 3)
	m.acquireShare("a", 3, 3, 1)
	m.acquireShare("a", 4, 3, 2)
	m.acquireLock("a", 5)
	m.requireQueue("a", "a/1:granted a/2:waiting a/3:waiting a/4:waiting a/5:waiting")
	m.requireEvents(buildRelease(first), "1:delete a/1 2:put a/2")
	m.requireEvents(buildRelease(heavy), "1:delete a/2 2:put a/3 3:put a/4")
	m.requireQueue("a", "a/3:granted a/4:granted a/5:waiting")
}

func TestSumOfWeightsDoesNotOverflow(t *testing.T) {
	m := newLockMachine(t)
	m.acquireShare("a", 1, math.MaxInt64, math.MaxInt64)
	m.acquireShare("a", 2, math.MaxInt64, math.MaxInt64)
	m.requireQueue("a", "a/1:granted a/2:waiting")
}

func TestShareMustMatchItsNameAndItsContender(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("a", 1)
	waiter := m.acquireShare("a", 2, 3, 2)
	for _, request := range []proto.Message{
		buildShare("a", 3, 4, 1), buildShare("a", 3, 0, 1), buildShare("a", 2, 3, 1), buildAcquire("a", 2),
		buildShare("a", 1, 3, 1),
	} {
		m.requireFailure(request, coordinationpb.Failure_REASON_DEFINITION_MISMATCH)
	}
	requireEqual(t, "the repeated token", m.acquireShare("a", 2, 3, 2).Token, waiter.Token)
	m.releaseLock(buildRelease(waiter))
	m.acquireShare("a", 3, 4, 1)
	for _, share := range [][2]int64{{-1, 1}, {3, -1}, {3, 4}, {0, 2}} {
		m.requireInvalid(command.KindAcquire, buildShare("b", 1, share[0], share[1]))
	}
}

func TestSharesExcludeTryLocks(t *testing.T) {
	m := newLockMachine(t)
	first := m.acquireShare("a", 1, 0, 1)
	m.requireFailure(buildPut("a", 1), coordinationpb.Failure_REASON_LOCK_IN_USE)
	m.requireEvents(buildTryLock("a", 5), "1:put a")
	m.acquireShare("a", 2, 0, 1)
	m.requireQueue("a", "a/1:granted a/2:granted")
	m.requireEvents(buildRelease(first), "1:delete a/1 1:delete a")
	m.applyRequest(buildTryLock("a", 5))
	requireEqual(t, "the guard's lease", m.readRecord("a").Lease, 2)
}

func TestBreakFindsOneOfManyHolders(t *testing.T) {
	m := newLockMachine(t)
	m.acquireShare("a", 1, 2, 1)
	second := m.acquireShare("a", 2, 2, 1)
	waiter := m.acquireShare("a", 3, 2, 1)
	requireEqual(t, "the holder with a waiter's token", m.breakLock(buildBreak(waiter)).Holder, nil)
	requireEqual(t, "the holder's capacity", m.breakLock(buildBreak(second)).Holder.Share.Capacity, 2)
	m.requireQueue("a", "a/1:granted a/2:broken a/3:waiting")
	m.setLogTime(lockTestTTLSeconds * time.Second / 2)
	for leaseID := range int64(3) {
		m.renewLease(leaseID + 1)
	}
	m.setLogTime(lockTestTTLSeconds * time.Second)
	m.requireQueue("a", "a/1:granted a/3:granted")
}

func TestManySharedWaitersAreGrantedInSteps(t *testing.T) {
	const waiterCount = 3000
	m := buildLockMachine(t, lockShape{leaseCount: waiterCount + 1})
	writer := m.acquireLock("a", getMixLeaseID(waiterCount))
	for index := range waiterCount {
		m.acquireShare("a", getMixLeaseID(index), 0, 1)
	}
	m.releaseLock(buildRelease(writer))
	const grantsPerStep = grantStepCost / (contenderCost + operationCost)
	requireEqual(t, "the holders after the release", m.GetLockCounts().HolderCount, grantsPerStep)
	restored := m.restoreCopy()
	for _, replica := range []*testMachine{m, restored} {
		requireEqual(t, "the number of steps", replica.drainLockBacklog(), int(waiterCount/grantsPerStep))
		requireEqual(t, "the holders", replica.GetLockCounts().HolderCount, waiterCount)
	}
	requireEqual(t, "the hash", restored.GetHash(), m.GetHash())
}

func TestRangeDeleteThatSplitsSemaphoreFreesItsPart(t *testing.T) {
	const capacity, firstLeaseID = 0x800, 0x1000
	m := newLockMachine(t)
	// The holders in the range alternate with the others, and the waiters follow.
	for index := range int64(2 * capacity) {
		leaseID := firstLeaseID + index/2 + index%2*firstLeaseID
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: lockTestTTLSeconds})
		m.acquireShare("a", leaseID, capacity, 1)
	}
	m.applyRequest(buildDelete("a/2", "a/3"))
	m.drainLockBacklog()
	for _, contender := range m.listContenders(&coordinationpb.ListContendersRequest{Name: []byte("a")}) {
		requireEqual(t, "the state of "+string(contender.Key), contender.State,
			coordinationpb.ContenderState_CONTENDER_STATE_GRANTED)
	}
	requireEqual(t, "the state beyond the capacity", m.acquireShare("a", 1, capacity, 1).State,
		coordinationpb.ContenderState_CONTENDER_STATE_WAITING)
}

func TestHoldersOfOneNameAreLimited(t *testing.T) {
	t.Parallel()
	m := buildLockMachine(t, lockShape{leaseCount: coord.MaxAdmittedShares + 1})
	first := m.acquireShare("a", getMixLeaseID(0), 0, 1)
	for index := range coord.MaxAdmittedShares {
		m.Apply(m.buildCommand(buildShare("a", getMixLeaseID(index+1), 0, 1)), nil)
	}
	requireEqual(t, "the waiters", m.GetLockCounts().WaiterCount, 1)
	m.releaseLock(buildRelease(first))
	requireEqual(t, "the waiters after a release", m.GetLockCounts().WaiterCount, 0)
}
