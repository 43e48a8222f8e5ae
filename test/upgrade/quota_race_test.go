package upgrade

import (
	"fmt"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Each replica admits one claim for the free item, and apply refuses the others only from the next cluster version.
func TestKnownIssueRacingClaimsExceedReserveBeforeFinalization(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	// The reserve of 64 KiB holds three workers of the largest size, and each replica can add one beyond that.
	const queueCount, maxWaitingCount = 20, 6
	c, ctx := coordinationRelease.startCluster(t, cluster.Options{}), testutil.NewContext(t)
	var leaseIDs []int64
	var stubs []coordinationpb.CoordinationClient
	for _, replica := range c.Replicas {
		client := replica.NewClient()
		leaseIDs = append(leaseIDs, int64(testutil.RequireResult(client.Grant(ctx, 600))(t).ID))
		stubs = append(stubs, coordinationpb.NewCoordinationClient(client.ActiveConnection()))
		replica.Arguments = append(replica.Arguments, "--quota", "1MiB")
	}
	for index := range queueCount {
		item := &coordinationpb.Item{Id: []byte("item"), Value: make([]byte, 1000)}
		request := &coordinationpb.SubmitRequest{Name: fmt.Append(nil, "q", index), Items: []*coordinationpb.Item{item}}
		testutil.RequireResult(stubs[0].Submit(ctx, request))(t)
	}
	// The data exceeds the quota by more than fsm.MaxReserveBytes.
	client := c.NewClient()
	for index := range 40 {
		testutil.RequireResult(client.Put(ctx, fmt.Sprint("data/", index), string(make([]byte, 1<<20))))(t)
	}
	restartAll(c, nil)
	c.WaitUntilReady()
	var waitingCount int64
	for index := range queueCount {
		var claims sync.WaitGroup
		responses := make([]*coordinationpb.ClaimResponse, len(stubs))
		for replicaIndex, stub := range stubs {
			request := &coordinationpb.ClaimRequest{Name: fmt.Append(nil, "q", index), Lease: leaseIDs[replicaIndex]}
			claims.Go(func() { responses[replicaIndex], _ = stub.Claim(ctx, request, grpc.WaitForReady(true)) })
		}
		claims.Wait()
		for _, response := range responses {
			if response.GetJob() == nil && response.GetContender() != nil {
				waitingCount++
			} else if response != nil {
				// The job's deletion leaves the reserve of the claims free, and the waiting workers in the queue.
				worker := response.Contender
				testutil.RequireResult(stubs[0].Complete(ctx, &coordinationpb.CompleteRequest{
					Key: worker.Key, Lease: worker.Lease, Token: worker.Token, ItemRevision: response.Job.ItemRevision,
				}))(t)
			}
		}
	}
	if waitingCount > maxWaitingCount {
		t.Errorf("%d workers wait, expected at most %d", waitingCount, maxWaitingCount)
	}
}
