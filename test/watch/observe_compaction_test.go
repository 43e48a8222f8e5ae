package watch

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The keys are those of etcd's concurrency.Election.
func TestObserveSendsLeaderWhoseCampaignIsCompacted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx, client := newContext(t), c.NewClient()
	var keys []string
	for range 2 {
		leaseID := testutil.RequireResult(client.Grant(ctx, 600))(t).ID
		key := fmt.Sprintf("n/%x", leaseID)
		testutil.RequireResult(client.Put(ctx, key, "", clientv3.WithLease(leaseID)))(t)
		keys = append(keys, key)
	}
	revision := testutil.RequireResult(client.Put(ctx, "other", ""))(t).Header.Revision
	testutil.RequireResult(client.Compact(ctx, revision))(t)
	election := v3electionpb.NewElectionClient(client.ActiveConnection())
	observer := testutil.RequireResult(election.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("n")}))(t)
	for _, key := range keys {
		if response, err := observer.Recv(); string(response.GetKv().GetKey()) != key {
			t.Fatalf("response is %v with error %v, expected the leader %q", response, err, key)
		}
		testutil.RequireResult(client.Delete(ctx, key))(t)
	}
}
