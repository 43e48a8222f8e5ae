package fsm

import (
	"testing"

	"quorate/internal/testutil"
)

// Each removal takes about 1 µs of apply, which no cost accounts for.
func TestKnownIssueCommandAfterRangeDeleteRemovesWholeQueueAtOnce(t *testing.T) {
	testutil.ExpectFailure(t)
	shape := lockShape{nameCount: 1, queueLength: 50_000, leaseCount: 50_000}
	m := buildLockMachine(t, shape)
	m.fillQueues(shape)
	m.Apply(m.buildCommand(buildDelete("\x00", "\x00")), nil)
	previousCount := m.GetLockCounts().WaiterCount
	requireEqual(t, "the number of waiters in the table", previousCount, int64(shape.queueLength-1))
	m.Apply(m.buildCommand(buildAcquire(formatQueueName(0), getMixLeaseID(0))), nil)
	if removedCount := previousCount - m.GetLockCounts().WaiterCount; removedCount > previousCount/2 {
		t.Errorf("one Acquire removed %d deleted contenders, expected at most %d", removedCount, previousCount/2)
	}
}
