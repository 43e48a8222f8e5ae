package clients

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// grpc-proxy carries all watches on one stream with the token of the first, so those of root depend on the access of worker.
func TestWatchesBehindGRPCProxyEndAfterLossOfAccess(t *testing.T) {
	t.Parallel()
	for name, revokeAccess := range map[string]func(*cluster.Cluster, *clientv3.Client) (any, error){
		"password": func(_ *cluster.Cluster, root *clientv3.Client) (any, error) {
			return root.UserChangePassword(root.Ctx(), "worker", "changed")
		},
		"permission through a proxy": func(_ *cluster.Cluster, root *clientv3.Client) (any, error) {
			return root.RoleRevokePermission(root.Ctx(), "worker", "jobs/", "jobs0")
		},
		"tokens": func(c *cluster.Cluster, _ *clientv3.Client) (any, error) {
			return c.RunQuorate("revoke", "tokens", "--user", "root:root")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
			upstream := c.GetEndpoints()[0]
			if strings.HasSuffix(name, "proxy") {
				upstream = c.StartProxy().ClientAddress
			}
			enableAuth(t, c.NewClient())
			root, endpoint := logInUser(t, c, "root"), startGRPCProxy(t, upstream)
			stockWatch := logInUser(t, c, "worker", endpoint).Watch(ctx, "jobs/stock", clientv3.WithCreatedNotify())
			<-stockWatch
			proxiedRoot := logInUser(t, c, "root", endpoint)
			putAndWatch := func() clientv3.WatchChan {
				revision := testutil.RequireResult(root.Put(ctx, "jobs/a", ""))(t).Header.Revision
				return proxiedRoot.Watch(ctx, "jobs/a", clientv3.WithRev(revision))
			}
			rootWatch := putAndWatch()
			testutil.RequireNoError(t, new(<-rootWatch).Err())
			testutil.RequireResult(revokeAccess(c, root))(t)
			requireErrorIs(t, new(<-stockWatch).Err(), rpctypes.ErrCompacted)
			requireErrorIs(t, new(<-rootWatch).Err(), rpctypes.ErrCompacted)
			proxiedRoot = logInUser(t, c, "root", endpoint)
			testutil.WaitUntil(t, "a new watch delivers its event", func() bool { return len((<-putAndWatch()).Events) > 0 })
		})
	}
}

func TestWatchBehindNamespacedGRPCProxyEndsAfterLossOfAccess(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	enableAuth(t, c.NewClient())
	endpoint := startGRPCProxy(t, c.GetEndpoints()[0], "--namespace", "jobs/")
	watch := logInUser(t, c, "worker", endpoint).Watch(ctx, "a", clientv3.WithCreatedNotify())
	testutil.RequireNoError(t, new(<-watch).Err())
	testutil.RequireResult(c.RunQuorate("revoke", "tokens", "--user", "root:root"))(t)
	requireErrorIs(t, new(<-watch).Err(), rpctypes.ErrCompacted)
}

// grpc-proxy retains an ended upstream watch until all its clients have canceled it, and can merge other watches of the range into it.
func TestWatchBehindGRPCProxyDoesNotJoinEndedWatch(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"compaction", "refusal"} {
		t.Run(cause, func(t *testing.T) {
			c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
			enableAuth(t, c.NewClient())
			root := logInUser(t, c, "root")
			connection := testutil.RequireResult(grpc.NewClient(startGRPCProxy(t, c.GetEndpoints()[0]), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
			defer connection.Close()
			putKey := func() int64 { return testutil.RequireResult(root.Put(ctx, "jobs/a", ""))(t).Header.Revision }
			createWatch := func(user string, startRevision int64) etcdserverpb.Watch_WatchClient {
				token := testutil.RequireResult(root.Authenticate(ctx, user, user))(t).Token
				stream := testutil.RequireResult(etcdserverpb.NewWatchClient(connection).Watch(metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)))(t)
				creation := &etcdserverpb.WatchCreateRequest{Key: []byte("jobs/a"), StartRevision: startRevision}
				testutil.RequireNoError(t, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: creation}}))
				if response := testutil.RequireResult(stream.Recv())(t); response.Canceled {
					t.Fatalf("the first response is %v, expected a creation", response)
				}
				return stream
			}
			requireCompaction := func(stream etcdserverpb.Watch_WatchClient) (headerRevision int64) {
				response := testutil.RequireResult(stream.Recv())(t)
				if response.CompactRevision <= 0 {
					t.Fatalf("the response is %v, expected a compact_revision", response)
				}
				return response.Header.Revision
			}
			var endedWatch etcdserverpb.Watch_WatchClient
			if revision := putKey(); cause == "compaction" {
				testutil.RequireResult(root.Compact(ctx, revision))(t)
				endedWatch = createWatch("root", revision-1)
			} else {
				endedWatch = createWatch("worker", revision+1)
				testutil.RequireResult(root.UserChangePassword(ctx, "worker", "changed"))(t)
			}
			headerRevision := requireCompaction(endedWatch)
			// grpc-proxy closes the upstream stream with the revoked token asynchronously.
			cluster.WaitUntil(t, "a new watch delivers its event", func() error {
				if response := testutil.RequireResult(createWatch("root", putKey()).Recv())(t); len(response.Events) == 0 {
					return fmt.Errorf("the response is %v", response)
				}
				return nil
			})
			resumedWatch := logInUser(t, c, "root", connection.Target()).Watch(ctx, "jobs/b", clientv3.WithRev(headerRevision+1))
			requireErrorIs(t, new(<-resumedWatch).Err(), rpctypes.ErrCompacted)
		})
	}
}

