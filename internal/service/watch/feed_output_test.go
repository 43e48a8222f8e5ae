package watch

import (
	"testing"
	"time"

	"quorate/internal/wire"
)

// A feed has a connection of its own, so no response could carry a delayed update.
func TestBusyShardDelaysNoFeedUpdate(t *testing.T) {
	h := newHarness(t, Options{})
	feed := &fakeStream{harness: h}
	feed.receiver = h.hub.AcceptFeed(nil, feed)
	subscribeToKey := func(key string) {
		feed.receiver.HandleMessage(nil, (&wire.FeedRequest{Kind: wire.FeedSubscribe, Key: key}).Append(nil))
	}
	subscribeToKey("a")
	h.runUntilIdle()
	owner := (*h.hub.shards.Load())[0]
	for _, test := range []struct {
		name        string
		rate        int64
		causeUpdate func()
	}{
		{"small event", 10_000, func() { h.putKeys(nil, "a") }},
		{"large event", 10_000, func() { h.putKeys(make([]byte, maxDelayedBytes), "a") }},
		{"reply", 10_000, func() { subscribeToKey("b") }},
		{"light load", maxUnpacedRate, func() { h.putKeys(nil, "a") }},
	} {
		h.runUntilIdle()
		owner.pacer = roundPacer{windowStartTime: h.now, rates: deliveryRates{total: test.rate}, previousRates: deliveryRates{total: test.rate}}
		feed.flushed = nil
		startTime := h.now
		test.causeUpdate()
		for h.advanceTime(0); len(feed.flushed) == 0 && h.now-startTime < time.Second; {
			h.advanceTime(time.Millisecond)
		}
		if delay := h.now - startTime; delay != 0 {
			t.Errorf("%s: the update was written after %v, expected 0", test.name, delay)
		}
	}
}
