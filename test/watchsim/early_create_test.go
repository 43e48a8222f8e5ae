package watchsim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/service/watch"
)

func (c *client) resumeWatch(key, end string) *clientWatch {
	resumed := c.createWatch(&pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end), StartRevision: 1})
	c.world.runFor(time.Millisecond)
	return resumed
}

// openResumingClient returns a client whose next watch may be acknowledged early.
func (w *world) openResumingClient(target *node) *client {
	w.putKeys(1, "a", protectedKey)
	c := w.openClient(target, "user", defaultWindowBytes)
	for _, key := range listKeys("a/", w.getSerialCreateCount()) {
		c.resumeWatch(key, "")
	}
	return c
}

func (w *world) blockBarriers() {
	w.replicas[0].isPaused = true
	w.putKeys(1, "a", protectedKey)
}

func (w *world) releaseBarriers() {
	w.replicas[0].isPaused = false
	w.settleWork()
}

func (c *client) expectUnansweredCount(t *testing.T, expectedCount int) {
	t.Helper()
	if len(c.creating) != expectedCount || c.closeError != nil {
		t.Fatalf("the stream has %d unanswered create requests and the error %v, expected %d and no error", len(c.creating), c.closeError, expectedCount)
	}
}

func TestEarlyCreatedWatchReceivesNothingBeforeApproval(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		c := w.openResumingClient(target)
		w.blockBarriers()
		first, second := c.resumeWatch("a", ""), c.resumeWatch(protectedKey, "")
		c.requestProgress()
		w.settleWork()
		c.expectUnansweredCount(t, 0)
		if first.expectOpen(t, 0); c.progressRevision != 0 {
			t.Errorf("received progress at revision %d before the approval", c.progressRevision)
		}
		w.releaseBarriers()
		first.expectOpen(t, 2)
		second.expectOpen(t, 2)
	})
}

func TestRevocationBeforeEarlyCreateEndsStreamAndRefusesRetry(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		c := w.openResumingClient(target)
		w.blockBarriers()
		w.model.revokePermission("user")
		revoked := c.resumeWatch(protectedKey, "")
		c.expectUnansweredCount(t, 0)
		if w.releaseBarriers(); c.closeError == nil || revoked.eventCount != 0 {
			t.Fatalf("received %d events and the error %v, expected no event and the end of the stream", revoked.eventCount, c.closeError)
		}
		c = w.openResumingClient(target)
		for _, bounds := range [][2]string{{protectedKey, ""}, {"a", "c"}, {"a", "\x00"}} {
			c.resumeWatch(bounds[0], bounds[1]).expectEnd(t, "permission denied")
		}
		c.expectUnansweredCount(t, 0)
	})
}

func TestPermittedRangeExpires(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		c := w.openResumingClient(target)
		w.blockBarriers()
		w.model.revokePermission("user")
		w.settleWork()
		revoked := c.resumeWatch(protectedKey, "")
		c.expectUnansweredCount(t, 1)
		w.releaseBarriers()
		revoked.expectEnd(t, "permission denied")
	})
}

func TestUpstreamLimitRefusesResumedWatchWithoutEndingStream(t *testing.T) {
	limits := watch.GetDefaultLimits(1 << 30)
	limits.WatchesPerProxy = 4 * limits.SerialCreateCount
	w := newWorld(t, 1, limits)
	c := w.openResumingClient(w.addProxy(0, w.addReplica().node).node)
	for _, key := range listKeys("c/", limits.WatchesPerProxy-limits.SerialCreateCount) {
		c.resumeWatch(key, "").expectOpen(t, 0)
	}
	c.resumeWatch("d", "").expectEnd(t, "limit")
	c.expectUnansweredCount(t, 0)
}

func TestReplacedClusterCutsOffEarlyCreatedWatch(t *testing.T) {
	w := newWorld(t, 1, watch.Limits{})
	p := w.addProxy(0, w.addReplica().node)
	c := w.openResumingClient(p.node)
	w.blockBarriers()
	acknowledged := c.resumeWatch("a", "")
	c.expectUnansweredCount(t, 0)
	w.model, w.replicas = newModel(), nil
	p.upstreams = []*node{w.addReplica().node}
	p.feedPipe.closePipe(errBroken)
	w.settleWork()
	acknowledged.expectEnd(t, "replaced")
}

func TestPendingProgressResponsePreventsEarlyCreate(t *testing.T) {
	w := newWorld(t, 1, watch.Limits{})
	r := w.addReplica()
	w.putKeys(0, listKeys("d/", 1100)...)
	c := w.openResumingClient(r.node)
	c.createWatch(newPrefixRequest("d/"))
	w.runFor(time.Millisecond)
	// The pending deletion delays the progress response until the next request is in the queue.
	r.defersMaintenance = true
	w.deleteRange("d/", "d0")
	c.requestProgress()
	w.runFor(time.Millisecond)
	w.blockBarriers()
	resumed := c.resumeWatch("a", "")
	for hasMore := true; hasMore; {
		hasMore = r.store.ReclaimMemory()
	}
	if w.settleWork(); c.progressRevision == 0 {
		t.Fatal("received no progress response")
	}
	w.releaseBarriers()
	resumed.expectOpen(t, 2)
}
