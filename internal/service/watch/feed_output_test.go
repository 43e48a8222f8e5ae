package watch

import (
	"testing"
	"time"

	"quorate/internal/kv"
	"quorate/internal/transport/rpc"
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

func TestOnlySmallUpdatesThatNothingAwaitsAreSpread(t *testing.T) {
	h := newHarness(t, Options{})
	h.spreadQueue = new(rpc.FlushQueue)
	feed := &fakeStream{harness: h}
	feed.receiver = h.hub.AcceptFeed(nil, feed)
	subscribeToKey := func(key string) {
		feed.receiver.HandleMessage(nil, (&wire.FeedRequest{Kind: wire.FeedSubscribe, Key: key}).Append(nil))
	}
	for _, test := range []struct {
		name        string
		causeUpdate func()
		isSpread    bool
	}{
		{"reply", func() { subscribeToKey("a") }, false},
		{"small event", func() { h.putKeys(nil, "a") }, true},
		{"large event", func() { h.putKeys(make([]byte, maxDelayedBytes), "a") }, false},
		{"grant", func() { h.putContender("a", kv.ContenderGranted) }, false},
	} {
		h.runUntilIdle()
		h.spreadQueue.Flush()
		feed.flushed = nil
		test.causeUpdate()
		h.runUntilIdle()
		immediateCount := len(feed.flushed)
		if h.spreadQueue.Flush(); len(feed.flushed) == 0 || (immediateCount == 0) != test.isSpread {
			t.Errorf("%s: %d of %d updates were written at once, expected isSpread %v", test.name, immediateCount, len(feed.flushed), test.isSpread)
		}
	}
}
