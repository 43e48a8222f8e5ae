package proxy

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// quotaCluster has a caller for each replica.
type quotaCluster struct {
	*cluster.Cluster
	t       *testing.T
	callers []coordinationCaller
}

func startQuotaCluster(t *testing.T, replicaCount int) *quotaCluster {
	c := &quotaCluster{Cluster: cluster.Start(t, cluster.Options{ReplicaCount: replicaCount}), t: t}
	c.connectCallers()
	return c
}

func (c *quotaCluster) connectCallers() {
	c.callers = nil
	for _, replica := range c.Replicas {
		conn := dialWithoutRetries(c.t, replica.ClientAddress)
		caller := coordinationCaller{cpb.NewCoordinationClient(conn), c.t, newContext(c.t), conn, []byte("q")}
		c.callers = append(c.callers, caller)
	}
}

// lowerQuota also reproduces a queue that release 0.5 has filled without reservations.
func (c *quotaCluster) lowerQuota(quota string) {
	for _, replica := range c.Replicas {
		replica.Stop()
		replica.Arguments = append(replica.Arguments, "--quota", quota)
	}
	c.StartAll()
	c.WaitUntilReady()
	c.connectCallers()
	c.getDataBytes()
}

// getDataBytes returns once every replica has applied all confirmed writes.
func (c *quotaCluster) getDataBytes() int64 {
	for _, caller := range c.callers {
		cluster.WaitUntil(c.t, "a linearizable read", func() error {
			_, err := pb.NewKVClient(caller.conn).Range(caller.ctx, &pb.RangeRequest{Key: []byte("absent")})
			return err
		})
	}
	return testutil.RequireResult(c.Replicas[0].GetStatus())(c.t).DbSizeInUse
}

// runBurst makes callCount concurrent calls through all replicas. Each may fail for the quota, or for overload.
func (c *quotaCluster) runBurst(callCount int, call func(caller coordinationCaller, index int) error) {
	var group sync.WaitGroup
	for index := range callCount {
		group.Go(func() {
			err := call(c.callers[index%len(c.callers)], index)
			if err != nil && !errors.Is(err, rpctypes.ErrGRPCNoSpace) &&
				!errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
				c.t.Logf("call %d returned %v", index, err)
			}
		})
	}
	group.Wait()
}

func (c *quotaCluster) submitItems(name string, itemCount, valueBytes int) {
	caller := c.callers[0]
	for index := range itemCount {
		item := &cpb.Item{Id: fmt.Append(nil, valueBytes, "-", index), Value: make([]byte, valueBytes)}
		request := &cpb.SubmitRequest{Name: []byte(name), Items: []*cpb.Item{item}}
		testutil.RequireResult(caller.Submit(caller.ctx, request))(c.t)
	}
}

func (c *quotaCluster) grantLeases(leaseCount int) (leaseIDs []int64) {
	for range leaseCount {
		leaseIDs = append(leaseIDs, c.callers[0].grantLease())
	}
	return leaseIDs
}

func (c *quotaCluster) getQueueStatus() *cpb.QueueStatus {
	caller := c.callers[0]
	return testutil.RequireResult(caller.ListQueues(caller.ctx, &cpb.ListQueuesRequest{}))(c.t).Queues[0]
}

func buildCompletion(worker *cpb.Contender, job *cpb.Job, resultBytes int) *cpb.CompleteRequest {
	put := &cpb.Operation_Put{Key: append([]byte("result/"), job.Item.Id...), Value: make([]byte, resultBytes)}
	return &cpb.CompleteRequest{
		Key: worker.Key, Lease: worker.Lease, Token: worker.Token, ItemRevision: job.ItemRevision,
		Operations: []*cpb.Operation{{Request: &cpb.Operation_RequestPut{RequestPut: put}}},
	}
}

func TestConcurrentMovesStopAtTheCeilingOfAFullDatabase(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes, writerCount = 33, 512 << 10, 12
	c := startQuotaCluster(t, 3)
	client, ctx := c.NewClient(), newContext(t)
	for index := range keyCount {
		testutil.RequireResult(client.Put(ctx, fmt.Sprint("data/", index), string(make([]byte, valueBytes))))(t)
	}
	c.lowerQuota("16MiB")
	for round := range keyCount {
		deletion := &pb.DeleteRangeRequest{Key: fmt.Append(nil, "data/", round)}
		c.runBurst(writerCount, func(caller coordinationCaller, index int) error {
			put := &pb.PutRequest{Key: fmt.Append(nil, "done/", round, "/", index), Value: make([]byte, valueBytes-100)}
			_, err := pb.NewKVClient(caller.conn).Txn(caller.ctx, &pb.TxnRequest{Success: []*pb.RequestOp{
				{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}},
				{Request: &pb.RequestOp_RequestPut{RequestPut: put}},
			}})
			return err
		})
	}
	// The quota, its reserve, the margin of the ceiling, and the writes in flight on each replica.
	const maxBytes = (16 + 1 + 16 + 3*8) << 20
	if dataBytes := c.getDataBytes(); dataBytes > maxBytes {
		t.Errorf("the data has %d bytes, expected at most %d", dataBytes, maxBytes)
	}
	// A move that compares its source passes at any size.
	source := testutil.RequireResult(client.Get(ctx, "done/", clientv3.WithFirstKey()...))(t).Kvs[0]
	testutil.RequireResult(client.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(string(source.Key)), "=", source.ModRevision)).
		Then(clientv3.OpDelete(string(source.Key)), clientv3.OpPut("moved", string(source.Value))).Commit())(t)
}

