package proxy

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// readValue returns "" for an absent key.
func (c coordinationCaller) readValue(key []byte) string {
	response := testutil.RequireResult(pb.NewKVClient(c.conn).Range(c.ctx, &pb.RangeRequest{Key: key}))(c.t)
	if len(response.Kvs) == 0 {
		return ""
	}
	return string(response.Kvs[0].Value)
}

func (c coordinationCaller) formatKey(suffix string) []byte { return []byte(string(c.name) + suffix) }

func (c coordinationCaller) checkCounter() {
	key := c.formatKey("-counter")
	testutil.RequireResult(c.Add(c.ctx, &cpb.AddRequest{Key: key, Delta: 5}))(c.t)
	response := testutil.RequireResult(c.Add(c.ctx, &cpb.AddRequest{Key: key, Delta: -7}))(c.t)
	if value := c.readValue(key); response.Value != -2 || value != "-2" || response.Header.GetRevision() == 0 {
		c.t.Errorf("Add returned %v, and the key has %q, expected -2", response, value)
	}
	_, err := c.Add(c.ctx, &cpb.AddRequest{Key: []byte("foreign"), Delta: 1})
	c.requireFailure(err, codes.PermissionDenied, 0)
}

func (c coordinationCaller) checkBarrier() {
	request := &cpb.ArriveRequest{Name: c.formatKey("-barrier"), Participant: []byte("first"), ParticipantCount: 2}
	response := testutil.RequireResult(c.Arrive(c.ctx, request))(c.t)
	if response.IsOpen || response.ArrivedCount != 1 {
		c.t.Errorf("the first arrival returned %v, expected a count of 1", response)
	}
	request.Participant = []byte("second")
	response = testutil.RequireResult(c.Arrive(c.ctx, request))(c.t)
	if value := c.readValue(c.formatKey("-barrier/open")); !response.IsOpen || value != "1" {
		c.t.Errorf("the last arrival returned %v, and NAME/open has %q, expected an open generation", response, value)
	}
	request.Generation = 2
	_, err := c.Arrive(c.ctx, request)
	c.requireFailure(err, codes.FailedPrecondition, cpb.Failure_REASON_GENERATION_AHEAD)
}

func (c coordinationCaller) checkWorkQueue() {
	request := &cpb.ClaimRequest{Name: c.name, Lease: c.grantLease(), Epoch: 1}
	claim := testutil.RequireResult(c.Claim(c.ctx, request))(c.t)
	worker := claim.Contender
	requireState := c.watchStates(worker)
	requireState(cpb.ContenderState_CONTENDER_STATE_WAITING)
	submit := &cpb.SubmitRequest{Name: c.name, SinceRevision: claim.Header.Revision, Items: []*cpb.Item{
		{Id: []byte("low"), Value: []byte("second"), Priority: -1}, {Id: []byte("high"), Value: []byte("first")},
	}}
	testutil.RequireResult(c.Submit(c.ctx, submit))(c.t)
	requireState(cpb.ContenderState_CONTENDER_STATE_GRANTED)
	job := testutil.RequireResult(c.Wait(c.ctx, &cpb.WaitRequest{Key: worker.Key, Token: worker.Token}))(c.t).Job
	if string(job.GetItem().GetValue()) != "first" || job.Attempt != 1 {
		c.t.Fatalf("Wait returned the job %v, expected the first attempt of the item high", job)
	}
	queues := testutil.RequireResult(c.ListQueues(c.ctx, &cpb.ListQueuesRequest{Prefix: c.name}))(c.t).Queues
	if len(queues) != 1 || queues[0].WaitingItems != 1 || queues[0].ClaimedItems != 1 {
		c.t.Errorf("the queues are %v, expected one with a waiting and a claimed item", queues)
	}
	put := &cpb.Operation_Put{Key: c.formatKey("-result"), Value: []byte("done")}
	complete := &cpb.CompleteRequest{
		Key: worker.Key, Lease: worker.Lease, Epoch: 1, Token: worker.Token, ItemRevision: job.ItemRevision,
		Operations: []*cpb.Operation{{Request: &cpb.Operation_RequestPut{RequestPut: put}}}, ClaimNext: true,
	}
	next := testutil.RequireResult(c.Complete(c.ctx, complete))(c.t)
	if result := c.readValue(put.Key); result != "done" || next.Job.GetItem().GetPriority() != -1 {
		c.t.Errorf("Complete returned %v and wrote %q, expected the item low and the result", next, result)
	}
	_, err := c.Complete(c.ctx, complete)
	c.requireFailure(err, codes.FailedPrecondition, cpb.Failure_REASON_CONTENDER_LOST)
	if response := testutil.RequireResult(c.Submit(c.ctx, submit))(c.t); len(response.DuplicateIndexes) != 2 {
		c.t.Errorf("the repeated Submit returned %v, expected two duplicates", response)
	}
	c.checkReturnToWaitingCall(worker.Lease)
}

