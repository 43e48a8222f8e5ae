package proxy

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestKnownIssueDelayedWriteFollowsOtherUsersWriteAfterRestart(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, ctx, key := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t), []byte("key")
	direct := c.NewClient()
	for _, user := range []string{"root", "other"} {
		testutil.RequireResult(direct.UserAdd(ctx, user, "password"))(t)
		testutil.RequireResult(direct.UserGrantRole(ctx, user, "root"))(t)
	}
	testutil.RequireResult(direct.AuthEnable(ctx))(t)
	logIn := func(user string) context.Context {
		return metadata.AppendToOutgoingContext(ctx, "token", testutil.RequireResult(direct.Authenticate(ctx, user, "password"))(t).Token)
	}
	rootCtx, otherCtx, relay := logIn("root"), logIn("other"), startDelayingRelay(t, c.StartProxy().ClientAddress)
	host := c.StartProxyTo([]string{relay.address})
	former := pb.NewKVClient(dialWithoutRetries(t, host.ClientAddress))
	go func() { _, _ = former.Put(rootCtx, &pb.PutRequest{Key: key, Value: []byte(delayMarker)}) }()
	continuePut := <-relay.delays
	host.Kill()
	host.Start()
	host.WaitUntilReady()
	restarted := pb.NewKVClient(dialWithoutRetries(t, host.ClientAddress))
	testutil.RequireResult(restarted.Put(otherCtx, &pb.PutRequest{Key: key, Value: []byte("later")}))(t)
	continuePut()
	time.Sleep(time.Second)
	if value := testutil.RequireResult(restarted.Range(otherCtx, &pb.RangeRequest{Key: key}))(t).Kvs[0].Value; string(value) != "later" {
		t.Errorf("the value is %q, expected that of the restarted proxy", value)
	}
}

func TestKnownIssueReadPrecedesWriteOfReplacedProxyWithoutUpstream(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	relay := startDelayingRelay(t, c.StartProxy().ClientAddress)
	// The second rack proxy only stands for a path that fails while the put is beyond it.
	rack := c.StartProxyTo([]string{relay.address})
	host := c.StartProxyTo([]string{rack.ClientAddress})
	client := host.NewClient()
	putCtx, cancelPut := context.WithCancel(ctx)
	go func() { _, _ = client.Put(putCtx, "key", delayMarker) }()
	continuePut := <-relay.delays
	cancelPut()
	rack.Pause()
	startSuccessor(t, host.Process, "--endpoints", c.Replicas[0].ClientAddress).WaitForLog("serving clients")
	firstCount := testutil.RequireResult(client.Get(ctx, "key"))(t).Count
	continuePut()
	time.Sleep(time.Second)
	if count := testutil.RequireResult(client.Get(ctx, "key"))(t).Count; count != firstCount {
		t.Errorf("the read after the canceled put found %d keys, but a later read found %d", firstCount, count)
	}
}

func TestKnownIssueCompactionDuringFailoverEndsIdleWatch(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	rack, direct := c.StartProxy(), c.NewClient()
	idle := c.StartProxyTo([]string{rack.ClientAddress}).NewClient().Watch(ctx, "idle", clientv3.WithCreatedNotify())
	<-idle
	var revision int64
	for range 10 {
		revision = testutil.RequireResult(direct.Put(ctx, "other", ""))(t).Header.Revision
	}
	time.Sleep(3 * time.Second)
	rack.Kill()
	testutil.RequireResult(direct.Compact(ctx, revision))(t)
	rack.Start()
	testutil.RequireResult(direct.Put(ctx, "idle", ""))(t)
	response := <-idle
	testutil.RequireNoError(t, response.Err())
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// startObservedRelay forwards connections to target. It drops the responses for which isForwarded returns false.
func startObservedRelay(t *testing.T, target string, isForwarded func(connectionIndex, byteCount int) bool) (address string) {
	listener := testutil.RequireResult(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	forward := func(index int, client net.Conn) {
		defer client.Close()
		server, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(server, client) }()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if !isForwarded(index, len(data)) {
				return len(data), nil
			}
			return client.Write(data)
		}), server)
	}
	go func() {
		for index := 0; ; index++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forward(index, client)
		}
	}()
	return listener.Addr().String()
}

func TestKnownIssueSmallProxyFetchesLargeEventRepeatedly(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	const valueBytes = 1 << 20
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	var receivedBytes atomic.Int64
	address := startObservedRelay(t, c.StartProxy().ClientAddress, func(_, byteCount int) bool { return receivedBytes.Add(int64(byteCount)) > 0 })
	host := c.StartProxyTo([]string{address}, "--compression", "none")
	host.Kill()
	host.Environment = append(host.Environment, "GOMEMLIMIT=200MiB")
	host.Start()
	host.WaitUntilReady()
	events := host.NewClient().Watch(ctx, "key", clientv3.WithCreatedNotify())
	<-events
	testutil.RequireResult(c.NewClient().Put(ctx, "key", strings.Repeat("x", valueBytes)))(t)
	if <-events; receivedBytes.Load() >= 2*valueBytes {
		t.Errorf("the proxy has received %d bytes, expected one copy of %d", receivedBytes.Load(), valueBytes)
	}
}

func TestKnownIssueSilentDataConnectionStallsWrites(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	var addresses []string
	var areSilent [2]atomic.Bool
	for index := range areSilent {
		// The first connection carries the probes.
		addresses = append(addresses, startObservedRelay(t, c.StartProxy().ClientAddress, func(connectionIndex, _ int) bool { return connectionIndex != 1 || !areSilent[index].Load() }))
	}
	host := c.StartProxyTo(addresses, "--rebalance-interval", "1h")
	client := host.NewClient()
	testutil.RequireResult(client.Put(ctx, "key", ""))(t)
	time.Sleep(time.Second)
	for index, address := range addresses {
		areSilent[index].Store(getUpstreamAddress(host) == address)
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	testutil.RequireResult(client.Put(ctx, "key", ""))(t)
}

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
