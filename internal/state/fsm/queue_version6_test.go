package fsm

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/quota"
	"quorate/internal/testutil"
)

func TestDeadIdleWorkersUseUpNoAttempt(t *testing.T) {
	const deadCount, liveLeaseID = 16, 100
	m := newTestMachine(t)
	m.RaiseVersion(NewestVersion)
	for leaseID := int64(1); leaseID <= deadCount; leaseID++ {
		m.setLogTime(m.GetLogTime() + 100*time.Millisecond)
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: lockTestTTLSeconds})
		m.claimItem("q", leaseID)
	}
	m.applyRequest(&pb.LeaseGrantRequest{ID: liveLeaseID, TTL: 10 * lockTestTTLSeconds})
	m.claimItem("q", liveLeaseID)
	// The first worker may still be alive now. The others have not renewed when its lease ends.
	m.applyRequest(buildSubmit("q", "x"))
	for m.GetLogTime() < 2*lockTestTTLSeconds*time.Second {
		m.setLogTime(m.GetLogTime() + 50*time.Millisecond)
	}
	requireEqual(t, "the attempt of the live worker", m.claimItem("q", liveLeaseID).Job.GetAttempt(), 2)
}

func (m *testMachine) requireQuotaRefusal(request proto.Message) {
	m.t.Helper()
	var result Result
	if m.Apply(m.buildCommand(request), &result); !quota.IsExceeded(status.Convert(result.Err)) {
		m.t.Fatalf("apply %T: error is %v, expected that of a prefix's quota", request, result.Err)
	}
}

func buildSubmitOfSize(id string, valueBytes int) *coordinationpb.SubmitRequest {
	request := buildSubmit("q", id)
	request.Items[0].Value = make([]byte, valueBytes)
	request.MaxAttempts = 1
	return request
}

func TestWriteThatFreesMoreThanItAddsFitsAFullPrefix(t *testing.T) {
	m := newNewestLockMachine(t)
	m.setPrefixLimit("q/", 1000)
	m.applyRequest(buildSubmitOfSize("x", 600))
	claim := m.claimItem("q", 1)
	// The claim's copy has filled the quota, and its item may return.
	m.claimItem("q", 2)
	request := buildComplete(claim.Contender, claim.Job.ItemRevision)
	request.Operations = []*coordinationpb.Operation{buildPutOperation("q/result")}
	request.Operations[0].GetRequestPut().Value = make([]byte, 1500)
	m.requireQuotaRefusal(request)
	request.Operations[0].GetRequestPut().Value = make([]byte, 700)
	m.applyRequest(request)

	deletion := buildDelete("q/result", "")
	m.requireQuotaRefusal(buildTxn(deletion, buildDelete("q/r", "q/s"), buildPutOfSize("q/other", 1000)))
	m.applyRequest(buildTxn(buildPutOfSize("q/other", 700), deletion))
	m.requireQuotaRefusal(buildPutOfSize("q/result", 700))
}

// failItem submits request, whose item has one attempt, and uses that up.
func (m *testMachine) failItem(request *coordinationpb.SubmitRequest) {
	m.t.Helper()
	m.applyRequest(request)
	m.applyRequest(buildRelease(m.claimItem("q", 1).Contender))
}

func TestDeadLettersStayWithinTheQuotasOfTheirPrefixes(t *testing.T) {
	m := newNewestLockMachine(t)
	m.setPrefixLimit("failed/", 1000)
	m.setPrefixLimit("q/dead/", 1000)
	request := buildSubmitOfSize("", 600)
	request.DeadLetterPrefix = []byte("failed/")
	for index, expectedKey := range []string{"failed/0", "q/dead/1", "q/dead/2"} {
		request.Items[0].Id = fmt.Append(nil, index)
		m.failItem(request)
		requireEqual(t, "the size of "+expectedKey, len(m.readRecord(expectedKey).Value), 600)
	}
	m.requireQuotaRefusal(request)
	m.applyRequest(buildDelete("q/dead/1", ""))
	m.applyRequest(request)
}

func TestSubmitSucceedsWhileDeletedDeadLettersAreCounted(t *testing.T) {
	m := newNewestLockMachine(t)
	for index := range 2 * maxChargedDeleteCount {
		m.applyRequest(buildPut(fmt.Sprint("q/dead/a", index), 0))
	}
	m.setPrefixLimit("q/dead/", 1000)
	m.requireQuotaRefusal(buildSubmit("q", "x"))
	m.applyRequest(buildDelete("q/dead/a", "q/dead/b"))
	m.applyRequest(buildSubmit("q", "x"))
}

func TestDeadLetterReplacesNoKey(t *testing.T) {
	m := newNewestLockMachine(t)
	m.failItem(buildSubmitOfSize("x", 1))
	// The next item is created one revision after this put.
	createRevision := m.store.GetRevision() + 2
	m.applyRequest(buildPutOfSize(fmt.Sprint("q/dead/x.", createRevision), 2))
	m.failItem(buildSubmitOfSize("x", 3))
	for index, suffix := range []string{"", fmt.Sprint(".", createRevision), fmt.Sprint(".", createRevision+1)} {
		requireEqual(t, "the size of q/dead/x"+suffix, len(m.readRecord("q/dead/x"+suffix).Value), index+1)
	}

	request := buildSubmitOfSize("x", 4)
	request.DeadLetterPrefix = []byte("retries/items/")
	_, err := m.PrepareCoordination(command.KindSubmit, marshalMessage(t, request))
	requireEqual(t, "the code for the prefix of another queue", status.Code(err), codes.InvalidArgument)
}

