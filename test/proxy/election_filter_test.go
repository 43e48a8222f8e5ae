package proxy

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/service/lock/layout"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

func TestContendersAreSelectedAmongLargeData(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
		client, ctx, name := endpoint.NewClient(), newContext(t), layout.Name(endpoint.Name)
		leaseID := testutil.RequireResult(client.Grant(ctx, 600))(t).ID
		key, election := string(name.FormatKey(int64(leaseID))), v3electionpb.NewElectionClient(client.ActiveConnection())
		observation := testutil.RequireResult(election.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte(name)}))(t)
		for round := range 3 {
			value := strings.Repeat(fmt.Sprint(round), 300<<10)
			testutil.RequireResult(client.Txn(ctx).Then(
				clientv3.OpPut(endpoint.Name+"/1", value), clientv3.OpPut(key, value, clientv3.WithLease(leaseID)), clientv3.OpPut(key+"0", value, clientv3.WithLease(leaseID)),
			).Commit())(t)
			if leader := testutil.RequireResult(observation.Recv())(t).Kv; string(leader.Key) != key || string(leader.Value) != value {
				t.Fatalf("round %d: leader is %q with %d bytes, expected %q with its new value", round, leader.Key, len(leader.Value), key)
			}
		}
		contenders := testutil.RequireResult(clientv3.RetryKVClient(client).Range(ctx, name.NewContenderRequest(wire.SelectContenderKeys)))(t).Kvs
		if len(contenders) != 1 || contenders[0].Lease != int64(leaseID) || len(contenders[0].Value) != 0 {
			t.Errorf("%s returned %d keys, expected only %q, with its lease and no value", endpoint.Name, len(contenders), key)
		}
	}
}
