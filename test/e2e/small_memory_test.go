package e2e

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWatchLimitFollowsMemoryLimit(t *testing.T) {
	t.Parallel()
	// All watches may take 32 MiB, and those of one connection too.
	const connectionCount, watchesPerConnection = 2, 20
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=256MiB"}})
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: make([]byte, 1<<20)}}}
	var cancelReason string
	for range connectionCount {
		stream := testutil.RequireResult(pb.NewWatchClient(c.NewClient().ActiveConnection()).Watch(newTestContext(t)))(t)
		for range watchesPerConnection {
			testutil.RequireNoError(t, stream.Send(request))
			cancelReason = testutil.RequireResult(stream.Recv())(t).CancelReason
		}
	}
	if !strings.Contains(cancelReason, "watches per process") {
		t.Errorf("the last watch has the cancel reason %q, expected the limit of the process", cancelReason)
	}
}
