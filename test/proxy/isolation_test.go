package proxy

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// dialWithSmallWindow returns a connection that accepts only 64 KiB of each response that is not read.
func dialWithSmallWindow(t *testing.T, address string) *grpc.ClientConn {
	conn := testutil.RequireResult(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10)))(t)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func readPeakMemoryBytes(t *testing.T, process *cluster.Process) uint64 {
	return testutil.RequireResult(testutil.RequireResult(procfs.NewProc(process.GetPID()))(t).NewStatus())(t).VmHWM
}

// requireOtherWorkerSucceeds makes a write, a read and a separate call, within less than the timeout of an unread response.
func requireOtherWorkerSucceeds(t *testing.T, proxy *cluster.Endpoint) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	conn, key := dialWithoutRetries(t, proxy.ClientAddress), []byte("other")
	testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: key}))(t)
	testutil.RequireResult(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: key}))(t)
	testutil.RequireResult(pb.NewLeaseClient(conn).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: 1}))(t)
}

// openBatchStream acts as a downstream proxy, and defines an anonymous caller with handle 0.
func openBatchStream(t *testing.T, upstream *cluster.Endpoint) grpc.ClientStream {
	stream := cluster.OpenExchange(t, dialWithSmallWindow(t, upstream.ClientAddress))
	testutil.RequireNoError(t, stream.SendMsg(new(make([]byte, 7))))
	return stream
}

func encodeBatchedRange(t *testing.T, request *pb.RangeRequest) []byte {
	return protowire.AppendBytes([]byte{byte(batchrpc.KindRange), 0}, testutil.RequireResult(proto.Marshal(request))(t))
}

func TestUnreadListsDelayNoOtherWorker(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	host, _ := startTiers(c)
	client, ctx := host.NewClient(), newContext(t)
	for index := range 4 {
		testutil.RequireResult(client.Put(ctx, fmt.Sprint("a", index), strings.Repeat("v", 1<<20)))(t)
	}
	conn := dialWithSmallWindow(t, host.ClientAddress)
	for range 48 {
		list := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName))(t)
		testutil.RequireNoError(t, list.SendMsg(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}))
		testutil.RequireResult(list.Header())(t)
	}
	requireOtherWorkerSucceeds(t, host)
}

func TestIdleRelayedStreamsLeaveStreamsForOtherWorkers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	host, _ := startTiers(c)
	conn, ctx := dialWithoutRetries(t, host.ClientAddress), newContext(t)
	var last grpc.ClientStream
	for range 257 {
		last = testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.KV_RangeStream_FullMethodName))(t)
	}
	if err := last.RecvMsg(new(pb.RangeStreamResponse)); !strings.Contains(fmt.Sprint(err), "relayed streams") {
		t.Errorf("the last stream returned %v, expected the limit of relayed streams", err)
	}
	other := testutil.RequireResult(pb.NewKVClient(dialWithoutRetries(t, host.ClientAddress)).RangeStream(ctx, &pb.RangeRequest{Key: []byte("a")}))(t)
	testutil.RequireResult(other.Recv())(t)
}

func TestUnreadRangeStreamsWithLargeRequestsFailNoOtherRead(t *testing.T) {
	t.Parallel()
	proxy := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy()
	other, ctx := pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress)), newContext(t)
	for index := range 5 {
		testutil.RequireResult(other.Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, "a", index), Value: make([]byte, 1<<20)}))(t)
	}
	greedy := pb.NewKVClient(dialWithSmallWindow(t, proxy.ClientAddress))
	// Requests of decreasing size use up any limit that counts their bytes.
	for _, step := range []struct{ requestBytes, streamCount int }{{1500 << 10, 100}, {64 << 10, 30}, {2 << 10, 30}} {
		request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: bytes.Repeat([]byte("b"), step.requestBytes)}
		for range step.streamCount {
			if _, err := testutil.RequireResult(greedy.RangeStream(ctx, request))(t).Recv(); err != nil {
				if !strings.Contains(err.Error(), "too many requests") {
					t.Fatalf("RangeStream returned %v, expected a chunk or a refusal", err)
				}
				break
			}
		}
	}
	request := &pb.RangeRequest{Key: make([]byte, 4<<10)}
	testutil.RequireResult(other.Range(ctx, request))(t)
	testutil.RequireResult(testutil.RequireResult(other.RangeStream(ctx, request))(t).Recv())(t)
}