func TestWaitingWorkersStopAtTheReserveOfAFullDatabase(t *testing.T) {
	t.Parallel()
	c := startQuotaCluster(t, 1)
	c.submitItems("q", 1, 1<<20)
	c.submitItems("second", 1, 1)
	leaseIDs := c.grantLeases(100)
	c.lowerQuota("1MiB")
	caller := c.callers[0]
	for _, leaseID := range leaseIDs {
		_, err := caller.Claim(caller.ctx, &cpb.ClaimRequest{Name: []byte("second"), Lease: leaseID})
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			t.Fatal(err)
		}
	}
	response := testutil.RequireResult(caller.ListQueues(caller.ctx, &cpb.ListQueuesRequest{}))(t)
	// The reserve of 64 KiB holds three workers of the largest size.
	if workerCount := response.Queues[1].WaitingWorkers; workerCount > 4 {
		t.Errorf("%d workers wait, expected at most 4", workerCount)
	}
	// They keep no worker from a free item, and can repeat their claims.
	testutil.RequireResult(caller.Claim(caller.ctx, &cpb.ClaimRequest{Name: []byte("q"), Lease: leaseIDs[0]}))(t)
	testutil.RequireResult(caller.Claim(caller.ctx, &cpb.ClaimRequest{Name: []byte("second"), Lease: leaseIDs[1]}))(t)
}

func TestBurstOfClaimsWithoutReservationsStopsAtTheReserve(t *testing.T) {
	t.Parallel()
	const itemCount, valueBytes = 128, 256 << 10
	c := startQuotaCluster(t, 3)
	c.submitItems("q", itemCount, valueBytes)
	leaseIDs := c.grantLeases(itemCount)
	c.lowerQuota("32MiB")
	c.runBurst(itemCount, func(caller coordinationCaller, index int) error {
		_, err := caller.Claim(caller.ctx, &cpb.ClaimRequest{Name: caller.name, Lease: leaseIDs[index]})
		return err
	})
	// Each replica admits the reserve of 2 MiB, and one more job.
	const maxWorkerCount = 3 * (2<<20/valueBytes + 1)
	status := c.getQueueStatus()
	if workerCount := status.ClaimedItems + status.WaitingWorkers; workerCount == 0 || workerCount > maxWorkerCount {
		t.Errorf("the queue has %d workers, expected 1 to %d", workerCount, maxWorkerCount)
	}
}

func TestNextClaimsOfLargerJobsStopAtTheReserve(t *testing.T) {
	t.Parallel()
	const workerCount = 16
	c := startQuotaCluster(t, 1)
	c.submitItems("q", workerCount, 10)
	c.submitItems("q", workerCount, 256<<10)
	var claims []*cpb.ClaimResponse
	for _, leaseID := range c.grantLeases(workerCount) {
		caller := c.callers[0]
		claim, err := caller.Claim(caller.ctx, &cpb.ClaimRequest{Name: caller.name, Lease: leaseID})
		testutil.RequireNoError(t, err)
		claims = append(claims, claim)
	}
	c.lowerQuota("2MiB")
	caller := c.callers[0]
	for _, claim := range claims {
		request := buildCompletion(claim.Contender, claim.Job, 0)
		request.ClaimNext = true
		testutil.RequireResult(caller.Complete(caller.ctx, request))(t)
	}
	if status := c.getQueueStatus(); status.ClaimedItems != 1 || status.WaitingItems != workerCount-1 {
		t.Errorf("the queue has the status %v, expected 1 claimed item of %d", status, workerCount)
	}
}

func TestWorkerEmptiesAQueueFarAboveTheQuota(t *testing.T) {
	t.Parallel()
	const itemCount, valueBytes = 20, 1 << 20
	c := startQuotaCluster(t, 1)
	c.submitItems("q", itemCount, valueBytes)
	c.lowerQuota("1MiB")
	caller := c.callers[0]
	request := &cpb.ClaimRequest{Name: caller.name, Lease: caller.grantLease()}
	claim := testutil.RequireResult(caller.Claim(caller.ctx, request))(t)
	// Above the ceiling, the copy of the item makes no room: the next claim takes it again.
	_, err := caller.Complete(caller.ctx, buildCompletion(claim.Contender, claim.Job, valueBytes*5/4))
	caller.requireFailure(err, codes.ResourceExhausted, 0)
	worker, job := claim.Contender, claim.Job
	for range itemCount {
		completion := buildCompletion(worker, job, valueBytes)
		completion.ClaimNext = true
		response := testutil.RequireResult(caller.Complete(caller.ctx, completion))(t)
		worker, job = response.Contender, response.Job
	}
	_, err = caller.Complete(caller.ctx, buildCompletion(claim.Contender, claim.Job, valueBytes))
	if reason := cpb.GetFailure(err).GetReason(); reason != cpb.Failure_REASON_CONTENDER_LOST {
		t.Errorf("the completion of a lost job returned %v, expected REASON_CONTENDER_LOST", err)
	}
}
