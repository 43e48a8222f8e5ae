package fsm

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/lockcall"
	"quorate/internal/wire/lockcallpb"
)

// callingProcess sends the commands of one replica or proxy process.
type callingProcess struct {
	processID                          lockcall.ProcessID
	memberID, registration, lastNumber uint64
}

func newCallingProcess(memberID uint64) *callingProcess {
	return &callingProcess{processID: lockcall.ProcessID{byte(memberID)}, memberID: memberID}
}

func (p *callingProcess) buildJoin(name string, leaseID int64) *lockcallpb.JoinRequest {
	p.lastNumber++
	return &lockcallpb.JoinRequest{
		Name: []byte(name), Lease: leaseID, KeepsValue: true,
		ProcessId: p.processID[:], MemberId: p.memberID, Registration: p.registration, CallNumber: p.lastNumber,
	}
}

func (m *testMachine) applyJoinRequest(request *lockcallpb.JoinRequest) (*lockcallpb.JoinResponse, error) {
	var result Result
	m.Apply(command.Append(nil, command.KindJoinLockCall, m.caller, marshalMessage(m.t, request)), &result)
	return decodeResponse[lockcallpb.JoinResponse](m.t, result.Response), result.Err
}

// joinQueue returns the number of the call.
func (m *testMachine) joinQueue(p *callingProcess, name string, leaseID int64) uint64 {
	m.t.Helper()
	for range 2 {
		response, err := m.applyJoinRequest(p.buildJoin(name, leaseID))
		if err != nil {
			m.t.Fatalf("join %q with lease %d: %v", name, leaseID, err)
		}
		p.registration = response.Registration
		if response.Token != 0 {
			return p.lastNumber
		}
	}
	m.t.Fatalf("the second Join for %q wrote no key", name)
	return 0
}

func (m *testMachine) applyLeaveRequest(request *lockcallpb.LeaveRequest) {
	m.t.Helper()
	var result Result
	m.Apply(command.Append(nil, command.KindLeaveLockCalls, auth.Identity{}, marshalMessage(m.t, request)), &result)
	if result.Err != nil {
		m.t.Fatalf("apply %v: %v", request, result.Err)
	}
}

func (m *testMachine) leaveQueue(p *callingProcess, numbers ...uint64) {
	m.applyLeaveRequest(&lockcallpb.LeaveRequest{ProcessId: p.processID[:], CallNumbers: numbers})
}

func (m *testMachine) stopProcess(p *callingProcess) {
	m.applyLeaveRequest(&lockcallpb.LeaveRequest{ProcessId: p.processID[:], StopsProcess: true})
}

func (m *testMachine) requireJoinWritesNothing(request *lockcallpb.JoinRequest) {
	m.t.Helper()
	revision := m.GetStore().GetRevision()
	if response, err := m.applyJoinRequest(request); response.Token != 0 || m.GetStore().GetRevision() != revision {
		m.t.Fatalf("Join returned %v and %v, expected no write", response, err)
	}
}

func (m *testMachine) finishCallBacklog() {
	for m.lockCalls.HasBacklog() {
		m.setLogTime(m.GetLogTime() + grantStepInterval)
	}
}

// buildMutexTxn returns the transaction of etcd's concurrency package.
func buildMutexTxn(key string, leaseID int64) *pb.TxnRequest {
	request := buildTxn(buildPut(key, leaseID))
	request.Compare = []*pb.Compare{{Key: []byte(key), Target: pb.Compare_CREATE}}
	request.Failure = buildTxn(&pb.RangeRequest{Key: []byte(key)}).Success
	return request
}

func TestKeyLeavesWithItsLastCall(t *testing.T) {
	m, first, second := newLockMachine(t), newCallingProcess(1), newCallingProcess(2)
	holderCall := m.joinQueue(first, "a", 1)
	firstCall, secondCall := m.joinQueue(first, "a", 2), m.joinQueue(second, "a", 2)
	m.joinQueue(second, "a", 3)
	m.leaveQueue(first, holderCall, firstCall)
	m.requireQueue("a", "a/2:granted a/3:waiting")
	// Another process's ID, or an unknown one, ends no call.
	m.leaveQueue(first, secondCall)
	m.leaveQueue(newCallingProcess(9), secondCall)
	m = m.restoreCopy()
	m.requireQueue("a", "a/2:granted a/3:waiting")
	m.leaveQueue(second, secondCall)
	m.requireQueue("a", "a/3:granted")
}

