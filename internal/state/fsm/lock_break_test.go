package fsm

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
)

// advanceWithRenewals sets the log time in steps of at most a second, and renews all leases after each.
func (m *testMachine) advanceWithRenewals(logTime time.Duration) {
	for m.GetLogTime() < logTime {
		m.setLogTime(min(m.GetLogTime()+time.Second, logTime))
		for leaseID := int64(1); leaseID <= 5; leaseID++ {
			m.renewLease(leaseID)
		}
	}
}

func (m *testMachine) buildBreakOfKey(name, key string) *coordinationpb.BreakRequest {
	return &coordinationpb.BreakRequest{Name: []byte(name), Token: m.readRecord(key).CreateRevision}
}

func TestMarkedHolderEndsOneTTLAfterMarkDespiteRenewals(t *testing.T) {
	m := newLockMachine(t)
	request := buildBreak(m.acquireLock("a", 1))
	waiter := m.acquireLock("a", 2)
	m.acquireLock("other", 1)
	m.requireEvents(buildBreak(waiter), "")
	m.setLogTime(time.Second)
	requireEqual(t, "the notice", m.breakLock(request).NoticeMilliseconds, 10_000)
	m = m.restoreCopy()
	m.advanceWithRenewals(5 * time.Second)
	requireEqual(t, "the notice of the repetition", m.breakLock(request).NoticeMilliseconds, 6000)
	m.advanceWithRenewals(11*time.Second - 1)
	m.requireQueue("a", "a/1:broken a/2:waiting")
	deadline, _ := m.GetExpiryDeadline()
	requireEqual(t, "the next deadline", deadline, 11*time.Second)
	m.setLogTime(deadline)
	m.requireQueue("a", "a/2:granted")
	m.requireQueue("other", "other/1:granted")
	requireEqual(t, "the holder of a late request", m.breakLock(request).Holder, nil)
}

func TestReleaseOfMarkedHolderEndsNotice(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("a", 1)
	m.breakLock(buildBreak(holder))
	state := m.releaseLock(buildRelease(holder)).PreviousState
	requireEqual(t, "the state", state, coordinationpb.ContenderState_CONTENDER_STATE_BROKEN)
	m.acquireLock("a", 1)
	m.advanceWithRenewals(20 * time.Second)
	m.requireQueue("a", "a/1:granted")
}

func TestBreakEndsLeaseOfHolderThatSeesNoMark(t *testing.T) {
	for name, test := range map[string]struct {
		key     string
		acquire func(*testMachine)
	}{
		"stock mutex": {"a/1", func(m *testMachine) { m.applyRequest(buildTryLock("a/1", 1)) }},
		"try-lock":    {"a", func(m *testMachine) { m.applyRequest(buildTryLock("a", 1)) }},
		"release 0.4": {"a/1", func(m *testMachine) {
			for _, key := range []string{"a/1", "a", "a/1/checked"} {
				m.applyRequest(&pb.PutRequest{Key: []byte(key), Value: []byte("a/1"), Lease: 1})
			}
		}},
		"no check of the loss revision": {"a/1", func(m *testMachine) {
			m.applyRequest(&coordinationpb.AcquireRequest{Name: []byte("a"), Lease: 1})
		}},
		"shared with a stock mutex": {"a/1", func(m *testMachine) {
			m.acquireLock("a", 1)
			m.applyRequest(buildTryLock("a/1", 1))
		}},
		"moved by a put": {"a/3", func(m *testMachine) {
			m.acquireLock("a", 3)
			m.applyRequest(buildPut("a/3", 1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newLockMachine(t)
			test.acquire(m)
			m.acquireLock("a", 2)
			m = m.restoreCopy()
			m.setLogTime(time.Second)
			requireEqual(t, "the notice", m.breakLock(m.buildBreakOfKey("a", test.key)).NoticeMilliseconds, 9000)
			requireEqual(t, "the TTL of a renewal", m.renewLease(1).TtlSeconds, 0)
			m.requireFailure(buildAcquire("b", 1), coordinationpb.Failure_REASON_LEASE_ENDED)
			m.advanceWithRenewals(10*time.Second - 1)
			m.requireQueue("a", test.key+":granted a/2:waiting")
			m.setLogTime(10 * time.Second)
			m.requireQueue("a", "a/2:granted")
		})
	}
}

func TestMarkedHolderThatStockClientTakesEndsWithItsLease(t *testing.T) {
	m := newLockMachine(t)
	m.breakLock(buildBreak(m.acquireLock("a", 1)))
	m.advanceWithRenewals(5 * time.Second)
	m.applyRequest(buildTryLock("a/1", 1))
	m.advanceWithRenewals(15*time.Second - 1)
	m.requireQueue("a", "a/1:broken")
	m.setLogTime(15 * time.Second)
	m.requireQueue("a", "")
}

// The deadline of the mark must not end a client that cannot see it, and the lease's other keys need force.
func TestMarkedHolderThatIsSharedOnLeaseWithOtherKeysNeedsForcedBreak(t *testing.T) {
	for name, test := range map[string]struct {
		leaseID int64
		request proto.Message
	}{"stock mutex": {1, buildTryLock("a/1", 1)}, "moved by a put": {3, buildPut("a/1", 3)}} {
		t.Run(name, func(t *testing.T) {
			m := newLockMachine(t)
			request := buildBreak(m.acquireLock("a", 1))
			m.acquireLock("a", 2)
			m.applyRequest(buildPut("z", test.leaseID))
			m.breakLock(request)
			m.applyRequest(test.request)
			m = m.restoreCopy()
			m.advanceWithRenewals(30 * time.Second)
			m.requireQueue("a", "a/1:broken a/2:waiting")
			m.requireFailure(request, coordinationpb.Failure_REASON_LEASE_HAS_OTHER_KEYS)
			request.Force = true
			m.breakLock(request)
			m.advanceWithRenewals(40*time.Second - 1)
			m.requireQueue("a", "a/1:broken a/2:waiting")
			m.setLogTime(40 * time.Second)
			m.requireQueue("a", "a/2:granted")
		})
	}
}

func TestBreakEndsOtherKeysOnlyIfForcedAndPermitted(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildPut("a/1", 1))
	m.applyRequest(buildPut("z", 1))
	request := m.buildBreakOfKey("a", "a/1")
	m.requireFailure(request, coordinationpb.Failure_REASON_LEASE_HAS_OTHER_KEYS)
	request.Force = true
	m.enableAuth()
	m.caller = auth.Identity{Name: "alice"}
	m.requireRefusal(request, rpctypes.ErrGRPCPermissionDenied)
	m.caller = auth.Identity{Name: auth.RootName}
	m.breakLock(request)
	requireEqual(t, "the TTL of a renewal", m.renewLease(1).TtlSeconds, 0)
}

func TestPermanentHolderNeedsImmediateBreak(t *testing.T) {
	m := newLockMachine(t)
	m.putWithLeases("a/1", 1, 0)
	m.acquireLock("a", 2)
	request := m.buildBreakOfKey("a", "a/1")
	m.requireFailure(request, coordinationpb.Failure_REASON_HOLDER_HAS_NO_LEASE)
	request.Immediately = true
	m.requireEvents(request, "1:delete a/1 2:put a/2")
}
