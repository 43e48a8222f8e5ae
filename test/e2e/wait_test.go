package e2e

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWaitReturnsTenureAndOnlyJobsOfWorkers(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	ctx := newTestContext(t)
	stub := coordinationpb.NewCoordinationClient(client.ActiveConnection())
	leaseID := int64(testutil.RequireResult(client.Grant(ctx, 600))(t).ID)
	waitForGrant := func(contender *coordinationpb.Contender) *coordinationpb.WaitResponse {
		request := &coordinationpb.WaitRequest{Key: contender.Key, Token: contender.Token}
		response := testutil.RequireResult(stub.Wait(ctx, request))(t)
		stored := testutil.RequireResult(client.Get(ctx, string(contender.Key)))(t).Kvs[0]
		if response.ModRevision != stored.ModRevision {
			t.Errorf("mod_revision is %d, expected %d", response.ModRevision, stored.ModRevision)
		}
		return response
	}

	claim := &coordinationpb.ClaimRequest{Name: []byte("queue"), Lease: leaseID}
	worker := testutil.RequireResult(stub.Claim(ctx, claim))(t).Contender
	submission := &coordinationpb.SubmitRequest{Name: claim.Name, Items: []*coordinationpb.Item{{Id: []byte("item")}}}
	testutil.RequireResult(stub.Submit(ctx, submission))(t)
	job := waitForGrant(worker).Job
	if string(job.GetItem().GetId()) != "item" {
		t.Fatalf("the worker's job is %v, expected the item", job)
	}

	value := testutil.RequireResult(proto.Marshal(job))(t)
	acquisition := &coordinationpb.AcquireRequest{Name: []byte("lock"), Lease: leaseID, Value: value}
	if job := waitForGrant(testutil.RequireResult(stub.Acquire(ctx, acquisition))(t).Contender).Job; job != nil {
		t.Errorf("the lock's job is %v, expected none", job)
	}
}
