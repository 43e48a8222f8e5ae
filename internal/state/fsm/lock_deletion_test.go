package fsm

import (
	"testing"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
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

func TestKnownIssueSecondRangeDeleteRemovesAllDeletedLocksAtOnce(t *testing.T) {
	testutil.ExpectFailure(t)
	shape := lockShape{nameCount: 20_000, queueLength: 1, leaseCount: 1}
	m := buildLockMachine(t, shape)
	m.fillQueues(shape)
	m.Apply(m.buildCommand(buildDelete("\x00", "\x00")), nil)
	m.putKeys("data/", 2*maxChargedDeleteCount, 0)
	previousCount := m.GetLockCounts().HolderCount
	m.Apply(m.buildCommand(buildDelete("\x00", "\x00")), nil)
	if removedCount := previousCount - m.GetLockCounts().HolderCount; removedCount > previousCount/2 {
		t.Errorf("one range delete removed %d deleted contenders, expected at most %d", removedCount, previousCount/2)
	}
}
