package watch

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A draining proxy renews no lease, and a service manager starts the next one only after its exit.
func TestKnownIssueStalledWatcherDelaysExitOfProxy(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy := c.StartProxy()
	openRawWatch(t, c, proxy, &pb.WatchCreateRequest{Key: []byte(loadPrefix)})
	client := proxy.NewClient()
	events := startFollower(t, client, 2)
	for range 20 {
		events.waitForRevision(t, putKey(t, client, loadPrefix, strings.Repeat("v", 100<<10)))
	}
	startTime := time.Now()
	if proxy.Stop(); time.Since(startTime) > 3*time.Second {
		t.Errorf("the proxy exited after %v, expected about a second", time.Since(startTime))
	}
}
