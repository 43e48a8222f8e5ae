package fsm

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/lease"
)

// advanceUnderOverload sets the log time in steps of at most a second, and reports overload before each.
func (m *testMachine) advanceUnderOverload(logTime time.Duration) {
	for {
		if report := m.BuildOverloadCommand(); report != nil {
			m.Apply(report, nil)
		}
		if m.GetLogTime() >= logTime {
			return
		}
		m.setLogTime(min(m.GetLogTime()+time.Second, logTime))
	}
}

func TestOverloadIsNotReportedBeforeFinalization(t *testing.T) {
	if report := newLockMachine(t).BuildOverloadCommand(); report != nil {
		t.Errorf("the command at version 5 is %x, expected none", report)
	}
}

func TestEndlessOverloadDefersExpiryOnceBetweenRenewals(t *testing.T) {
	const ttl = lockTestTTLSeconds * time.Second
	m := newNewestLockMachine(t)
	m.acquireLock("a", 1)
	m.acquireLock("b", 2)
	m.advanceUnderOverload(ttl + MaxExpiryDeferral - 1)
	hash := m.GetHash()
	m = m.restoreCopy()
	requireEqual(t, "the hash of the restored state", m.GetHash(), hash)
	requireEqual(t, "the TTL of a late renewal", m.renewLease(2).TtlSeconds, lease.MaxExtendedTTLSeconds)
	deadline, _ := m.GetExpiryDeadline()
	requireEqual(t, "the next deadline", deadline, ttl+MaxExpiryDeferral)
	endTime := m.GetLogTime() + lease.MaxExtendedTTLSeconds*time.Second + MaxExpiryDeferral
	m.setLogTime(deadline)
	m.requireQueue("a", "")
	m.advanceUnderOverload(endTime - 1)
	m.requireQueue("b", "b/2:granted")
	m.setLogTime(endTime)
	m.requireQueue("b", "")
}

func TestDeferredLeaseExpiresWhenOverloadEnds(t *testing.T) {
	m := newNewestLockMachine(t)
	m.acquireLock("a", 1)
	m.setLogTime(5 * time.Second)
	m.advanceUnderOverload(5 * time.Second)
	m.setLogTime(5*time.Second + OverloadDuration - 1)
	m.requireQueue("a", "a/1:granted")
	deadline, _ := m.GetExpiryDeadline()
	requireEqual(t, "the next deadline", deadline, 5*time.Second+OverloadDuration)
	m.setLogTime(deadline)
	m.requireQueue("a", "")
}

func TestRenewalReportsExtensionUntilItEnds(t *testing.T) {
	m := newNewestLockMachine(t)
	m.advanceUnderOverload(0)
	for index, test := range []struct{ ttlSeconds, expectedSeconds int64 }{
		{2, 6}, {10, 30}, {20, 30}, {60, 60}, {lease.MaxTTLSeconds, lease.MaxTTLSeconds},
	} {
		request := &pb.LeaseGrantRequest{ID: 100 + int64(index), TTL: test.ttlSeconds}
		// The packages take the TTL of a grant for that of every renewal.
		requireEqual(t, "the granted TTL", decodeResponse[pb.LeaseGrantResponse](t, m.applyRequest(request)).TTL, test.ttlSeconds)
		requireEqual(t, "the extended TTL", m.renewLease(request.ID).TtlSeconds, test.expectedSeconds)
	}
	m.renewLease(1)
	m.setLogTime(12500 * time.Millisecond)
	requireEqual(t, "the TTL after the overload", m.renewLease(1).TtlSeconds, 17)
	m.setLogTime(25 * time.Second)
	requireEqual(t, "the TTL after the extension", m.renewLease(1).TtlSeconds, lockTestTTLSeconds)
}

func TestBreakWaitsForEarlierExtensionButNotForLaterOne(t *testing.T) {
	m := newNewestLockMachine(t)
	early, late := m.acquireLock("early", 1), m.acquireLock("late", 1)
	requireEqual(t, "the notice before an extension", m.breakLock(buildBreak(early)).NoticeMilliseconds, 10_000)
	m.advanceUnderOverload(0)
	if renewal := m.renewLease(1); renewal.TtlSeconds != 30 || renewal.LossRevision <= early.ModRevision {
		t.Errorf("the renewal is %v, expected the TTL 30 and a loss revision above %d", renewal, early.ModRevision)
	}
	requireEqual(t, "the notice after an extension", m.breakLock(buildBreak(late)).NoticeMilliseconds, 30_000)
	m.advanceUnderOverload(10 * time.Second)
	m.requireQueue("early", "")
	m.advanceUnderOverload(30*time.Second - 1)
	m.requireQueue("late", "late/1:broken")
}

func TestUnrenewableLeaseIsNotDeferred(t *testing.T) {
	m := newNewestLockMachine(t)
	m.setLogTime(time.Second)
	m.renewLease(2)
	m.applyRequest(buildTryLock("a", 1))
	m.applyRequest(buildTryLock("b", 2))
	m.breakLock(m.buildBreakOfKey("b", "b"))
	m = m.restoreCopy()
	m.advanceUnderOverload(11*time.Second - 1)
	m.requireKeyCount(2)
	deadline, _ := m.GetExpiryDeadline()
	requireEqual(t, "the next deadline", deadline, 11*time.Second)
	m.setLogTime(deadline)
	m.requireKeyCount(1)
	// The ID of the expired lease is free again.
	m.applyRequest(&pb.LeaseGrantRequest{ID: 2, TTL: lockTestTTLSeconds})
	m.advanceUnderOverload(12 * time.Second)
	requireEqual(t, "the TTL of the new lease", m.renewLease(2).TtlSeconds, 30)
}

func TestWorkerWithDeferredExpiryGetsNoJob(t *testing.T) {
	m := newNewestLockMachine(t)
	m.claimItem("q", 1)
	m.advanceUnderOverload(lockTestTTLSeconds*time.Second + time.Second)
	m.applyRequest(buildSubmit("q", "x"))
	m.renewLease(2)
	requireEqual(t, "the attempt of the live worker", m.claimItem("q", 2).Job.GetAttempt(), 1)
}

func TestRestoredClusterKeepsExtensionsButNoOverload(t *testing.T) {
	m := newNewestLockMachine(t)
	m.advanceUnderOverload(0)
	m.renewLease(1)
	m.PrepareNewCluster(10_000, make([]byte, 32))
	requireEqual(t, "the TTL of the extended lease", m.renewLease(1).TtlSeconds, 30)
	requireEqual(t, "the TTL of another lease", m.renewLease(2).TtlSeconds, lockTestTTLSeconds)
}
