package watchsim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/platform/budget"
	"quorate/internal/service/watch"
)

// runAtEachTier runs test with clients of a replica, of a rack proxy, and of a host proxy behind one.
func runAtEachTier(t *testing.T, test func(t *testing.T, w *world, target *node)) {
	t.Parallel()
	for proxyCount, name := range []string{"replica", "rack", "host"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, watch.Limits{})
			target := w.addReplica().node
			for range proxyCount {
				target = w.addProxy(0, target).node
			}
			test(t, w, target)
		})
	}
}

func newPrefixRequest(prefix string) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + "~")}
}

func (w *clientWatch) expectOpen(t *testing.T, eventCount int) {
	t.Helper()
	if w.eventCount != eventCount || w.end != nil {
		t.Fatalf("watch %.100v has %d events and the end %v, expected %d events and no end", w.request, w.eventCount, w.end, eventCount)
	}
}

func (w *clientWatch) expectEnd(t *testing.T, reason string) {
	t.Helper()
	if !strings.Contains(w.end.GetCancelReason(), reason) {
		t.Fatalf("watch %.100v ended with %v, expected the reason %q", w.request, w.end, reason)
	}
}

func TestResumeAtCompactionRevisionKeepsPreviousValues(t *testing.T) {
	w := newWorld(t, 1, watch.Limits{})
	first, second := w.addReplica(), w.addReplica()
	p := w.addProxy(0, first.node)
	open := w.openClient(p.node, "", defaultWindowBytes).createWatch(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
	w.settleWork()
	w.putKeys(1, "a")
	w.settleWork()
	first.isPaused = true
	w.compactHistory(w.putKeys(1, "a"))
	w.runFor(5 * time.Second)
	p.upstreams = []*node{second.node}
	p.feedPipe.closePipe(errBroken)
	w.settleWork()
	open.expectOpen(t, 2)
}

func TestUnreadStreamsHoldNoCopyOfLargeValue(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		var clients []*client
		for index := range 100 {
			c := w.openClient(target, "", defaultWindowBytes)
			c.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: fmt.Append(nil, "b", index%50)})
			clients = append(clients, c)
		}
		w.settleWork()
		for _, c := range clients[1:] {
			c.pipe.setStalled(true)
		}
		w.putKeys(1<<20, "a")
		w.settleWork()
		clients[0].watches[0].expectOpen(t, 1)
		// Each of the two shards may use half of its limit. The cache is emptied once it is idle.
		withCacheBytes := target.budget.GetReservedBytes()
		if w.runFor(5 * time.Second); target.budget.GetReservedBytes() >= withCacheBytes {
			t.Errorf("%d bytes were reserved while the cache was in use, expected more than afterwards", withCacheBytes)
		}
		if reservedBytes := target.budget.GetReservedBytes(); reservedBytes == 0 || reservedBytes > watch.GetDefaultLimits(budget.DefaultLimitBytes).HeldBytes {
			t.Errorf("%d bytes are reserved, expected the held pages only", reservedBytes)
		}
		for _, c := range clients {
			if c.pipe.setStalled(false); c.pipe.maxUnreadBytes > defaultWindowBytes {
				t.Fatalf("a stream has queued %d bytes, expected at most its window", c.pipe.maxUnreadBytes)
			}
			w.settleWork()
			c.watches[0].expectOpen(t, 1)
		}
	})
}

func TestLargeDeletionIsSentInPartsAndDelaysNoOtherWatch(t *testing.T) {
	const keyCount = 20_000
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		w.putKeys(100, listKeys("d/", keyCount)...)
		whole, fragmented := w.openClient(target, "", defaultWindowBytes), w.openClient(target, "", defaultWindowBytes)
		for _, c := range []*client{whole, fragmented} {
			request := newPrefixRequest("d/")
			request.PrevKv, request.Fragment = true, c == fragmented
			c.createWatch(request)
		}
		unrelated := w.openClient(target, "", defaultWindowBytes).createWatch(newPrefixRequest("a"))
		w.settleWork()
		whole.pipe.setStalled(true)
		w.replicas[0].defersMaintenance = true
		w.deleteRange("d/", "d0")
		w.putKeys(1, "a")
		w.settleWork()
		unrelated.expectOpen(t, 1)
		w.replicas[0].defersMaintenance = false
		w.settleWork()
		fragmented.watches[0].expectOpen(t, keyCount)
		whole.pipe.setStalled(false)
		w.settleWork()
		if whole.watches[0].expectOpen(t, keyCount); whole.pipe.maxUnreadBytes > defaultWindowBytes {
			t.Errorf("the stream has queued %d bytes, expected at most its window", whole.pipe.maxUnreadBytes)
		}
	})
}

