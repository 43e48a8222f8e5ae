package fsm

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/session"
	"quorate/internal/wire"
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
	if record.ModRevision != revision+1 || record.ContenderState != kv.ContenderGranted ||
		string(record.Value) != "owner" {
		t.Fatalf("the successor is %+v, expected a grant at revision %d that keeps the value", record, revision+1)
	}
}

func TestEveryDeletionOfHolderGrantsSuccessor(t *testing.T) {
	for name, request := range map[string]proto.Message{
		"delete":       buildDelete("a/1", ""),
		"range":        buildDelete("a", "a/2"),
		"transaction":  buildTxn(buildTxn(buildDelete("a/1", ""))),
		"revocation":   &pb.LeaseRevokeRequest{ID: 1},
		"large range":  buildDelete("a/0", "a/2"),
		"earlier name": buildDelete("0", "a/2"),
	} {
		t.Run(name, func(t *testing.T) {
			m := newLockMachine(t)
			m.putKeys("a/0data/", 2*maxChargedDeleteCount, 0)
			m.acquireLock("a", 1)
			m.acquireLock("a", 2)
			m.applyRequest(request)
			m.requireQueue("a", "a/2:granted")
		})
	}
}

func TestExpiryGrantsSuccessorInSameEntry(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("a", 1)
	m.acquireLock("a", 2)
	m.setLogTime(time.Second)
	m.renewLease(2)
	m.setLogTime(lockTestTTLSeconds * time.Second)
	m.requireQueue("a", "a/2:granted")
	expected := coord.Counts{HolderCount: 1, GrantCount: 2, WaitTime: lockTestTTLSeconds * time.Second}
	requireEqual(t, "the counts", m.GetLockCounts(), expected)
}

func TestAcquireRepeatsOrRefusesExistingKey(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("a", 1)
	m.requireEvents(buildAcquire("a", 1), "")
	requireEqual(t, "the token of the repetition", m.acquireLock("a", 1).Token, holder.Token)
	m.applyRequest(buildPut("a/2", 0))
	m.requireFailure(buildAcquire("a", 2), coordinationpb.Failure_REASON_KEY_EXISTS)
	m.applyRequest(buildPut("a/3", 3))
	m.requireFailure(buildAcquire("a", 3), coordinationpb.Failure_REASON_KEY_EXISTS)
	m.requireFailure(buildAcquire("a", 9), coordinationpb.Failure_REASON_LEASE_ENDED)
	request := buildAcquire("a", 4)
	request.OnlyIfFree = true
	m.requireEvents(request, "")
	request.Name = []byte("a/nested")
	m.requireEvents(request, "1:put a/nested/4")
	m.requireQueue("a/nested", "a/nested/4:granted")
}

func TestClientKeysAreExclusiveAndNeverWritten(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 26, TTL: lockTestTTLSeconds})
	m.applyRequest(buildPut("a/26", 26))
	m.applyRequest(buildPut("a/data", 1))
	holder := m.acquireLock("a", 1)
	m.applyRequest(buildTryLock("a/2", 2))
	m.acquireLock("a", 3)
	m.requireQueue("a", "a/26:granted a/1:waiting a/2:waiting a/3:waiting")
	m.requireEvents(buildDelete("a/26", ""), "1:delete a/26 2:put a/1")
	m.requireEvents(buildRelease(holder), "1:delete a/1")
	m.requireQueue("a", "a/2:granted a/3:waiting")
}

func TestMovedAndPermanentContendersOfVersion4KeepTheirPositions(t *testing.T) {
	m := newTestMachine(t)
	m.RaiseVersion(VersionContenders)
	for leaseID := int64(1); leaseID <= 3; leaseID++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: lockTestTTLSeconds})
	}
	m.putWithLeases("a/2", 2, 0)
	m.putWithLeases("a/1", 1, 2)
	m.requireFailure(buildAcquire("a", 3), coordinationpb.Failure_REASON_UPGRADE_NOT_FINALIZED)
	m = m.restoreCopy()
	m.Apply(BuildVersionCommand(VersionCoordination), nil)
	m.acquireLock("a", 3)
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 1})
	m.requireQueue("a", "a/2:granted a/1:waiting a/3:waiting")
	m.applyRequest(buildDelete("a/2", ""))
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 2})
	m.requireQueue("a", "a/3:granted")
}

