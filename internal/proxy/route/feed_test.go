package route

import (
	"slices"
	"testing"
	"time"
)

const largeMoveDuration = 100 * time.Millisecond

// newFeedWorld returns a balanced world, in which servers[0] is a follower that has feeds.
func newFeedWorld(t *testing.T, moveDuration time.Duration) *world {
	w := newWorld(t, 4, 12, "")
	w.announceLeader()
	w.runFor(time.Minute)
	for _, p := range w.proxies {
		p.counts.MoveDuration = moveDuration
	}
	w.requireProxyCount("at the start", w.servers[0], 2, 5)
	return w
}

func (w *world) countFeeds(s *server) (feedCount int) {
	for _, p := range w.proxies {
		if w.findServer(p.Feed) == s {
			feedCount++
		}
	}
	return feedCount
}

// stallServer returns just before the end of the stall.
func (w *world) stallServer(s *server, duration time.Duration) {
	endTime := w.now + duration
	s.getResponseTime = func(now time.Duration) time.Duration { return max(now, endTime) + roundTrip }
	w.runFor(duration)
}

func TestFeedLeavesStalledUpstreamAccordingToItsSize(t *testing.T) {
	for _, test := range []struct {
		moveDuration, stallDuration time.Duration
		expectsMove                 bool
	}{
		{0, 200 * time.Millisecond, true},
		{largeMoveDuration, 400 * time.Millisecond, false},
		{largeMoveDuration, 1500 * time.Millisecond, true},
	} {
		w := newFeedWorld(t, test.moveDuration)
		stalled := w.servers[0]
		expectedCount := w.countFeeds(stalled)
		if test.expectsMove {
			expectedCount = 0
		}
		w.stallServer(stalled, test.stallDuration)
		w.requireProxyCount("during the stall", stalled, 0, 0)
		if feedCount := w.countFeeds(stalled); feedCount != expectedCount {
			t.Errorf("%+v: the server has %d feeds, expected %d", test, feedCount, expectedCount)
		}
	}
}

func TestLargeFeedOutlastsMoveOfReadsButNotFailure(t *testing.T) {
	w := newFeedWorld(t, largeMoveDuration)
	stalled := w.servers[0]
	proxies := slices.DeleteFunc(slices.Clone(w.proxies), func(p *simulatedProxy) bool {
		return w.findServer(p.Feed) != stalled
	})
	w.stallServer(stalled, 200*time.Millisecond)
	for range 20 {
		w.runFor(time.Second)
		for _, p := range proxies {
			if w.findServer(p.Feed) != stalled {
				t.Fatalf("a feed has moved to %s after a short stall", p.Feed.Name)
			}
		}
	}
	w.stallServer(stalled, 2*time.Second)
	if feedCount := w.countFeeds(stalled); feedCount != 0 {
		t.Errorf("a frozen server has %d feeds, expected none", feedCount)
	}
}

func TestLargeFeedLeavesUpstreamThatStaysSlow(t *testing.T) {
	w := newFeedWorld(t, largeMoveDuration)
	slow := w.servers[0]
	slow.getResponseTime = func(now time.Duration) time.Duration { return now + 200*time.Millisecond }
	w.runFor(20 * time.Second)
	if feedCount := w.countFeeds(slow); feedCount != 0 {
		t.Errorf("the slow server has %d feeds, expected none", feedCount)
	}
}
