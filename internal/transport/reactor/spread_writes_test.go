package reactor

import (
	"testing"
	"time"
)

func TestSpreadWritesEndWithinTheirBoundAtAnEvenRate(t *testing.T) {
	for _, writeCount := range []int{1, 100, 5000} {
		var writes spreadWrites
		var now time.Duration
		doneCount := 0
		// Each write is followed by another, as with a connection that always has further events.
		addWrite := func() {
			startTime := now
			writes.queue.Defer(FlusherFunc(func(*FlushQueue) {
				if doneCount++; now-startTime > maxSpreadTime+clientPollInterval {
					t.Fatalf("one of %d writes waited %v, expected at most %v", writeCount, now-startTime, maxSpreadTime)
				}
			}))
		}
		for range writeCount {
			addWrite()
		}
		maxCount := 1 + writeCount*int(clientPollInterval)/int(maxSpreadTime)
		for now < 4*maxSpreadTime {
			now, doneCount = now+clientPollInterval, 0
			if writes.flushDueWrites(now); doneCount == 0 || doneCount > maxCount {
				t.Fatalf("an iteration made %d of %d writes, expected 1 to %d", doneCount, writeCount, maxCount)
			}
			for range doneCount {
				addWrite()
			}
		}
	}
}

func TestWritesAreSpreadOnlyWhilePollerPacesClients(t *testing.T) {
	p := newTestParkedPoller(t)
	const writeCount = 1000
	doneCount := 0
	p.setSpreadQueue(&p.spreadWrites.queue)
	p.runPacedIteration()
	for range writeCount {
		p.flushQueue.SpreadQueue.Defer(FlusherFunc(func(*FlushQueue) { doneCount++ }))
	}
	if p.flushQueue.Flush(); doneCount != 0 {
		t.Fatalf("the poller's own queue made %d spread writes", doneCount)
	}
	p.clientPollTime = 0
	if p.runPacedIteration(); doneCount == 0 {
		t.Error("a paced iteration made no write")
	}
	if p.endPacing(); doneCount != writeCount || p.flushQueue.SpreadQueue != nil {
		t.Errorf("%d writes were made at the end of the pacing, expected %d and no spread queue", doneCount, writeCount)
	}
}
