package fsm

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
)

func buildAcquireAny(leaseID int64, names ...string) *coordinationpb.AcquireAnyRequest {
	request := &coordinationpb.AcquireAnyRequest{
		Lease: leaseID, Epoch: 1, Value: []byte("owner"), ChecksLossRevision: true,
	}
	for _, name := range names {
		request.Names = append(request.Names, []byte(name))
	}
	return request
}

// buildAcquireByID is buildAcquireAny with set_id instead of the names.
func buildAcquireByID(leaseID int64, names ...string) *coordinationpb.AcquireAnyRequest {
	request := buildAcquireAny(leaseID, names...)
	_, id := coord.SortNames(request.Names)
	request.Names = nil
	request.SetId = id[:]
	return request
}

func (m *testMachine) acquireAny(request *coordinationpb.AcquireAnyRequest) *coordinationpb.AcquireAnyResponse {
	m.t.Helper()
	return decodeResponse[coordinationpb.AcquireAnyResponse](m.t, m.applyRequest(request))
}

func TestAnyWaiterGetsFreedNameInOneRevision(t *testing.T) {
	m := newLockMachine(t)
	m.requireFailure(buildAcquireByID(1, "a", "b"), coordinationpb.Failure_REASON_UNKNOWN_NAME_SET)
	m.acquireLock("a", 5)
	first := m.acquireAny(buildAcquireAny(1, "b", "a", "b"))
	id := sha256.Sum256([]byte("\x00\x00\x00\x01a\x00\x00\x00\x01b"))
	queueName := fmt.Sprintf("a/any-%x", id[:16])
	requireEqual(t, "the waiter's name", string(first.Contender.Name), queueName)
	requireEqual(t, "the waiter's value", string(first.Contender.Value), "b")
	requireEqual(t, "the holder", string(first.Holder.Key), "b/1")
	requireEqual(t, "the token", first.Holder.Token, first.Contender.ModRevision)
	requireEqual(t, "the repeated token", m.acquireAny(buildAcquireByID(1, "a", "b")).Holder.Token, first.Holder.Token)
	m.requireFailure(buildAcquire("b", 1), coordinationpb.Failure_REASON_KEY_EXISTS)
	m.requireFailure(buildProclaim(first.Contender, "x"), coordinationpb.Failure_REASON_DEFINITION_MISMATCH)

	request := buildAcquireByID(2, "a", "b")
	request.OnlyIfFree = true
	m.requireEvents(request, "")
	request.OnlyIfFree = false
	second := m.acquireAny(request)
	requireEqual(t, "the holder of a waiter", second.Holder, nil)
	m = m.restoreCopy()
	m.requireEvents(buildRelease(first.Holder),
		fmt.Sprintf("1:delete b/1 1:delete %s/1 2:put b/2 2:put %[1]s/2", queueName))
	requireEqual(t, "the holder's value", string(m.readRecord("b/2").Value), "owner")
	requireEqual(t, "the holders", m.GetLockCounts().HolderCount, 2)
	m.releaseLock(buildRelease(second.Contender))
	m.requireQueue("b", "")
	m.requireFailure(buildAcquireByID(1, "a", "b"), coordinationpb.Failure_REASON_UNKNOWN_NAME_SET)
	requireEqual(t, "the memory of the sets", m.locks.NameSets.GetMemoryBytes(), 0)
}

func TestFreedNameGoesToLongestWaiterOfAllSets(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildTryLock("c", 5))
	holder := m.acquireAny(buildAcquireAny(1, "a"))
	m.acquireAny(buildAcquireAny(2, "a", "c"))
	m.acquireAny(buildAcquireAny(3, "a"))
	m.acquireAny(buildAcquireAny(4, "c"))
	m.releaseLock(buildRelease(holder.Contender))
	m.requireQueue("a", "a/2:granted")
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 5})
	m.requireQueue("c", "c/4:granted")
}

func TestAnyWaiterIsDeletedIfDataHasItsKey(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildPut("a/2", 0))
	m.requireFailure(buildAcquireAny(2, "a"), coordinationpb.Failure_REASON_KEY_EXISTS)
	holder := m.acquireLock("a", 1)
	waiter := m.acquireAny(buildAcquireAny(2, "a")).Contender
	m.acquireAny(buildAcquireAny(3, "a"))
	m.releaseLock(buildRelease(holder))
	m.requireAbsent(string(waiter.Key))
	m.requireQueue("a", "a/3:granted")
}

