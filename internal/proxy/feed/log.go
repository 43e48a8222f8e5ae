package feed

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// blockSearchCost is the share of watch.Page.Cost for the search of one block.
	blockSearchCost = 2
	// A page is fetched, although the log has its events, if maxSearchedBlockCount blocks have fewer events than that.
	maxSearchedBlockCount = 512
	// maxBlockCount keeps the log of a nearly idle proxy, whose blocks have one event each, far below its byte limit.
	maxBlockCount = 2048
)

// eventLog holds the recent updates. Its blocks cover consecutive revisions that end at revision.
type eventLog struct {
	// No element is overwritten, so readers use a copy of the slice without the mutex.
	blocks                    []*block
	revision, compactRevision int64
	usedBytes                 int
}

func (l *eventLog) appendBlock(revision int64, update *wire.FeedResponse) {
	if l.compactRevision = max(l.compactRevision, update.CompactRevision); revision > l.revision {
		added := &block{firstRevision: l.revision + 1, lastRevision: revision, events: update.Events, gaps: update.Gaps}
		l.blocks, l.revision, l.usedBytes = append(l.blocks, added), revision, l.usedBytes+added.getSize()
	}
}

// evictBlocks frees a quarter more than its limits require, because it copies the remaining blocks.
func (l *eventLog) evictBlocks(maxBytes int) {
	if l.usedBytes <= maxBytes && len(l.blocks) <= maxBlockCount {
		return
	}
	for ; l.usedBytes > maxBytes-maxBytes/4 || len(l.blocks) > maxBlockCount-maxBlockCount/4; l.blocks = l.blocks[1:] {
		l.usedBytes -= l.blocks[0].getSize()
	}
	l.blocks = append([]*block(nil), l.blocks...)
}

// listBlocks returns the blocks that end at fromRevision or later, and whether they reach back to it.
func (l *eventLog) listBlocks(fromRevision int64) (blocks []*block, isComplete bool) {
	index, _ := slices.BinarySearchFunc(l.blocks, fromRevision, func(b *block, revision int64) int { return cmp.Compare(b.lastRevision, revision) })
	return l.blocks[index:], index < len(l.blocks) && l.blocks[index].firstRevision <= fromRevision
}

// logReader implements watch.Reader.
type logReader struct {
	client *Client
	// generation is the Client's at the time of opening. Once that has changed, the reader stays at revision.
	generation                int
	revision, compactRevision int64
	events                    wire.EventReader
	offsets                   []uint32
	page                      watch.Page
}

// OpenReader implements watch.Backend.
func (c *Client) OpenReader() watch.Reader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &logReader{client: c, generation: c.generation}
}

func (r *logReader) GetRevisions() (revision, compactRevision int64) {
	c := r.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.generation == c.generation {
		r.revision, r.compactRevision = c.log.revision, c.log.compactRevision
	}
	return r.revision, r.compactRevision
}

func (r *logReader) IsReplaced() bool {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	return r.generation != r.client.generation
}

func (*logReader) ReleaseHistory(time.Duration, int64) time.Duration { return 0 }
func (*logReader) Close()                                            {}

func (r *logReader) ScanEvents(fromRevision, toRevision int64, visitor watch.Visitor) {
	c := r.client
	c.mutex.Lock()
	blocks, isComplete := c.log.listBlocks(fromRevision)
	isComplete = isComplete && r.generation == c.generation
	c.mutex.Unlock()
	if !isComplete {
		visitor.VisitGap(wire.AllKeysGap.Key, wire.AllKeysGap.End)
		return
	}
	for index := 0; index < len(blocks) && blocks[index].firstRevision <= toRevision; index++ {
		for _, gap := range blocks[index].gaps {
			visitor.VisitGap(gap.Key, gap.End)
		}
		if !blocks[index].visitEvents(&r.events, fromRevision, toRevision, visitor) {
			return
		}
	}
}

func (r *logReader) ReadPage(flushQueue *rpc.FlushQueue, query watch.PageQuery, toRevision int64, waiter watch.PageWaiter) (page *watch.Page, isLoading bool) {
	c := r.client
	c.mutex.Lock()
	watched := c.findRange(query.Selector)
	blocks, isComplete := c.log.listBlocks(query.From.Revision)
	isInLog := r.generation == c.generation && watched != nil && isComplete && query.From.Revision >= watched.firstRevision
	c.mutex.Unlock()
	// Only a replica knows the positions inside a revision.
	if isInLog && query.From.EventIndex == 0 && !query.IsMeasurement && r.buildPage(&query, blocks, toRevision) {
		return &r.page, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.generation != c.generation || watched == nil {
		return nil, false
	}
	return c.fetchPage(flushQueue, query, waiter)
}

// buildPage replaces r.page with events of blocks, and reports whether that is better than a fetch.
func (r *logReader) buildPage(query *watch.PageQuery, blocks []*block, toRevision int64) bool {
	page, maxBytes := &r.page, r.client.options.Watch.Limits.PageBytes/2
	*page = watch.Page{Events: page.Events[:0], Next: query.From, IsTransient: true}
	for index := 0; page.Next.Revision <= toRevision && len(page.Events) < maxBytes; index++ {
		b := blocks[index]
		if index == maxSearchedBlockCount {
			return page.EventCount >= maxSearchedBlockCount
		}
		if b.hasGap(&query.Selector) {
			return index > 0
		}
		if receivesAll, receivesNone := b.compareEvents(&query.Selector, page.Next.Revision); receivesAll && b.lastRevision <= toRevision {
			page.Events, page.EventCount = append(page.Events, b.events...), page.EventCount+b.summary.eventCount
		} else if !receivesNone {
			r.appendMatchingEvents(b, &query.Selector, toRevision)
		}
		page.ByteCount, page.Next.Revision, page.Cost = len(page.Events), min(b.lastRevision, toRevision)+1, page.Cost+blockSearchCost
	}
	return true
}

func (r *logReader) appendMatchingEvents(b *block, selector *watch.Selector, toRevision int64) {
	page, event := &r.page, &r.events.Event
	r.offsets = b.findEventOffsets(r.offsets, selector)
	for _, offset := range r.offsets {
		r.events = wire.NewEventReader(b.events[offset:])
		if r.events.Next() && event.ModRevision >= page.Next.Revision && event.ModRevision <= toRevision && !selector.ExcludesType(event) {
			page.Events, page.EventCount = wire.AppendEvent(page.Events, event, selector.HasPrevious), page.EventCount+1
		}
	}
	page.Cost += len(r.offsets)
}