func TestPutKeepsStateAndPositionOfContender(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("a", 1)
	m.acquireLock("a", 2)
	m.applyRequest(buildPut("a/2", 4))
	m.applyRequest(buildPut("a/1", 0))
	m = m.restoreCopy()
	m.requireQueue("a", "a/1:granted a/2:waiting")
	m.requireEvents(buildRelease(holder), "1:delete a/1 2:put a/2")
	requireEqual(t, "the lease after the grant", m.readRecord("a/2").Lease, 4)
}

func TestOlderEpochIsRejected(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("a", 1)
	m.applyRequest(&coordinationpb.RaiseEpochRequest{Lease: 1, Epoch: 2})
	m = m.restoreCopy()
	for _, request := range []proto.Message{
		buildAcquire("b", 1), buildRelease(holder), buildProclaim(holder, "value"), buildTransfer(holder, 2),
	} {
		m.requireFailure(request, coordinationpb.Failure_REASON_STALE_EPOCH)
	}
	newer := buildAcquire("b", 1)
	newer.Epoch = 5
	m.applyRequest(newer)
	response := m.applyRequest(&coordinationpb.RaiseEpochRequest{Lease: 1, Epoch: 3})
	requireEqual(t, "the epoch", decodeResponse[coordinationpb.RaiseEpochResponse](t, response).Epoch, 5)
}

func TestLateReleaseFreesNoLaterGrant(t *testing.T) {
	m := newLockMachine(t)
	release := buildRelease(m.acquireLock("a", 1))
	requireEqual(t, "the state", m.releaseLock(release).PreviousState,
		coordinationpb.ContenderState_CONTENDER_STATE_GRANTED)
	m.acquireLock("a", 1)
	requireEqual(t, "the state of the repetition", m.releaseLock(release).PreviousState, 0)
	m.requireQueue("a", "a/1:granted")
}

func TestProclaimNeedsIntactGrant(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("a", 1)
	m.requireFailure(buildProclaim(m.acquireLock("a", 2), "new"), coordinationpb.Failure_REASON_NOT_GRANTED)
	m.requireEvents(buildProclaim(holder, "new"), "1:put a/1")
	requireEqual(t, "the value", string(m.readRecord("a/1").Value), "new")
	m.breakLock(buildBreak(holder))
	m.requireFailure(buildProclaim(holder, "late"), coordinationpb.Failure_REASON_CONTENDER_LOST)
	m.requireFailure(buildTransfer(holder, 3), coordinationpb.Failure_REASON_CONTENDER_LOST)
}

func TestTransferKeepsTokenAndMovesGuard(t *testing.T) {
	m := newLockMachine(t)
	holder := m.acquireLock("a", 1)
	m.acquireLock("a", 2)
	m.applyRequest(buildTryLock("a", 5))
	m.requireFailure(buildTransfer(holder, 9), coordinationpb.Failure_REASON_LEASE_ENDED)
	m.requireEvents(buildTransfer(holder, 3), "1:put a/1 1:put a")
	m.requireEvents(buildRelease(holder), "")
	m.requireEvents(&pb.LeaseRevokeRequest{ID: 1}, "")
	requireEqual(t, "the token for the new lease", m.acquireLock("a", 3).Token, holder.Token)
	requireEqual(t, "the value", string(m.readRecord("a/1").Value), "owner")
	m.requireEvents(&pb.LeaseRevokeRequest{ID: 3}, "1:delete a 1:delete a/1 2:put a/2")
}

func TestRenewalReportsEveryLossExceptOwnReleaseAndTransfer(t *testing.T) {
	for name, buildLoss := range map[string]func(*coordinationpb.Contender) proto.Message{
		"delete":      func(*coordinationpb.Contender) proto.Message { return buildDelete("a/1", "") },
		"small range": func(*coordinationpb.Contender) proto.Message { return buildDelete("a/1", "a/2") },
		"large range": func(*coordinationpb.Contender) proto.Message { return buildDelete("0", "b") },
		"move":        func(*coordinationpb.Contender) proto.Message { return buildPut("a/1", 2) },
		"mark":        func(holder *coordinationpb.Contender) proto.Message { return buildBreak(holder) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newLockMachine(t)
			m.putKeys("a/data/", 2*maxChargedDeleteCount, 0)
			requireEqual(t, "the loss revision before Acquire", m.renewLease(1).LossRevision, 0)
			holder := m.acquireLock("a", 1)
			other := m.acquireLock("z", 5)
			m.releaseLock(buildRelease(m.acquireLock("b", 1)))
			m.applyRequest(buildTransfer(m.acquireLock("c", 1), 3))
			requireEqual(t, "the loss revision without a loss", m.renewLease(1).LossRevision, holder.Token-1)
			m.applyRequest(buildLoss(holder))
			requireEqual(t, "the loss revision", m.renewLease(1).LossRevision, m.store.GetRevision())
			requireEqual(t, "the restored loss revision", m.restoreCopy().renewLease(1).LossRevision,
				m.store.GetRevision())
			requireEqual(t, "the loss revision of another lease", m.renewLease(5).LossRevision, other.Token-1)
		})
	}
}

