package feed

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/kv"
	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// blockSearchCost is the share of watch.Page.Cost for the search of one block.
	blockSearchCost = 2
	// A page is fetched, although the log has its events, if maxSearchedBlockCount blocks have fewer events than that.
	maxSearchedBlockCount = 512
	// A page of the log is cached if it fills 1/minCachedPageDivisor of watch.Limits.PageBytes.
	minCachedPageDivisor = 32
	// A block that fills 1/minSharedBlockDivisor of it is a page by itself.
	minSharedBlockDivisor = 8
	// maxBlockCount keeps the log of a nearly idle proxy, whose blocks have one event each, far below its byte limit.
	maxBlockCount = 2048
	// maxRangeCountForGaps bounds the fetches that wire.FeedRequest.AllowsGaps causes for overlapping ranges.
	maxRangeCountForGaps = 64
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
		if lastIndex := len(l.blocks) - 1; lastIndex >= 0 && l.blocks[lastIndex].groupIndex+1 < blocksPerGroup {
			added.group, added.groupIndex = l.blocks[lastIndex].group, l.blocks[lastIndex].groupIndex+1
		} else {
			added.group = &blockGroup{}
		}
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
	watched, log := c.findRange(query.Selector), c.log.blocks
	skipsUnchanged := r.generation == c.generation && watched != nil && watched.isUnchangedFrom(query)
	if skipsUnchanged {
		// The page continues in the log, which saves a downstream proxy a second fetch.
		query.From = kv.Position{Revision: watched.firstRevision}
	}
	blocks, isComplete := c.log.listBlocks(query.From.Revision)
	isInLog := r.generation == c.generation && watched != nil && isComplete && query.From.Revision >= watched.firstRevision
	// Only a replica knows the positions inside a revision.
	isInLog = isInLog && query.From.EventIndex == 0 && !query.IsMeasurement && query.From.Revision <= toRevision
	// The pages of the log are full ones for every query.
	bulkQuery := watch.PageQuery{Selector: query.Selector, From: query.From, IsBulk: true}
	if isInLog {
		page = c.pages.FindSuffix(bulkQuery)
	}
	c.mutex.Unlock()
	if page != nil && page.Next.EventIndex == 0 && page.Next.Revision <= toRevision+1 {
		return page, false
	}
	if isInLog {
		if page = r.buildPage(&query, log, len(log)-len(blocks), toRevision); page != nil {
			return r.cachePage(bulkQuery, page), false
		}
	}
	if skipsUnchanged {
		// A fetched page may end inside its first revision, which the caller would take for that of its own query.
		r.page = watch.Page{Events: r.page.Events[:0], Next: query.From, IsTransient: true}
		return &r.page, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.generation != c.generation || watched == nil {
		return nil, false
	}
	watched.isBehindLog = watched.isBehindLog || (query.IsBulk && !isComplete)
	allowsGaps := query.IsBulk && watched.isBehindLog && len(c.ranges) <= maxRangeCountForGaps && !waiter.HasLiveWatchers()
	return c.fetchPage(flushQueue, query, allowsGaps, waiter)
}

// isUnchangedFrom reports whether query starts below w.firstRevision, and has no event until then.
func (w *watchedRange) isUnchangedFrom(query watch.PageQuery) bool {
	revision := query.From.Revision
	return w.unchangedRevision != 0 && w.unchangedRevision <= revision && revision < w.firstRevision &&
		!query.IsMeasurement
}

// FindUnchangedRevision extends what the upstream's reply has said of key by the blocks since.
func (r *logReader) FindUnchangedRevision(key string, toRevision int64) int64 {
	c := r.client
	c.mutex.Lock()
	selector := watch.Selector{Key: key}
	watched := c.findRange(selector)
	if r.generation != c.generation || watched == nil || watched.unchangedRevision == 0 {
		c.mutex.Unlock()
		return 0
	}
	blocks, isComplete := c.log.listBlocks(watched.firstRevision)
	c.mutex.Unlock()
	if toRevision < watched.firstRevision {
		return watched.unchangedRevision
	}
	if !isComplete || len(blocks) > maxSearchedBlockCount {
		return 0
	}
	keyHash := hashKey([]byte(key))
	for index := 0; index < len(blocks) && blocks[index].firstRevision <= toRevision; index++ {
		if blocks[index].hasGap(&selector) || len(blocks[index].findHashedEvents(keyHash)) > 0 {
			return 0
		}
	}
	return watched.unchangedRevision
}

