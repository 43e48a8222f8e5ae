package watch

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWatchCompletesItsResponseBeforeOutageEndsIt(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	endpoint := &c.Replicas[0].Endpoint
	idle := openRawWatch(t, c, endpoint, &pb.WatchCreateRequest{Key: []byte("idle")})
	stalled := openRawWatch(t, c, endpoint, &pb.WatchCreateRequest{Key: []byte("large")})
	putKey(t, c.NewClient(), "large", strings.Repeat("v", 1<<20))
	waitForMetric(t, c, endpoint, "quorate_watch_events_total", 1)
	c.Replicas[1].Kill()
	c.Replicas[2].Kill()
	for index, stream := range []pb.Watch_WatchClient{idle, stalled} {
		var err error
		for err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.Unavailable {
			t.Errorf("stream %d ended with %v, expected Unavailable", index, err)
		}
	}
}

// A caller that has lost its permission gets no further byte.
func TestKnownIssueRevocationEndsWatchWithInternalInsideResponse(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	endpoint, admin, ctx := &c.Replicas[0].Endpoint, c.NewClient(), newContext(t)
	idle := openRawWatch(t, c, endpoint, &pb.WatchCreateRequest{Key: []byte("idle")})
	stalled := openRawWatch(t, c, endpoint, &pb.WatchCreateRequest{Key: []byte("large")})
	putKey(t, admin, "large", strings.Repeat("v", 1<<20))
	waitForMetric(t, c, endpoint, "quorate_watch_events_total", 1)
	testutil.RequireResult(admin.UserAdd(ctx, "root", "password"))(t)
	testutil.RequireResult(admin.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(admin.AuthEnable(ctx))(t)
	putKey(t, logInAsRoot(t, c, endpoint), "other", "")
	for index, stream := range []pb.Watch_WatchClient{idle, stalled} {
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("stream %d ended with %v, expected Unavailable", index, err)
		}
	}
}
