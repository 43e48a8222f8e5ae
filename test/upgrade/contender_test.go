package upgrade

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/service/lock"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestResumedLeaderOfEarlierReleaseKeepsElection(t *testing.T) {
	runForEachRelease(t, releases, checkResumedLeader)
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
		state := testutil.RequireResult(lock.ListLocks(ctx, c.NewClient().ActiveConnection(), "election"))(t).States[0]
		if string(state.Holder.Key) != leaderKey || len(state.Waiters) != 1 {
			t.Errorf("%s the listing has the holder %s and %d waiters, expected %s and 1", stage, state.Holder.Key, len(state.Waiters), leaderKey)
		}
	}
	upgradeReplicas(c.Replicas...)
	requireLeader("before finalize")
	finalizeUpgrade(t, c)
	client = c.NewClient()
	data := testutil.RequireResult(client.Get(ctx, dataKey))(t)
	if data.Kvs[0].ModRevision != dataRevision {
		t.Errorf("the data key has the revision %d, expected %d", data.Kvs[0].ModRevision, dataRevision)
	}
	testutil.RequireResult(client.Compact(ctx, data.Header.Revision))(t)
	requireLeader("after finalize and a compaction")
}

// startLockCall calls Lock on "job" with a new lease, and returns the channel of its error.
func startLockCall(t *testing.T, ctx context.Context, client *clientv3.Client) <-chan error {
	leaseID, results := testutil.RequireResult(client.Grant(context.WithoutCancel(ctx), 3600))(t).ID, make(chan error, 1)
	go func() {
		_, err := v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("job"), Lease: int64(leaseID)})
		results <- err
	}()
	return results
}

// A member's removal deletes a key that has a predecessor, so no such key may be granted.
func TestCallAfterFinalizeWaitsForContenderThatEarlierCallsIgnore(t *testing.T) {
	t.Parallel()
	c, ctx := releases[2].startCluster(t, cluster.Options{ReplicaCount: 1}), t.Context()
	client := c.NewClient()
	lateLeaseID := testutil.RequireResult(client.Grant(ctx, 3600))(t).ID
	lateKey := fmt.Sprintf("job/%x", lateLeaseID)
	testutil.RequireResult(client.Put(ctx, lateKey, ""))(t)
	testutil.RequireNoError(t, <-startLockCall(t, ctx, client))
	startLockCall(t, ctx, client)
	cluster.WaitForKeyCount(t, client, "job/", 3)
	earlierKeys := testutil.RequireResult(client.Get(ctx, "job/", clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)))(t).Kvs
	testutil.RequireResult(client.Put(ctx, lateKey, "", clientv3.WithLease(lateLeaseID)))(t)
	restartAll(c, nil)
	client = c.NewClient()
	finalizeUpgrade(t, c)

	results := startLockCall(t, ctx, client)
	cluster.WaitForKeyCount(t, client, "job/", 4)
	for _, earlier := range earlierKeys[1:] {
		testutil.RequireResult(client.Delete(ctx, string(earlier.Key)))(t)
	}
	select {
	case err := <-results:
		t.Fatalf("Lock returned %v while %s preceded it", err, lateKey)
	case <-time.After(time.Second):
	}
	testutil.RequireResult(client.Delete(ctx, lateKey))(t)
	testutil.RequireNoError(t, <-results)
}

func TestProxyOfPreviousReleaseWithdrawsWaiterAfterTokenRevocation(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	c.ProxyCommandPrefix = previousRelease.getCommandPrefix(t)
	client, proxyClient, ctx := c.NewClient(), c.StartProxy().NewClient(), testutil.NewContext(t)
	testutil.RequireNoError(t, <-startLockCall(t, ctx, client))
	testutil.RequireResult(client.UserAdd(ctx, "root", "root"))(t)
	testutil.RequireResult(client.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
	config := c.BuildClientConfig()
	config.Username, config.Password = "root", "root"
	root := testutil.RequireResult(clientv3.New(config))(t)
	defer root.Close()

	token := testutil.RequireResult(client.Authenticate(ctx, "root", "root"))(t).Token
	results := startLockCall(t, metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token), proxyClient)
	cluster.WaitForKeyCount(t, root, "job/", 2)
	testutil.RequireResult(c.RunQuorate("revoke", "tokens", "--user", "root:root"))(t)
	if err := <-results; status.Code(err) != codes.Unauthenticated {
		t.Errorf("error after the revocation is %v, expected Unauthenticated", err)
	}
	cluster.WaitForKeyCount(t, root, "job/", 1)
}
