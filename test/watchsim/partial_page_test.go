package watchsim

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/service/watch"
)

// A replica's page of a busy key can end inside a large revision. If a proxy takes that for the page of an earlier
// revision, its watcher measures each revision before the large one with requests of its own.
func TestWatchSkipsUnchangedRevisionsBeforeLargeRevision(t *testing.T) {
	const unchangedRevisionCount, eventCount, maxRequestCount = 1000, 5000, 100
	for _, tierCount := range []int{1, 2} {
		t.Run(fmt.Sprint(tierCount, " tiers"), func(t *testing.T) {
			w := newWorld(t, 1, watch.Limits{})
			host := w.addProxy(1, w.addReplica().node)
			if tierCount == 2 {
				host = w.addProxy(1, host.node)
			}
			startRevision := w.putKeys(1, "key") + 1
			for range unchangedRevisionCount {
				w.putKeys(1, "other")
			}
			w.settleWork()
			client := w.openClient(host.node, "", defaultWindowBytes)
			client.createWatch(&pb.WatchCreateRequest{Key: []byte("key")})
			w.settleWork()
			w.putKeys(1, listKeys("large/", eventCount)...)
			for range eventCount {
				w.putKeys(1, "key")
			}
			w.settleWork()
			previousCount := host.feedPipe.requestCount
			open := client.createWatch(&pb.WatchCreateRequest{Key: []byte("key"), StartRevision: startRevision})
			w.settleWork()
			open.expectOpen(t, eventCount)
			if count := host.feedPipe.requestCount - previousCount; count > maxRequestCount {
				t.Errorf("the proxy sent %d requests, expected at most %d", count, maxRequestCount)
			}
		})
	}
}