func TestFailedCallKeepsKeyThatClientUses(t *testing.T) {
	for name, request := range map[string]*pb.TxnRequest{
		"stock transaction": buildMutexTxn("a/2", 2),
		"put":               buildTxn(buildPut("a/2", 2)),
	} {
		for clientIndex := range 3 {
			t.Run(fmt.Sprintf("%s before call %d", name, clientIndex), func(t *testing.T) {
				m, p := newLockMachine(t), newCallingProcess(1)
				holderCall := m.joinQueue(p, "a", 1)
				var numbers []uint64
				for index := range 3 {
					if index == clientIndex {
						m.applyRequest(request)
					}
					if index < 2 {
						numbers = append(numbers, m.joinQueue(p, "a", 2))
					}
				}
				m.leaveQueue(p, append(numbers, holderCall)...)
				m.requireQueue("a", "a/2:granted")
			})
		}
	}
}

func TestLeaveSparesLaterKeyOfSameName(t *testing.T) {
	m, p := newLockMachine(t), newCallingProcess(1)
	formerCall := m.joinQueue(p, "a", 1)
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("a/1")})
	m.joinQueue(newCallingProcess(2), "a", 1)
	m.leaveQueue(p, formerCall)
	m.requireQueue("a", "a/1:granted")
}

func TestDelayedJoinWritesNoKey(t *testing.T) {
	for name, endCall := range map[string]func(*testMachine, *callingProcess){
		"call has left":       func(m *testMachine, p *callingProcess) { m.leaveQueue(p, p.lastNumber) },
		"process has stopped": (*testMachine).stopProcess,
		"member was removed":  func(m *testMachine, p *callingProcess) { m.WithdrawWaiters(p.memberID) },
	} {
		t.Run(name, func(t *testing.T) {
			m, p := newLockMachine(t), newCallingProcess(1)
			m.joinQueue(p, "held", 1)
			delayed := p.buildJoin("a", 1)
			endCall(m, p)
			m = m.restoreCopy()
			// The first copy registers a stopped process again.
			m.requireJoinWritesNothing(delayed)
			m.requireJoinWritesNothing(delayed)
			m.requireQueue("held", "held/1:granted")
		})
	}
}

func TestRemovedMemberCannotJoin(t *testing.T) {
	m := newLockMachine(t)
	m.MemberIDs = []uint64{2}
	if _, err := m.applyJoinRequest(newCallingProcess(1).buildJoin("a", 1)); !errors.Is(err, rpctypes.ErrGRPCStopped) {
		t.Fatalf("error is %v, expected a stopped server", err)
	}
}

// The backlog delays the drop of the calls on the locks "early" and "late" until both are granted.
func TestStopKeepsOnlyKeysGrantedBeforeIt(t *testing.T) {
	const waiterCount = 3 * abandonedKeysPerStep
	m, dead, living := newLockMachine(t), newCallingProcess(1), newCallingProcess(2)
	for index := range waiterCount {
		m.joinQueue(living, fmt.Sprint("other", index), 1)
		m.joinQueue(dead, fmt.Sprint("other", index), 2)
	}
	m.joinQueue(dead, "early", 2)
	m.joinQueue(living, "late", 1)
	m.joinQueue(dead, "late", 2)
	m.joinQueue(living, "late", 3)
	m.stopProcess(dead)
	m.requireKeyCount(2*waiterCount + 4 - abandonedKeysPerStep)
	if deadline, _ := m.GetExpiryDeadline(); deadline > m.GetLogTime()+grantStepInterval {
		t.Errorf("the next entry is due at %v, expected it within %v", deadline, grantStepInterval)
	}
	m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("late/1")})
	m.leaveQueue(living, m.joinQueue(living, "early", 2))
	m = m.restoreCopy()
	m.finishCallBacklog()
	m.requireQueue("early", "early/2:granted")
	m.requireQueue("late", "late/3:granted")
	m.requireKeyCount(waiterCount + 2)
}

func TestJoinRefusesKeyThatItCannotShare(t *testing.T) {
	m, p := newLockMachine(t), newCallingProcess(1)
	m.acquireLock("acquired", 1)
	m.applyRequest(buildPut("data/1", 0))
	m.applyRequest(buildTxn(buildPut("tied/1", 1), buildPut("tied/2", 2)))
	m.joinQueue(p, "crowded", 2)
	for range lockcall.MaxCallsPerKey {
		m.joinQueue(p, "crowded", 1)
	}
	for name, expected := range map[string]codes.Code{
		"acquired": codes.FailedPrecondition, "data": codes.FailedPrecondition,
		"tied": codes.FailedPrecondition, "crowded": codes.ResourceExhausted,
	} {
		hash := m.GetHash()
		if _, err := m.applyJoinRequest(p.buildJoin(name, 1)); status.Code(err) != expected || m.GetHash() != hash {
			t.Errorf("error for %q is %v, expected %v and no change", name, err, expected)
		}
	}
}

// A holder may repeat its call any number of times.
func TestRepeatedCallsOfHolderAreNotRefused(t *testing.T) {
	m, p := newLockMachine(t), newCallingProcess(1)
	firstCall := m.joinQueue(p, "a", 1)
	for range 2 * lockcall.MaxCallsPerKey {
		m.joinQueue(p, "a", 1)
	}
	m.leaveQueue(p, firstCall, p.lastNumber)
	m.requireQueue("a", "a/1:granted")
}

