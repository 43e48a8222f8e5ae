package watchsim

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/service/watch"
	"quorate/internal/wire"
)

// The fetches of the deleted keys wait for the deletion, and must not occupy all loads that the replica allows the proxy's feed.
func TestLargeDeleteDelaysNoUnrelatedWatchOfProxy(t *testing.T) {
	t.Parallel()
	t.Run("one proxy", func(t *testing.T) { checkUnrelatedWatches(t, 1, 1000, 1) })
	t.Run("more fetches than a feed allows", func(t *testing.T) { checkUnrelatedWatches(t, 2, wire.MaxFeedFetchCount+500, 1) })
	t.Run("events that need fetches too", func(t *testing.T) { checkUnrelatedWatches(t, 2, wire.MaxFeedFetchCount+500, 300<<10) })
	t.Run("unrelated events that are fetched", func(t *testing.T) { checkUnrelatedWatches(t, 1, 1000, 300<<10) })
}

func checkUnrelatedWatches(t *testing.T, tierCount, watchedKeyCount, valueBytes int) {
	// Only an unrelated watch whose fetch is queued behind those is delayed, so the test has several.
	const keyCount, unrelatedKeyCount = 20_000, 20
	w := newWorld(t, 1, watch.Limits{})
	r := w.addReplica()
	p, keys := w.addProxy(0, r.node), listKeys("jobs/", keyCount)
	for range tierCount - 1 {
		p = w.addProxy(0, p.node)
	}
	watchKey := func(target *node, key string) *clientWatch {
		return w.openClient(target, "", defaultWindowBytes).createWatch(&pb.WatchCreateRequest{Key: []byte(key)})
	}
	w.putKeys(1, keys...)
	w.settleWork()
	for _, key := range keys[:watchedKeyCount] {
		watchKey(p.node, key)
	}
	unrelatedKeys := listKeys("config/", unrelatedKeyCount)
	direct, proxied := watchKey(r.node, unrelatedKeys[0]), []*clientWatch{}
	for _, key := range unrelatedKeys {
		proxied = append(proxied, watchKey(p.node, key))
	}
	w.settleWork()
	r.defersMaintenance = true
	w.deleteRange("jobs/", "jobs0")
	w.settleWork()
	w.putKeys(valueBytes, unrelatedKeys...)
	w.settleWork()
	direct.expectOpen(t, 1)
	delayedCount := 0
	for _, open := range proxied {
		if open.eventCount == 0 {
			delayedCount++
		}
	}
	if delayedCount > 0 {
		t.Errorf("%d of the proxy's %d unrelated watches have no event while the deletion of %d watched keys is pending, expected none", delayedCount, unrelatedKeyCount, watchedKeyCount)
	}
	r.defersMaintenance = false
	w.settleWork()
	for _, open := range proxied {
		open.expectOpen(t, 1)
	}
}
