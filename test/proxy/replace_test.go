package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"quorate/client"
	"quorate/internal/launcher"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// replaceProxy returns the successor of predecessor once it serves.
func replaceProxy(t *testing.T, predecessor *cluster.Process) *cluster.Process {
	t.Helper()
	successor := startSuccessor(t, predecessor)
	successor.WaitForLog("serving clients")
	return successor
}

func startSuccessor(t *testing.T, predecessor *cluster.Process, flags ...string) *cluster.Process {
	successor := cluster.NewProcess(t, predecessor.Name+"+", slices.Concat(predecessor.Arguments, []string{"--replace"}, flags)...)
	successor.Environment = predecessor.Environment
	successor.Start()
	return successor
}

func requireExitCode(t *testing.T, process *cluster.Process, expected int) {
	t.Helper()
	if actual := process.WaitForExit(); actual != expected {
		t.Fatalf("the exit code of %s is %d, expected %d", process.Name, actual, expected)
	}
}

func (c securedCluster) startReplaceableProxy(upstream string, flags ...string) (_ *cluster.Process, address string) {
	address = "unix:" + filepath.Join(testutil.MakeMemoryDirectory(c.t), "socket")
	return replaceProxy(c.t, c.newLendingProxy(address, upstream, testutil.RequireResult(c.Certificates.IssueClient("host1"))(c.t), flags...)), address
}

func TestReplacingBothTiersFailsNoCall(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), newContext(t)
	rack, healthAddress := c.StartProxy("--cores", "2"), cluster.ReserveSubnet(t)+".1:12381"
	host, address := c.startReplaceableProxy(rack.ClientAddress, "--listen-health", healthAddress)
	stock := testutil.RequireResult(clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()}))(t)
	defer stock.Close()
	library := testutil.RequireResult(client.New(client.Config{Endpoints: []string{address}}))(t)
	defer library.Close()
	idleWatch, busyWatch := stock.Watch(ctx, "own/idle", clientv3.WithCreatedNotify()), stock.Watch(ctx, "own/0", clientv3.WithCreatedNotify())
	<-idleWatch
	<-busyWatch
	// The idle watch's own position is now compacted.
	for range 3 {
		testutil.RequireResult(c.root.Compact(ctx, testutil.RequireResult(c.root.Put(ctx, "other", ""))(t).Header.Revision))(t)
	}

	var writers errgroup.Group
	var writeCount atomic.Int64
	var isStopped atomic.Bool
	for index := range 4 {
		kv := pb.NewKVClient(dialWithoutRetries(t, address))
		writers.Go(func() error {
			return countUntilStopped(ctx, kv, fmt.Append(nil, "own/", index), &writeCount, &isStopped)
		})
	}
	writers.Go(func() (err error) {
		for err == nil && !isStopped.Load() {
			_, err = library.Put(ctx, "own/library", "")
		}
		return err
	})
	for _, process := range []*cluster.Process{host, rack.Process} {
		for range 2 {
			successor := replaceProxy(t, process)
			requireExitCode(t, process, 0)
			process = successor
		}
	}
	isStopped.Store(true)
	testutil.RequireNoError(t, errors.Join(writers.Wait(), launcher.CheckReady(ctx, healthAddress, nil)))

	for key, watch := range map[string]clientv3.WatchChan{"own/idle": idleWatch, "own/0": busyWatch} {
		lastVersion := testutil.RequireResult(stock.Put(ctx, key, "", clientv3.WithPrevKV()))(t).PrevKv.GetVersion() + 1
		for version := int64(0); version < lastVersion; {
			response, isOpen := <-watch
			if !isOpen || response.Err() != nil {
				t.Fatalf("the watch of %s ended with %v", key, response.Err())
			}
			for _, event := range response.Events {
				if version++; event.Kv.Version != version {
					t.Fatalf("the watch of %s delivered version %d, expected %d", key, event.Kv.Version, version)
				}
			}
		}
	}
}

