package proxy

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWatchThatNextUpstreamRefusesNamesLimit(t *testing.T) {
	t.Parallel()
	// A replica with 128 MiB accepts 16,384 watches, and a long key counts as several.
	const watchCount, keyBytes = 3000, 3000
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stream := testutil.RequireResult(pb.NewWatchClient(dialWithoutRetries(t, c.StartProxy().ClientAddress)).Watch(newContext(t)))(t)
	go func() {
		for index := range watchCount {
			// Recv reports a failure.
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "%-*d", keyBytes, index)}}})
		}
	}()
	for range watchCount {
		if response := testutil.RequireResult(stream.Recv())(t); response.Canceled {
			t.Fatal("a watch was refused:", response.CancelReason)
		}
	}
	replica := c.Replicas[0]
	replica.Kill()
	replica.Arguments = append(replica.Arguments, "--memory-limit", "128MiB")
	replica.Start()
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "limit of watches") {
		t.Errorf("the stream ended with %v, expected Unavailable and the limit of watches", err)
	}
}
