package proxy

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// compactAndReplace replaces proxy after the revisions at which its watches started have been compacted.
func compactAndReplace(t *testing.T, proxy *cluster.Endpoint, client *clientv3.Client) {
	ctx := newContext(t)
	events := client.Watch(ctx, "other", clientv3.WithCreatedNotify())
	<-events
	for range 3 {
		revision := testutil.RequireResult(client.Put(ctx, "other", ""))(t).Header.Revision
		<-events
		testutil.RequireResult(client.Compact(ctx, revision))(t)
	}
	replaceProxy(t, proxy.Process)
	waitForTransmission()
}

func TestReplacementKeepsIdleWatchBesideFutureWatch(t *testing.T) {
	t.Parallel()
	proxy, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy(), newContext(t)
	client := proxy.NewClient()
	idle := client.Watch(ctx, "idle", clientv3.WithCreatedNotify())
	<-idle
	<-client.Watch(ctx, "future", clientv3.WithCreatedNotify(), clientv3.WithRev(1000))
	compactAndReplace(t, proxy, client)
	testutil.RequireResult(client.Put(ctx, "idle", ""))(t)
	for response := range idle {
		if testutil.RequireNoError(t, response.Err()); len(response.Events) > 0 {
			return
		}
	}
	t.Error("the idle watch has ended without its event")
}

func TestReplacementKeepsObserveWithoutLeader(t *testing.T) {
	t.Parallel()
	proxy, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy(), newContext(t)
	client := proxy.NewClient()
	elections := v3electionpb.NewElectionClient(client.ActiveConnection())
	observer := testutil.RequireResult(elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("election")}))(t)
	waitForTransmission()
	compactAndReplace(t, proxy, client)
	leaseID := int64(testutil.RequireResult(client.Grant(ctx, 600))(t).ID)
	testutil.RequireResult(elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("election"), Lease: leaseID}))(t)
	testutil.RequireResult(observer.Recv())(t)
}

func TestReplacementKeepsIdleWatchBesideLaggingWatch(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	proxy, direct := c.StartProxy(), c.NewClient()
	// The fixed window leaves the proxy inside the large response until the test reads.
	conn := testutil.RequireResult(grpc.NewClient(proxy.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10)))(t)
	defer conn.Close()
	stream := testutil.RequireResult(pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, "3.7")))(t)
	for id, key := range []string{"idle", "large"} {
		testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), WatchId: int64(id + 1)}}}))
		testutil.RequireResult(stream.Recv())(t)
	}
	revision := testutil.RequireResult(direct.Put(ctx, "large", strings.Repeat("x", 1<<20)))(t).Header.Revision
	compactAndReplace(t, proxy, proxy.NewClient())
	var idleRevision int64
	for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
		if response.WatchId != 2 {
			idleRevision = response.Header.Revision
		}
	}
	if idleRevision <= revision {
		t.Errorf("the idle watch resumes after revision %d, expected more than %d", idleRevision, revision)
	}
}
