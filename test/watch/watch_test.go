package watch

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestOptionsAndProgress(t *testing.T) {
	runDirectAndProxied(t, []string{"--watch-progress-interval", "100ms"}, func(t *testing.T, _ *cluster.Cluster, endpoint *cluster.Endpoint) {
		client, ctx := endpoint.NewClient(), newContext(t)
		putKey(t, client, "a", "1")
		plain := client.Watch(ctx, "a")
		deletes := client.Watch(ctx, "a", clientv3.WithFilterPut(), clientv3.WithPrevKV())
		putKey(t, client, "a", "2")
		testutil.RequireResult(client.Delete(ctx, "a"))(t)
		if events := (<-deletes).Events; len(events) != 1 || events[0].Type != clientv3.EventTypeDelete || string(events[0].PrevKv.Value) != "2" {
			t.Fatalf("received %v, expected the delete of value 2", events)
		}
		var events []*clientv3.Event
		for len(events) < 2 && ctx.Err() == nil {
			events = append(events, (<-plain).Events...)
		}
		if len(events) != 2 || string(events[0].Kv.Value) != "2" || events[0].PrevKv != nil {
			t.Fatalf("received %v, expected a put and a delete without prev_kv", events)
		}

		revision := putKey(t, client, "other", "")
		if err := client.RequestProgress(ctx); err != nil {
			t.Fatal(err)
		}
		for _, responses := range []clientv3.WatchChan{plain, deletes} {
			if response := <-responses; !response.IsProgressNotify() || response.Header.Revision != revision {
				t.Fatalf("received %+v, expected progress at revision %d", response, revision)
			}
		}
		notices := client.Watch(ctx, "idle", clientv3.WithProgressNotify())
		revision = putKey(t, client, "other", "")
		for response := range notices {
			if response.Header.Revision == revision {
				return
			}
		}
		t.Fatalf("no progress notice reached revision %d", revision)
	})
}

func TestCatchUpAndCompaction(t *testing.T) {
	runDirectAndProxied(t, nil, func(t *testing.T, _ *cluster.Cluster, endpoint *cluster.Endpoint) {
		client := endpoint.NewClient()
		var revision int64
		// The history is larger than the proxy's, and takes several of its pages.
		for range 120 {
			revision = putKey(t, client, loadPrefix, strings.Repeat("v", 50<<10))
		}
		stopLoad := startLoad(t, client)
		var followers []*follower
		for startRevision := revision; startRevision >= 2; startRevision -= 17 {
			followers = append(followers, startFollower(t, endpoint.NewClient(), startRevision))
		}
		for _, f := range followers {
			f.waitForRevision(t, revision+50)
		}
		stopLoad()
		revision = putKey(t, client, loadPrefix, "")
		testutil.RequireResult(client.Compact(newContext(t), revision))(t)
		if response := <-client.Watch(newContext(t), "other", clientv3.WithRev(3)); response.CompactRevision != revision || !errors.Is(response.Err(), rpctypes.ErrCompacted) {
			t.Fatalf("received %+v, expected compaction at revision %d", response, revision)
		}
		startFollower(t, client, revision).waitForRevision(t, revision)
		for _, f := range followers {
			f.waitForRevision(t, revision)
		}
	})
}

// readUntilCanceled checks that stream has consecutive revisions from nextRevision, and then a resync at the next one.
func readUntilCanceled(t *testing.T, stream pb.Watch_WatchClient, nextRevision int64) {
	t.Helper()
	for {
		response := testutil.RequireResult(stream.Recv())(t)
		for _, event := range response.Events {
			if event.Kv.ModRevision != nextRevision {
				t.Fatalf("received revision %d, expected %d", event.Kv.ModRevision, nextRevision)
			}
			nextRevision++
		}
		if response.Canceled {
			if response.CompactRevision != nextRevision || !strings.Contains(response.CancelReason, "resync") {
				t.Fatalf("received %v, expected a resync at revision %d", response, nextRevision)
			}
			return
		}
	}
}

func TestSlowWorkerIsCutOffAndDelaysNoOther(t *testing.T) {
	runDirectAndProxied(t, []string{"--watch-stall-timeout", "3s"}, func(t *testing.T, c *cluster.Cluster, endpoint *cluster.Endpoint) {
		client := endpoint.NewClient()
		slow := openRawWatch(t, c, endpoint, &pb.WatchCreateRequest{Key: []byte(loadPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(loadPrefix))})
		healthy := startFollower(t, client, 2)
		for range 40 {
			healthy.waitForRevision(t, putKey(t, client, loadPrefix, strings.Repeat("v", 100<<10)))
		}
		waitForMetric(t, c, endpoint, `quorate_watch_cut_offs_total{reason="resync"}`, 1)
		readUntilCanceled(t, slow, 2)
		healthy.waitForRevision(t, putKey(t, client, loadPrefix, ""))
	})
}

