package lock

import (
	"bytes"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire/lockcallpb"
)

const refusingBudgetBytes = 1 << 20

// refusingCluster refuses every write as overload.
type refusingCluster struct {
	service    *Service
	conn       grpc.ClientConnInterface
	writeCount atomic.Int64
}

func newRefusingCluster(t *testing.T) *refusingCluster {
	c := new(refusingCluster)
	router := rpc.NewRouter()
	refuseWrite := func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		c.writeCount.Add(1)
		call.Fail(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	router.HandleUnary(lockcallpb.LockCalls_Join_FullMethodName, refuseWrite)
	router.HandleUnary(pb.KV_DeleteRange_FullMethodName, refuseWrite)
	router.HandleUnary(lockcallpb.LockCalls_Leave_FullMethodName, func(queue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		t.Error("a refused call sent Leave, expected no further write")
		call.Reply(queue, nil)
	})
	router.HandleUnary(pb.KV_Range_FullMethodName, nil)
	router.HandleStream(pb.Watch_Watch_FullMethodName, nil)
	c.conn = grpcbridge.NewLocalConn(router)
	c.service = Register(router, c.conn, budget.New(refusingBudgetBytes), nil)
	c.service.RegisterWaitingCalls(router, 0)
	c.service.process.registration.Store(1)
	return c
}

// requireRefusals calls Lock and Campaign for name, and checks the number of writes that they have sent.
func (c *refusingCluster) requireRefusals(t *testing.T, name []byte, expectedWriteCount int64) {
	t.Helper()
	_, lockErr := v3lockpb.NewLockClient(c.conn).Lock(t.Context(), &v3lockpb.LockRequest{Name: name, Lease: 1})
	request := &v3electionpb.CampaignRequest{Name: name, Lease: 1}
	_, campaignErr := v3electionpb.NewElectionClient(c.conn).Campaign(t.Context(), request)
	if status.Code(lockErr) != codes.ResourceExhausted || status.Code(campaignErr) != codes.ResourceExhausted {
		t.Errorf("Lock returned %v and Campaign returned %v, expected refusals", lockErr, campaignErr)
	}
	if writeCount := c.writeCount.Load(); writeCount != expectedWriteCount {
		t.Errorf("the cluster received %d writes, expected %d", writeCount, expectedWriteCount)
	}
}

func TestRefusedJoinEndsCallWithoutFurtherWrite(t *testing.T) {
	t.Parallel()
	newRefusingCluster(t).requireRefusals(t, []byte("n"), 2)
}

func TestCallsBeyondMemoryShareAreRefusedUnexecuted(t *testing.T) {
	t.Parallel()
	newRefusingCluster(t).requireRefusals(t, bytes.Repeat([]byte("n"), refusingBudgetBytes), 0)
}

// Only the limits of a write apply to Unlock.
func TestUnlockNeedsNoSlotAndReturnsRefusalOfItsWrite(t *testing.T) {
	t.Parallel()
	c := newRefusingCluster(t)
	c.service.conn.limiter.freeSlotCount = 0
	_, err := v3lockpb.NewLockClient(c.conn).Unlock(t.Context(), &v3lockpb.UnlockRequest{Key: []byte("n/1")})
	if writeCount := c.writeCount.Load(); !outcome.IsOverload(err) || writeCount != 1 {
		t.Errorf("Unlock returned %v after %d writes, expected the refusal of 1 write", err, writeCount)
	}
}
