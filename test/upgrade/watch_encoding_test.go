package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

type countingSocket struct {
	net.Conn
	readBytes *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.readBytes.Add(int64(byteCount))
	return byteCount, err
}

// startStalledWatch returns once the response with the events of request has filled the stream's window.
func startStalledWatch(
	t *testing.T, c *cluster.Cluster, address string, request *pb.WatchCreateRequest,
) pb.Watch_WatchClient {
	const windowBytes = 64 << 10
	var readBytes atomic.Int64
	dialSocket := func(ctx context.Context, _ string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return countingSocket{socket, &readBytes}, err
	}
	config := c.BuildClientConfig(address)
	config.DialOptions = append(config.DialOptions,
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithContextDialer(dialSocket))
	client := testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { client.Close() })
	watchClient := pb.NewWatchClient(client.ActiveConnection())
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	t.Cleanup(cancel)
	stream := testutil.RequireResult(watchClient.Watch(ctx))(t)
	creation := &pb.WatchRequest_CreateRequest{CreateRequest: request}
	testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: creation}))
	testutil.RequireResult(stream.Recv())(t)
	testutil.WaitUntil(t, "the response has begun", func() bool { return readBytes.Load() > windowBytes/2 })
	return stream
}

// Only this release sends the state of a contender, so the two rack proxies encode the same events differently.
func TestLargeWatchResponseStaysIntactAcrossUpstreamReleases(t *testing.T) {
	t.Parallel()
	const contenderCount = 200
	value := bytes.Repeat([]byte("v"), 10<<10)
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx := testutil.NewContext(t)
	client := c.NewClient()
	coordination := cpb.NewCoordinationClient(client.ActiveConnection())
	rack := c.StartProxy()
	host := c.StartProxyTo([]string{rack.ClientAddress})
	previousPrefix := previousRelease.getCommandPrefix(t)
	for index, step := range []struct {
		nextCommandPrefix []string
		expectedCode      codes.Code
		hasStates         bool
	}{
		{nil, codes.OK, true},
		// grpc-go reports the incomplete message instead of the status that follows it.
		{previousPrefix, codes.Internal, false},
		{nil, codes.OK, false},
		{previousPrefix, codes.OK, false},
	} {
		leaseID := testutil.RequireResult(client.Grant(ctx, 600))(t).ID
		for number := range contenderCount {
			request := &cpb.AcquireRequest{Name: fmt.Append(nil, "lock/", number), Lease: int64(leaseID), Value: value}
			testutil.RequireResult(coordination.Acquire(ctx, request))(t)
		}
		revision := testutil.RequireResult(client.Revoke(ctx, leaseID))(t).Header.Revision
		stream := startStalledWatch(t, c, host.ClientAddress, &pb.WatchCreateRequest{
			Key: []byte("lock/"), RangeEnd: []byte("lock0"), StartRevision: revision, PrevKv: true,
		})

		rack.Kill()
		rack.CommandPrefix = step.nextCommandPrefix
		rack.Start()
		rack.WaitUntilReady()
		response, err := stream.Recv()
		if status.Code(err) != step.expectedCode {
			t.Fatalf("step %d: the watch returned the error %v, expected code %v", index, err, step.expectedCode)
		}
		deletedKeys := map[string]bool{}
		for _, event := range response.GetEvents() {
			hasState := len(event.PrevKv.ProtoReflect().GetUnknown()) > 0
			if !bytes.Equal(event.PrevKv.GetValue(), value) || hasState != step.hasStates {
				t.Fatalf("step %d: the deletion of %q has the previous version %.200v", index, event.Kv.GetKey(), event.PrevKv)
			}
			deletedKeys[string(event.Kv.Key)] = true
		}
		if err == nil && len(deletedKeys) != contenderCount {
			t.Fatalf("step %d: the response deletes %d keys, expected %d", index, len(deletedKeys), contenderCount)
		}
	}
}