func TestPermissionsApplyPerUser(t *testing.T) {
	runDirectAndProxied(t, nil, func(t *testing.T, c *cluster.Cluster, endpoint *cluster.Endpoint) {
		admin, ctx := endpoint.NewClient(), newContext(t)
		for _, name := range []string{"root", "reader", "unprivileged"} {
			testutil.RequireResult(admin.UserAdd(ctx, name, "password"))(t)
			testutil.RequireResult(admin.RoleAdd(ctx, name))(t)
			testutil.RequireResult(admin.UserGrantRole(ctx, name, name))(t)
		}
		for _, key := range []string{"a", "b"} {
			testutil.RequireResult(admin.RoleGrantPermission(ctx, "reader", key, "", clientv3.PermissionType(clientv3.PermRead)))(t)
		}
		testutil.RequireResult(admin.AuthEnable(ctx))(t)
		logIn := func(name string) *clientv3.Client {
			config := c.BuildClientConfig(endpoint.ClientAddress)
			config.Username, config.Password = name, "password"
			client := testutil.RequireResult(clientv3.New(config))(t)
			t.Cleanup(func() { client.Close() })
			return client
		}
		expectDenied := func(responses clientv3.WatchChan) {
			t.Helper()
			if response := <-responses; len(response.Events) > 0 || !strings.Contains(fmt.Sprint(response.Err()), "permission denied") {
				t.Fatalf("received %+v with error %v, expected a denial", response, response.Err())
			}
		}
		root, reader := logIn("root"), logIn("reader")
		rootWatch := root.Watch(ctx, "a", clientv3.WithRev(2))
		revoked, kept := reader.Watch(ctx, "a", clientv3.WithRev(2)), reader.Watch(ctx, "b", clientv3.WithRev(2))
		expectDenied(logIn("unprivileged").Watch(ctx, "a"))
		testutil.RequireResult(root.RoleRevokePermission(ctx, "reader", "a", ""))(t)
		putKey(t, root, "a", "")
		putKey(t, root, "b", "")
		expectDenied(revoked)
		for _, responses := range []clientv3.WatchChan{rootWatch, kept} {
			if response := <-responses; len(response.Events) != 1 {
				t.Fatalf("received %+v with error %v, expected one event", response, response.Err())
			}
		}
	})
}

func TestIsolatedReplicaEndsStreams(t *testing.T) {
	t.Parallel()
	c, isolate := startIsolatableCluster(t)
	leader := c.WaitForLeader()
	isolated := c.ListReplicasExcept(leader)[0]
	raw := openRawWatch(t, c, &isolated.Endpoint, &pb.WatchCreateRequest{Key: []byte("a")})
	requiringLeader := isolated.NewClient().Watch(clientv3.WithRequireLeader(newContext(t)), "a")
	resuming := startFollower(t, isolated.NewClient(), 2)
	startLoad(t, leader.NewClient())
	resuming.waitForEvents(t, 10)

	heal := isolate(isolated)
	if _, err := raw.Recv(); status.Code(err) != codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("stream ended with %v, expected a resumable Unavailable", err)
	}
	if response := <-requiringLeader; !errors.Is(response.Err(), rpctypes.ErrNoLeader) {
		t.Errorf("require-leader watch ended with %v, expected %v", response.Err(), rpctypes.ErrNoLeader)
	}
	heal()
	resuming.waitForEvents(t, 10)
}

func TestElectionIsInvisibleToRequireLeaderWatches(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--election-timeout", "10s"}})
	leader := c.WaitForLeader()
	followers := c.ListReplicasExcept(leader)
	client, ctx := followers[0].NewClient(), clientv3.WithRequireLeader(newContext(t))
	existing := client.Watch(ctx, "a", clientv3.WithRev(2))

	// The election lasts as long as the pause.
	followers[1].Pause()
	leader.Kill()
	followers[0].WaitForLog("leader lost")
	added, onNewStream := client.Watch(ctx, "a", clientv3.WithRev(2)), followers[0].NewClient().Watch(ctx, "a", clientv3.WithRev(2))
	testutil.RequireResult(client.Get(ctx, "a", clientv3.WithSerializable()))(t)
	followers[1].Resume()
	testutil.RequireResult(client.Put(ctx, "a", "1"))(t)
	for _, responses := range []clientv3.WatchChan{existing, added, onNewStream} {
		if response := <-responses; len(response.Events) != 1 {
			t.Errorf("received %+v with error %v, expected one event", response, response.Err())
		}
	}
}
