package fsm

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/platform/budget"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/lockcall"
	"quorate/internal/state/mvcc"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

const (
	burstLength     = 200
	largeValueBytes = 128 << 10
)

var burstLimits = MemoryLimits{QuotaBytes: 1 << 30, HistoryBytes: 1 << 20}

// newBurstMachine returns a machine with the leases 1 to burstLength. Its store tolerates almost no dead memory.
func newBurstMachine(t *testing.T, version Version, limits MemoryLimits) *testMachine {
	m := &testMachine{Machine: NewWithStore(mvcc.NewForSimulation()), t: t}
	m.RaiseVersion(version)
	if data := m.BuildLimitsCommand(limits); data != nil {
		m.Apply(data, nil)
	}
	for index := range int64(burstLength) {
		m.applyRequest(&pb.LeaseGrantRequest{ID: index + 1, TTL: index + 1})
	}
	return m
}

func buildLargeSubmit(name, id string) *coordinationpb.SubmitRequest {
	request := buildSubmit(name, id)
	request.Items[0].Value = bytes.Repeat([]byte("v"), largeValueBytes)
	request.MaxAttempts = 2 * burstLength
	return request
}

// addIdleWorkers makes every lease a worker of the queue "q", and gives the first one a large item.
func (m *testMachine) addIdleWorkers() (workers []*coordinationpb.Contender) {
	for index := range int64(burstLength) {
		workers = append(workers, m.claimItem("q", index+1).Contender)
	}
	m.applyRequest(buildLargeSubmit("q", "x"))
	return workers
}

func (m *testMachine) acquireLargeLock(name string, leaseID int64) *coordinationpb.Contender {
	request := buildAcquire(name, leaseID)
	request.Value = make([]byte, largeValueBytes)
	return decodeResponse[coordinationpb.AcquireResponse](m.t, m.applyRequest(request)).Contender
}

func buildLargeGroup(leaseID int64) *coordinationpb.AcquireAllRequest {
	const memberCount = 128
	request := buildAcquireAll(leaseID, listNumberedNames("g", memberCount)...)
	request.Value = make([]byte, largeValueBytes/memberCount)
	return request
}

// copyBurst stores large values, and returns a function that builds the small commands which make apply copy them.
type copyBurst func(m *testMachine) (buildCommand func(index int) []byte)

var copyBursts = map[string]copyBurst{
	"Release": func(m *testMachine) func(int) []byte {
		workers := m.addIdleWorkers()
		return func(index int) []byte { return m.buildCommand(buildRelease(workers[index])) }
	},
	"LeaseRevoke": func(m *testMachine) func(int) []byte {
		m.addIdleWorkers()
		return func(index int) []byte { return m.buildCommand(&pb.LeaseRevokeRequest{ID: int64(index + 1)}) }
	},
	"Delete": func(m *testMachine) func(int) []byte {
		workers := m.addIdleWorkers()
		return func(index int) []byte { return m.buildCommand(&pb.DeleteRangeRequest{Key: workers[index].Key}) }
	},
	"Txn": func(m *testMachine) func(int) []byte {
		workers := m.addIdleWorkers()
		return func(index int) []byte {
			return m.buildCommand(buildTxn(&pb.DeleteRangeRequest{Key: workers[index].Key}))
		}
	},
	"Break": func(m *testMachine) func(int) []byte {
		workers := m.addIdleWorkers()
		return func(index int) []byte {
			request := buildBreak(workers[index])
			request.Immediately = true
			return m.buildCommand(request)
		}
	},
	"Transfer": func(m *testMachine) func(int) []byte {
		holder := m.acquireLargeLock("lock", burstLength)
		return func(int) []byte { return m.buildCommand(buildTransfer(holder, burstLength)) }
	},
	"Transfer of a group": func(m *testMachine) func(int) []byte {
		member := m.acquireGroup(buildLargeGroup(burstLength))[0]
		return func(int) []byte { return m.buildCommand(buildTransfer(member, burstLength)) }
	},
	"Lock": func(m *testMachine) func(int) []byte {
		process := newCallingProcess(0)
		m.joinQueue(process, "lock", burstLength)
		campaign := process.buildJoin("lock", burstLength)
		campaign.KeepsValue = false
		campaign.Value = make([]byte, largeValueBytes)
		testutil.RequireResult(m.applyJoinRequest(campaign))(m.t)
		return func(int) []byte {
			request := process.buildJoin("lock", burstLength)
			request.ProcessSecret = make([]byte, len(lockcall.Secret{}))
			return command.Append(nil, command.KindJoinLockCall, auth.Identity{}, marshalMessage(m.t, request))
		}
	},
}