func TestLeaseWithReusedIDReportsLossOfEarlierLease(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("a", 1)
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 1})
	lossRevision := m.store.GetRevision()
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: lockTestTTLSeconds})
	m.acquireLock("b", 1)
	requireEqual(t, "the loss revision", m.renewLease(1).LossRevision, lossRevision)
}

func TestRangeDeleteOfManyContendersReportsLossToAllLeases(t *testing.T) {
	m := newLockMachine(t)
	for index := range 2 * maxVisitedContenders {
		m.acquireLock(fmt.Sprint("a/", index), 1)
	}
	m.acquireLock("a/last", 2)
	m.applyRequest(buildDelete("a/", "a0"))
	if m.GetLockCounts().HolderCount == 0 {
		t.Fatal("the delete has visited all contenders, expected it to take bounded time")
	}
	requireEqual(t, "the loss revision", m.renewLease(2).LossRevision, m.store.GetRevision())
	requireEqual(t, "the restored loss revision", m.restoreCopy().renewLease(2).LossRevision, m.store.GetRevision())
	requireEqual(t, "the loss revision of a lease without locks", m.renewLease(3).LossRevision, 0)
	requireEqual(t, "the number of holders", m.GetLockCounts().HolderCount, 0)
}

func TestBacklogPacesGrantsAndNeedsLogTime(t *testing.T) {
	const lockCount = 1000
	m := newLockMachine(t)
	for index := range lockCount {
		m.acquireLock(fmt.Sprint("a/", index), 1)
		m.acquireLock(fmt.Sprint("a/", index), 2)
	}
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 1})
	m.requireQueue("a/0", "a/0/2:granted")
	m.acquireLock("a/999", 3)
	m.requireQueue("a/999", "a/999/2:waiting a/999/3:waiting")
	m.requireFailure(buildTryLock("a/999", 4), coordinationpb.Failure_REASON_LOCK_IN_USE)
	restored := m.restoreCopy()
	for expected := int64(128); expected < lockCount; expected += 128 {
		requireEqual(t, "the number of holders", m.GetLockCounts().HolderCount, expected)
		deadline, needsLogTime := m.GetExpiryDeadline()
		if !needsLogTime || deadline != m.GetLogTime()+grantStepInterval {
			t.Fatalf("the deadline is %v with needsLogTime %t, expected the next step", deadline, needsLogTime)
		}
		m.setLogTime(deadline)
		restored.setLogTime(deadline)
		requireEqual(t, "the hash of the restored machine", restored.GetHash(), m.GetHash())
	}
	m.requireQueue("a/999", "a/999/2:granted a/999/3:waiting")
	deadline, _ := m.GetExpiryDeadline()
	requireEqual(t, "the deadline without a backlog", deadline, lockTestTTLSeconds*time.Second)
}

// The first replica still has the deleted contender of Acquire in its table.
func TestHiddenContenderDoesNotAdvanceBacklog(t *testing.T) {
	var hashes [2]uint64
	for index := range hashes {
		m := newLockMachine(t)
		m.putKeys("a/3data/", 2*maxChargedDeleteCount, 0)
		large := buildAcquire("large", 2)
		large.Value = make([]byte, grantStepCost*copiedBytesPerCost)
		m.acquireLock("large", 1)
		m.applyRequest(large)
		m.applyRequest(buildPut("a/1", 1))
		m.applyRequest(buildPut("a", 5))
		put := wire.PutRequest{Key: []byte("a/2"), Lease: 2}
		m.executor.beginRequest(false, UnlimitedBudget)
		origin := coord.Origin{Form: coord.FormServiceCall}
		if _, err := m.Machine.createContender(&put, origin, kv.ContenderWaiting); err != nil {
			t.Fatal(err)
		}
		m.acquireLock("a", 3)
		m.applyRequest(buildDelete("a/3", "a/4"))
		m.applyRequest(&pb.LeaseRevokeRequest{ID: 1})
		if index == 1 {
			m.GetHash()
		}
		m.applyRequest(buildDelete("a", ""))
		hashes[index] = m.GetHash()
	}
	requireEqual(t, "the hash with a pending deletion", hashes[0], hashes[1])
}

