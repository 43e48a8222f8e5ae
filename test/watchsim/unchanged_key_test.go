package watchsim

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/service/watch"
)

func TestWatchAfterLastChangeOfItsKeyNeedsNoFetch(t *testing.T) {
	w := newWorld(t, 1, watch.Limits{})
	rack := w.addProxy(0, w.addReplica().node)
	host := w.addProxy(0, rack.node)
	client := w.openClient(host.node, "", defaultWindowBytes)
	client.createWatch(&pb.WatchCreateRequest{Key: []byte("other")})
	// A watch from the revision of the last change has an event, which must be fetched.
	for eventCount, key := range []string{"a", "b"} {
		startRevision := w.putKeys(1, key) + 1 - int64(eventCount)
		w.putKeys(1, "other")
		w.settleWork()
		previousCounts := []int{host.feedPipe.requestCount, rack.feedPipe.requestCount}
		open := client.createWatch(&pb.WatchCreateRequest{Key: []byte(key), StartRevision: startRevision})
		w.settleWork()
		open.expectOpen(t, eventCount)
		for index, p := range []*proxy{host, rack} {
			if count := p.feedPipe.requestCount - previousCounts[index]; count != 1+eventCount {
				t.Errorf("proxy %d sent %d requests for key %s, expected %d", index, count, key, 1+eventCount)
			}
		}
		w.putKeys(1, key)
		w.settleWork()
		open.expectOpen(t, eventCount+1)
	}
}