func TestReplacedProxyServesCallsThatCannotMove(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), newContext(t)
	predecessor, address := c.startReplaceableProxy(c.Replicas[0].ClientAddress)
	conn := dialWithoutRetries(t, address)
	watch, locks, grants := openHostWatch(t, conn), v3lockpb.NewLockClient(conn), make(chan string, 4)
	for leaseID := int64(1); leaseID <= 4; leaseID++ {
		if leaseID == 4 {
			replaceProxy(t, predecessor)
		}
		testutil.RequireResult(pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: leaseID, TTL: 600}))(t)
		go func() {
			response, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("own/lock"), Lease: leaseID})
			grants <- fmt.Sprint(string(response.GetKey()), err)
		}()
		cluster.WaitForKeyCount(t, c.root, "own/lock/", leaseID)
	}
	for leaseID := range clientv3.LeaseID(4) {
		if actual, expected := <-grants, fmt.Sprintf("own/lock/%d<nil>", leaseID+1); actual != expected {
			t.Fatalf("the next grant is %s, expected %s", actual, expected)
		}
		testutil.RequireResult(c.root.Revoke(ctx, leaseID+1))(t)
	}
	testutil.RequireResult(c.root.Put(ctx, "own/watched", ""))(t)
	if response := testutil.RequireResult(watch.Recv())(t); len(response.Events) != 1 {
		t.Fatalf("the watch received %v, expected one event", response)
	}
	conn.Close()
	requireExitCode(t, predecessor, 0)
}

func TestAbandonedWriteOfReplacedProxyCannotOvertakeLaterOne(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), newContext(t)
	slowRack := c.StartProxy()
	predecessor, address := c.startReplaceableProxy(slowRack.ClientAddress)
	kv := pb.NewKVClient(dialWithoutRetries(t, address))
	testutil.RequireResult(kv.Put(ctx, hostPut))(t)
	slowRack.Pause()
	shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	if _, err := kv.Put(shortCtx, &pb.PutRequest{Key: hostPut.Key, Value: []byte("abandoned")}); err == nil {
		t.Fatal("a put passed a paused rack proxy")
	}
	successor := startSuccessor(t, predecessor, "--endpoints", c.Replicas[0].ClientAddress)
	successor.WaitForLog("serving clients")
	testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: hostPut.Key, Value: []byte("later")}))(t)
	slowRack.Resume()
	requireExitCode(t, predecessor, 0)
	slowRack.WaitUntilReady()
	if value := testutil.RequireResult(kv.Range(ctx, &pb.RangeRequest{Key: hostPut.Key}))(t).Kvs[0].Value; string(value) != "later" {
		t.Errorf("the value is %q, expected the later one", value)
	}
}

func TestSuccessorWaitsForPendingWritesOfReplacedProxy(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), newContext(t)
	slowRack := c.StartProxy()
	predecessor, address := c.startReplaceableProxy(slowRack.ClientAddress)
	conn := dialWithoutRetries(t, address)
	slowRack.Pause()
	earlier := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Put_FullMethodName))(t)
	testutil.RequireNoError(t, earlier.SendMsg(&pb.PutRequest{Key: hostPut.Key, Value: []byte("earlier")}))
	startSuccessor(t, predecessor, "--endpoints", c.Replicas[0].ClientAddress)
	conn.WaitForStateChange(ctx, connectivity.Ready)
	time.AfterFunc(300*time.Millisecond, slowRack.Resume)
	testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: hostPut.Key, Value: []byte("later")}))(t)
	// On a slow machine the earlier put times out, which permits no other order.
	t.Log("the earlier put returned", earlier.RecvMsg(&pb.PutResponse{}))
	if value := testutil.RequireResult(c.root.Get(ctx, string(hostPut.Key)))(t).Kvs[0].Value; string(value) != "later" {
		t.Errorf("the value is %q, expected the later one", value)
	}
}

func TestFailedReplacementLeavesTheProxyServing(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	predecessor, address := c.startReplaceableProxy(c.Replicas[0].ClientAddress, "--linger", "1m")
	unknown := testutil.RequireResult(c.Certificates.IssueClient("unknown"))(t)
	foreign := testutil.RequireResult(net.Listen("unix", filepath.Join(testutil.MakeMemoryDirectory(t), "socket")))(t)
	defer foreign.Close()
	for expectedText, flags := range map[string][]string{
		"is not ready: etcdserver: permission denied": {"--cert", unknown.Certificate, "--key", unknown.Key},
		"--replace takes over":                        {"--replace=false"},
		"but not by a running proxy":                  {"--listen", "unix:" + foreign.Addr().String()},
	} {
		successor := startSuccessor(t, predecessor, flags...)
		requireExitCode(t, successor, 1)
		successor.WaitForLog(expectedText)
		testutil.RequireNoError(t, buildPut(t, dialWithoutRetries(t, address))())
	}

	// With --linger, a watch outlasts the supervisor's SIGTERM.
	conn := dialWithoutRetries(t, address)
	watch := openHostWatch(t, conn)
	replaceProxy(t, predecessor)
	predecessor.SendSignal(syscall.SIGTERM)
	for range 20 {
		testutil.RequireResult(c.root.Put(newContext(t), "own/watched", ""))(t)
		testutil.RequireResult(watch.Recv())(t)
	}
	conn.Close()
	requireExitCode(t, predecessor, 0)
}