func TestGrantRechecksPermission(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("a", 1)
	m.acquireLock("a", 2)
	m.enableAuth()
	m.caller = auth.Identity{Name: "alice"}
	m.acquireLock("a", 3)
	m.acquireLock("aa", 4)
	m.caller = auth.Identity{Name: auth.RootName}
	m.acquireLock("a", 5)
	m = m.restoreCopy()
	m.caller = auth.Identity{Name: auth.RootName}
	m.requireEvents(buildDelete("a/1", ""), "1:delete a/1 2:delete a/2 3:put a/3")
	requireEqual(t, "the loss revision of the anonymous waiter", m.renewLease(2).LossRevision, m.store.GetRevision()-1)
	m.caller = auth.Identity{Name: "alice"}
	m.acquireLock("aa", 3)
	m.changeAuth(auth.Change{Operation: auth.RevokeRole, User: "alice", Role: "jobs"})
	m.caller = auth.Identity{Name: auth.RootName}
	m.requireEvents(buildDelete("aa/4", ""), "1:delete aa/4 2:delete aa/3")
}

func TestLockCommandsNeedPermissions(t *testing.T) {
	m := newLockMachine(t)
	foreign := m.acquireLock("z", 1)
	onForeignLease := m.acquireLock("a", 1)
	own := m.acquireLock("aa", 2)
	m.enableAuth()
	prefix := auth.Permission{Type: authpb.Permission_READWRITE, Key: []byte("p/"), End: []byte("p0")}
	m.changeAuth(auth.Change{Operation: auth.GrantPermission, Role: "jobs", Permission: prefix})
	m.caller = auth.Identity{Name: "alice"}
	for _, request := range []proto.Message{
		buildAcquire("z", 3), buildAcquire("p", 3), buildAcquire("ab", 1), buildRelease(foreign), buildBreak(foreign),
		buildRelease(onForeignLease), buildProclaim(foreign, ""), buildTransfer(foreign, 3), buildTransfer(own, 1),
		&coordinationpb.RaiseEpochRequest{Lease: 1, Epoch: 9},
		&coordinationpb.BreakRequest{Name: []byte("p"), Token: 1},
	} {
		m.requireRefusal(request, rpctypes.ErrGRPCPermissionDenied)
	}
	for _, request := range []*coordinationpb.ListContendersRequest{{Name: []byte("y")}, {Lease: 1}} {
		_, err := m.readContenderPage(request)
		requireEqual(t, "the error of the listing", err, rpctypes.ErrGRPCPermissionDenied)
	}
	m.requireQueue("aa", "aa/2:granted")
}

func TestOnlyAcquireAndProclaimRespectQuota(t *testing.T) {
	m := newLockMachine(t)
	m.Apply(buildLimitCommand("a", 1000), nil)
	holder := m.acquireLock("a", 1)
	waiter := m.acquireLock("a", 2)
	m.Apply(buildLimitCommand("a", 1), nil)
	m.setLogTime(time.Second)
	m.requireErrorText(buildAcquire("a", 3), `"a" is exceeded`)
	m.requireErrorText(buildProclaim(holder, "a longer value"), `"a" is exceeded`)
	m.requireEvents(buildTryLock("a", 4), "1:put a")
	m.requireEvents(buildBreak(holder), "1:put a/1")
	m.requireEvents(buildRelease(holder), "1:delete a/1 1:delete a 2:put a/2")
	m.releaseLock(buildRelease(waiter))
	requireEqual(t, "the use of the quota", m.ListQuotas()[0].UsedBytes, 0)
}

func TestAcquireAndTransferRespectKeyLimitOfLease(t *testing.T) {
	t.Parallel()
	m := newLockMachine(t)
	m.putKeys("data/", MaxLeaseKeyCount, 1)
	m.requireRefusal(buildAcquire("a", 1), ErrLeaseFull)
	m.requireRefusal(buildTransfer(m.acquireLock("a", 2), 1), ErrLeaseFull)
}