// growthBursts create keys that are much larger than their requests.
var growthBursts = map[string]copyBurst{
	"AcquireAll": func(m *testMachine) func(int) []byte {
		return func(index int) []byte { return m.buildCommand(buildLargeGroup(int64(index + 1))) }
	},
	"AcquireAny": func(m *testMachine) func(int) []byte {
		names := []string{strings.Repeat("a", largeValueBytes), "b"}
		m.acquireAny(buildAcquireAny(1, names...))
		return func(index int) []byte { return m.buildCommand(buildAcquireByID(int64(index+1), names...)) }
	},
}

// requireBoundedHistory allows the margin of a check, the copies until the next one, and one step.
func (m *testMachine) requireBoundedHistory() {
	m.t.Helper()
	const maxHistoryBytes = 1<<20 + 2*minHistoryCheckBytes + 4*largeValueBytes
	sizes := m.store.GetSizes()
	if sizes.HistoryBytes > maxHistoryBytes || sizes.AllocatedBytes > 2*(sizes.LiveBytes+maxHistoryBytes) {
		m.t.Fatalf("the store's sizes are %+v, expected a history of at most %d bytes", sizes, maxHistoryBytes)
	}
}

func TestBurstOfCopiesKeepsTheHistoryWithinItsLimit(t *testing.T) {
	for name, prepareBurst := range copyBursts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newBurstMachine(t, VersionTenures, burstLimits)
			buildCommand := prepareBurst(m)
			// Only this machine has a pending deletion, and only the other one is restored.
			m.submitItems("other", 2000)
			m.applyRequest(buildDelete("other/", "other0"))
			restored := m.restoreCopy()
			for _, replica := range []*testMachine{m, restored} {
				replica.submitItems("other", 20)
				replica.applyRequest(buildDelete("other/", "other0"))
				replica.setLogTime(0)
			}
			previousBytes := m.store.GetWrittenBytes()
			for index := range burstLength {
				data := buildCommand(index)
				m.Apply(data, nil)
				restored.Apply(data, nil)
				m.requireBoundedHistory()
			}
			// The burst has one entry.
			writtenBytes := m.store.GetWrittenBytes() - previousBytes
			if writtenBytes < maxCopiedBytesPerEntry/2 || writtenBytes > maxCopiedBytesPerEntry+8*largeValueBytes {
				t.Errorf("the burst has written %d bytes, expected about %d", writtenBytes, maxCopiedBytesPerEntry)
			}
			requireEqual(t, "the hash of the restored machine", restored.GetHash(), m.GetHash())
			requireEqual(t, "the hash after the burst and a restore", m.restoreCopy().GetHash(), m.GetHash())
		})
	}
}

func TestExpiryOfManyWorkersKeepsTheHistoryWithinItsLimit(t *testing.T) {
	m := newBurstMachine(t, VersionTenures, burstLimits)
	for index := range int64(burstLength) {
		m.applyRequest(&pb.LeaseRevokeRequest{ID: index + 1})
	}
	m.applyRequest(buildLargeSubmit("q", "x"))
	for index := range int64(burstLength) {
		m.applyRequest(&pb.LeaseGrantRequest{ID: index + 1, TTL: 1})
		m.claimItem("q", index+1)
		m.setLogTime(m.GetLogTime() + time.Second)
		m.requireBoundedHistory()
	}
	m.requireQueues("q:1,0,0")
}

func TestClaimsBeyondTheCopyLimitOfAnEntryWaitForLaterEntries(t *testing.T) {
	m := newBurstMachine(t, VersionTenures, burstLimits)
	for index := range burstLength {
		m.applyRequest(buildLargeSubmit("q", fmt.Sprint(index)))
	}
	reservedBytes := m.GetDataBytes()
	requireEqual(t, "the data after a restore", m.restoreCopy().GetDataBytes(), reservedBytes)
	grantedCount := 0
	for index := range int64(burstLength - 1) {
		if m.claimItem("q", index+1).Job != nil {
			grantedCount++
		}
	}
	if maxCount := maxGrantedBytesPerEntry/largeValueBytes + 4; grantedCount > maxCount {
		t.Errorf("one entry has granted %d jobs, expected at most %d", grantedCount, maxCount)
	}
	m.acquireGroup(buildAcquireAll(1, listNumberedNames("small", 128)...))
	m.applyRequest(buildBreak(m.acquireLock("lock", 1)))
	m.finishSweep()
	m.requireQueues(fmt.Sprintf("q:1,%d,0", burstLength-1))
	if growthBytes := m.GetDataBytes() - reservedBytes; growthBytes > burstLength*2048 {
		t.Errorf("the claims have added %d bytes that Submit had not reserved", growthBytes)
	}
}

