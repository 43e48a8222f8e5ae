package fsm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func buildSubmit(name string, ids ...string) *coordinationpb.SubmitRequest {
	request := &coordinationpb.SubmitRequest{Name: []byte(name)}
	for _, id := range ids {
		request.Items = append(request.Items, &coordinationpb.Item{Id: []byte(id), Value: []byte("value of " + id)})
	}
	return request
}

func buildClaim(name string, leaseID int64) *coordinationpb.ClaimRequest {
	return &coordinationpb.ClaimRequest{
		Name: []byte(name), Lease: leaseID, Epoch: 1, Value: []byte("owner"), ChecksLossRevision: true,
	}
}

func buildComplete(worker *coordinationpb.Contender, itemRevision int64) *coordinationpb.CompleteRequest {
	return &coordinationpb.CompleteRequest{
		Key: worker.Key, Lease: worker.Lease, Epoch: 1, Token: worker.Token, ItemRevision: itemRevision,
	}
}

func buildPutOperation(key string) *coordinationpb.Operation {
	put := &coordinationpb.Operation_Put{Key: []byte(key)}
	return &coordinationpb.Operation{Request: &coordinationpb.Operation_RequestPut{RequestPut: put}}
}

func (m *testMachine) claimItem(name string, leaseID int64) *coordinationpb.ClaimResponse {
	m.t.Helper()
	return decodeResponse[coordinationpb.ClaimResponse](m.t, m.applyRequest(buildClaim(name, leaseID)))
}

// formatQueues returns the waiting items, claimed items and waiting workers of each queue, as in "q:2,1,0".
func formatQueues(queues []*coordinationpb.QueueStatus) string {
	var parts []string
	for _, q := range queues {
		parts = append(parts, fmt.Sprintf("%s:%d,%d,%d", q.Name, q.WaitingItems, q.ClaimedItems, q.WaitingWorkers))
	}
	return strings.Join(parts, " ")
}

func (m *testMachine) readQueuePage(request *coordinationpb.ListQueuesRequest) *coordinationpb.ListQueuesResponse {
	m.t.Helper()
	options := &QueryOptions{Identity: m.caller, Budget: UnlimitedBudget}
	data := testutil.RequireResult(m.NewQuery().ReadQueues(options, request))(m.t)
	return decodeResponse[coordinationpb.ListQueuesResponse](m.t, data)
}

func (m *testMachine) requireQueues(expected string) {
	m.t.Helper()
	page := m.readQueuePage(new(coordinationpb.ListQueuesRequest))
	requireEqual(m.t, "the list of queues", formatQueues(page.Queues), expected)
}

// submitItems adds the items 0 to itemCount-1.
func (m *testMachine) submitItems(name string, itemCount int) {
	for first := 0; first < itemCount; first += wire.MaxSubmittedItems {
		var ids []string
		for index := first; index < min(first+wire.MaxSubmittedItems, itemCount); index++ {
			ids = append(ids, fmt.Sprintf("%07d", index))
		}
		m.applyRequest(buildSubmit(name, ids...))
	}
}

func (m *testMachine) finishSweep() {
	for m.queues.IsSweeping() || !m.locks.Backlog.IsEmpty() {
		deadline, _ := m.GetExpiryDeadline()
		requireEqual(m.t, "the deadline of the next step", deadline, m.GetLogTime()+grantStepInterval)
		m.setLogTime(deadline)
	}
}

