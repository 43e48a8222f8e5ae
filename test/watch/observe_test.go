package watch

import (
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/testutil"
)

func TestObserverOnIsolatedReplicaSkipsNoValue(t *testing.T) {
	t.Parallel()
	const proclamationCount = 5
	c, isolate := startIsolatableCluster(t)
	ctx, leader := newContext(t), c.WaitForLeader()
	isolated, client := c.ListReplicasExcept(leader)[0], leader.NewClient()
	election, leaseID := v3electionpb.NewElectionClient(client.ActiveConnection()), testutil.RequireResult(client.Grant(ctx, 600))(t).ID
	elected := testutil.RequireResult(election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("n"), Lease: int64(leaseID), Value: []byte("0")}))(t).Leader
	observer := testutil.RequireResult(v3electionpb.NewElectionClient(isolated.NewClient().ActiveConnection()).Observe(ctx, &v3electionpb.LeaderRequest{Name: elected.Name}))(t)
	testutil.RequireResult(observer.Recv())(t)
	raw := openRawWatch(t, c, &isolated.Endpoint, &pb.WatchCreateRequest{Key: []byte("a")})

	heal := isolate(isolated)
	for index := 1; index <= proclamationCount; index++ {
		testutil.RequireResult(election.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: elected, Value: []byte(strconv.Itoa(index))}))(t)
	}
	// The replica ends the observer's watch together with this one.
	if response, err := raw.Recv(); err == nil {
		t.Errorf("response is %v, expected the end of the stream", response)
	}
	heal()
	for index := 1; index <= proclamationCount; index++ {
		if response, err := observer.Recv(); string(response.GetKv().GetValue()) != strconv.Itoa(index) {
			t.Fatalf("response is %v with error %v, expected the value %d", response, err, index)
		}
	}
}
