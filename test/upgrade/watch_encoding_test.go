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
func TestLargeWatchResponseSurvivesChangeOfUpstreamRelease(t *testing.T) {
	t.Parallel()
	const contenderCount = 200
	value := bytes.Repeat([]byte("v"), 10<<10)
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx := testutil.NewContext(t)
	client := c.NewClient()
	coordination := cpb.NewCoordinationClient(client.ActiveConnection())
	rack := c.StartProxy()
	host := c.StartProxyTo([]string{rack.ClientAddress})
	for _, nextCommandPrefix := range [][]string{previousRelease.getCommandPrefix(t), nil} {
		leaseID := testutil.RequireResult(client.Grant(ctx, 600))(t).ID
		for index := range contenderCount {
			request := &cpb.AcquireRequest{Name: fmt.Append(nil, "lock/", index), Lease: int64(leaseID), Value: value}
			testutil.RequireResult(coordination.Acquire(ctx, request))(t)
		}
		revision := testutil.RequireResult(client.Revoke(ctx, leaseID))(t).Header.Revision
		stream := startStalledWatch(t, c, host.ClientAddress, &pb.WatchCreateRequest{
			Key: []byte("lock/"), RangeEnd: []byte("lock0"), StartRevision: revision, PrevKv: true,
		})

		rack.Kill()
		rack.CommandPrefix = nextCommandPrefix
		rack.Start()
		rack.WaitUntilReady()
		deletedKeys := map[string]bool{}
		for _, event := range testutil.RequireResult(stream.Recv())(t).Events {
			if !bytes.Equal(event.PrevKv.GetValue(), value) {
				t.Fatalf("the deletion of %q has a corrupt previous value", event.Kv.GetKey())
			}
			deletedKeys[string(event.Kv.Key)] = true
		}
		if len(deletedKeys) != contenderCount {
			t.Fatalf("the response deletes %d keys, expected %d", len(deletedKeys), contenderCount)
		}
	}
}
