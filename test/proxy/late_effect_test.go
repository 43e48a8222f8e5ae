package proxy

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The client answers two pairs of PINGs slowly. It gives up while its last answer is on the way.
func TestCanceledWriteOfSlowClientDoesNotFollowLaterWrite(t *testing.T) {
	t.Parallel()
	const answerCount, answerDelay = 4, 400 * time.Millisecond
	socketPath := startUnixProxy(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy())
	ctx, key := newContext(t), []byte("key")
	socket := dialHeldConn(t, "unix", socketPath)
	slow := pb.NewKVClient(newGRPCConn(t, socket, nil))
	other := pb.NewKVClient(dialWithoutRetries(t, "unix:"+socketPath))
	testutil.RequireResult(slow.Put(ctx, &pb.PutRequest{Key: key}))(t)
	waitForTransmission()
	socket.sendOutput(0, true)
	putCtx, cancelPut := context.WithCancel(ctx)
	go func() {
		defer cancelPut()
		_, _ = slow.Put(putCtx, &pb.PutRequest{Key: key, Value: []byte("canceled")})
	}()
	// On a starved machine the proxy can refuse the put earlier, and then sends no further PING.
	waitForOutput := func() (byteCount int) {
		testutil.WaitUntil(t, "the client has written", func() bool { return socket.getHeldBytes() > 0 || putCtx.Err() != nil })
		time.Sleep(answerDelay)
		return socket.getHeldBytes()
	}
	// The first output is the request.
	for range answerCount {
		socket.sendOutput(waitForOutput(), true)
	}
	answerBytes := waitForOutput()
	cancelPut()
	testutil.RequireResult(other.Put(ctx, &pb.PutRequest{Key: key, Value: []byte("later")}))(t)
	socket.sendOutput(answerBytes, true)
	waitForTransmission()
	socket.sendOutput(socket.getHeldBytes(), false)
	if value := testutil.RequireResult(other.Range(ctx, &pb.RangeRequest{Key: key}))(t).Kvs[0].Value; string(value) != "later" {
		t.Errorf("the value is %q, expected that of the later put", value)
	}
}

// The delayed put takes the lease from the try-lock a, which grants the group of a and b.
func TestRangeFollowsGroupGrantOfEarlierPut(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	direct := c.NewClient()
	grantLease := func() int64 { return int64(testutil.RequireResult(direct.Grant(ctx, 600))(t).ID) }
	directKV := pb.NewKVClient(direct.ActiveConnection())
	testutil.RequireResult(directKV.Put(ctx, &pb.PutRequest{Key: []byte("a"), Lease: grantLease()}))(t)
	testutil.RequireResult(directKV.Put(ctx, &pb.PutRequest{Key: []byte("b-large"), Value: make([]byte, 300<<10)}))(t)
	testutil.RequireResult(coordinationpb.NewCoordinationClient(direct.ActiveConnection()).AcquireAll(ctx, &coordinationpb.AcquireAllRequest{
		Lease: grantLease(), Resources: []*coordinationpb.Resource{{Name: []byte("a")}, {Name: []byte("b")}},
	}))(t)
	// Each core has an upstream connection, and only one carries the writes.
	relay := startDelayingRelay(t, c.StartProxy().ClientAddress)
	proxy := c.StartProxyTo([]string{relay.address}, "--cores", "2")
	requests := []*pb.RangeRequest{
		{Key: []byte("b/"), RangeEnd: []byte("b0")},
		{Key: []byte("b/"), RangeEnd: []byte("b0"), Limit: 1},
		{Key: []byte("b/"), RangeEnd: []byte("b0"), MinModRevision: 1},
		{Key: []byte("b-"), RangeEnd: []byte("b0")},
	}
	writer := dialWithoutRetries(t, proxy.ClientAddress)
	testutil.RequireResult(pb.NewKVClient(writer).Put(ctx, &pb.PutRequest{Key: []byte("first")}))(t)
	waitForPut := startCall(t, writer, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("a"), Value: []byte(delayMarker)}, new(pb.PutResponse))
	continuePut := <-relay.delays
	const connectionCount = 4
	waitsByResponse := map[*pb.RangeResponse]func(){}
	for range connectionCount {
		conn := dialWithoutRetries(t, proxy.ClientAddress)
		for _, request := range requests {
			response := new(pb.RangeResponse)
			waitsByResponse[response] = startCall(t, conn, pb.KV_Range_FullMethodName, request, response)
		}
	}
	waitForTransmission()
	continuePut()
	waitForPut()
	granted := testutil.RequireResult(directKV.Range(ctx, requests[0]))(t).Kvs[0]
	for response, waitForResponse := range waitsByResponse {
		waitForResponse()
		if contender := response.Kvs[len(response.Kvs)-1]; contender.ModRevision != granted.ModRevision {
			t.Errorf("a range of %d keys has the contender of revision %d, expected that of the grant, %d",
				len(response.Kvs), contender.ModRevision, granted.ModRevision)
		}
	}
}
