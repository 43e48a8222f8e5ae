package watch

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The backlog lasts for 8 s, which exceeds the time after which a proxy without a working replica fails its calls.
func TestProxyKeepsItsReplicaThroughLongBacklog(t *testing.T) {
	t.Parallel()
	proxy := startProxyOnThrottledLink(t, 32*time.Millisecond)
	client := proxy.NewClient()
	f := startFollower(t, client, putKey(t, client, "value", strings.Repeat("v", 1<<20))+1)
	load := newCallLoad(t, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("value")})
	defer load.stopAndCheck(t)
	load.startCalls(t, proxy.ClientAddress, 8)
	writeUnderLoad(t, proxy, client, f, 3*time.Second)
}
