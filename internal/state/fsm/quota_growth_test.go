package fsm

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
)

func buildPutOfSize(key string, valueBytes int) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes)}
}

func TestWriteThatFreesMoreThanItAddsFitsAFullDatabase(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildPutOfSize("large", 1000))
	deletion := buildDelete("large", "")
	withFailurePut := buildTxn(deletion, buildPutOfSize("other", 10))
	withFailurePut.Failure = withFailurePut.Success[1:]
	for name, test := range map[string]struct {
		request  proto.Message
		addsData bool
	}{
		"smaller value":       {buildPutOfSize("large", 999), false},
		"equal value":         {buildPutOfSize("large", 1000), true},
		"new key":             {buildPutOfSize("other", 0), true},
		"kept value":          {&pb.PutRequest{Key: []byte("large"), IgnoreValue: true}, true},
		"delete and put":      {buildTxn(buildDelete("l", "m"), buildPutOfSize("other", 900)), false},
		"overlapping deletes": {buildTxn(deletion, buildDelete("l", "m"), buildPutOfSize("other", 1500)), true},
		"nested delete":       {buildTxn(buildTxn(deletion), buildPutOfSize("other", 10)), true},
		"put on failure":      {withFailurePut, true},
	} {
		var c command.Decoded
		c.Decode(m.buildCommand(test.request))
		growth := m.EstimateGrowth(c.Kind, c.Request, auth.Identity{})
		requireEqual(t, "LocalBytes >= 0 of "+name, growth.LocalBytes >= 0, test.addsData)
	}
	m.changeAuth(
		auth.Change{Operation: auth.AddUser, User: auth.RootName},
		auth.Change{Operation: auth.GrantRole, User: auth.RootName, Role: auth.RootName},
		auth.Change{Operation: auth.AddUser, User: "alice"},
		auth.Change{Operation: auth.Enable, SigningKey: []byte("key")},
	)
	request := marshalMessage(t, buildPutOfSize("large", 0))
	growth := m.EstimateGrowth(command.KindPut, request, auth.Identity{Name: "alice"})
	requireEqual(t, "LocalBytes >= 0 without permission", growth.LocalBytes >= 0, true)
}

func TestOnlyAComparedKeyIsCertainToBeFreed(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildPutOfSize("large", 1000))
	revision := m.store.GetRevision()
	for name, test := range map[string]struct {
		key                        string
		revision                   int64
		isFailureBranch, isCertain bool
	}{
		"current revision": {"large", revision, false, true},
		"other revision":   {"large", revision + 1, false, false},
		"other key":        {"other", revision, false, false},
		"failure branch":   {"large", revision, true, false},
	} {
		request := buildTxn(buildDelete("large", ""), buildPutOfSize("other", 900))
		request.Compare = []*pb.Compare{{
			Key: []byte(test.key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: test.revision},
		}}
		if test.isFailureBranch {
			request.Success, request.Failure = nil, request.Success
		}
		growth := m.EstimateGrowth(command.KindTxn, marshalMessage(t, request), auth.Identity{})
		requireEqual(t, "LocalBytes < 0 of "+name, growth.LocalBytes < 0, true)
		requireEqual(t, "MaxBytes < 0 of "+name, growth.MaxBytes < 0, test.isCertain)
	}
}

func TestDelayedGrantsCountUntilTheyAreMade(t *testing.T) {
	m := newBurstMachine(t, VersionTenures, MemoryLimits{})
	const itemCount = 2 * maxGrantedBytesPerEntry / largeValueBytes
	for index := range itemCount {
		m.applyRequest(buildLargeSubmit("q", strconv.Itoa(index)))
	}
	for index := range int64(itemCount) {
		m.Apply(m.buildCommand(buildClaim("q", burstLength-index)), nil)
	}
	waitingCount := m.GetQueueCounts().WaitingWorkerCount
	requireEqual(t, "whether a grant is delayed", waitingCount > 0, true)
	requireEqual(t, "whether the delayed grants count", m.GetDueGrantBytes() >= waitingCount*largeValueBytes, true)
	requireEqual(t, "the due grants after a restore", m.restoreCopy().queues.GetDueGrantCount(), waitingCount)
	for step := range waitingCount {
		m.setLogTime(time.Duration(step+1) * grantStepInterval)
	}
	requireEqual(t, "the bytes of the due grants", m.GetDueGrantBytes(), 0)
}

func TestApplyAddsNoWaitingWorkerOrArrivalAboveTheLargestReserve(t *testing.T) {
	m := newBurstMachine(t, VersionTenures, MemoryLimits{QuotaBytes: 1, HistoryBytes: 1 << 20})
	m.applyRequest(buildSubmit("q", "x"))
	m.applyRequest(buildArrive(0, "x", 2))
	for index := range MaxReserveBytes>>20 + 1 {
		m.applyRequest(buildPutOfSize(strconv.Itoa(index), 1<<20))
	}
	requireEqual(t, "the attempt of the job", m.claimItem("q", 1).Job.GetAttempt(), 1)
	m.requireRefusal(buildClaim("q", 2), rpctypes.ErrGRPCRequestTooManyRequests)
	m.applyRequest(buildArrive(0, "x", 2))
	m.applyRequest(buildArrive(0, "y", 2))
	m.applyRequest(buildDelete("b/", "b0"))
	m.requireRefusal(buildArrive(0, "x", 2), rpctypes.ErrGRPCNoSpace)
}

func TestOnlyASubmissionWithSinceRevisionIsCertainToBeARepetition(t *testing.T) {
	m := newLockMachine(t)
	request := buildSubmit("q", "x")
	m.applyRequest(request)
	revision := m.store.GetRevision()
	for sinceRevision, isCertain := range map[int64]bool{0: false, revision: true, revision + 1: false} {
		request.SinceRevision = sinceRevision
		growth := m.EstimateSubmission(marshalMessage(t, request), auth.Identity{})
		requireEqual(t, "LocalBytes < 0", growth.LocalBytes < 0, true)
		requireEqual(t, fmt.Sprint("MaxBytes < 0 with since_revision ", sinceRevision), growth.MaxBytes < 0, isCertain)
	}
}

// The item returns to its queue, and the next claim copies it again.
func TestRemovedJobMakesNoRoomInAFullQuota(t *testing.T) {
	m := newNewestLockMachine(t)
	m.setPrefixLimit("q/", 1000)
	m.applyRequest(buildSubmitOfSize("x", 600))
	worker := m.claimItem("q", 1).Contender
	for name, removal := range map[string]proto.Message{
		"delete": &pb.DeleteRangeRequest{Key: worker.Key},
		"put":    &pb.PutRequest{Key: worker.Key, Lease: worker.Lease},
	} {
		request := buildTxn(removal, buildPutOfSize("q/checkpoint", 300))
		request.Compare = []*pb.Compare{{
			Key: worker.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: worker.ModRevision},
		}}
		if growth := m.EstimateGrowth(command.KindTxn, marshalMessage(t, request), auth.Identity{}); growth.LocalBytes < 0 {
			t.Errorf("the growth with a %s of the worker is %+v, expected that of the checkpoint", name, growth)
		}
		m.requireQuotaRefusal(request)
	}
}
