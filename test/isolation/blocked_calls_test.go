package isolation

import (
	"context"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestBlockedCallsAreLimitedToShareOfTheirClient(t *testing.T) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=512MiB"}})
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	const callCount = 1200
	heavy, other, results := c.NewClient(), c.NewClient(), make(chan error, callCount)
	for range callCount {
		// The call sends no request, so it blocks unless it is refused.
		stream := testutil.RequireResult(heavy.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, v3electionpb.Election_Leader_FullMethodName))(t)
		go func() { results <- stream.RecvMsg(new(v3electionpb.LeaderResponse)) }()
	}
	requireRefusal(t, <-results, "output memory limit of 32 MiB")
	request := &v3lockpb.LockRequest{Name: make([]byte, 32<<10), Lease: int64(testutil.RequireResult(other.Grant(ctx, 3600))(t).ID)}
	testutil.RequireResult(v3lockpb.NewLockClient(other.ActiveConnection()).Lock(ctx, request))(t)
}