func TestRecordsOfDeletedKeysAreRemoved(t *testing.T) {
	m, p := newLockMachine(t), newCallingProcess(1)
	const heldCount = 50
	for index := range heldCount {
		m.joinQueue(p, fmt.Sprint("held", index), 1)
	}
	for range 1000 {
		m.joinQueue(p, "a", 1)
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("a/1")})
	}
	if count := m.lockCalls.GetRecordCount(); count > 2*heldCount+2 {
		t.Errorf("record count is %d, expected about twice the %d keys at most", count, heldCount)
	}
	for range 10 {
		m.setLogTime(m.GetLogTime() + 10*time.Millisecond)
	}
	if count := m.lockCalls.GetRecordCount(); count != heldCount {
		t.Errorf("record count is %d, expected %d", count, heldCount)
	}
}

func TestBackupHasNoProcessSecret(t *testing.T) {
	m, p := newLockMachine(t), newCallingProcess(1)
	m.joinQueue(p, "a", 1)
	restored := newTestMachine(t)
	if err := restored.Restore(m.Capture().BuildBackupImage(nil, 1)); err != nil || restored.HasLockProcess(p.processID) {
		t.Fatalf("the restore returned %v, expected a state without the process", err)
	}
}

// modelCall is a call that has joined, and has not left.
type modelCall struct {
	process *callingProcess
	number  uint64
	key     string
	token   int64
}

// TestRandomCallsKeepExactlyTheirKeys compares the keys with a model in which a key exists while a call uses it.
// A second machine is restored from an image before each step, and must have the same hash after it.
func TestRandomCallsKeepExactlyTheirKeys(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		m := newLockMachine(t)
		processes := []*callingProcess{newCallingProcess(1), newCallingProcess(2)}
		calls := map[modelCall]bool{}
		keptTokens := map[int64]bool{}
		applyToBoth := func(apply func(*testMachine)) {
			restored := m.restoreCopy()
			apply(restored)
			apply(m)
			if restored.GetHash() != m.GetHash() {
				random.Fatal("a restored machine has diverged")
			}
		}
		drawProcess := func() *callingProcess { return processes[rapid.IntRange(0, 1).Draw(random, "process")] }
		drawLease := func() int64 { return rapid.Int64Range(1, 3).Draw(random, "lease") }
		getToken := func(key string) int64 { return m.store.GetUncommitted([]byte(key)).CreateRevision }
		random.Repeat(map[string]func(*rapid.T){
			"join": func(*rapid.T) {
				p, leaseID := drawProcess(), drawLease()
				initial, key := *p, fmt.Sprint("a/", leaseID)
				applyToBoth(func(target *testMachine) {
					*p = initial
					target.joinQueue(p, "a", leaseID)
				})
				calls[modelCall{p, p.lastNumber, key, getToken(key)}] = true
			},
			"leave": func(*rapid.T) {
				p := drawProcess()
				number := p.lastNumber - min(rapid.Uint64Range(0, 3).Draw(random, "age"), p.lastNumber)
				applyToBoth(func(target *testMachine) { target.leaveQueue(p, number) })
				for call := range calls {
					if call.process == p && call.number == number {
						delete(calls, call)
					}
				}
			},
			"stop": func(*rapid.T) {
				p := drawProcess()
				for call := range calls {
					if call.process != p {
						continue
					}
					if first := m.findFirstContender([]byte("a")); first != nil && first.Token == call.token {
						keptTokens[call.token] = true
					}
					delete(calls, call)
				}
				applyToBoth(func(target *testMachine) { target.stopProcess(p) })
			},
			"unlock": func(*rapid.T) {
				key := fmt.Sprint("a/", drawLease())
				token := getToken(key)
				applyToBoth(func(target *testMachine) { target.applyRequest(&pb.DeleteRangeRequest{Key: []byte(key)}) })
				delete(keptTokens, token)
				for call := range calls {
					if call.token == token {
						delete(calls, call)
					}
				}
			},
			"": func(*rapid.T) {
				expectedTokens := map[int64]bool{}
				for token := range keptTokens {
					expectedTokens[token] = true
				}
				for call := range calls {
					expectedTokens[call.token] = true
				}
				for leaseID := 1; leaseID <= 3; leaseID++ {
					if token := getToken(fmt.Sprint("a/", leaseID)); token != 0 && !expectedTokens[token] {
						random.Fatalf("the key with token %d exists without a call", token)
					}
				}
				if keyCount := m.GetStore().GetSizes().KeyCount; keyCount != int64(len(expectedTokens)) {
					random.Fatalf("key count is %d, expected the tokens %v", keyCount, expectedTokens)
				}
			},
		})
	})
}
