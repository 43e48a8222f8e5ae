package proxy

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// enableTwoUsers enables auth with the users "root" and "other". logIn returns a context with a new token.
func enableTwoUsers(t *testing.T, c *cluster.Cluster) (logIn func(user string) context.Context) {
	direct, ctx := c.NewClient(), newContext(t)
	for _, user := range []string{"root", "other"} {
		testutil.RequireResult(direct.UserAdd(ctx, user, "password"))(t)
		testutil.RequireResult(direct.UserGrantRole(ctx, user, "root"))(t)
	}
	testutil.RequireResult(direct.AuthEnable(ctx))(t)
	return func(user string) context.Context {
		return metadata.AppendToOutgoingContext(ctx, "token", testutil.RequireResult(direct.Authenticate(ctx, user, "password"))(t).Token)
	}
}

func TestDelayedWriteDoesNotFollowOtherUsersWriteAfterRestart(t *testing.T) {
	t.Parallel()
	c, key := cluster.Start(t, cluster.Options{ReplicaCount: 1}), []byte("key")
	logIn := enableTwoUsers(t, c)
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

func TestReadDoesNotPrecedeWriteOfReplacedProxyWithoutUpstream(t *testing.T) {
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

func TestReadDoesNotPrecedeWriteOfKilledProxy(t *testing.T) {
	t.Parallel()
	checkReadAfterKill(t, true, "")
	checkReadAfterKill(t, true, "root")
}

// An earlier release leaves no session file, and a new container does not see one in /dev/shm.
func TestReadDoesNotPrecedeWriteOfKilledProxyWithoutSessionFile(t *testing.T) {
	t.Parallel()
	checkReadAfterKill(t, false, "")
	checkReadAfterKill(t, false, "other")
}

func TestKnownIssueReadPrecedesOtherUsersWriteWithoutSessionFile(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	checkReadAfterKill(t, false, "root")
}

// checkReadAfterKill kills the second process too, before it has reached an upstream. Unless readerName is "", auth is enabled and "other" writes.
func checkReadAfterKill(t *testing.T, hasSessionFile bool, readerName string) {
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	writerCtx, readerCtx, rootCtx := ctx, ctx, ctx
	if readerName != "" {
		logIn := enableTwoUsers(t, c)
		writerCtx, readerCtx, rootCtx = logIn("other"), logIn(readerName), logIn("root")
	}
	rack, address := c.StartProxy(), "unix:"+testutil.MakeMemoryDirectory(t)+"/socket"
	relay := startDelayingRelay(t, rack.ClientAddress)
	startHost := func(endpoint string) (*cluster.Process, pb.KVClient) {
		host := cluster.NewProcess(t, "host", "proxy", "--listen", address, "--endpoints", endpoint)
		host.Start()
		host.WaitForLog("serving clients")
		return host, pb.NewKVClient(dialWithoutRetries(t, address))
	}
	host, kv := startHost(relay.address)
	go func() { _, _ = kv.Put(writerCtx, &pb.PutRequest{Key: []byte("key"), Value: []byte(delayMarker)}) }()
	continuePut := <-relay.delays
	host.Kill()
	if !hasSessionFile {
		testutil.RequireNoError(t, os.Remove(strings.TrimPrefix(address, "unix:")+".session"))
	}
	rack.Pause()
	host, _ = startHost(rack.ClientAddress)
	waitForTransmission()
	host.Kill()
	rack.Resume()
	_, restarted := startHost(c.Replicas[0].ClientAddress)
	// The new session is thus not that of the writer.
	testutil.RequireResult(restarted.Range(rootCtx, &pb.RangeRequest{Key: []byte("unrelated")}))(t)
	countKeys := func() int64 {
		return testutil.RequireResult(restarted.Range(readerCtx, &pb.RangeRequest{Key: []byte("key")}))(t).Count
	}
	firstCount := countKeys()
	continuePut()
	time.Sleep(time.Second)
	if count := countKeys(); count != firstCount {
		t.Errorf("the read after the restart found %d keys, but a later read found %d", firstCount, count)
	}
}

func TestReplacedProxyWithdrawsKeyOfCanceledLockCall(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	proxy, direct := c.StartProxy(), c.NewClient()
	locks := v3lockpb.NewLockClient(dialWithoutRetries(t, proxy.ClientAddress))
	newRequest := func() *v3lockpb.LockRequest {
		return &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(testutil.RequireResult(direct.Grant(ctx, 600))(t).ID)}
	}
	testutil.RequireResult(locks.Lock(ctx, newRequest()))(t)
	waiterCtx, cancelWaiter := context.WithCancel(ctx)
	request := newRequest()
	go func() { _, _ = locks.Lock(waiterCtx, request) }()
	cluster.WaitForKeyCount(t, direct, "lock/", 2)
	replaceProxy(t, proxy.Process)
	testutil.RequireResult(proxy.NewClient().Put(ctx, "key", ""))(t)
	cancelWaiter()
	cluster.WaitForKeyCount(t, direct, "lock/", 1)
}

func TestSuccessorRenewsLeaseWhileWriteOfPredecessorIsDelayed(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	relay := startDelayingRelay(t, c.StartProxy().ClientAddress)
	proxy, leaseID := c.StartProxyTo([]string{relay.address}), testutil.RequireResult(c.NewClient().Grant(ctx, 600))(t).ID
	conn := dialWithoutRetries(t, proxy.ClientAddress)
	waitForPut := startCall(t, conn, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("key"), Value: []byte(delayMarker)}, new(pb.PutResponse))
	continuePut := <-relay.delays
	replaceProxy(t, proxy.Process)
	conn.WaitForStateChange(ctx, connectivity.Ready)
	testutil.RequireResult(proxy.NewClient().KeepAliveOnce(ctx, leaseID))(t)
	// The put fails if the renewal has waited for the end of the handover. The proxy may have sent further copies.
	go func() {
		for ; ctx.Err() == nil; continuePut() {
			select {
			case next := <-relay.delays:
				next()
			case <-time.After(10 * time.Millisecond):
			}
		}
	}()
	waitForPut()
}

func TestProxyWhoseSocketFileWasReplacedStillWrites(t *testing.T) {
	t.Parallel()
	template, ctx, request := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy(), newContext(t), &pb.PutRequest{Key: []byte("key")}
	socketPath := startUnixProxy(t, template)
	former := pb.NewKVClient(dialWithoutRetries(t, "unix:"+socketPath))
	testutil.RequireResult(former.Put(ctx, request))(t)
	testutil.RequireNoError(t, os.Remove(socketPath))
	startSuccessor(t, template.Process, "--listen", "unix:"+socketPath).WaitForLog("serving clients")
	testutil.RequireResult(pb.NewKVClient(dialWithoutRetries(t, "unix:"+socketPath)).Put(ctx, request))(t)
	testutil.RequireResult(former.Put(ctx, request))(t)
}
