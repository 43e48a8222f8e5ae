package clients

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/testutil"
)

func TestLockKeepsElectionValue(t *testing.T) {
	runOnReplicaAndProxy(t, map[string]func(*testing.T, *clientv3.Client, string){"SameLease": testLockKeepsElectionValue})
}

func testLockKeepsElectionValue(t *testing.T, client *clientv3.Client, name string) {
	ctx, leaseID, election := testutil.NewContext(t), grantLease(t, client), v3electionpb.NewElectionClient(client.ActiveConnection())
	// A Campaign replaces the value, also with an empty one.
	for _, expectedValue := range []string{"leader", ""} {
		testutil.RequireResult(election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: leaseID, Value: []byte(expectedValue)}))(t)
		key := testutil.RequireResult(callLock(ctx, client, name, leaseID))(t).Key
		if value := testutil.RequireResult(client.Get(ctx, string(key)))(t).Kvs[0].Value; string(value) != expectedValue {
			t.Errorf("the leader's value is %q after Lock, expected %q", value, expectedValue)
		}
	}
}