func TestRangeDeleteFreesNamesOfSet(t *testing.T) {
	const waiterCount = 300
	names := append(listNumberedNames("b", 2*maxVisitedContenders), "a")
	m := buildLockMachine(t, lockShape{leaseCount: waiterCount + 1})
	for _, name := range names {
		m.acquireLock(name, getMixLeaseID(waiterCount))
	}
	m.acquireAny(buildAcquireAny(getMixLeaseID(0), names...))
	request := buildAcquireByID(0, names...)
	for index := range waiterCount {
		request.Lease = getMixLeaseID(index)
		m.acquireAny(request)
	}
	m.applyRequest(buildDelete("b", "c"))
	requireEqual(t, "whether the grants are paced", m.drainLockBacklog() > 1, true)
	requireEqual(t, "the number of new holders", m.store.Begin().Count([]byte("b"), []byte("c")), waiterCount)
}

func TestLimitsOfNameSets(t *testing.T) {
	m := newLockMachine(t)
	large := strings.Repeat("a", coord.MaxSetNameBytes)
	for _, names := range [][]string{nil, {"a", ""}, {large, "b"}, listNumberedNames("a", coord.MaxSetNames+1)} {
		m.requireInvalid(command.KindAcquireAny, buildAcquireAny(1, names...))
	}
	m.requireInvalid(command.KindAcquireAny, &coordinationpb.AcquireAnyRequest{Lease: 1, SetId: []byte("short")})
	for _, name := range listNumberedNames("a", coord.MaxSetsPerName) {
		m.acquireAny(buildAcquireAny(1, name, "z"))
	}
	m.requireFailure(buildAcquireAny(1, "b", "z"), coordinationpb.Failure_REASON_LIMIT_REACHED)
	// The table still has the sets of this range, which must not count.
	for _, key := range listNumberedNames("a-", maxChargedDeleteCount) {
		m.applyRequest(buildPut(key, 0))
	}
	m.applyRequest(buildDelete("a", "b"))
	m.acquireAny(buildAcquireAny(1, "b", "z"))

	// The name is in the set, and in the keys of the waiter and the holder.
	name := large[:coord.MaxSetNameBytes-len("00000")]
	for index, suffix := range listNumberedNames("", coord.MaxTotalSetBytes/coord.MaxSetNameBytes) {
		leaseID := int64(100 + index)
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: lockTestTTLSeconds})
		if request := buildAcquireAny(leaseID, suffix+name); index < coord.MaxTotalSetBytes/coord.MaxSetNameBytes-1 {
			m.acquireAny(request)
		} else {
			m.requireFailure(request, coordinationpb.Failure_REASON_LIMIT_REACHED)
		}
	}
}

func TestSetNeedsPermissionForEachName(t *testing.T) {
	m := newLockMachine(t)
	m.enableAuth()
	permission := auth.Permission{Type: authpb.Permission_READWRITE, Key: []byte("p"), End: []byte("q")}
	m.changeAuth(auth.Change{Operation: auth.GrantPermission, Role: "jobs", Permission: permission})
	m.caller = auth.Identity{Name: auth.RootName}
	holder := m.acquireLock("p", 1)
	m.acquireLock("a", 1)
	m.acquireAny(buildAcquireAny(2, "a", "p", "z"))
	m.caller = auth.Identity{Name: "alice"}
	for _, request := range []proto.Message{
		buildAcquireAny(3, "a", "p", "z"), buildAcquireByID(3, "a", "p", "z"), buildAcquireAll(3, "a", "z"),
	} {
		m.requireRefusal(request, rpctypes.ErrGRPCPermissionDenied)
	}
	waiter := m.acquireAny(buildAcquireAny(3, "a", "p")).Contender
	members := m.acquireGroup(buildAcquireAll(4, "pp", "a"))
	m.acquireAny(buildAcquireByID(3, "a", "p"))
	m.changeAuth(auth.Change{Operation: auth.RevokePermission, Role: "jobs", Permission: permission})
	m.caller = auth.Identity{Name: "alice"}
	m.requireRefusal(buildAcquireByID(5, "a", "p"), rpctypes.ErrGRPCPermissionDenied)

	// The grants check the names that the user has lost, also that of a member which was admitted before.
	m.caller = auth.Identity{Name: auth.RootName}
	m.requireEvents(buildRelease(holder), "1:delete p/1 2:delete "+string(waiter.Key))
	m.requireEvents(buildDelete("a/1", ""), "1:delete a/1 2:delete "+string(members[0].Key)+" 2:delete a/4")
}

