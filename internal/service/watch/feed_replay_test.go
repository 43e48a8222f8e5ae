package watch

import (
	"fmt"
	"testing"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

func TestReplaysDelayNoLiveWatcher(t *testing.T) {
	const feedCount, revisionCount, keysPerRevision, maxQuantumCount = 200, 100, 100, 4
	h := newHarness(t, Options{})
	live := h.openStream()
	live.createWatch(&createMessage{Key: []byte("a")})
	var keys []string
	for index := range keysPerRevision {
		keys = append(keys, fmt.Sprint("b", index))
	}
	for range revisionCount {
		h.putKeys(nil, keys...)
	}
	h.runUntilIdle()
	resume := wire.FeedRequest{Kind: wire.FeedResume}
	resume.From.Revision = 2
	for range feedCount {
		receiver := h.hub.AcceptFeed(nil, discardingStream{&fakeStream{harness: h}})
		receiver.HandleMessage(nil, (&wire.FeedRequest{Kind: wire.FeedSubscribe, Key: "b", End: "c"}).Append(nil))
		receiver.HandleMessage(nil, resume.Append(nil))
	}
	for range 30 {
		live.takeResponses()
		h.now += bulkInterval
		h.putKeys(nil, "a")
		var flushQueue rpc.FlushQueue
		quantumCount := 0
		for ; len(live.flushed) == 0; h.tasks, quantumCount = h.tasks[1:], quantumCount+1 {
			h.tasks[0].RunFlush(&flushQueue)
			flushQueue.Flush()
		}
		if quantumCount > maxQuantumCount {
			t.Fatalf("the event took %d quanta, expected at most %d", quantumCount, maxQuantumCount)
		}
	}
}