func TestCompleteRunsItsOperationsInOneRevisionOrNotAtAll(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildSubmit("q", "x", "y"))
	claim := m.claimItem("q", 1)
	requireEqual(t, "the equality of a repeated claim", proto.Equal(m.claimItem("q", 1), claim), true)
	lock := m.acquireLock("lock", 2)
	request := buildComplete(claim.Contender, claim.Job.ItemRevision)
	request.Fences = []*coordinationpb.Fence{{Key: lock.Key, Token: lock.Token + 1}}
	request.Operations = []*coordinationpb.Operation{buildPutOperation("result")}
	m.requireFailure(request, coordinationpb.Failure_REASON_FENCE_FAILED)
	request.Fences[0].Token = lock.Token
	for _, key := range []string{"q/1", "q/items/x"} {
		request.Operations[0] = buildPutOperation(key)
		m.requireRefusal(request, errPutOfClaim)
	}
	request.Operations = []*coordinationpb.Operation{buildPutOperation("result"), buildPutOperation("result")}
	m.requireRefusal(request, rpctypes.ErrGRPCDuplicateKey)
	request.Operations = request.Operations[:1]
	request.ClaimNext = true
	m.requireEvents(request, "1:put result 1:delete q/items/x 1:delete q/1 2:put q/1")
	requireEqual(t, "the loss revision", m.renewLease(1).LossRevision, claim.Contender.Token-1)

	claim = m.claimItem("q", 1)
	request = buildComplete(claim.Contender, claim.Job.ItemRevision)
	deletion := &coordinationpb.Operation_DeleteRange{Key: []byte("q/"), RangeEnd: []byte("q0")}
	request.Operations = []*coordinationpb.Operation{
		{Request: &coordinationpb.Operation_RequestDeleteRange{RequestDeleteRange: deletion}},
	}
	m.requireEvents(request, "1:delete q/1 1:delete q/items/y")
	requireEqual(t, "the bytes of the empty table", m.queues.GetBytes(), 0)
}

func TestItemPassesWorkersWhoseLeasesExpireWithItsClaim(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildSubmit("q", "x"))
	for leaseID := int64(1); leaseID <= 5; leaseID++ {
		m.setLogTime(time.Duration(leaseID) * time.Millisecond)
		m.renewLease(leaseID)
		m.claimItem("q", leaseID)
	}
	m.setLogTime(time.Second)
	m.renewLease(5)
	m.setLogTime(lockTestTTLSeconds*time.Second + 500*time.Millisecond)
	m.requireQueue("q", "q/5:granted")
	requireEqual(t, "the attempt", m.claimItem("q", 5).Job.Attempt, 2)
}

func TestNameIsEitherAQueueOrALock(t *testing.T) {
	m := newLockMachine(t)
	lock := m.acquireLock("lock", 1)
	worker := m.claimItem("q", 1).Contender
	m.applyRequest(buildSubmit("q", "x"))
	resources := []*coordinationpb.Resource{{Name: []byte("free")}, {Name: []byte("q")}}
	for _, request := range []proto.Message{
		buildSubmit("lock", "x"), buildClaim("lock", 1), buildClaim("lock", 2), buildComplete(lock, 1),
		buildAcquire("q", 2), buildProclaim(worker, "value"),
		&coordinationpb.AcquireAllRequest{Resources: resources, Lease: 2},
		&coordinationpb.AcquireAnyRequest{Names: [][]byte{[]byte("free"), []byte("q")}, Lease: 2},
	} {
		m.requireFailure(request, coordinationpb.Failure_REASON_DEFINITION_MISMATCH)
	}
}

func TestInvalidQueueRequestsAreRefusedBeforeTheirProposal(t *testing.T) {
	m := newLockMachine(t)
	changeSubmit := func(change func(*coordinationpb.SubmitRequest)) proto.Message {
		request := buildSubmit("q", "x")
		change(request)
		return request
	}
	for index, request := range []proto.Message{
		buildSubmit("q"), buildSubmit("", "x"), buildSubmit("q", ""), buildSubmit("q/items", "x"),
		buildClaim("q/items/a", 1),
		buildSubmit("q", strings.Repeat("x", maxIdentifierBytes+1)), buildClaim("q", 0),
		buildSubmit("q", strings.Split(strings.Repeat("x", wire.MaxSubmittedItems+1), "")...),
		changeSubmit(func(r *coordinationpb.SubmitRequest) { r.Items[0].Value = make([]byte, maxItemValueBytes+1) }),
		changeSubmit(func(r *coordinationpb.SubmitRequest) { r.MaxAttempts = -1 }),
		changeSubmit(func(r *coordinationpb.SubmitRequest) { r.Fences = []*coordinationpb.Fence{{Token: 1}} }),
		changeSubmit(func(r *coordinationpb.SubmitRequest) {
			r.Fences = slices.Repeat([]*coordinationpb.Fence{{Key: []byte("a"), Token: 1}}, 129)
		}),
		changeSubmit(func(r *coordinationpb.SubmitRequest) { r.Fences = []*coordinationpb.Fence{{Key: []byte("a")}} }),
		&coordinationpb.CompleteRequest{
			Key: []byte("q/1"), Lease: 1, Token: 1, ItemRevision: 1, Fences: []*coordinationpb.Fence{{Key: []byte("a")}},
		},
		changeSubmit(func(r *coordinationpb.SubmitRequest) { r.DeadLetterPrefix = []byte("q/") }),
		changeSubmit(func(r *coordinationpb.SubmitRequest) { r.DeadLetterPrefix = []byte("q/items/dead-") }),
		buildComplete(&coordinationpb.Contender{Key: []byte("q/1"), Lease: 1, Token: 1}, 0),
		&coordinationpb.CompleteRequest{
			Key: []byte("q/1"), Lease: 1, Token: 1, ItemRevision: 1, Operations: []*coordinationpb.Operation{{}},
		},
	} {
		_, err := m.PrepareCoordination(command.Kind(m.buildCommand(request)[0]), marshalMessage(t, request))
		requireEqual(t, fmt.Sprint("the code for request ", index), status.Code(err), codes.InvalidArgument)
	}
}

