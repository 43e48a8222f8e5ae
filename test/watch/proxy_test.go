package watch

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestReplicaFailureCostsNoEventAndNoLease(t *testing.T) {
	t.Parallel()
	const leaseTTLSeconds, faultDuration = 8, 12 * time.Second
	for _, fault := range []string{"killed", "frozen", "isolated"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c, isolate := startIsolatableCluster(t)
			proxy := c.StartProxy("--rebalance-interval", "1s")
			client := proxy.NewClient()
			lease := testutil.RequireResult(client.Grant(newContext(t), leaseTTLSeconds))(t)
			renewals := testutil.RequireResult(client.KeepAlive(t.Context(), lease.ID))(t)
			revision := putKey(t, client, "worker", "", clientv3.WithLease(lease.ID))
			followers := []*follower{startFollower(t, client, revision+1), startFollower(t, proxy.NewClient(), revision+1)}
			raw := openRawWatch(t, c, proxy, &pb.WatchCreateRequest{Key: []byte(loadPrefix + "last")})
			stopLoad := startLoad(t, client)
			followers[0].waitForEvents(t, 20)

			failed := findUpstream(t, c, client)
			endFault := failed.Start
			switch fault {
			case "killed":
				failed.Kill()
			case "frozen":
				failed.Pause()
				endFault = failed.Resume
			case "isolated":
				endFault = isolate(failed)
			}
			faultEnd := time.After(faultDuration)
			// The read is sent to the failed replica first.
			testutil.RequireResult(pb.NewKVClient(client.ActiveConnection()).Range(newContext(t), &pb.RangeRequest{Key: []byte("worker")}))(t)
			followers[0].waitForEvents(t, 20)
			for isFaulty := true; isFaulty; {
				select {
				case _, isAlive := <-renewals:
					if !isAlive {
						t.Fatal("the client lost its lease")
					}
				case <-faultEnd:
					isFaulty = false
				}
			}
			if findUpstream(t, c, client) == failed {
				t.Fatal("the proxy did not leave the failed replica")
			}
			endFault()
			failed.WaitUntilReady()
			followers[0].waitForEvents(t, 20)
			stopLoad()
			revision = putKey(t, client, loadPrefix+"last", "")
			for _, f := range followers {
				f.waitForRevision(t, revision)
			}
			if response := testutil.RequireResult(raw.Recv())(t); len(response.Events) != 1 {
				t.Errorf("a stream that never reconnects received %v, expected one event", response)
			}
			if response := testutil.RequireResult(client.Get(newContext(t), "worker"))(t); response.Count != 1 {
				t.Error("the leased key expired")
			}
		})
	}
}

func TestKilledProxyCostsOnlyReconnect(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy := c.StartProxy()
	startLoad(t, c.NewClient())
	var followers []*follower
	for range 5 {
		followers = append(followers, startFollower(t, proxy.NewClient(), 2))
	}
	for range 3 {
		for _, f := range followers {
			f.waitForEvents(t, 10)
		}
		waitForMetric(t, c, &c.Replicas[0].Endpoint, "quorate_watchers", 1)
		proxy.Kill()
		proxy.Start()
	}
}

func TestStalledFeedIsEndedAndResumesWithoutGap(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--watch-stall-timeout", "1s"}})
	proxy, client := c.StartProxy("--compression", "none"), c.NewClient()
	stream := openRawWatch(t, c, proxy, &pb.WatchCreateRequest{Key: []byte("a")})
	revision := putKey(t, client, "a", "")
	testutil.RequireResult(stream.Recv())(t)
	proxy.Pause()
	for range 40 {
		putKey(t, client, "a", strings.Repeat("v", 100<<10))
	}
	waitForMetric(t, c, &c.Replicas[0].Endpoint, `quorate_watch_cut_offs_total{reason="resync"}`, 1)
	proxy.Resume()
	for endRevision := revision + 40; revision < endRevision; {
		response := testutil.RequireResult(stream.Recv())(t)
		if response.Canceled {
			t.Fatalf("received %v, expected revision %d", response, revision+1)
		}
		for _, event := range response.Events {
			if revision++; event.Kv.ModRevision != revision {
				t.Fatalf("received revision %d, expected %d", event.Kv.ModRevision, revision)
			}
		}
	}
}

func TestIdleWatchSurvivesCompactionAndFailover(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	proxy := c.StartProxy("--watch-progress-interval", "100ms")
	client, ctx := proxy.NewClient(), newContext(t)
	idle := client.Watch(ctx, "idle", clientv3.WithProgressNotify())
	putKey(t, client, "other", "")
	putKey(t, client, "other", "")
	revision := putKey(t, client, "other", "")
	for response := range idle {
		if response.Header.Revision == revision {
			break
		}
	}
	testutil.RequireResult(client.Compact(ctx, revision))(t)
	findUpstream(t, c, client).Kill()
	testutil.RequireResult(client.Get(ctx, "other"))(t)
	putKey(t, client, "idle", "")
	for response := range idle {
		if len(response.Events) == 1 {
			return
		}
		if err := response.Err(); err != nil {
			t.Fatal(err)
		}
	}
	t.Fatal("the watch ended without the event")
}

