package feed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"quorate/internal/kv"
	"quorate/internal/service/watch"
	"quorate/internal/wire"
)

var allKeys = watch.Selector{Key: "fleet/", End: "fleet0"}

func formatKey(index int) string { return fmt.Sprintf("fleet/lock/%05d", index) }

// openTestLog returns a reader of blocks whose events each have a revision and a random key, and those events.
func openTestLog(blockCount, eventsPerBlock, keyCount int) (reader *logReader, events []kv.Event) {
	c, random := New(nil, Options{}), rand.New(rand.NewPCG(1, 1))
	for range blockCount {
		var update wire.FeedResponse
		for range eventsPerBlock {
			revision := int64(len(events) + 1)
			event := kv.Event{KeyValue: kv.KeyValue{Key: []byte(formatKey(random.IntN(keyCount))), Value: make([]byte, 16), CreateRevision: revision, ModRevision: revision, Version: 1}}
			events, update.Events = append(events, event), wire.AppendEvent(update.Events, &event, false)
		}
		c.log.appendBlock(int64(len(events)), &update)
	}
	c.ranges[allKeys] = &watchedRange{}
	for index := range keyCount {
		c.ranges[watch.Selector{Key: formatKey(index)}] = &watchedRange{}
	}
	return &logReader{client: c}, events
}

func readBulkPage(reader *logReader, selector watch.Selector, fromRevision, toRevision int64) *watch.Page {
	page, _ := reader.ReadPage(nil, watch.PageQuery{Selector: selector, From: kv.Position{Revision: fromRevision}, IsBulk: true}, toRevision, nil)
	return page
}

func TestPagesOfLogEqualFilteredEvents(t *testing.T) {
	const blockCount, keyCount = 100, 500
	random := rand.New(rand.NewPCG(2, 2))
	for _, eventsPerBlock := range []int{1, 30, 1000} {
		reader, events := openTestLog(blockCount, eventsPerBlock, keyCount)
		log := &reader.client.log
		log.evictBlocks(log.usedBytes - 1)
		for range 100 {
			index, firstRevision := random.IntN(keyCount), log.blocks[0].firstRevision
			selector := []watch.Selector{allKeys, {Key: formatKey(index)}, {Key: formatKey(index), End: formatKey(index + 10)}}[random.IntN(3)]
			reader.client.ranges[selector] = &watchedRange{}
			fromRevision := firstRevision + random.Int64N(log.revision-firstRevision)
			toRevision := fromRevision + random.Int64N(log.revision-fromRevision+1)
			var expected, actual []byte
			for _, event := range events[fromRevision-1 : toRevision] {
				if selector.ContainsKey(event.Key) {
					expected = wire.AppendEvent(expected, &event, false)
				}
			}
			for revision := fromRevision; revision <= toRevision; {
				page := readBulkPage(reader, selector, revision, toRevision)
				actual, revision = append(actual, page.Events...), page.Next.Revision
			}
			if !bytes.Equal(actual, expected) {
				t.Fatalf("the pages of %+v from revision %d through %d have %d bytes, expected %d others", selector, fromRevision, toRevision, len(actual), len(expected))
			}
		}
	}
}

// A downstream proxy fetches a page once for all its watchers at that page's position.
func TestWatchersAtDifferentRevisionsReachSharedPages(t *testing.T) {
	const watcherCount, blockCount, eventsPerBlock, maxPositionCount = 20, 400, 200, 90
	reader, events := openTestLog(blockCount, eventsPerBlock, 1)
	isPageStart, lastRevision := map[int64]bool{}, int64(len(events))
	for index := range int64(watcherCount) {
		for revision := 1 + index*eventsPerBlock; revision <= lastRevision; revision = readBulkPage(reader, allKeys, revision, lastRevision).Next.Revision {
			isPageStart[revision] = true
		}
	}
	if len(isPageStart) > maxPositionCount {
		t.Errorf("%d watchers read pages at %d positions, expected at most %d", watcherCount, len(isPageStart), maxPositionCount)
	}
}

// A stream with a small window takes only the first events of each page, so its cursor is rarely at the end of one.
func TestWatchersWithSmallWindowsSharePagesOfLog(t *testing.T) {
	const watcherCount, blockCount, eventsPerBlock, minEventsPerResponse, maxCopiesPerEvent = 20, 100, 200, 100, 10
	reader, events := openTestLog(blockCount, eventsPerBlock, 1)
	var copyCount int
	for index := range int64(watcherCount) {
		for revision, lastRevision := 1+index, int64(len(events)); revision <= lastRevision; revision += minEventsPerResponse + index {
			if page := readBulkPage(reader, allKeys, revision, lastRevision); page.IsTransient || page.Cost > 0 {
				copyCount += page.EventCount
			}
		}
	}
	if copyCount > maxCopiesPerEvent*len(events) {
		t.Errorf("%d watchers copied each event %d times, expected at most %d", watcherCount, copyCount/len(events), maxCopiesPerEvent)
	}
}

func TestCursorInsideLargeBlockReadsItsEventsWithoutCopy(t *testing.T) {
	const eventsPerBlock = 1000
	reader, events := openTestLog(3, eventsPerBlock, 1)
	blockEvents := reader.client.log.blocks[1].events
	for revision := int64(eventsPerBlock + 1); revision <= 2*eventsPerBlock; revision++ {
		page := readBulkPage(reader, allKeys, revision, int64(len(events)))
		expectedCount := int(2*eventsPerBlock + 1 - revision)
		if page.EventCount != expectedCount || &page.Events[len(page.Events)-1] != &blockEvents[len(blockEvents)-1] {
			t.Fatalf("the page from revision %d has %d events, expected the last %d of the block's own bytes", revision, page.EventCount, expectedCount)
		}
	}
}

// BenchmarkLaggingPage reads one key's events from a log of three seconds.
func BenchmarkLaggingPage(b *testing.B) {
	const blockCount, keyCount = 300, 8000
	for _, eventsPerBlock := range []int{10, 100} {
		b.Run(fmt.Sprint(eventsPerBlock), func(b *testing.B) {
			reader, events := openTestLog(blockCount, eventsPerBlock, keyCount)
			for b.Loop() {
				readBulkPage(reader, watch.Selector{Key: formatKey(rand.IntN(keyCount))}, 1, int64(len(events)))
			}
		})
	}
}