func (m *testMachine) isDuplicateSince(revision int64) bool {
	request := buildSubmit("q", "x")
	request.SinceRevision = revision
	return len(decodeResponse[coordinationpb.SubmitResponse](m.t, m.applyRequest(request)).DuplicateIndexes) > 0
}

func TestOnlyAFormerItemIsADuplicate(t *testing.T) {
	rapid.Check(t, func(draws *rapid.T) {
		// Its range deletes stay pending.
		m := &testMachine{Machine: NewWithStore(mvcc.NewForSimulation()), t: t}
		m.RaiseVersion(NewestVersion)
		var isItem bool
		var lastItemRevision int64
		deleteKey := func(request proto.Message) {
			if isItem {
				lastItemRevision = m.store.GetRevision()
			}
			m.applyRequest(request)
			isItem = false
		}
		for _, step := range rapid.SliceOfN(rapid.IntRange(0, 5), 0, 20).Draw(draws, "steps") {
			switch {
			case step == 0 && m.readRecord("q/items/x").Version == 0:
				m.applyRequest(buildSubmit("q", "x"))
				isItem = true
			case step <= 1:
				m.applyRequest(buildPut("q/items/x", 0))
			case step == 2:
				deleteKey(buildDelete("q/items/x", ""))
			case step == 3:
				m.applyRequest(buildTxn(buildPut("q/a", 0), buildPut("q/b", 0), buildPut("q/c", 0)))
				deleteKey(buildDelete("q/", "q0"))
			case step == 4:
				// The key has two events in one revision.
				deleteKey(buildTxn(buildDelete("q/", "\x00"), buildPut("q/items/x", 0)))
			default:
				m = m.restoreCopy()
			}
		}
		deleteKey(buildDelete("q/items/x", ""))
		sinceRevision := rapid.Int64Range(1, m.store.GetRevision()).Draw(draws, "sinceRevision")
		if actual := m.isDuplicateSince(sinceRevision); actual != (lastItemRevision >= sinceRevision) {
			draws.Fatalf("the duplicate is %v, but the item last existed at revision %d", actual, lastItemRevision)
		}
	})
}

func TestItemOfVersion5StaysADuplicateAfterTheUpgrade(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildSubmit("q", "x"))
	sinceRevision := m.store.GetRevision()
	m.RaiseVersion(VersionTenures)
	m.applyRequest(buildDelete("q/items/x", ""))
	requireEqual(t, "the duplicate", m.restoreCopy().isDuplicateSince(sinceRevision), true)
}

func TestLeaseHasOneWorkerPerQueueAfterATransfer(t *testing.T) {
	m := newNewestLockMachine(t)
	m.applyRequest(buildSubmit("q", "x", "y", "z"))
	moved := m.claimItem("q", 1).Contender
	m.applyRequest(buildTransfer(moved, 2))
	claim := m.claimItem("q", 2)
	requireEqual(t, "the token of the claim", claim.Contender.Token, moved.Token)
	requireEqual(t, "the item of the claim", string(claim.Job.Item.Id), "x")
	other := m.claimItem("q", 3)
	m.requireFailure(buildTransfer(other.Contender, 2), coordinationpb.Failure_REASON_KEY_EXISTS)
	m.requireFailure(buildTransfer(claim.Contender, 3), coordinationpb.Failure_REASON_KEY_EXISTS)

	// A put can still move a second worker to the lease.
	m.applyRequest(&pb.PutRequest{Key: moved.Key, Lease: 3, IgnoreValue: true})
	request := buildComplete(other.Contender, other.Job.ItemRevision)
	request.ClaimNext = true
	m.applyRequest(request)
	m.requireQueues("q:1,1,0")
}

func TestCompleteReturnsTheRevisionOfItsWrites(t *testing.T) {
	m := newNewestLockMachine(t)
	m.applyRequest(buildSubmit("q", "x", "y"))
	claim := m.claimItem("q", 1)
	request := buildComplete(claim.Contender, claim.Job.ItemRevision)
	request.Operations = []*coordinationpb.Operation{buildPutOperation("result")}
	request.ClaimNext = true
	var result Result
	m.Apply(m.buildCommand(request), &result)
	response := decodeResponse[coordinationpb.CompleteResponse](t, result.Response)
	expected := m.readRecord("result").ModRevision
	requireEqual(t, "the header's revision", response.Header.Revision, expected)
	requireEqual(t, "the revision for a proxy", result.Revision, expected)
	requireEqual(t, "the revision of the next claim", response.Contender.ModRevision, expected+1)
}

func TestKnownIssueClaimsExceedTheQuotaOfTheirPrefix(t *testing.T) {
	testutil.ExpectFailure(t)
	const limitBytes, valueBytes, workerCount = 10_000, 3000, 3
	m := newNewestLockMachine(t)
	m.setPrefixLimit("q/", limitBytes)
	for index := range workerCount {
		// A fix may refuse the last items.
		m.Apply(m.buildCommand(buildSubmitOfSize(fmt.Sprint(index), valueBytes)), new(Result))
	}
	for index := range int64(workerCount) {
		m.claimItem("q", index+1)
	}
	if usedBytes := m.ListQuotas()[0].UsedBytes; usedBytes > limitBytes {
		t.Errorf("the prefix uses %d bytes, expected at most its quota of %d", usedBytes, limitBytes)
	}
}