// checkReturnToWaitingCall ends the lease that has claimed the only item, while another worker calls Wait.
func (c coordinationCaller) checkReturnToWaitingCall(leaseID int64) {
	request := &cpb.ClaimRequest{Name: c.name, Lease: c.grantLease()}
	worker := testutil.RequireResult(c.Claim(c.ctx, request))(c.t).Contender
	revocationErrors := make(chan error, 1)
	time.AfterFunc(50*time.Millisecond, func() {
		_, err := pb.NewLeaseClient(c.conn).LeaseRevoke(c.ctx, &pb.LeaseRevokeRequest{ID: leaseID})
		revocationErrors <- err
	})
	job := testutil.RequireResult(c.Wait(c.ctx, &cpb.WaitRequest{Key: worker.Key, Token: worker.Token}))(c.t).Job
	testutil.RequireNoError(c.t, <-revocationErrors)
	if string(job.GetItem().GetValue()) != "second" || job.Attempt != 2 {
		c.t.Errorf("Wait returned the job %v, expected the second attempt of the item low", job)
	}
}

func TestQueuesBarriersAndCountersWorkOnEveryPath(t *testing.T) {
	t.Parallel()
	runOnEveryPath(t, nil, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		c.checkWorkQueue()
		c.checkCounter()
		c.checkBarrier()
	})
}

// The items have the largest size, and fill the database.
func TestWorkerEmptiesAQueueInAFullDatabase(t *testing.T) {
	t.Parallel()
	// An item counts twice, for the copy that its claim makes.
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--quota", "3MiB"}})
	host, _ := startTiers(c)
	conn := dialWithoutRetries(t, host.ClientAddress)
	caller := coordinationCaller{cpb.NewCoordinationClient(conn), t, newContext(t), conn, []byte("q")}
	leaseID := caller.grantLease()
	submitItem := func(id string) error {
		item := &cpb.Item{Id: []byte(id), Value: make([]byte, 1<<20)}
		_, err := caller.Submit(caller.ctx, &cpb.SubmitRequest{Name: caller.name, Items: []*cpb.Item{item}})
		return err
	}
	testutil.RequireNoError(t, errors.Join(submitItem("first"), submitItem("second")))
	caller.requireFailure(submitItem("third"), codes.ResourceExhausted, 0)
	_, err := caller.Claim(caller.ctx, &cpb.ClaimRequest{Name: []byte("empty"), Lease: leaseID})
	caller.requireFailure(err, codes.ResourceExhausted, 0)
	for range 2 {
		request := &cpb.ClaimRequest{Name: caller.name, Lease: leaseID}
		claim := testutil.RequireResult(caller.Claim(caller.ctx, request))(t)
		if valueBytes := len(claim.Job.GetItem().GetValue()); valueBytes != 1<<20 {
			t.Fatalf("the job's value has %d bytes, expected 1 MiB", valueBytes)
		}
		testutil.RequireResult(caller.Complete(caller.ctx, &cpb.CompleteRequest{
			Key: claim.Contender.Key, Lease: leaseID, Token: claim.Contender.Token,
			ItemRevision: claim.Job.ItemRevision,
		}))(t)
	}
	testutil.RequireNoError(t, submitItem("third"))
}
