package watch

import (
	"errors"
	"fmt"
	"testing"
)

// queueCreations opens streams whose creations wait for a barrier, and together exceed reservedRequestBytes.
func queueCreations(h *harness, watchesPerStream int) []*fakeStream {
	h.holdsBarriers = true
	streams := make([]*fakeStream, reservedRequestBytes/requestOverheadBytes/watchesPerStream)
	for streamIndex := range streams {
		streams[streamIndex] = h.openStream()
		for watchIndex := range watchesPerStream {
			streams[streamIndex].createWatch(&createMessage{Key: fmt.Append(nil, watchIndex)})
		}
	}
	h.runUntilIdle()
	return streams
}

func TestReconnectingFleetWithinWatchLimitKeepsItsStreams(t *testing.T) {
	const watchesPerStream = 8
	h := newHarness(t, Options{})
	// All streams of the harness have one connection.
	h.hub.options.Limits.WatchesPerConnection = h.hub.options.Limits.WatchesPerProcess
	streams := queueCreations(h, watchesPerStream)
	for _, approve := range h.barriers {
		approve()
	}
	h.runUntilIdle()
	for index, opened := range streams {
		if opened.finishErr != nil || len(opened.flushed) != watchesPerStream {
			t.Fatalf("stream %d has %d responses and the error %v, expected %d and none",
				index, len(opened.flushed), opened.finishErr, watchesPerStream)
		}
	}
}

func TestRequestsBeyondWatchLimitEndUnreadStreamsFirst(t *testing.T) {
	h := newHarness(t, Options{})
	h.hub.limiter.totalCount = h.hub.options.Limits.WatchesPerProcess - reservedRequestBytes/watchUnitBytes/2
	unread := h.openStream()
	unread.setFull(true)
	unread.createWatch(&createMessage{Key: []byte("key")})
	streams := queueCreations(h, 8)
	if !errors.Is(unread.finishErr, errRequestQueueFull) {
		t.Errorf("the unread stream has the error %v, expected %v", unread.finishErr, errRequestQueueFull)
	}
	var endedCount int
	for _, opened := range streams {
		if opened.finishErr != nil {
			endedCount++
		}
	}
	if endedCount < len(streams)/3 || endedCount > 2*len(streams)/3 {
		t.Errorf("%d of %d streams ended, expected about half", endedCount, len(streams))
	}
}