// A server must recognize the first watch of a connection: grpc-proxy sends its watch of __lostleader to only one of its endpoints.
func TestRefusalIsCompactionOnlyForGRPCProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c.NewClient())
	creation := &etcdserverpb.WatchCreateRequest{Key: []byte("jobs/a"), StartRevision: 7, PrevKv: true, ProgressNotify: true}
	stream := sendWatchCreation(t, openReplicaConnection(t, c, ""), creation)
	if response := testutil.RequireResult(stream.Recv())(t); response.Canceled {
		t.Fatalf("the first response is %v, expected a creation", response)
	}
	if response := testutil.RequireResult(stream.Recv())(t); !response.Canceled || response.CompactRevision != creation.StartRevision {
		t.Fatalf("the second response is %v, expected a cancellation with compact_revision %d", response, creation.StartRevision)
	}
	stream = sendWatchCreation(t, openReplicaConnection(t, c, otherUserAgent), creation)
	if response := testutil.RequireResult(stream.Recv())(t); !response.Canceled || response.CompactRevision != 0 {
		t.Fatalf("the response to another client is %v, expected a refusal", response)
	}
}

func TestCompactionResponseHasHighestRevisionOnlyForGRPCProxy(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	stock := c.NewClient()
	revision := testutil.RequireResult(stock.Put(ctx, "jobs/a", ""))(t).Header.Revision
	testutil.RequireResult(stock.Compact(ctx, revision))(t)
	creation := &etcdserverpb.WatchCreateRequest{Key: []byte("jobs/a"), StartRevision: revision - 1, PrevKv: true, ProgressNotify: true}
	for userAgent, expectedRevision := range map[string]int64{"": math.MaxInt64 - 1, otherUserAgent: 0} {
		stream := sendWatchCreation(t, openReplicaConnection(t, c, userAgent), creation)
		testutil.RequireResult(stream.Recv())(t)
		response := testutil.RequireResult(stream.Recv())(t)
		if response.CompactRevision != revision || response.Header.Revision != expectedRevision {
			t.Errorf("the second response is %v, expected compact_revision %d and header revision %d", response, revision, expectedRevision)
		}
	}
}

// requireCompactionHeaderOfEtcd uses grpc-go's stubs with the options of grpc-proxy, and with the metadata of ctx.
func requireCompactionHeaderOfEtcd(ctx context.Context, t *testing.T) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock := c.NewClient()
	revision := testutil.RequireResult(stock.Put(ctx, "jobs/a", ""))(t).Header.Revision
	testutil.RequireResult(stock.Compact(ctx, revision))(t)
	creation := &etcdserverpb.WatchCreateRequest{Key: []byte("jobs/a"), StartRevision: revision - 1, PrevKv: true, ProgressNotify: true}
	stream := testutil.RequireResult(etcdserverpb.NewWatchClient(openReplicaConnection(t, c, "")).Watch(ctx))(t)
	testutil.RequireNoError(t, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: creation}}))
	testutil.RequireResult(stream.Recv())(t)
	if response := testutil.RequireResult(stream.Recv())(t); response.CompactRevision != revision || response.Header.Revision != 0 {
		t.Errorf("the second response is %v, expected compact_revision %d and header revision 0", response, revision)
	}
}

func TestStubsWithOptionsOfGRPCProxyGetCompactionHeaderOfEtcd(t *testing.T) {
	t.Parallel()
	requireCompactionHeaderOfEtcd(testutil.NewContext(t), t)
}

// Such a request equals one of grpc-proxy. See journal/stubs-taken-for-grpc-proxy.md.
func TestKnownIssueStubsWithCompressorAreTakenForGRPCProxy(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	requireCompactionHeaderOfEtcd(metadata.AppendToOutgoingContext(testutil.NewContext(t), "grpc-accept-encoding", "gzip"), t)
}