// cachePage returns a result of buildPage, or its cached copy. A stream with a small window takes only the start of a page at a time.
func (r *logReader) cachePage(query watch.PageQuery, built *watch.Page) *watch.Page {
	c := r.client
	pageBytes := c.options.Watch.Limits.PageBytes
	if !built.IsTransient || len(built.Events) < pageBytes/minCachedPageDivisor {
		return built
	}
	page := &watch.Page{Events: slices.Clone(built.Events), ByteCount: built.ByteCount, EventCount: built.EventCount, Next: built.Next}
	page.BuildCheckpoints(pageBytes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.generation == c.generation {
		c.pages.AddPage(query, new(*page))
	}
	page.Cost = built.Cost + page.EventCount
	return page
}

// buildPage returns events of the blocks from log[startIndex] on, or nil if a fetch is better.
func (r *logReader) buildPage(query *watch.PageQuery, log []*block, startIndex int, toRevision int64) *watch.Page {
	// A page grows to minBytes, and then to an aligned revision.
	pageBytes := r.client.options.Watch.Limits.PageBytes
	page, minBytes, minSharedBytes, endRevision := &r.page, pageBytes/3, pageBytes/minSharedBlockDivisor, toRevision+1
	*page = watch.Page{Events: page.Events[:0], Next: query.From, IsTransient: true}
	var searchedGroup *blockGroup
	var selected blockMask
	keyHash := hashKey([]byte(query.Key))
	for index := startIndex; page.Next.Revision < endRevision && len(page.Events) < 2*minBytes; index++ {
		b := log[index]
		hasGap := b.hasGap(&query.Selector)
		if isLimitReached := index-startIndex == maxSearchedBlockCount; isLimitReached || hasGap {
			if index == startIndex || (isLimitReached && page.EventCount < maxSearchedBlockCount) {
				return nil
			}
			break
		}
		if query.End == "" && r.searchSingleKey(b, &query.Selector, keyHash, toRevision) {
			page.Cost++
		} else if b.group != searchedGroup || selected&(1<<b.groupIndex) != 0 {
			summary := b.getSummary(pageBytes)
			receivesAll, receivesNone := summary.compareEvents(&query.Selector)
			receivesAll = receivesAll && b.lastRevision <= toRevision
			isShared, startsInBlock := page.EventCount == 0 && len(b.events) >= minSharedBytes, page.Next.Revision > summary.firstRevision
			switch page.Cost += blockSearchCost; {
			case receivesAll && isShared && startsInBlock:
				// A cursor stops wherever the window of its stream ends.
				return summary.page.GetSuffix(page.Next.Revision)
			case receivesAll && isShared:
				return &summary.page
			case receivesAll && !startsInBlock:
				page.Events, page.EventCount = append(page.Events, b.events...), page.EventCount+summary.page.EventCount
			case !receivesNone:
				// A watcher that finds events in every block needs no group's keys.
				if r.appendMatchingEvents(b, &query.Selector, toRevision); len(r.offsets) == 0 && b.group != searchedGroup {
					searchedGroup, selected = b.group, selectGroupBlocks(log, index, &query.Selector)
				}
			}
		}
		page.Next.Revision = min(b.lastRevision, toRevision) + 1
		if page.ByteCount < minBytes && len(page.Events) >= minBytes {
			endRevision = min(endRevision, watch.AlignRevision(query.From.Revision, page.Next.Revision))
		}
		page.ByteCount = len(page.Events)
	}
	return page
}

// searchSingleKey appends the events that b has for the selector's key.
// It returns false instead if b may have no other events, and so can be taken whole.
func (r *logReader) searchSingleKey(b *block, selector *watch.Selector, keyHash uint32, toRevision int64) bool {
	found := b.findHashedEvents(keyHash)
	if len(found) > 0 && len(found) == len(b.getIndexes().hashedEvents) {
		return false
	}
	for _, event := range found {
		r.appendIfSelected(b.events[event.getOffset():], selector, toRevision)
	}
	return true
}

func (r *logReader) appendMatchingEvents(b *block, selector *watch.Selector, toRevision int64) {
	r.offsets = b.findEventOffsets(r.offsets, selector)
	for _, offset := range r.offsets {
		r.appendIfSelected(b.events[offset:], selector, toRevision)
	}
}

// appendIfSelected appends the first of events to the page, if it belongs there.
func (r *logReader) appendIfSelected(events []byte, selector *watch.Selector, toRevision int64) {
	page := &r.page
	page.Cost++
	r.events = wire.NewEventReader(events)
	event := &r.events.Event
	if !r.events.Next() || event.ModRevision < page.Next.Revision || event.ModRevision > toRevision {
		return
	}
	if selector.ContainsKey(event.Key) && !selector.ExcludesType(event) {
		page.Events = wire.AppendEvent(page.Events, event, selector.HasPrevious)
		page.EventCount++
	}
}
