package lock

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire/lockcallpb"
)

// joinRecorder is a Service with one slot, whose Joins stay unanswered until the test fails them.
type joinRecorder struct {
	limiter *requestLimiter
	locks   v3lockpb.LockClient
	joins   chan rpc.Call
}

func newJoinRecorder(memberID uint64) *joinRecorder {
	r := &joinRecorder{limiter: newRequestLimiter(1), joins: make(chan rpc.Call, 2)}
	router := rpc.NewRouter()
	router.HandleUnary(lockcallpb.LockCalls_Join_FullMethodName, func(_ *rpc.FlushQueue, call rpc.Call, _ []byte) {
		r.joins <- call
	})
	router.HandleUnary(pb.KV_Range_FullMethodName, nil)
	router.HandleUnary(pb.KV_DeleteRange_FullMethodName, nil)
	router.HandleStream(pb.Watch_Watch_FullMethodName, nil)
	conn := grpcbridge.NewLocalConn(router)
	service := Register(router, conn, budget.New(1<<20), nil)
	service.conn.limiter = r.limiter
	service.RegisterWaitingCalls(router, memberID)
	r.locks = v3lockpb.NewLockClient(conn)
	return r
}

func (r *joinRecorder) startLock(ctx context.Context) <-chan error {
	result := make(chan error, 1)
	go func() { result <- getError(r.locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("n"), Lease: 1})) }()
	return result
}

func (r *joinRecorder) waitForCounts(t *testing.T, freeSlotCount, waitingCount int) {
	t.Helper()
	testutil.WaitUntil(t, "the limiter has the expected free slots and waiting requests", func() bool {
		r.limiter.mutex.Lock()
		defer r.limiter.mutex.Unlock()
		return r.limiter.freeSlotCount == freeSlotCount && r.limiter.waitingCount == waitingCount
	})
}

func failJoin(join rpc.Call) {
	var flushQueue rpc.FlushQueue
	join.Fail(&flushQueue, rpctypes.ErrGRPCPermissionDenied)
	flushQueue.Flush()
}

func TestJoinOfReplicaWaitsForSlot(t *testing.T) {
	t.Parallel()
	r := newJoinRecorder(1)
	r.startLock(t.Context())
	firstJoin := <-r.joins
	r.startLock(t.Context())
	r.waitForCounts(t, 0, 1)
	failJoin(firstJoin)
	failJoin(<-r.joins)
	r.waitForCounts(t, 1, 0)
}

func TestLockWithoutSlotIsRefusedWithoutJoin(t *testing.T) {
	t.Parallel()
	r := newJoinRecorder(1)
	r.startLock(t.Context())
	defer failJoin(<-r.joins)
	err := receiveError(t, r.startLock(remainingTimeContext{t.Context(), 2 * time.Second}))
	if !outcome.IsOverload(err) || len(r.joins) != 0 {
		t.Errorf("Lock returned %v after %d Joins, expected a refusal and none", err, len(r.joins))
	}
}

func TestCanceledLockReleasesSlotWithoutJoin(t *testing.T) {
	t.Parallel()
	r := newJoinRecorder(1)
	r.startLock(t.Context())
	firstJoin := <-r.joins
	ctx, cancel := context.WithCancel(t.Context())
	r.startLock(ctx)
	r.waitForCounts(t, 0, 1)
	cancel()
	failJoin(firstJoin)
	r.waitForCounts(t, 1, 0)
}

func TestJoinOfProxyNeedsNoSlot(t *testing.T) {
	t.Parallel()
	r := newJoinRecorder(0)
	r.startLock(t.Context())
	defer failJoin(<-r.joins)
	r.startLock(t.Context())
	failJoin(<-r.joins)
}
