package proxy

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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
