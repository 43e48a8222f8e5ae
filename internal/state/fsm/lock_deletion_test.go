package fsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
)

// Each removal takes about 1 µs of apply, which no cost accounts for.
func TestCommandAfterRangeDeleteLeavesQueueToMaintenance(t *testing.T) {
	shape := lockShape{nameCount: 1, queueLength: 50_000, leaseCount: 50_000}
	m := buildLockMachine(t, shape)
	m.fillQueues(shape)
	m.Apply(m.buildCommand(buildDelete("\x00", "\x00")), nil)
	previousCount := m.GetLockCounts().WaiterCount
	requireEqual(t, "the number of waiters in the table", previousCount, int64(shape.queueLength-1))
	holder := m.acquireLock(formatQueueName(0), getMixLeaseID(0))
	if removedCount := previousCount - m.GetLockCounts().WaiterCount; removedCount > 1 {
		t.Errorf("one Acquire removed %d deleted contenders, expected at most 1", removedCount)
	}
	requireEqual(t, "the new state", holder.State, coordinationpb.ContenderState_CONTENDER_STATE_GRANTED)
	m.GetHash()
	requireEqual(t, "the number of waiters after the deletion", m.GetLockCounts().WaiterCount, 0)
	m.releaseLock(buildRelease(holder))
	requireEqual(t, "whether the table is empty", m.locks.IsEmpty(), true)
}

func TestSecondRangeDeleteLeavesDeletedLocksToMaintenance(t *testing.T) {
	shape := lockShape{nameCount: 20_000, queueLength: 1, leaseCount: 1}
	m := buildLockMachine(t, shape)
	m.fillQueues(shape)
	m.Apply(m.buildCommand(buildDelete("\x00", "\x00")), nil)
	m.putKeys("data/", 2*maxChargedDeleteCount, 0)
	previousCount := m.GetLockCounts().HolderCount
	m.Apply(m.buildCommand(buildDelete("\x00", "\x00")), nil)
	requireEqual(t, "the deleted contenders in the table", m.GetLockCounts().HolderCount, previousCount)
}

// One machine completes each deletion at once, and the other none. Names are prefixes of each other and of the bounds.
func TestPendingRangeDeletesDoNotChangeLossRevisions(t *testing.T) {
	const leaseCount = 8
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawText := func(length int) (text string) {
			for range length {
				text += string("!/0ab"[random.IntN(5)])
			}
			return text
		}
		eager := buildLockMachine(t, lockShape{leaseCount: leaseCount})
		lazy := buildLockMachine(t, lockShape{leaseCount: leaseCount})
		for step := range 30 {
			key := "a" + drawText(random.IntN(3))
			end := []string{"\x00", "b", key + "~", key + "a" + drawText(2)}[random.IntN(4)]
			requests := make([]*coordinationpb.AcquireRequest, []int{2, 6, 40, 2500}[random.IntN(4)])
			for index := range requests {
				name := "a" + drawText(random.IntN(6))
				requests[index] = buildAcquire(name, getMixLeaseID(random.IntN(leaseCount)))
			}
			for _, m := range []*testMachine{eager, lazy} {
				for _, request := range requests {
					m.Apply(m.buildCommand(request), nil)
				}
				m.putKeys(key+" data", 2*maxChargedDeleteCount, 0)
				m.Apply(m.buildCommand(buildDelete(key, end)), nil)
			}
			eager.GetHash()
			subject := fmt.Sprintf("seed %d, step %d: the loss revision", seed, step)
			requireEqual(t, subject, lazy.locks.RangeLossRevision, eager.locks.RangeLossRevision)
			for index := range leaseCount {
				id := getMixLeaseID(index)
				requireEqual(t, subject, lazy.leases.GetLockState(lazy.leases.Find(id)),
					eager.leases.GetLockState(eager.leases.Find(id)))
			}
		}
		requireEqual(t, "whether deletions are pending", lazy.store.HasPendingDeletion(), true)
		requireEqual(t, "the hash", lazy.GetHash(), eager.GetHash())
	}
}

func TestLargeRangeDeleteMustNotSplitVeryLongQueue(t *testing.T) {
	shape := lockShape{nameCount: 1, queueLength: maxSplitQueueLength + 1, leaseCount: maxSplitQueueLength + 1}
	m := buildLockMachine(t, shape)
	m.fillQueues(shape)
	name := formatQueueName(0)
	m.putKeys(name+"/nested/", 2*maxChargedDeleteCount, 0)
	requireReason := func(request *pb.DeleteRangeRequest, expected coordinationpb.Failure_Reason) {
		t.Helper()
		var result Result
		m.Apply(m.buildCommand(request), &result)
		err := result.Err
		if actual := coordinationpb.GetFailure(err).GetReason(); actual != expected || (err == nil) != (expected == 0) {
			t.Fatalf("the delete of [%q, %q) returned %v, expected %v", request.Key, request.RangeEnd, err, expected)
		}
	}
	split := buildDelete(name, name+"/g")
	requireReason(split, coordinationpb.Failure_REASON_LIMIT_REACHED)
	requireReason(buildDelete(name+"/!", "\x00"), coordinationpb.Failure_REASON_LIMIT_REACHED)
	requireReason(buildDelete(name+"/nested/", name+"/nested0"), coordinationpb.Failure_REASON_UNSPECIFIED)
	requireReason(split, coordinationpb.Failure_REASON_LIMIT_REACHED)
	requireEqual(t, "the number of waiters", m.GetLockCounts().WaiterCount, maxSplitQueueLength)
	m.applyRequest(&pb.LeaseRevokeRequest{ID: getMixLeaseID(0)})
	requireReason(split, coordinationpb.Failure_REASON_UNSPECIFIED)
}

func TestRangeDeleteFindsNameThatPendingDeleteContainsWithoutItsKeys(t *testing.T) {
	m := buildLockMachine(t, lockShape{leaseCount: 1})
	m.acquireLock("lock", getMixLeaseID(0))
	for _, end := range []string{"lock!", "z"} {
		m.putKeys("data/", 2*maxChargedDeleteCount, 0)
		m.Apply(m.buildCommand(buildDelete("a", end)), nil)
	}
	requireEqual(t, "the pending deletions", m.store.GetPendingDeletionCount(), 2)
	requireEqual(t, "the loss revision", m.getLossRevision(m.leases.Find(getMixLeaseID(0))), m.store.GetRevision())
}