func TestWatcherThatKeepsReadingIsCutOffWhenLate(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		slow := w.openClient(target, "", 1000)
		late, idle := slow.createWatch(newPrefixRequest("a")), slow.createWatch(newPrefixRequest("idle"))
		w.settleWork()
		startTime, maxDelay := w.now, time.Duration(0)
		// The client reads about a tenth of what is written.
		for late.end == nil && w.now < startTime+2*watch.DefaultStallTimeout {
			slow.pipe.isStalled = true
			for range 20 {
				w.putKeys(900, "a")
			}
			w.runFor(time.Second)
			maxDelay = max(maxDelay, target.hub.GetStatistics().MaxDelay)
			slow.pipe.readBytes(2000)
		}
		late.expectEnd(t, "resync")
		if idle.expectOpen(t, 0); late.eventCount < 30 || w.now < startTime+watch.DefaultStallTimeout || maxDelay < watch.DefaultStallTimeout-2*time.Second {
			t.Errorf("cut off after %d events and %v, with a reported delay of %v", late.eventCount, w.now-startTime, maxDelay)
		}
	})
}

func TestConvergingCatchUpMayOutlastStallTimeout(t *testing.T) {
	t.Run("all revisions match", func(t *testing.T) { checkConvergingCatchUp(t, 0) })
	t.Run("only the oldest revisions match", func(t *testing.T) { checkConvergingCatchUp(t, 300) })
}

func checkConvergingCatchUp(t *testing.T, unrelatedRevisionCount int) {
	const eventCount = 100
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		for range eventCount {
			w.putKeys(900, "a")
		}
		for range unrelatedRevisionCount {
			w.putKeys(1, "b")
		}
		slow, startTime := w.openClient(target, "", 1000), w.now
		slow.pipe.isStalled = true
		resumed := slow.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1})
		for resumed.end == nil && resumed.eventCount < eventCount {
			w.runFor(time.Second)
			slow.pipe.readBytes(2000)
		}
		if resumed.expectOpen(t, eventCount); w.now < startTime+watch.DefaultStallTimeout {
			t.Errorf("the catch-up took %v, expected more than the stall timeout", w.now-startTime)
		}
	})
}

func TestOversizedRequestAffectsNoOtherClient(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		earlier := w.openClient(target, "user", defaultWindowBytes).createWatch(newPrefixRequest("a"))
		c := w.openClient(target, "user", defaultWindowBytes)
		oversized := c.createWatch(&pb.WatchCreateRequest{Key: make([]byte, 4<<20-12)})
		largest := w.openClient(target, strings.Repeat("t", 1<<20), defaultWindowBytes).createWatch(&pb.WatchCreateRequest{Key: make([]byte, 3<<20)})
		w.settleWork()
		later := w.openClient(target, "user", defaultWindowBytes).createWatch(newPrefixRequest("a"))
		w.settleWork()
		w.putKeys(1, "a")
		w.settleWork()
		oversized.expectEnd(t, "watch range limit")
		largest.expectOpen(t, 0)
		earlier.expectOpen(t, 1)
		later.expectOpen(t, 1)
	})
}

func TestOpenStreamOutlivesTokenButNotRevocation(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		c, other := w.openClient(target, "user", defaultWindowBytes), w.openClient(target, "other", defaultWindowBytes)
		first, shared := c.createWatch(newPrefixRequest("b")), other.createWatch(newPrefixRequest("b"))
		w.settleWork()
		w.model.expireToken("user")
		second := c.createWatch(newPrefixRequest(protectedKey))
		refused := w.openClient(target, "user", defaultWindowBytes).createWatch(newPrefixRequest("b"))
		w.settleWork()
		w.putKeys(1, protectedKey)
		w.settleWork()
		refused.expectEnd(t, "invalid auth token")
		w.model.revokePermission("user")
		w.putKeys(1, protectedKey)
		w.settleWork()
		first.expectOpen(t, 1)
		second.expectOpen(t, 1)
		if shared.expectOpen(t, 2); c.closeError == nil || other.closeError != nil {
			t.Errorf("the streams ended with %v and %v, expected only the first to end", c.closeError, other.closeError)
		}
	})
}

