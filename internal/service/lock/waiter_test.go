package lock

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire/lockcallpb"
)

const scriptedToken = 5

// scriptedCluster holds the requests of one Lock call, which a test answers one by one.
type scriptedCluster struct {
	rpc.Receiver
	t       *testing.T
	service *Service
	reads   chan rpc.Call
	watches chan rpc.ServerStream
	leaves  chan rpc.Call
	result  chan error
}

func (*scriptedCluster) HandleMessage(*rpc.FlushQueue, []byte) {}

func (*scriptedCluster) HandleClose(*rpc.FlushQueue, error) {}

// startScriptedCall starts a call whose Join has queued a waiting key.
func startScriptedCall(t *testing.T) *scriptedCluster {
	c := &scriptedCluster{
		t: t, reads: make(chan rpc.Call, 1), watches: make(chan rpc.ServerStream, 1),
		leaves: make(chan rpc.Call, 1), result: make(chan error, 1),
	}
	router := rpc.NewRouter()
	router.HandleUnary(lockcallpb.LockCalls_Join_FullMethodName, func(_ *rpc.FlushQueue, call rpc.Call, _ []byte) {
		header := &coordinationpb.ResponseHeader{Revision: scriptedToken}
		c.sendMessage(call.Reply, &lockcallpb.JoinResponse{Header: header, Token: scriptedToken})
	})
	router.HandleUnary(lockcallpb.LockCalls_Leave_FullMethodName, func(_ *rpc.FlushQueue, call rpc.Call, _ []byte) {
		c.leaves <- call
	})
	router.HandleUnary(pb.KV_Range_FullMethodName, func(_ *rpc.FlushQueue, call rpc.Call, _ []byte) { c.reads <- call })
	router.HandleUnary(pb.KV_DeleteRange_FullMethodName, nil)
	router.HandleStream(pb.Watch_Watch_FullMethodName, func(_ *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
		c.watches <- stream
		return c
	})
	conn := grpcbridge.NewLocalConn(router)
	c.service = Register(router, conn, budget.New(1<<20), nil)
	c.service.RegisterWaitingCalls(router, 0)
	go func() {
		request := &v3lockpb.LockRequest{Name: []byte("n"), Lease: 1}
		c.result <- getError(v3lockpb.NewLockClient(conn).Lock(t.Context(), request))
	}()
	return c
}

func (c *scriptedCluster) sendMessage(send func(*rpc.FlushQueue, []byte), message proto.Message) {
	var flushQueue rpc.FlushQueue
	send(&flushQueue, testutil.RequireResult(proto.Marshal(message))(c.t))
	flushQueue.Flush()
}

func (c *scriptedCluster) sendWatchResponse(stream rpc.ServerStream, response *pb.WatchResponse) {
	c.sendMessage(func(flushQueue *rpc.FlushQueue, message []byte) { stream.Send(flushQueue, message) }, response)
}

func (c *scriptedCluster) answerRead(keyValues ...*mvccpb.KeyValue) {
	c.sendMessage((<-c.reads).Reply, &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 9}, Kvs: keyValues})
}

func newScriptedKey(state kv.ContenderState) *mvccpb.KeyValue {
	keyValue := &mvccpb.KeyValue{Key: []byte("n/1"), Lease: 1, CreateRevision: scriptedToken}
	addExtension(keyValue, coordinationpb.ContenderStateField, uint64(state))
	return keyValue
}

func newGrantResponse() *pb.WatchResponse {
	return &pb.WatchResponse{Events: []*mvccpb.Event{{Kv: newScriptedKey(kv.ContenderGranted)}}}
}

// The watch lags, and the key has been deleted since its grant.
func TestGrantCountsOnlyAfterConfirmingRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startScriptedCall(t)
		c.sendWatchResponse(<-c.watches, newGrantResponse())
		synctest.Wait()
		if len(c.result) > 0 {
			t.Fatalf("Lock returned %v without a read", <-c.result)
		}
		c.answerRead()
		c.sendMessage((<-c.leaves).Reply, &lockcallpb.LeaveResponse{})
		if err := <-c.result; status.Convert(err).Message() != status.Convert(errKeyDeleted).Message() {
			t.Fatalf("error is %v, expected %v", err, errKeyDeleted)
		}
	})
}

func TestWaiterOutlastsCompactionAndRefusedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startScriptedCall(t)
		c.sendWatchResponse(<-c.watches, &pb.WatchResponse{Canceled: true, CompactRevision: 8})
		var flushQueue rpc.FlushQueue
		(<-c.reads).Fail(&flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		flushQueue.Flush()
		c.answerRead(newScriptedKey(kv.ContenderWaiting))
		c.sendWatchResponse(<-c.watches, &pb.WatchResponse{Canceled: true, CompactRevision: 12})
		time.Sleep(time.Second)
		c.answerRead(newScriptedKey(kv.ContenderGranted))
		testutil.RequireNoError(t, <-c.result)
	})
}

// The leadership transfer that follows BeginDrain would delay the Leave.
func TestDrainWaitsForLeaveOfOldCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startScriptedCall(t)
		<-c.watches
		c.service.callMutex.Lock()
		for call := range c.service.drainDeadlines {
			c.service.drainDeadlines[call] -= maxDrainedCallAge
		}
		c.service.callMutex.Unlock()
		drained := make(chan struct{})
		go func() {
			c.service.BeginDrain()
			close(drained)
		}()
		leave := <-c.leaves
		time.Sleep(800 * time.Millisecond)
		if isClosed(drained) {
			t.Error("BeginDrain returned before the response to Leave")
		}
		c.sendMessage(leave.Reply, &lockcallpb.LeaveResponse{})
		<-drained
		if err := <-c.result; !isUnavailable(err) {
			t.Errorf("error is %v, expected Unavailable", err)
		}
	})
}