func TestQueueCommandsAndDeadLettersNeedPermissions(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildSubmit("z", "x"))
	foreign := m.claimItem("z", 1)
	m.enableAuth()
	m.caller = auth.Identity{Name: "alice"}
	submit := buildSubmit("a", "x", "y", "z")
	submit.MaxAttempts = 1
	submit.DeadLetterPrefix = []byte("other/")
	m.requireRefusal(submit, rpctypes.ErrGRPCPermissionDenied)
	permission := auth.Permission{Type: authpb.Permission_WRITE, Key: []byte("other/"), End: []byte("other0")}
	m.changeAuth(auth.Change{Operation: auth.GrantPermission, Role: "jobs", Permission: permission})
	m.applyRequest(submit)
	m.requireQueues("a:3,0,0")
	claim := m.claimItem("a", 2)
	withOperation := buildComplete(claim.Contender, claim.Job.ItemRevision)
	withFence := proto.CloneOf(withOperation)
	withOperation.Operations = []*coordinationpb.Operation{buildPutOperation("z")}
	withFence.Fences = []*coordinationpb.Fence{{Key: foreign.Contender.Key, Token: foreign.Contender.Token}}
	for _, request := range []proto.Message{
		buildSubmit("z", "y"), buildClaim("z", 3), buildClaim("a", 1), withOperation, withFence,
		buildComplete(foreign.Contender, foreign.Job.ItemRevision),
	} {
		m.requireRefusal(request, rpctypes.ErrGRPCPermissionDenied)
	}
	m.requireEvents(buildRelease(claim.Contender), "1:delete a/2 2:put other/x 2:delete a/items/x")
	m.applyRequest(buildPut("a/items/y", 0))
	m.requireEvents(buildRelease(m.claimItem("a", 2).Contender), "1:delete a/2 2:put a/dead/y 2:delete a/items/y")
	m.changeAuth(auth.Change{Operation: auth.RevokePermission, Role: "jobs", Permission: permission})
	m.requireEvents(buildRelease(m.claimItem("a", 2).Contender), "1:delete a/2 2:put a/dead/z 2:delete a/items/z")

	m.claimItem("a", 2)
	m.changeAuth(auth.Change{Operation: auth.RevokeRole, User: "alice", Role: "jobs"})
	m.caller = auth.Identity{Name: auth.RootName}
	m.requireEvents(buildSubmit("a", "secret"), "1:put a/items/secret 2:delete a/2")
}

func TestWorkersEmptyAQueueThatHasFilledItsQuota(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildSubmit("q", "x"))
	m.setPrefixLimit("q/", 1)
	encodedClaim := marshalMessage(t, buildClaim("q", 1))
	requireEqual(t, "HasItems with an item", m.EstimateClaim(command.KindClaim, encodedClaim).HasItems, true)
	requireQuotaError := func(request proto.Message) {
		var result Result
		m.Apply(m.buildCommand(request), &result)
		requireEqual(t, fmt.Sprint("the quota in ", result.Err),
			strings.Contains(fmt.Sprint(result.Err), "quota"), true)
	}
	requireQuotaError(buildSubmit("q", "y"))
	claim := m.claimItem("q", 1)
	m.applyRequest(buildComplete(claim.Contender, claim.Job.ItemRevision))
	requireEqual(t, "the used bytes", m.ListQuotas()[0].UsedBytes, 0)
	requireQuotaError(buildClaim("q", 1))
	requireEqual(t, "HasItems without an item", m.EstimateClaim(command.KindClaim, encodedClaim).HasItems, false)
}

