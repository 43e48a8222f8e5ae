package watch

import (
	"slices"
	"testing"

	"quorate/internal/transport/rpc"
)

// numberedExecutor is one of several executors that run on a harness.
type numberedExecutor struct {
	*harness
	number int
}

func (e *numberedExecutor) GetExecutor(*rpc.FlushQueue) Executor { return *e }

func TestFewFeedsShareAShardAndManyUseAll(t *testing.T) {
	const executorCount = 6
	h := newHarness(t, Options{})
	scheduler := &numberedExecutor{harness: h}
	h.hub.options.Scheduler = scheduler
	var feeds []rpc.Receiver
	addFeeds := func(count int, expected ...int64) {
		t.Helper()
		for range count {
			scheduler.number = len(feeds) % executorCount
			feeds = append(feeds, h.hub.AcceptFeed(nil, discardingStream{&fakeStream{harness: h}}))
			h.runUntilIdle()
		}
		var actual []int64
		for _, s := range *h.hub.shards.Load() {
			actual = append(actual, int64(len(s.streams)))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the shards have %v feeds, expected %v", actual, expected)
		}
	}
	addFeeds(executorCount, 4, 0, 0, 0, 2, 0)
	feeds[1].HandleClose(nil, nil)
	h.runUntilIdle()
	addFeeds(0, 3, 0, 0, 0, 2, 0)
	addFeeds(20*executorCount, 23, 19, 15, 23, 24, 21)
}
