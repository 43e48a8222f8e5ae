package upgrade

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func grantLease(t *testing.T, client *clientv3.Client) int64 {
	t.Helper()
	return int64(testutil.RequireResult(client.Grant(t.Context(), 3600))(t).ID)
}

// A proxy of release 0.4 passes on events without the state of their contender.
func TestObserveBehindFormerProxySendsNoWaitingContender(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	c.ProxyCommandPrefix = previousRelease.getCommandPrefix(t)
	formerProxy := c.StartProxy()
	c.ProxyCommandPrefix = nil
	election := v3electionpb.NewElectionClient(
		c.StartProxyTo([]string{formerProxy.ClientAddress}).NewClient().ActiveConnection())
	ctx := testutil.NewContext(t)
	client := c.NewClient()
	acquireLock := func(value string) *coordinationpb.Contender {
		request := &coordinationpb.AcquireRequest{Name: []byte("job"), Lease: grantLease(t, client), Value: []byte(value)}
		response, err := coordinationpb.NewCoordinationClient(client.ActiveConnection()).Acquire(ctx, request)
		return testutil.RequireResult(response, err)(t).Contender
	}
	deleteKey := func(key string) int64 { return testutil.RequireResult(client.Delete(ctx, key))(t).Header.Revision }
	putKey := func(key string, leaseID int64) int64 {
		lease := clientv3.WithLease(clientv3.LeaseID(leaseID))
		return testutil.RequireResult(client.Put(ctx, key, "put", lease))(t).Header.Revision
	}
	first := acquireLock("first")
	stream := testutil.RequireResult(election.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("job")}))(t)
	requireLeader := func(expectedValue string, expectedRevision int64) {
		t.Helper()
		leader := testutil.RequireResult(stream.Recv())(t).Kv
		if string(leader.Value) != expectedValue || leader.ModRevision != expectedRevision {
			t.Fatalf("the leader is %v, expected %q at revision %d", leader, expectedValue, expectedRevision)
		}
	}
	requireLeader("first", first.Token)

	deleteKey(string(first.Key))
	putKey("job", grantLease(t, client))
	neverGranted := acquireLock("never granted")
	second := acquireLock("second")
	deleteKey(string(neverGranted.Key))
	requireLeader("second", deleteKey("job")+1)

	leaseID := grantLease(t, client)
	clientKeyRevision := putKey(fmt.Sprintf("job/%x", leaseID), leaseID)
	deleteKey(string(second.Key))
	requireLeader("put", clientKeyRevision)
}
