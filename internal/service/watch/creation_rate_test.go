package watch

import (
	"fmt"
	"testing"
	"time"
)

func TestStreamsOfFullProcessShareLimitedCreationRate(t *testing.T) {
	const existingCount, requestCount, expectedCount, toleratedCount = 2_000_000, 4000, 2500, 150
	h := newHarness(t, Options{})
	h.hub.limiter.totalCount = existingCount
	streams := []*fakeStream{h.openStream(), h.openStream()}
	for index := range len(streams) * requestCount {
		streams[index/requestCount].createWatch(&createMessage{Key: fmt.Append(nil, index)})
	}
	runInterval := func() {
		for range 1000 {
			h.advanceTime(100 * time.Microsecond)
		}
	}
	runInterval()
	for _, opened := range streams {
		if count := len(opened.flushed); count < expectedCount-toleratedCount || count > expectedCount+toleratedCount {
			t.Errorf("a stream created %d watches in 100 ms, expected about %d", count, expectedCount)
		}
	}
	light := h.openStream()
	for range creationsPerReservation {
		light.createWatch(&createMessage{Key: []byte("light")})
	}
	if h.advanceTime(0); len(light.flushed) != creationsPerReservation {
		t.Errorf("a new stream created %d watches without a delay, expected %d", len(light.flushed), creationsPerReservation)
	}
	runInterval()
	for _, opened := range streams {
		opened.expectResponses(requestCount)
	}
}

func TestKeyTableDividesGroupsEvenlyAmongSegments(t *testing.T) {
	const groupCount, maxSegmentGroupCount = 64_000, 2000
	var table keyTable
	for index := range groupCount {
		table.insertGroup(&group{groupKey: groupKey{Selector: Selector{Key: fmt.Sprint(index)}}})
	}
	for index, segment := range table.segments {
		if segment.groupCount > maxSegmentGroupCount {
			t.Errorf("a resize of segment %d moves %d groups, expected at most %d", index, segment.groupCount, maxSegmentGroupCount)
		}
	}
}