// The request fits in a message only without the definition of its caller.
func TestBatchedRequestAtMessageLimitKeepsTheLink(t *testing.T) {
	t.Parallel()
	proxy := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy()
	stream := openBatchStream(t, proxy)
	testutil.RequireNoError(t, stream.SendMsg(new(encodeBatchedRange(t, &pb.RangeRequest{Key: make([]byte, 4<<20-12)}))))
	var response []byte
	if err := stream.RecvMsg(&response); err != nil || !bytes.Contains(response, []byte("request is too large")) {
		t.Errorf("response is %q, %v, expected a refusal", response, err)
	}
	requireOtherWorkerSucceeds(t, proxy)
}

func TestDownstreamProxyThatDoesNotReadHoldsBoundedMemory(t *testing.T) {
	t.Parallel()
	const messageCount, readsPerMessage, valueBytes = 600, 8, 120 << 10
	proxy := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy()
	client, ctx := proxy.NewClient(), newContext(t)
	testutil.RequireResult(client.Put(ctx, "a", strings.Repeat("v", valueBytes)))(t)
	stream, message := openBatchStream(t, proxy), bytes.Repeat(encodeBatchedRange(t, &pb.RangeRequest{Key: []byte("a")}), readsPerMessage)
	for range messageCount {
		testutil.RequireNoError(t, stream.SendMsg(&message))
		// Merged messages would reach the replica's own limit on the responses to one message.
		testutil.RequireResult(client.Get(ctx, "other"))(t)
	}
	if peakBytes := readPeakMemoryBytes(t, proxy.Process); peakBytes > messageCount*readsPerMessage*valueBytes/2 {
		t.Errorf("the proxy had %d MiB, over half of the unread responses", peakBytes>>20)
	}
}

func TestCostlyScansOfOneMessageTravelSeparately(t *testing.T) {
	t.Parallel()
	replica := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
	client, ctx := replica.NewClient(), newContext(t)
	for index := range 100 {
		testutil.RequireResult(client.Put(ctx, fmt.Sprint("a", index), ""))(t)
	}
	// The scan visits every key and returns none.
	scan := encodeBatchedRange(t, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), MinModRevision: 1000})
	stream := openBatchStream(t, &replica.Endpoint)
	testutil.RequireNoError(t, stream.SendMsg(new(bytes.Repeat(scan, 1000))))
	var responses []byte
	testutil.RequireNoError(t, stream.RecvMsg(&responses))
	if expected := []byte{byte(batchrpc.FormSeparate), 2, 0, 0}; !bytes.HasSuffix(responses, expected) {
		t.Errorf("responses end with %v, expected %v", responses[len(responses)-len(expected):], expected)
	}
}

func TestUpstreamRefusesUnnumberedWrite(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	put := protowire.AppendBytes([]byte{byte(batchrpc.KindPut), 0, 0}, testutil.RequireResult(proto.Marshal(&pb.PutRequest{Key: []byte("a")}))(t))
	for _, upstream := range []*cluster.Endpoint{c.StartProxy(), &c.Replicas[0].Endpoint} {
		stream := openBatchStream(t, upstream)
		testutil.RequireNoError(t, stream.SendMsg(&put))
		var response []byte
		testutil.RequireNoError(t, stream.RecvMsg(&response))
		if !bytes.HasSuffix(response, wire.AppendStatus(nil, batchrpc.ErrSessionTableFull)) {
			t.Errorf("%s answered %q, expected ErrSessionTableFull", upstream.Name, response)
		}
	}
	if response := testutil.RequireResult(c.NewClient().Get(newContext(t), "a"))(t); response.Count != 0 {
		t.Error("a refused write was executed")
	}
}

func TestInventedClientIDsDelayNoOtherClient(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	rack := c.StartProxy()
	host, otherHost := c.StartProxyTo([]string{rack.ClientAddress}), c.StartProxyTo([]string{rack.ClientAddress})
	putLargeValues(t, host.ClientAddress, 8)
	conn, request := dialWithSmallWindow(t, host.ClientAddress), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}
	for index := range 1000 {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "quorate-separate", fmt.Sprint(index))
		list := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName))(t)
		if testutil.RequireNoError(t, list.SendMsg(request)); index < 100 {
			testutil.RequireResult(list.Header())(t)
		}
	}
	testutil.RequireResult(pb.NewKVClient(conn).Range(newContext(t), &pb.RangeRequest{Key: []byte("last")}))(t)
	for _, proxy := range []*cluster.Endpoint{host, otherHost} {
		requireOtherWorkerSucceeds(t, proxy)
		testutil.RequireResult(proxy.NewClient().Get(newContext(t), buildLargeKey(0)))(t)
	}
}
