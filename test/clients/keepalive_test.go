package clients

import (
	"context"
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Neither stream sends a request after the quorum is known to be lost, so the replica must end them by itself.
func TestKeepAliveStreamsEndWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	client := leader.NewClient()
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	request := &etcdserverpb.LeaseKeepAliveRequest{ID: grantLease(t, client)}
	openStream := func(ctx context.Context) etcdserverpb.Lease_LeaseKeepAliveClient {
		stream := testutil.RequireResult(etcdserverpb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx))(t)
		testutil.RequireNoError(t, stream.Send(request))
		testutil.RequireResult(stream.Recv())(t)
		return stream
	}
	waiting, idle := openStream(ctx), openStream(clientv3.WithRequireLeader(ctx))
	for _, follower := range c.ListReplicasExcept(leader) {
		follower.Pause()
	}
	testutil.RequireNoError(t, waiting.Send(request))
	if _, err := waiting.Recv(); !errors.Is(err, rpctypes.ErrGRPCUnhealthy) {
		t.Errorf("error of the stream with a pending renewal is %v, expected it to end before the renewal times out", err)
	}
	if _, err := idle.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("error of the idle stream that requires a leader is %v, expected no leader", err)
	}
}