func TestStoredOutcomeOfBreakIsRepeatedOnlyForItsUser(t *testing.T) {
	m := newLockMachine(t)
	request := buildBreak(m.acquireLock("a", 1))
	m.enableAuth()
	number := wire.WriteNumber{SessionID: m.sessions.Register(session.Name{}, 1, "", 0), Secret: 1}
	number.Sequence = m.sessions.FindSession(number).GetNextSequence()
	for _, name := range []string{auth.RootName, "alice", auth.RootName} {
		var result Result
		m.caller = auth.Identity{Name: name}
		m.Apply(append(command.AppendWriteNumber(nil, number), m.buildCommand(request)...), &result)
		value := string(decodeResponse[coordinationpb.BreakResponse](t, result.Response).Holder.GetValue())
		if name == "alice" {
			requireEqual(t, "the error for another user", result.Err, errNumberTaken)
		} else {
			requireEqual(t, "the holder's value", value, "owner")
		}
	}
}

func TestPrepareCoordinationNamesMissingField(t *testing.T) {
	m := newLockMachine(t)
	for field, request := range map[string]proto.Message{
		"name":      buildAcquire("", 1),
		"lease":     buildAcquire("a", 0),
		"key":       &coordinationpb.ReleaseRequest{Lease: 1, Token: 1},
		"token":     &coordinationpb.BreakRequest{Name: []byte("a")},
		"new_lease": &coordinationpb.TransferRequest{Key: []byte("a/1"), Lease: 1, Token: 1},
	} {
		_, err := m.PrepareCoordination(command.Kind(m.buildCommand(request)[0]), marshalMessage(t, request))
		requireEqual(t, "the code", status.Code(err), codes.InvalidArgument)
		requireEqual(t, "the message", status.Convert(err).Message(), "quorate: the request has no "+field)
	}
}

func TestListingHasEachContenderOnOnePage(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildTxn(buildPut("a/2", 2), buildPut("a/1", 1)))
	m.applyRequest(buildPut("a", 5))
	m.applyRequest(buildTransfer(m.acquireLock("a", 3), 1))
	m.acquireLock("A", 1)
	name := []byte("a")
	for expected, request := range map[string]*coordinationpb.ListContendersRequest{
		"a/1:granted a:granted a/2:waiting a/3:waiting": {Name: name},
		"a/1:granted a/3:waiting A/1:granted":           {Lease: 1},
		"a/1:granted a/3:waiting":                       {Name: name, Lease: 1},
		"a:granted":                                     {Name: name, Lease: 5},
		"":                                              {Lease: 5},
	} {
		for request.Limit = range 3 {
			requireEqual(t, fmt.Sprint("the listing of ", request), formatContenders(m.listContenders(request)),
				expected)
		}
	}
	_, err := m.readContenderPage(&coordinationpb.ListContendersRequest{Name: name, PageToken: []byte{0, 1, 'b'}})
	requireEqual(t, "the error for the page token of another name", err, errBadPage)
}

func TestPageEndsAtItsByteLimit(t *testing.T) {
	m := newLockMachine(t)
	for leaseID := int64(1); leaseID <= 3; leaseID++ {
		request := buildAcquire("a", leaseID)
		request.Value = make([]byte, maxPageBytes/2)
		m.applyRequest(request)
	}
	for omitsValues, expected := range map[bool]int{false: 2, true: 3} {
		page,
			_ := m.readContenderPage(&coordinationpb.ListContendersRequest{Name: []byte("a"), OmitValues: omitsValues})
		requireEqual(t, "the length of the page", len(page.Contenders), expected)
	}
}

// Run this with the race detector.
func TestListingAndSnapshotRunBesideApply(t *testing.T) {
	m := newLockMachine(t)
	m.acquireLock("z", 1)
	var group sync.WaitGroup
	for range 10 {
		m.putKeys("a/data/", 2*maxChargedDeleteCount, 0)
		holder := m.acquireLock("a", 1)
		m.acquireLock("a", 2)
		capture := m.Capture()
		group.Go(func() {
			if err := New().Restore(capture.BuildImage()); err != nil {
				t.Error(err)
			}
		})
		group.Go(func() {
			for range 100 {
				page, err := m.readContenderPage(&coordinationpb.ListContendersRequest{Lease: 1, Limit: 1})
				if actual := formatContenders(page.Contenders); err != nil || actual != "z/1:granted" {
					t.Errorf("the first page is %q with error %v, expected the holder of z", actual, err)
				}
			}
		})
		m.breakLock(buildBreak(holder))
		m.applyRequest(buildDelete("a", "b"))
		m.setLogTime(m.GetLogTime() + time.Millisecond)
		m.ReclaimMemory()
	}
	group.Wait()
}