func TestOverlappingRangesLeaveTheScan(t *testing.T) {
	const rangeCount, keyCount = 2000, 100
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		c := w.openClient(target, "", defaultWindowBytes)
		for _, end := range listKeys("b", rangeCount) {
			c.createWatch(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte(end), Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}})
		}
		other := w.openClient(target, "", defaultWindowBytes).createWatch(newPrefixRequest("a"))
		w.settleWork()
		for _, p := range w.pipes {
			p.requestCount = 0
		}
		w.putKeys(1, listKeys("a", keyCount)...)
		w.settleWork()
		other.expectOpen(t, keyCount)
		for _, p := range w.pipes {
			if p.requestCount > 0 {
				t.Errorf("a proxy sent %d fetches, expected that its feed carries the events", p.requestCount)
			}
		}
		for index, n := range w.nodes {
			if matchCount := n.hub.GetStatistics().MatchCount; matchCount > 2*rangeCount {
				t.Errorf("node %d made %d matches, expected about one for each of %d ranges", index, matchCount, rangeCount)
			}
		}
	})
}

func TestQueuedRequestsOfFullStreamsAreBounded(t *testing.T) {
	const streamCount, maxOpenCount = 60, 2 * 64 / 3
	w := newWorld(t, 1, watch.Limits{})
	r := w.addReplica()
	reading := w.openClient(r.node, "", defaultWindowBytes)
	for range streamCount {
		w.openClient(r.node, "", 0).createWatch(&pb.WatchCreateRequest{Key: make([]byte, 3<<20)})
		reading.createWatch(newPrefixRequest("a"))
		w.settleWork()
	}
	if openCount := r.hub.GetStatistics().StreamCount - 1; openCount > maxOpenCount || len(reading.watches) != streamCount {
		t.Errorf("%d streams hold 3 MiB each on two shards, and the reading one has %d of %d watches", openCount, len(reading.watches), streamCount)
	}
}

func TestIdleWatchesNeedNoTimer(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		w.openClient(target, "", defaultWindowBytes).createWatch(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1})
		if w.runFor(5 * time.Second); len(w.timers) > 0 {
			t.Errorf("%d timers run, expected none", len(w.timers))
		}
	})
}

func TestFailoverUsesRefreshedHostToken(t *testing.T) {
	w := newWorld(t, 1, watch.Limits{})
	rack := w.addProxy(0, w.addReplica().node)
	host := w.addProxy(0, rack.node)
	host.hostToken = "first"
	c := w.openClient(host.node, "", defaultWindowBytes)
	open := c.createWatch(newPrefixRequest("a"))
	w.settleWork()
	w.model.expireToken("first")
	host.hostToken = "second"
	rack.feedPipe.closePipe(errBroken)
	w.putKeys(1, "a")
	w.settleWork()
	if open.expectOpen(t, 1); c.closeError != nil {
		t.Errorf("the stream ended with %v", c.closeError)
	}
}

func TestUsersShareOneUpstreamWatch(t *testing.T) {
	const valueBytes = 900
	w := newWorld(t, 1, watch.Limits{})
	r := w.addReplica()
	p := w.addProxy(0, r.node)
	var watches []*clientWatch
	for index := range 20 {
		c := w.openClient(p.node, fmt.Sprint("user", index), defaultWindowBytes)
		watches = append(watches, c.createWatch(newPrefixRequest("a")), c.createWatch(&pb.WatchCreateRequest{Key: []byte("a")}))
	}
	w.settleWork()
	oldBytes := p.feedPipe.responseBytes
	w.putKeys(valueBytes, "a")
	w.settleWork()
	for _, open := range watches {
		open.expectOpen(t, 1)
	}
	if watcherCount, sentBytes := r.hub.GetStatistics().WatcherCount, p.feedPipe.responseBytes-oldBytes; watcherCount != 2 || sentBytes > 2*valueBytes {
		t.Errorf("the replica has %d watchers and sent %d bytes, expected 2 watchers and the event once", watcherCount, sentBytes)
	}
}

func TestProxyResumesAllRangesTogether(t *testing.T) {
	const watchCount = 3000
	w := newWorld(t, 1, watch.Limits{})
	p := w.addProxy(0, w.addReplica().node)
	c := w.openClient(p.node, "", defaultWindowBytes)
	keys := listKeys("idle/", watchCount)
	for _, key := range keys {
		c.createWatch(&pb.WatchCreateRequest{Key: []byte(key)})
	}
	w.settleWork()
	p.feedPipe.closePipe(errBroken)
	for range 5000 {
		w.putKeys(1, "unrelated")
	}
	w.putKeys(1, keys...)
	w.settleWork()
	for _, open := range c.watches {
		open.expectOpen(t, 1)
	}
	if len(c.watches) != watchCount || p.feedPipe.requestCount > watchCount+2 {
		t.Errorf("%d watches resumed with %d requests, expected one subscription for each of %d, and no fetch", len(c.watches), p.feedPipe.requestCount, watchCount)
	}
}