func TestProxyWithoutQuorumRefusesAndRecovers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	proxy := c.StartProxy()
	client, ctx := proxy.NewClient(), newContext(t)
	resuming := startFollower(t, client, 2)
	requiringLeader := client.Watch(clientv3.WithRequireLeader(ctx), "a")
	resuming.waitForRevision(t, putKey(t, client, loadPrefix, ""))
	for _, replica := range c.ListReplicasExcept(findUpstream(t, c, client)) {
		replica.Kill()
	}
	if response := <-requiringLeader; !errors.Is(response.Err(), rpctypes.ErrNoLeader) {
		t.Errorf("require-leader watch ended with %v, expected %v", response.Err(), rpctypes.ErrNoLeader)
	}
	if proxy.CheckReady() == nil {
		t.Error("proxy is ready without a quorum")
	}
	c.StartAll()
	proxy.WaitUntilReady()
	resuming.waitForRevision(t, putKey(t, client, loadPrefix, ""))
}

func TestReplacedClusterEndsWatchesExplicitly(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy := c.StartProxy()
	client := proxy.NewClient()
	putKey(t, client, "a", "")
	revision := putKey(t, client, "a", "")
	stream := openRawWatch(t, c, proxy, &pb.WatchCreateRequest{Key: []byte("a")})
	formerID := c.GetID()
	c.Replicas[0].Kill()
	c.RestoreEmpty(formerID)
	c.StartAll()
	// A slow restart ends the stream with Unavailable instead.
	if response, err := stream.Recv(); status.Code(err) != codes.Unavailable && response.GetCompactRevision() != revision+1 {
		t.Fatalf("received %v with error %v, expected a resync", response, err)
	}
	proxy.WaitUntilReady()
	responses := client.Watch(newContext(t), "a")
	revision = putKey(t, client, "a", "")
	if response := <-responses; len(response.Events) != 1 || response.Events[0].Kv.ModRevision != revision {
		t.Fatalf("received %+v, expected the event of revision %d", response, revision)
	}
}

func TestOtherCallsPassThroughWithTLS(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	proxy := c.StartProxy()
	client, ctx := proxy.NewClient(), newContext(t)
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	firstLease, secondLease := testutil.RequireResult(client.Grant(ctx, 60))(t).ID, testutil.RequireResult(client.Grant(ctx, 60))(t).ID
	held := testutil.RequireResult(locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("job"), Lease: int64(firstLease)}))(t)
	queued := client.Watch(ctx, "job/", clientv3.WithPrefix())
	results := make(chan error, 1)
	go func() {
		_, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("job"), Lease: int64(secondLease)})
		results <- err
	}()
	<-queued
	testutil.RequireResult(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))(t)
	if err := <-results; err != nil {
		t.Fatal(err)
	}
	if response := testutil.RequireResult(client.KeepAliveOnce(ctx, secondLease))(t); response.TTL != 60 {
		t.Errorf("renewal has TTL %d, expected 60", response.TTL)
	}
	if _, err := client.KeepAliveOnce(ctx, 1); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("renewal of an unknown lease returned %v", err)
	}

	// The proxy's certificate names root, but its clients must not act as root.
	testutil.RequireResult(client.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(client.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
	testutil.RequireResult(c.NewClient().Get(ctx, "a"))(t)
	if _, err := pb.NewKVClient(client.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte("a")}); !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		t.Errorf("read without a token returned %v, expected %v", err, rpctypes.ErrGRPCUserEmpty)
	}
}

// The gateway sends Authorization under two names, so the metadata can exceed the header block that closes a connection.
func TestLargeHeaderLeavesUpstreamConnectionOpen(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy := c.StartProxy()
	for _, path := range []string{"/v3/lease/timetolive", "/v3/maintenance/status"} {
		statusCode, body := sendHTTPRequest(t, c, http.MethodPost, proxy.GetURL(path), http.Header{"Authorization": {strings.Repeat("~", 34<<10)}})
		if statusCode != http.StatusTooManyRequests || strings.Contains(proxy.ReadLog(), "connection to the replica ended") {
			t.Errorf("response to %s is %d %s, expected ResourceExhausted and an open connection", path, statusCode, body)
		}
	}
}

func TestUnixSocketSurvivesKill(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	path := filepath.Join(t.TempDir(), "socket")
	proxy := cluster.NewProcess(t, "proxy", slices.Concat([]string{"proxy", "--listen", "unix:" + path}, c.BuildClientFlags(c.GetEndpoints()...))...)
	for range 2 {
		proxy.Start()
		cluster.WaitUntil(t, "the proxy listens", func() error {
			conn, err := net.Dial("unix", path)
			if err == nil {
				conn.Close()
			}
			return err
		})
		putKey(t, c.NewClient("unix://"+path), "a", "")
		proxy.Kill()
	}
}

func TestInvalidProxyFlagsAreRefused(t *testing.T) {
	t.Parallel()
	if _, err := cluster.RunQuorate("proxy"); !strings.Contains(fmt.Sprint(err), "--endpoints is empty") {
		t.Errorf("proxy without endpoints returned %v", err)
	}
}
