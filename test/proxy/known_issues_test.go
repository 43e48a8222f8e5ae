package proxy

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestKnownIssueWriteWhoseCancellationIsDelayedOverTCPFollowsLaterWrite(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	proxy, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy(), newContext(t)
	socket, other := dialHeldConn(t, "tcp", proxy.ClientAddress), proxy.NewClient()
	kv := pb.NewKVClient(newGRPCConn(t, socket, nil))
	testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t)
	waitForTransmission()
	socket.sendOutput(0, true)
	putCtx, cancelPut := context.WithCancel(ctx)
	go func() { _, _ = kv.Put(putCtx, &pb.PutRequest{Key: []byte("key"), Value: []byte("canceled")}) }()
	waitForTransmission()
	requestBytes := socket.getHeldBytes()
	cancelPut()
	waitForTransmission()
	testutil.RequireResult(other.Put(ctx, "key", "later"))(t)
	socket.sendOutput(requestBytes, true)
	time.Sleep(time.Second)
	socket.sendOutput(socket.getHeldBytes(), false)
	if value := testutil.RequireResult(other.Get(ctx, "key"))(t).Kvs[0].Value; string(value) != "later" {
		t.Errorf("the value is %q, expected that of the later put", value)
	}
}
