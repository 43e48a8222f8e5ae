package proxy

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The proxy cannot tell a waiting client from one whose cancellation has not arrived, so this put is never canceled.
func TestReadWaitsForWriteWhoseCancellationHasNotArrived(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// Each core has an upstream connection, and only one carries the writes.
	relay, key := startDelayingRelay(t, c.StartProxy().ClientAddress), []byte("key")
	proxy := c.StartProxyTo([]string{relay.address}, "--cores", "2")
	startCall(t, dialWithoutRetries(t, proxy.ClientAddress), pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: []byte(delayMarker)}, new(pb.PutResponse))
	continuePut := <-relay.delays
	var responses [4]pb.RangeResponse
	var waitForResponses []func()
	for index := range responses {
		conn := dialWithoutRetries(t, proxy.ClientAddress)
		waitForResponses = append(waitForResponses, startCall(t, conn, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, &responses[index]))
	}
	waitForTransmission()
	continuePut()
	for index, waitForResponse := range waitForResponses {
		if waitForResponse(); responses[index].Count != 1 {
			t.Errorf("read %d found %d keys, expected that of the earlier put", index, responses[index].Count)
		}
	}
}

// The reads reach the replica with the number of a put that does not, and then wait in their proxy.
func TestReadWaitsForWriteOnlyIfItHasTheSameKey(t *testing.T) {
	t.Parallel()
	c, ctx, key := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t), []byte("key")
	relay := startDelayingRelay(t, c.StartProxy().ClientAddress)
	proxy, otherRead := c.StartProxyTo([]string{relay.address}, "--cores", "2"), &pb.RangeRequest{Key: []byte("other")}
	var conns [8]*grpc.ClientConn
	for index := range conns {
		conns[index] = dialWithoutRetries(t, proxy.ClientAddress)
		testutil.RequireResult(pb.NewKVClient(conns[index]).Range(ctx, otherRead))(t)
	}
	startCall(t, conns[0], pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: []byte(delayMarker)}, new(pb.PutResponse))
	continuePut := <-relay.delays
	var responses [len(conns)]pb.RangeResponse
	var waitForResponses []func()
	// The reads of one core share the delayed connection of the put. The proxy closes that after 3 s.
	otherCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	otherErrors := make(chan error, len(conns))
	for index, conn := range conns {
		waitForResponse := startCall(t, conn, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, &responses[index])
		waitForResponses = append(waitForResponses, waitForResponse)
		go func() {
			_, err := pb.NewKVClient(conn).Range(otherCtx, otherRead)
			otherErrors <- err
		}()
	}
	if err := <-otherErrors; err != nil {
		t.Errorf("the first read of another key returned %v, expected it to pass the put", err)
	}
	waitForTransmission()
	continuePut()
	for index, waitForResponse := range waitForResponses {
		waitForResponse()
		if responses[index].Count != 1 {
			t.Errorf("read %d found %d keys, expected that of the earlier put", index, responses[index].Count)
		}
	}
}
