package feed

import (
	"bytes"
	"testing"

	"quorate/internal/kv"
	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

type recordingWaiter struct{ pages []*watch.Page }

func (w *recordingWaiter) ReceivePage(_ *rpc.FlushQueue, page *watch.Page) {
	w.pages = append(w.pages, page)
}
func (*recordingWaiter) HasLiveWatchers() bool { return false }

func TestFetchedPageServesLaterCursors(t *testing.T) {
	const eventCount = 100
	reader, events := openTestLog(1, eventCount, 1)
	c := reader.client
	buildQuery := func(revision int64) watch.PageQuery {
		return watch.PageQuery{Selector: allKeys, From: kv.Position{Revision: revision}, IsBulk: true}
	}
	var first, covered, uncovered recordingWaiter
	c.fetchPage(nil, buildQuery(1), false, &first)
	c.fetchPage(nil, buildQuery(eventCount), false, &covered)
	c.fetchPage(nil, buildQuery(eventCount+1), false, &uncovered)
	c.sentFetches, c.bulkFetches.unsent = []*fetch{c.bulkFetches.unsent[0]}, c.bulkFetches.unsent[1:]
	c.bulkFetches.shares.StartLoad(1)
	c.receivePage(nil, &wire.FeedResponse{
		Events: c.log.blocks[0].events,
		Page:   wire.FeedPage{FetchID: c.sentFetches[0].id, EventCount: eventCount, Next: kv.Position{Revision: eventCount + 1}},
	})
	if len(covered.pages) != 1 || len(uncovered.pages) != 0 || !bytes.Equal(covered.pages[0].Events, wire.AppendEvent(nil, &events[eventCount-1], false)) {
		t.Fatalf("the cursors within and after the page received %d and %d pages, expected its last event and nothing", len(covered.pages), len(uncovered.pages))
	}
	if page, _ := c.fetchPage(nil, buildQuery(11), false, &first); page == nil || page.EventCount != eventCount-10 {
		t.Errorf("the page from revision 11 is %v, expected %d cached events", page, eventCount-10)
	}
	if c.dropFetches(nil); len(covered.pages) != 1 || len(uncovered.pages) != 1 {
		t.Errorf("the waiters have %d and %d results after dropFetches, expected 1 each", len(covered.pages), len(uncovered.pages))
	}
}