// Catch-up that decodes the whole log for each watcher falls further behind in this test, although the live traffic is light.
func TestLaggingWatchersOfBusyProxyBecomeLiveAgain(t *testing.T) {
	const watchCount, eventsPerRound, tasksPerRound = 2000, 200, 40
	w := newWorld(t, 1, watch.Limits{})
	r := w.addReplica()
	p := w.addProxy(0, r.node)
	keys := listKeys("lock/", watchCount)
	c := w.openClient(p.node, "", 1<<30)
	c.createWatch(&pb.WatchCreateRequest{Key: []byte("busy"), Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}})
	for _, key := range keys {
		c.createWatch(&pb.WatchCreateRequest{Key: []byte(key)})
	}
	w.settleWork()
	c.pipe.windowBytes = 0
	w.putKeys(1, keys...)
	w.settleWork()
	for round := range 100 {
		if round == 30 {
			c.pipe.windowBytes, c.pipe.isStalled = 1<<30, true
			c.pipe.server.HandleWritable(nil)
		}
		for range eventsPerRound {
			w.putKeys(1, "busy")
		}
		r.applyEntries(eventsPerRound)
		w.advanceTime(10 * time.Millisecond)
		w.runTasks(tasksPerRound)
	}
	if statistics := p.hub.GetStatistics(); statistics.LaggingCount > 0 || statistics.EventCount != watchCount {
		t.Errorf("%d watchers lag after %d deliveries, expected none after %d", statistics.LaggingCount, statistics.EventCount, watchCount)
	}
}

func TestIdleWatchSurvivesCompactionBeforeFailover(t *testing.T) {
	w := newWorld(t, 1, watch.Limits{})
	rack := w.addProxy(0, w.addReplica().node)
	host := w.addProxy(0, rack.node)
	idle := w.openClient(host.node, "", defaultWindowBytes).createWatch(newPrefixRequest("idle"))
	w.settleWork()
	w.putKeys(1, "other")
	w.compactHistory(w.putKeys(1, "other"))
	w.runFor(5 * time.Second)
	host.feedPipe.closePipe(errBroken)
	w.putKeys(1, "idle")
	w.settleWork()
	idle.expectOpen(t, 1)
}

func TestWatchLimitsApplyPerConnectionAndProcess(t *testing.T) {
	limits := watch.GetDefaultLimits(budget.DefaultLimitBytes)
	limits.WatchesPerConnection, limits.WatchesPerProcess = 2, 5
	w := newWorld(t, 1, limits)
	p := w.addProxy(0, w.addReplica().node)
	for index, expectedReason := range []string{"per connection", "per connection", "per process"} {
		c := w.openClient(p.node, "", defaultWindowBytes)
		var last *clientWatch
		for _, key := range listKeys(fmt.Sprint(index, "/"), 3) {
			last = c.createWatch(newPrefixRequest(key))
			w.settleWork()
		}
		if last.expectEnd(t, expectedReason); len(c.watches) != min(2, 5-2*index) {
			t.Errorf("connection %d has %d watches", index, len(c.watches))
		}
	}
}

func TestReplacedClusterCutsOffWatchesAtEachTier(t *testing.T) {
	w := newWorld(t, 1, watch.Limits{})
	rack := w.addProxy(0, w.addReplica().node)
	host := w.addProxy(0, rack.node)
	clients := []*client{w.openClient(rack.node, "", defaultWindowBytes), w.openClient(host.node, "", defaultWindowBytes)}
	w.putKeys(1, "a")
	w.putKeys(1, "a")
	former := []*clientWatch{clients[0].createWatch(newPrefixRequest("a")), clients[1].createWatch(newPrefixRequest("a"))}
	w.settleWork()
	w.model, w.replicas = newModel(), nil
	rack.upstreams = []*node{w.addReplica().node}
	rack.feedPipe.closePipe(errBroken)
	w.settleWork()
	for index, c := range clients {
		former[index].expectEnd(t, "replaced")
		created := c.createWatch(newPrefixRequest("a"))
		w.settleWork()
		w.putKeys(1, "a")
		w.settleWork()
		created.expectOpen(t, 1)
	}
}