const otherUserAgent = "grpc-java-netty/1.70.0"

// openReplicaConnection returns a connection whose user agent starts with userAgent, or is that of grpc-go if it is empty.
func openReplicaConnection(t *testing.T, c *cluster.Cluster, userAgent string) *grpc.ClientConn {
	options := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
	if userAgent != "" {
		options = append(options, grpc.WithUserAgent(userAgent))
	}
	connection := testutil.RequireResult(grpc.NewClient(c.GetEndpoints()[0], options...))(t)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func sendWatchCreation(t *testing.T, connection *grpc.ClientConn, creation *etcdserverpb.WatchCreateRequest) etcdserverpb.Watch_WatchClient {
	// A program with a registered compressor sends that header, as grpc-proxy does.
	ctx := metadata.AppendToOutgoingContext(testutil.NewContext(t), "grpc-accept-encoding", "gzip")
	stream := testutil.RequireResult(etcdserverpb.NewWatchClient(connection).Watch(ctx))(t)
	testutil.RequireNoError(t, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: creation}}))
	return stream
}

func TestKnownIssueGRPCProxyDropsRefusalOfEtcd(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, etcdAddress, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), cluster.StartEtcd(t), testutil.NewContext(t)
	enableAuth(t, c.NewClient(etcdAddress))
	endpoint := startGRPCProxy(t, etcdAddress)
	<-logInUser(t, c, "worker", endpoint).Watch(ctx, "jobs/a", clientv3.WithCreatedNotify())
	store := logInUser(t, c, "root", endpoint)
	testutil.RequireResult(store.Put(ctx, "other", ""))(t)
	// Watch itself blocks until the creation is answered.
	watchContext, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	<-store.Watch(watchContext, "other", clientv3.WithRev(2))
	if watchContext.Err() != nil {
		t.Fatal("the watch has neither delivered its event nor ended after 5 s")
	}
}

func TestGRPCProxyIsRecognizedAtEachEndpoint(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	store := c.NewClient(startGRPCProxy(t, c.GetEndpoints()[0]+","+c.StartProxy().ClientAddress))
	testutil.RequireResult(store.Compact(ctx, testutil.RequireResult(store.Put(ctx, "other", ""))(t).Header.Revision))(t)
	for index := range 100 {
		key, revision := fmt.Sprint(index), int64(0)
		// grpc-proxy selects the endpoint of each call by round robin, so the number of writes varies that of the watch.
		for range 1 + index%3 {
			revision = testutil.RequireResult(store.Put(ctx, key, ""))(t).Header.Revision
		}
		stream := testutil.RequireResult(etcdserverpb.NewWatchClient(store.ActiveConnection()).Watch(ctx))(t)
		creation := &etcdserverpb.WatchCreateRequest{Key: []byte(key), StartRevision: 1}
		testutil.RequireNoError(t, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: creation}}))
		for isCanceled := false; !isCanceled; {
			isCanceled = testutil.RequireResult(stream.Recv())(t).Canceled
		}
		watchContext, cancel := context.WithTimeout(ctx, testutil.Timeout)
		response := <-store.Watch(watchContext, key, clientv3.WithRev(revision))
		cancel()
		if len(response.Events) == 0 && response.CompactRevision == 0 {
			t.Fatalf("the watch of key %q has neither delivered its event nor ended after %v", key, testutil.Timeout)
		}
	}
}

// grpc-proxy 3.7 looks for require-leader in the outgoing metadata of a call, so it reports a lost leader to no client. Their watches must resume.
func TestWatchBehindGRPCProxyContinuesAfterLossOfLeader(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	ctx := clientv3.WithRequireLeader(testutil.NewContext(t))
	watch := c.NewClient(startGRPCProxy(t, c.GetEndpoints()[0])).Watch(ctx, "key", clientv3.WithCreatedNotify())
	directWatch := c.NewClient(c.GetEndpoints()[0]).Watch(ctx, "key", clientv3.WithCreatedNotify())
	testutil.RequireNoError(t, new(<-watch).Err())
	testutil.RequireNoError(t, new(<-directWatch).Err())
	c.Replicas[1].Kill()
	c.Replicas[2].Kill()
	requireErrorIs(t, new(<-directWatch).Err(), rpctypes.ErrNoLeader)
	c.StartAll()
	store := c.NewClient()
	cluster.WaitUntil(t, "a put succeeds", func() error {
		_, err := store.Put(ctx, "key", "")
		return err
	})
	if response := <-watch; len(response.Events) == 0 || !response.Events[0].IsCreate() {
		t.Fatalf("the response is %v, expected the creation of the key", response)
	}
}