func TestBurstOfLargeContendersStopsAtTheQuota(t *testing.T) {
	limits := MemoryLimits{QuotaBytes: 4 << 20, HistoryBytes: 1 << 20}
	for name, prepareBurst := range growthBursts {
		t.Run(name, func(t *testing.T) {
			m := newBurstMachine(t, VersionTenures, limits)
			buildCommand := prepareBurst(m)
			var result Result
			for index := range burstLength / 4 {
				m.Apply(buildCommand(index), &result)
			}
			if !errors.Is(result.Err, rpctypes.ErrGRPCNoSpace) {
				t.Errorf("the last error is %v, expected %v", result.Err, rpctypes.ErrGRPCNoSpace)
			}
			if liveBytes := m.store.GetSizes().LiveBytes; liveBytes > limits.QuotaBytes+2*largeValueBytes {
				t.Errorf("the store has %d bytes, expected about %d", liveBytes, limits.QuotaBytes)
			}
		})
	}
}

// estimateCommand returns the Write.Cost of the command in data.
func (m *testMachine) estimateCommand(data []byte) Cost {
	var c command.Decoded
	c.Decode(data)
	var write Write
	var err error
	switch c.Kind { //nolint:exhaustive // The others are commands of the Coordination service.
	case command.KindLeaseRevoke:
		write, err = m.PrepareRevoke(c.Request)
	case command.KindDelete:
		write, err = m.PrepareDelete(&c.Deletion, c.Request)
	case command.KindTxn:
		write, err = m.PrepareTxn(&c.Txn, c.Request)
	default:
		write, err = m.PrepareCoordination(c.Kind, c.Request)
	}
	testutil.RequireNoError(m.t, err)
	return write.Cost
}

func TestAdmissionChargesTheCopiesOfAnUnfinalizedCluster(t *testing.T) {
	for _, bursts := range []map[string]copyBurst{copyBursts, growthBursts} {
		for name, prepareBurst := range bursts {
			t.Run(name, func(t *testing.T) {
				m := newBurstMachine(t, VersionCoordination, burstLimits)
				// Its worker has no job yet.
				data := prepareBurst(m)(1)
				for _, replica := range []*testMachine{m, m.restoreCopy()} {
					if chargedBytes := replica.estimateCommand(data) * copiedBytesPerCost; chargedBytes < largeValueBytes {
						t.Errorf("admission charges %d bytes, expected at least %d", chargedBytes, largeValueBytes)
					}
				}
			})
		}
	}
}

func TestAdmissionChargesNoCopyOfAnotherQueueOrOfAFormerItem(t *testing.T) {
	m := newBurstMachine(t, VersionCoordination, burstLimits)
	worker := m.claimItem("q", 1).Contender
	m.claimItem("other", 2)
	requests := []proto.Message{buildRelease(worker), &pb.LeaseRevokeRequest{ID: 1}, &pb.LeaseRevokeRequest{ID: 2}}
	estimateRequests := func() (costs []Cost) {
		for _, request := range requests {
			costs = append(costs, m.estimateCommand(m.buildCommand(request)))
		}
		return costs
	}
	expected := estimateRequests()
	m.applyRequest(buildLargeSubmit("q", "x"))
	requireEqual(t, "the cost for a worker of another queue", estimateRequests()[2], expected[2])
	m.claimItem("q", 3)
	m.applyRequest(buildDelete("q/items/x", ""))
	requireEqual(t, "the costs without the item", fmt.Sprint(estimateRequests()), fmt.Sprint(expected))
}

func TestApplyCopiesNoStoredValueIntoAResponse(t *testing.T) {
	m := newBurstMachine(t, VersionCoordination, burstLimits)
	m.applyRequest(buildLargeSubmit("q", "x"))
	anyRequest := buildAcquireAny(1, "a", "b")
	anyRequest.Value = make([]byte, largeValueBytes)
	m.applyRequest(anyRequest)
	for _, request := range []proto.Message{
		buildClaim("q", 1), buildBreak(m.acquireLargeLock("lock", 1)), buildAcquireByID(1, "a", "b"),
	} {
		var result Result
		m.Apply(m.buildCommand(request), &result)
		result.Deferred.Close()
		if responseBytes := len(m.applyRequest(request)); result.Deferred == nil || responseBytes < largeValueBytes {
			t.Errorf("the response to %T has %d bytes, of which apply has built %d", request, responseBytes,
				len(result.Response))
		}
	}
}

// registerProxySession returns the first number of the machine's first session.
func (m *testMachine) registerProxySession() wire.WriteNumber {
	registration := testutil.RequireResult(m.PrepareRegistration((&wire.Registration{Secret: 7}).Encode()))(m.t)
	applyInNextEntry(m.Machine, nil, registration.Kind, registration.Request)
	number := wire.WriteNumber{SessionID: 1, Secret: 7}
	number.Secret, _ = m.VerifySessionSecret(number)
	return number
}

