package proxy

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// dialWithoutRetries returns a connection that, unlike etcd's client, hides no failure.
func dialWithoutRetries(t *testing.T, address string) *grpc.ClientConn {
	conn := testutil.RequireResult(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// countUntilStopped increments key with unconditional puts, so a lost or repeated one shows in its version.
func countUntilStopped(ctx context.Context, kv pb.KVClient, key []byte, writeCount *atomic.Int64, isStopped *atomic.Bool) error {
	for version := int64(1); !isStopped.Load(); version++ {
		value := strconv.AppendInt(nil, version, 10)
		put, err := kv.Put(ctx, &pb.PutRequest{Key: key, Value: value, PrevKv: true})
		if err != nil || put.PrevKv.GetVersion() != version-1 {
			return errors.Join(err, fmt.Errorf("put %d of %s returned %v", version, key, put))
		}
		read, err := kv.Range(ctx, &pb.RangeRequest{Key: key})
		if err != nil || read.Kvs[0].Version != version || read.Kvs[0].ModRevision != put.Header.Revision {
			return errors.Join(err, fmt.Errorf("read of %s after put %d at revision %d returned %v", key, version, put.Header.Revision, read))
		}
		writeCount.Add(1)
	}
	return nil
}

func TestFailoverFailsAndRepeatsNoRequest(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	host, racks := startTiers(c)
	var writeCount atomic.Int64
	var isStopped atomic.Bool
	writers, ctx := errgroup.WithContext(t.Context())
	for index := range 16 {
		kv := pb.NewKVClient(dialWithoutRetries(t, host.ClientAddress))
		writers.Go(func() error {
			return countUntilStopped(ctx, kv, fmt.Append(nil, "counter", index), &writeCount, &isStopped)
		})
	}
	waitForWrites := func(description string) {
		expectedCount := writeCount.Load() + 200
		testutil.WaitUntil(t, "writes continue "+description, func() bool { return writeCount.Load() >= expectedCount || ctx.Err() != nil })
		if ctx.Err() != nil {
			t.Fatalf("%s: %v", description, writers.Wait())
		}
	}
	for target, findTarget := range map[string]func() *cluster.Endpoint{
		"leader":     func() *cluster.Endpoint { return &c.WaitForLeader().Endpoint },
		"rack proxy": func() *cluster.Endpoint { return findUpstream(host, racks) },
		"read replica": func() *cluster.Endpoint {
			return findUpstream(findUpstream(host, racks), []*cluster.Endpoint{&c.Replicas[0].Endpoint, &c.Replicas[1].Endpoint, &c.Replicas[2].Endpoint})
		},
	} {
		for fault, actions := range map[string][2]func(*cluster.Process){
			"killed":  {(*cluster.Process).Kill, (*cluster.Process).Start},
			"stopped": {(*cluster.Process).Stop, (*cluster.Process).Start},
			"frozen":  {(*cluster.Process).Pause, (*cluster.Process).Resume},
		} {
			failed := findTarget()
			actions[0](failed.Process)
			waitForWrites("while the " + target + " is " + fault)
			actions[1](failed.Process)
			failed.WaitUntilReady()
			waitForWrites("after the " + target + " was " + fault)
		}
	}
	isStopped.Store(true)
	testutil.RequireNoError(t, writers.Wait())
}

func TestTimedOutTryLockCannotTakeEffectLater(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	host, racks := startTiers(c)
	client, ctx := host.NewClient(), newContext(t)
	lease := testutil.RequireResult(client.Grant(ctx, 600))(t).ID
	tryLock := func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision("job"), "=", 0)).Then(clientv3.OpPut("job", "", clientv3.WithLease(lease))).Commit()
	}
	for range 3 {
		frozen := findUpstream(host, racks)
		frozen.Pause()
		shortCtx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		_, _ = tryLock(shortCtx)
		cancel()
		testutil.RequireResult(tryLock(ctx))(t)
		revision := testutil.RequireResult(client.Delete(ctx, "job"))(t).Header.Revision
		frozen.Resume()
		// This put follows the old request through the continued proxy.
		if response := testutil.RequireResult(frozen.NewClient().Put(ctx, "other", ""))(t); response.Header.Revision != revision+1 {
			t.Fatalf("revision is %d, expected %d: the old request took the lock", response.Header.Revision, revision+1)
		}
	}
}

func TestShutdownFinishesUnlock(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy, ctx := c.StartProxy(), newContext(t)
	conn := dialWithoutRetries(t, proxy.ClientAddress)
	lease := testutil.RequireResult(c.NewClient().Grant(ctx, 600))(t).ID
	held := testutil.RequireResult(v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("job"), Lease: int64(lease)}))(t)
	c.Replicas[0].Pause()
	unlock := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, v3lockpb.Lock_Unlock_FullMethodName))(t)
	testutil.RequireNoError(t, unlock.SendMsg(&v3lockpb.UnlockRequest{Key: held.Key}))
	// The proxy refuses this call by itself, after it has received the earlier one.
	if _, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{}); err == nil {
		t.Fatal("a read without a key succeeded")
	}
	proxy.SendSignal(syscall.SIGTERM)
	conn.WaitForStateChange(ctx, connectivity.Ready)
	c.Replicas[0].Resume()
	testutil.RequireNoError(t, unlock.RecvMsg(new(v3lockpb.UnlockResponse)))
	if exitCode := proxy.WaitForExit(); exitCode != 0 {
		t.Errorf("exit code is %d, expected 0", exitCode)
	}
}

func TestContinuedUpstreamDropsAbandonedRenewal(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	host, racks := startTiers(c)
	replicas := []*cluster.Endpoint{&c.Replicas[0].Endpoint, &c.Replicas[1].Endpoint, &c.Replicas[2].Endpoint}
	for proxy, upstreams := range map[*cluster.Endpoint][]*cluster.Endpoint{host: racks, c.StartProxy(): replicas} {
		const ttlSeconds = 600
		client, ctx := proxy.NewClient(), newContext(t)
		lease := testutil.RequireResult(client.Grant(ctx, ttlSeconds))(t).ID
		getRemainingSeconds := func() int64 { return testutil.RequireResult(client.TimeToLive(ctx, lease))(t).TTL }
		frozen := findUpstream(proxy, upstreams)
		frozen.Pause()
		renewals := testutil.RequireResult(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx))(t)
		testutil.RequireNoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease)}))
		// These reads use up the stream's flow-control window, so that only the connection's end tells of the move.
		var reads errgroup.Group
		for range 100 {
			reads.Go(func() error {
				_, err := client.Get(ctx, strings.Repeat("k", 15<<10))
				return err
			})
		}
		testutil.RequireResult(renewals.Recv())(t)
		testutil.RequireNoError(t, reads.Wait())
		testutil.WaitUntil(t, "three seconds of the lease have passed", func() bool { return getRemainingSeconds() < ttlSeconds-3 })
		frozen.Resume()
		// These renewals follow the abandoned one.
		for range 3 {
			_, _ = frozen.NewClient().KeepAliveOnce(ctx, lease+1)
		}
		if remainingSeconds := getRemainingSeconds(); remainingSeconds >= ttlSeconds-3 {
			t.Errorf("the lease has %d s left after %s continued", remainingSeconds, frozen.Name)
		}
	}
}
