package upgrade

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestResumedLeaderOfEarlierReleaseKeepsElection(t *testing.T) {
	runForEachRelease(t, checkResumedLeader)
}

func checkResumedLeader(t *testing.T, previous release) {
	const dataKey = "election/694d77aa9e38260f"
	c, ctx := previous.startCluster(t, cluster.Options{ReplicaCount: 1}), t.Context()
	client := c.NewClient()
	grantLease := func() clientv3.LeaseID { return testutil.RequireResult(client.Grant(ctx, 3600))(t).ID }
	putWithLease := func(key string, leaseID clientv3.LeaseID) int64 {
		return testutil.RequireResult(client.Put(ctx, key, "value", clientv3.WithLease(leaseID)))(t).Header.Revision
	}
	formerLeaseID, resumedLeaseID := grantLease(), grantLease()
	putWithLease(dataKey, formerLeaseID)
	dataRevision, leaderKey := putWithLease(dataKey, resumedLeaseID), fmt.Sprintf("election/%x", formerLeaseID)
	putWithLease(leaderKey, formerLeaseID)
	putWithLease(leaderKey, resumedLeaseID)
	testutil.RequireResult(client.Revoke(ctx, formerLeaseID))(t)
	putWithLease(fmt.Sprintf("election/%x", resumedLeaseID), resumedLeaseID)

	requireLeader := func(stage string) {
		t.Helper()
		election := v3electionpb.NewElectionClient(c.NewClient().ActiveConnection())
		leader := testutil.RequireResult(election.Leader(ctx, &v3electionpb.LeaderRequest{Name: []byte("election")}))(t)
		if string(leader.Kv.Key) != leaderKey {
			t.Errorf("%s the leader is %s, expected %s", stage, leader.Kv.Key, leaderKey)
		}
	}
	upgradeReplicas(c.Replicas...)
	requireLeader("before finalize")
	testutil.RequireResult(c.RunQuorate("upgrade", "finalize"))(t)
	waitForVersion(t, c, fsm.NewestVersion)
	client = c.NewClient()
	data := testutil.RequireResult(client.Get(ctx, dataKey))(t)
	if data.Kvs[0].ModRevision != dataRevision {
		t.Errorf("the data key has the revision %d, expected %d", data.Kvs[0].ModRevision, dataRevision)
	}
	testutil.RequireResult(client.Compact(ctx, data.Header.Revision))(t)
	requireLeader("after finalize and a compaction")
}