func TestDeletionOfAllItemsEmptiesTheQueueAtOnce(t *testing.T) {
	m := newLockMachine(t)
	m.submitItems("q", 5000)
	m.claimItem("q", 1)
	m.applyRequest(buildDelete("q/items/", "q/items0"))
	m.applyRequest(buildSubmit("q", "0000000"))
	requireEqual(t, "the attempt of the new item", m.claimItem("q", 2).Job.GetAttempt(), 1)
	m.finishSweep()
	m.requireQueues("q:0,1,0")
	m.requireQueue("q", "q/1:broken q/2:granted")
}

func TestDeletionOfManyItemsOrQueuesIsSweptInSteps(t *testing.T) {
	m := newLockMachine(t)
	m.submitItems("q", 5000)
	m.applyRequest(buildDelete("q/items/", "q/items/0004999"))
	requireEqual(t, "the state of a worker behind deleted items", m.claimItem("q", 1).Contender.State,
		coordinationpb.ContenderState_CONTENDER_STATE_WAITING)
	for index := range 3000 {
		m.applyRequest(buildSubmit(fmt.Sprint("r", index), "x"))
	}
	page := m.readQueuePage(&coordinationpb.ListQueuesRequest{Prefix: []byte("r2"), AfterName: []byte("r2"), Limit: 1})
	requireEqual(t, "the page", fmt.Sprint(formatQueues(page.Queues), " ", page.HasMore), "r20:1,0,0 true")
	m.applyRequest(buildDelete("r", "\x00"))
	m.setLogTime(time.Millisecond)
	requireEqual(t, "whether the sweep goes on after one step", m.queues.IsSweeping(), true)
	restored := m.restoreCopy()
	for _, replica := range []*testMachine{m, restored} {
		replica.finishSweep()
		replica.requireQueues("q:0,1,0")
	}
	requireEqual(t, "the hash of the restored replica", restored.GetHash(), m.GetHash())
}

func TestListQueuesPassesManyUnreadableQueues(t *testing.T) {
	m := newLockMachine(t)
	for index := range 3 * maxPageQueues {
		m.applyRequest(buildSubmit(fmt.Sprint(index), "x"))
	}
	m.applyRequest(buildSubmit("a", "x"))
	m.enableAuth()
	m.caller = auth.Identity{Name: "alice"}
	m.requireQueues("a:1,0,0")
}

func TestRestoreOfABackupReturnsTheClaims(t *testing.T) {
	m := newLockMachine(t)
	last := buildSubmit("q", "last")
	last.MaxAttempts = 1
	urgent := buildSubmit("q", "urgent")
	urgent.Items[0].Priority = 7
	for _, request := range []proto.Message{
		last, buildClaim("q", 1), buildSubmit("q", "x"), urgent, buildClaim("q", 2), buildClaim("empty", 3),
	} {
		m.applyRequest(request)
	}
	offline := newTestMachine(t)
	testutil.RequireNoError(t, offline.Restore(m.Capture().BuildBackupImage([]byte("key"), 1)))
	offline.PrepareNewCluster(1000, []byte("key"))
	offline.EndFormerLocks(time.Second)
	restored := offline.restoreCopy()
	restored.applyRequest(&pb.LeaseGrantRequest{ID: 9, TTL: lockTestTTLSeconds})
	restored.requireFailure(buildClaim("q", 9), coordinationpb.Failure_REASON_RESTORE_DELAY)
	restored.setLogTime(time.Second)
	restored.requireQueues("q:2,0,0")
	requireEqual(t, "the dead letter", string(restored.readRecord("q/dead/last").Value), "value of last")
	job := restored.claimItem("q", 9).Job
	requireEqual(t, "the first job", fmt.Sprint(string(job.Item.Id), job.Item.Priority, job.Attempt), "urgent7 2")
}
