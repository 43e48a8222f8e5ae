package watch

import (
	"testing"
	"time"
)

func TestFullShardGivesFeedTimeForOneLargeEvent(t *testing.T) {
	h := newHarness(t, Options{})
	h.hub.AcceptFeed(nil, discardingStream{&fakeStream{harness: h}})
	h.runUntilIdle()
	owner := (*h.hub.shards.Load())[0]
	s := owner.streams[0]
	owner.limits.HeldBytes, owner.now = 1<<20, time.Hour
	s.feed.unsentPage, s.feed.blockTime = owner.holdPage(&Page{Events: make([]byte, 1400<<10)}), owner.now
	for _, delay := range []time.Duration{3 * time.Second, 6 * time.Second} {
		owner.now = s.feed.blockTime + delay
		if s.feed.checkDelay(new(lagReport)); s.isClosed != (delay > 5*time.Second) {
			t.Fatalf("isClosed is %t after %v", s.isClosed, delay)
		}
	}
}