func TestGroupsAndSetsRespectQuotaExceptAtGrant(t *testing.T) {
	m := newLockMachine(t)
	m.Apply(buildLimitCommand("b", 1000), nil)
	holder := m.acquireLock("b", 1)
	waiter := m.acquireAny(buildAcquireAny(2, "b")).Contender
	m.Apply(buildLimitCommand("b", 1), nil)
	m.setLogTime(time.Second)
	m.requireErrorText(buildAcquireAll(3, "a", "b"), `"b" is exceeded`)
	m.requireErrorText(buildAcquireAny(3, "bb"), `"b" is exceeded`)
	m.releaseLock(buildRelease(holder))
	m.requireQueue("b", "b/2:granted")
	m.releaseLock(buildRelease(waiter))
	requireEqual(t, "the use of the quota", m.ListQuotas()[0].UsedBytes, 0)
}

func TestRestoreFromBackupEndsGroupsAndSets(t *testing.T) {
	m := newLockMachine(t)
	m.acquireGroup(buildAcquireAll(1, "a", "b"))
	m.acquireAny(buildAcquireAny(2, "a", "c"))
	m.acquireAny(buildAcquireAny(3, "a", "c"))
	m.EndFormerLocks(time.Second)
	m = m.restoreCopy()
	requireEqual(t, "whether no state remains",
		m.locks.IsEmpty() && m.locks.Groups.IsEmpty() && m.locks.NameSets.IsEmpty(), true)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 6, TTL: lockTestTTLSeconds})
	m.requireFailure(buildAcquireAll(6, "a", "b"), coordinationpb.Failure_REASON_RESTORE_DELAY)
	m.requireFailure(buildAcquireAny(6, "a", "c"), coordinationpb.Failure_REASON_RESTORE_DELAY)
}

// The name that a waiter's token selects differs with each number of earlier writes.
func TestWaiterTakesNoNameOfAnOlderWaiterWhenSeveralBecomeFree(t *testing.T) {
	for writeCount := range 8 {
		m := newLockMachine(t)
		group := m.acquireGroup(buildAcquireAll(1, "a", "b"))
		m.acquireLock("c", 2)
		m.acquireAny(buildAcquireAny(3, "b", "c"))
		for range writeCount {
			m.applyRequest(&pb.PutRequest{Key: []byte("data")})
		}
		m.acquireAny(buildAcquireAny(4, "a", "b"))
		m.releaseLock(buildRelease(group[0]))
		m.requireQueue("b", "b/3:granted")
		m.requireQueue("a", "a/4:granted")
	}
}

func TestNameOfStoredSetCannotBecomeAQueue(t *testing.T) {
	const mismatch = coordinationpb.Failure_REASON_DEFINITION_MISMATCH
	m := newLockMachine(t)
	first := m.acquireAny(buildAcquireAny(1, "a", "b"))
	freeName := map[string]string{"a": "b", "b": "a"}[string(first.Holder.Name)]
	m.requireFailure(buildSubmit(freeName, "1"), mismatch)
	m.requireFailure(buildClaim(freeName, 2), mismatch)
	m.releaseLock(buildRelease(first.Contender))
	m.submitItems(string(first.Contender.Name), 1)
	m.requireFailure(buildAcquireAny(1, "a", "b"), mismatch)
	m.submitItems(freeName, 1)
	m.requireFailure(buildAcquireAny(1, freeName, "c"), mismatch)
}

func TestNewWaiterTakesNoNameOfAnOlderWaiterInTheBacklog(t *testing.T) {
	const waiterCount = 300
	names := listNumberedNames("b", waiterCount)
	m := buildLockMachine(t, lockShape{leaseCount: waiterCount + 2})
	for _, name := range names {
		m.acquireLock(name, getMixLeaseID(waiterCount))
	}
	for index := range waiterCount {
		m.acquireAny(buildAcquireAny(getMixLeaseID(index), names...))
	}
	m.applyRequest(&pb.LeaseRevokeRequest{ID: getMixLeaseID(waiterCount)})
	requireEqual(t, "whether the backlog is empty", m.locks.Backlog.IsEmpty(), false)
	waiter := m.acquireAny(buildAcquireAny(getMixLeaseID(waiterCount+1), append(names, "c")...)).Contender
	m.drainLockBacklog()
	requireEqual(t, "the name of the new waiter", string(m.readRecord(string(waiter.Key)).Value), "c")
}
