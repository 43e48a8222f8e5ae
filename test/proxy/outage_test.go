package proxy

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The connection to a frozen replica ends only after 15 s.
func TestReadsFailBeforeConnectionToFrozenReplicaEnds(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy, ctx := c.StartProxy(), newContext(t)
	conn, read := dialWithoutRetries(t, proxy.ClientAddress), &pb.RangeRequest{Key: []byte("key")}
	testutil.RequireResult(pb.NewKVClient(conn).Range(newContext(t), read))(t)
	c.Replicas[0].Pause()
	var calls sync.WaitGroup
	for method, request := range map[string]any{pb.KV_Range_FullMethodName: read, pb.Lease_LeaseTimeToLive_FullMethodName: &pb.LeaseTimeToLiveRequest{ID: 1}} {
		calls.Go(func() {
			if err := conn.Invoke(ctx, method, request, new(pb.CompactionResponse)); status.Code(err) != codes.Unavailable {
				t.Errorf("%s returned %v, expected Unavailable", method, err)
			}
		})
	}
	if calls.Wait(); strings.Contains(proxy.ReadLog(), "connection to the upstream ended") {
		t.Error("the reads have failed only with their connection")
	}
}

func TestRemovalOfUpstreamFailsNoUnbatchedRead(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{}), newContext(t)
	proxy := c.StartProxy("--rebalance-interval", "1h")
	leases, admin := pb.NewLeaseClient(dialWithoutRetries(t, proxy.ClientAddress)), proxy.NewClient()
	var readers errgroup.Group
	var isStopped atomic.Bool
	for range 16 {
		readers.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				_, err = leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: 1})
			}
			return err
		})
	}
	address := getUpstreamAddress(proxy)
	removed := c.Replicas[slices.IndexFunc(c.Replicas, func(replica *cluster.Replica) bool { return replica.ClientAddress == address })]
	memberID := testutil.RequireResult(removed.GetStatus())(t).Header.MemberId
	testutil.WaitUntil(t, "the removed member exits", func() bool {
		_, _ = admin.MemberRemove(ctx, memberID) // A new cluster refuses it at first, and the member may exit before it answers.
		return !removed.IsRunning()
	})
	isStopped.Store(true)
	testutil.RequireNoError(t, readers.Wait())
}
