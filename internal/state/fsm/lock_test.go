package fsm

import (
	"testing"

	"quorate/internal/kv"
)

func TestReleaseGrantsNextWaiterAtRevisionOfItsOwn(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("a", 3)
	waiter := m.acquireLock("a", 2)
	m.acquireLock("a", 1)
	m = m.restoreCopy()
	m.requireQueue("a", "a/3:granted a/2:waiting a/1:waiting")
	if holder.ModRevision != holder.Token || waiter.Token != holder.Token+1 {
		t.Fatalf("the contenders are %v and %v, expected one revision for each", holder, waiter)
	}
	revision := m.releaseLock(buildRelease(holder)).Header.Revision
	m.requireQueue("a", "a/2:granted a/1:waiting")
	record := m.store.GetUncommitted(waiter.Key)
	if record.ModRevision != revision+1 || record.ContenderState != kv.ContenderGranted || string(record.Value) != "owner" {
		t.Fatalf("the successor is %+v, expected a grant at revision %d that keeps the value", record, revision+1)
	}
}
