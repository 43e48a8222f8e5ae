package watchsim

import (
	"testing"

	"quorate/internal/service/watch"
)

// startFeedMove leaves a proxy with a large feed between two upstreams. The new feed is stalled.
func startFeedMove(w *world, target *node) (p *proxy, c *client, protected *clientWatch) {
	p = w.addProxy(0, target)
	c = w.openClient(p.node, "user", defaultWindowBytes)
	for _, key := range listKeys("idle/", watch.GetDefaultLimits(0).QuantumCost) {
		c.createWatch(newPrefixRequest(key))
	}
	w.openClient(p.node, "other", defaultWindowBytes).createWatch(newPrefixRequest(protectedKey))
	protected = c.createWatch(newPrefixRequest(protectedKey))
	w.settleWork()
	p.feedClient.Reconnect(nil)
	p.feedPipe.setStalled(true)
	w.settleWork()
	return p, c, protected
}

func TestLargeFeedDeliversEventsWhileItMoves(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		p, c, existing := startFeedMove(w, target)
		request := newPrefixRequest("new")
		request.StartRevision = w.putKeys(1, protectedKey, "new")
		added := c.createWatch(request)
		w.settleWork()
		existing.expectOpen(t, 1)
		p.feedPipe.setStalled(false)
		w.settleWork()
		w.putKeys(1, protectedKey, "new")
		w.settleWork()
		existing.expectOpen(t, 2)
		added.expectOpen(t, 2)
	})
}

func TestMovingFeedDeliversNoEventAfterRevocation(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		p, c, protected := startFeedMove(w, target)
		w.model.revokePermission("user")
		w.putKeys(1, protectedKey)
		w.settleWork()
		p.feedPipe.setStalled(false)
		if w.settleWork(); protected.eventCount != 0 || c.closeError == nil {
			t.Errorf("received %d events and the error %v, expected no event and the end of the stream", protected.eventCount, c.closeError)
		}
	})
}
