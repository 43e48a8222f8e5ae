package feed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/internal/kv"
	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// blockOverheadBytes is charged per block, and per gap, in addition to its content.
	blockOverheadBytes = 96
	// A page is fetched, although the log has its events, if less than 1/denseMatchDivisor of the log matches.
	denseMatchDivisor = 8
)

// block is one update of the feed. It is immutable.
type block struct {
	firstRevision, lastRevision int64
	// events may start below firstRevision, if they come from an upstream that was behind the log.
	events []byte
	gaps   []wire.FeedGap
}

func (b *block) getSize() int {
	size := blockOverheadBytes + cap(b.events)
	for _, gap := range b.gaps {
		size += blockOverheadBytes + len(gap.Key) + len(gap.End)
	}
	return size
}

// eventLog holds the recent updates. Its blocks cover consecutive revisions that end at revision.
type eventLog struct {
	// No element is overwritten, so readers use a copy of the slice without the mutex.
	blocks                    []block
	revision, compactRevision int64
	usedBytes                 int
}

func (l *eventLog) appendBlock(revision int64, update *wire.FeedResponse) {
	if l.compactRevision = max(l.compactRevision, update.CompactRevision); revision > l.revision {
		added := block{firstRevision: l.revision + 1, lastRevision: revision, events: update.Events, gaps: update.Gaps}
		l.blocks, l.revision, l.usedBytes = append(l.blocks, added), revision, l.usedBytes+added.getSize()
	}
}

// evictBlocks frees a quarter more than maxBytes requires, because it copies the remaining blocks.
func (l *eventLog) evictBlocks(maxBytes int) {
	if l.usedBytes <= maxBytes {
		return
	}
	for ; l.usedBytes > maxBytes-maxBytes/4; l.blocks = l.blocks[1:] {
		l.usedBytes -= l.blocks[0].getSize()
	}
	l.blocks = append([]block(nil), l.blocks...)
}

// listBlocks returns the blocks that end at fromRevision or later, and whether they reach back to it.
func (l *eventLog) listBlocks(fromRevision int64) (blocks []block, isComplete bool) {
	index, _ := slices.BinarySearchFunc(l.blocks, fromRevision, func(b block, revision int64) int { return cmp.Compare(b.lastRevision, revision) })
	return l.blocks[index:], index < len(l.blocks) && l.blocks[index].firstRevision <= fromRevision
}

// logReader implements watch.Reader.
type logReader struct {
	client *Client
	// generation is the Client's at the time of opening. Once that has changed, the reader stays at revision.
	generation                int
	revision, compactRevision int64
	events                    wire.EventReader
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
		if !r.visitBlock(&blocks[index], fromRevision, toRevision, visitor.VisitEvent) {
			return
		}
	}
}

// visitBlock returns false if visit did.
func (r *logReader) visitBlock(b *block, fromRevision, toRevision int64, visit func(*kv.Event) bool) bool {
	fromRevision = max(fromRevision, b.firstRevision)
	for r.events = wire.NewEventReader(b.events); r.events.Next() && r.events.Event.ModRevision <= toRevision; {
		if r.events.Event.ModRevision >= fromRevision && !visit(&r.events.Event) {
			return false
		}
	}
	// Skipping the block would be a silent gap. After a restart, clients resume by revision.
	if err := r.events.GetError(); err != nil {
		panic(fmt.Sprintf("decode the feed's events through revision %d: %v", b.lastRevision, err))
	}
	return true
}

func (r *logReader) ReadPage(batch *rpc.Batch, query watch.PageQuery, toRevision int64, waiter watch.PageWaiter) (page *watch.Page, isLoading bool) {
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
	return c.fetchPage(batch, query, waiter)
}

// buildPage replaces r.page with events of blocks, and reports whether that is better than a fetch.
func (r *logReader) buildPage(query *watch.PageQuery, blocks []block, toRevision int64) bool {
	page, scannedBytes := &r.page, 0
	*page = watch.Page{Events: page.Events[:0], Next: query.From, IsTransient: true}
	for index := 0; page.Next.Revision <= toRevision; index++ {
		b := &blocks[index]
		if scannedBytes >= r.client.options.Watch.Limits.PageBytes/2 {
			return page.EventCount*denseMatchDivisor >= page.Cost
		}
		if slices.ContainsFunc(b.gaps, func(gap wire.FeedGap) bool { return query.OverlapsRange(gap.Key, gap.End) }) {
			return index > 0
		}
		r.visitBlock(b, query.From.Revision, toRevision, func(event *kv.Event) bool {
			if page.Cost++; query.ContainsKey(event.Key) && !query.ExcludesType(event) {
				page.Events = wire.AppendEvent(page.Events, event, query.HasPrevious)
				page.ByteCount, page.EventCount = len(page.Events), page.EventCount+1
			}
			return true
		})
		page.Next.Revision, scannedBytes = min(b.lastRevision, toRevision)+1, scannedBytes+b.getSize()
	}
	return true
}