// applyNumberedRequest returns the response to request, which must be deferred.
func (m *testMachine) applyNumberedRequest(number wire.WriteNumber, request proto.Message) []byte {
	m.t.Helper()
	var result Result
	m.Apply(append(command.AppendWriteNumber(nil, number), m.buildCommand(request)...), &result)
	testutil.RequireNoError(m.t, result.Err)
	defer result.Deferred.Close()
	return testutil.RequireResult(m.NewQuery().ReadDeferredResponse(result.Deferred, UnlimitedBudget))(m.t)
}

func TestRepeatedBreakReturnsItsLargeHolder(t *testing.T) {
	m := newBurstMachine(t, VersionTenures, burstLimits)
	request := buildBreak(m.addIdleWorkers()[0])
	request.Immediately = true
	number := m.registerProxySession()
	expected := m.applyNumberedRequest(number, request)
	if actual := m.restoreCopy().applyNumberedRequest(number, request); !bytes.Equal(actual, expected) {
		t.Errorf("the copy's response of %d bytes differs from the first one of %d", len(actual), len(expected))
	}
}

func TestRepeatedWriteReturnsItsLargeJob(t *testing.T) {
	m := newBurstMachine(t, VersionTenures, burstLimits)
	m.applyRequest(buildLargeSubmit("q", "x"))
	m.applyRequest(buildLargeSubmit("q", "y"))
	claim := m.claimItem("q", 1)
	request := buildComplete(claim.Contender, claim.Job.ItemRevision)
	request.Operations = []*coordinationpb.Operation{buildPutOperation("result")}
	request.ClaimNext = true
	number := m.registerProxySession()
	for range 2 {
		data := m.applyNumberedRequest(number, request)
		item := decodeResponse[coordinationpb.CompleteResponse](t, data).Job.Item
		requireEqual(t, "the next job", fmt.Sprint(string(item.Id), len(item.Value)), fmt.Sprint("y", largeValueBytes))
		m.applyRequest(buildPut("other", 0))
		m.applyRequest(&pb.CompactionRequest{Revision: m.store.GetRevision()})
		m = m.restoreCopy()
	}
}

func TestLargeJobOutlastsTheHistoryOfItsResponse(t *testing.T) {
	m := newBurstMachine(t, VersionTenures, burstLimits)
	m.store.SetViewBudget(budget.New(largeValueBytes))
	var results [2]Result
	for index := range results {
		m.applyRequest(buildLargeSubmit("q", fmt.Sprint(index)))
		m.Apply(m.buildCommand(buildClaim("q", int64(index+1))), &results[index])
		defer results[index].Deferred.Close()
	}
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 2})
	for range 4 {
		m.applyRequest(buildPutOfSize("other", largeValueBytes))
		m.applyRequest(&pb.CompactionRequest{Revision: m.store.GetRevision()})
		m.ReclaimMemory()
	}
	data := testutil.RequireResult(m.NewQuery().ReadDeferredResponse(results[0].Deferred, UnlimitedBudget))(t)
	job := decodeResponse[coordinationpb.ClaimResponse](t, data).Job
	requireEqual(t, "the size of the job's value", len(job.Item.Value), largeValueBytes)
	if _, err := m.NewQuery().ReadDeferredResponse(results[1].Deferred, UnlimitedBudget); !errors.Is(err, ErrViewRevoked) {
		t.Errorf("the response of the deleted worker has the error %v, expected %v", err, ErrViewRevoked)
	}
}

func TestClaimOnlyIfFreeIsRepeatedWhileGrantsAreDelayed(t *testing.T) {
	m := newBurstMachine(t, VersionTenures, burstLimits)
	for index := range burstLength {
		m.applyRequest(buildLargeSubmit("q", fmt.Sprint(index)))
	}
	for index := range int64(burstLength - 1) {
		m.claimItem("q", index+1)
	}
	request := buildClaim("q", burstLength)
	request.OnlyIfFree = true
	m.requireRefusal(request, rpctypes.ErrGRPCRequestTooManyRequests)
	m.finishSweep()
	response := decodeResponse[coordinationpb.ClaimResponse](t, m.applyRequest(request))
	requireEqual(t, "the attempt of the last item", response.Job.GetAttempt(), 1)
}

// Apply may not compact at that version, so only a store that shares or spills the copies could pass.
func TestKnownIssueReplayOfBurstOfVersion5ExceedsMemory(t *testing.T) {
	testutil.ExpectFailure(t)
	m := newBurstMachine(t, VersionCoordination, burstLimits)
	buildCommand := copyBursts["Release"](m)
	for index := range burstLength {
		m.Apply(buildCommand(index), nil)
		m.ReclaimMemory()
	}
	const maxBytes = burstLength * largeValueBytes / 2
	if allocatedBytes := m.store.GetSizes().AllocatedBytes; allocatedBytes > maxBytes {
		t.Errorf("the store has allocated %d bytes for one item of %d, expected at most %d",
			allocatedBytes, largeValueBytes, maxBytes)
	}
}
