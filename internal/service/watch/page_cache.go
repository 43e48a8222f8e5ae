package watch

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"quorate/internal/transport/rpc"
)

// A cache that is not used for one to two cacheIdleIntervals is emptied, so that it withholds nothing from the budget.
const cacheIdleInterval = 2 * time.Second

// PageCache charges its pages to the budget, and evicts the oldest ones above its limit or the budget's. It is safe for concurrent use.
type PageCache struct {
	maxBytes int
	options  *Options

	mutex                   sync.Mutex
	pages                   map[PageQuery]*Page
	queries                 queue[PageQuery]
	usedBytes               int
	wasUsed, isTimerRunning bool
	// startRevisions lists the first revisions of the cached pages that satisfy isDivisible, in ascending order.
	startRevisions map[Selector][]int64
}

// NewPageCache returns an empty cache. It uses the Budget and the Scheduler of options.
func NewPageCache(maxBytes int, options *Options) *PageCache {
	return &PageCache{maxBytes: maxBytes, options: options}
}

// getPage returns nil if query is not cached.
func (c *PageCache) getPage(query PageQuery) *Page {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page := c.pages[query]
	c.wasUsed = c.wasUsed || page != nil
	return page
}

// FindSuffix is getPage that also serves a bulk query from a page that starts earlier. A watcher's cursor stops wherever
// the window of its stream ends. If each such cursor built a page, a backlog would slow delivery until it could only grow.
func (c *PageCache) FindSuffix(query PageQuery) *Page {
	revision := query.From.Revision
	if isDivisible(query) {
		c.mutex.Lock()
		revisions := c.startRevisions[query.Selector]
		if index, isFound := slices.BinarySearch(revisions, revision); !isFound && index > 0 {
			query.From.Revision = revisions[index-1]
		}
		c.mutex.Unlock()
	}
	switch page := c.getPage(query); {
	case page == nil || query.From.Revision == revision:
		return page
	case revision < page.Next.Revision:
		return page.GetSuffix(revision)
	}
	return nil
}

// isDivisible reports whether the page of query is a full one that starts with a revision. It has whole revisions if its Next is at a later one.
func isDivisible(query PageQuery) bool {
	return query.IsBulk && !query.IsMeasurement && query.From.EventIndex == 0
}

// AddPage requires that page is not transient.
func (c *PageCache) AddPage(query PageQuery, page *Page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entryBytes := getCacheEntryBytes(query, page)
	if c.pages[query] != nil || entryBytes > c.maxBytes {
		return
	}
	for c.usedBytes+entryBytes > c.maxBytes || !c.options.Budget.TryReserve(entryBytes) {
		if len(c.queries) == 0 {
			return
		}
		c.removePage(c.queries.popFront())
	}
	if c.pages == nil {
		c.pages, c.startRevisions = map[PageQuery]*Page{}, map[Selector][]int64{}
	}
	if isDivisible(query) {
		revisions := c.startRevisions[query.Selector]
		index, _ := slices.BinarySearch(revisions, query.From.Revision)
		c.startRevisions[query.Selector] = slices.Insert(revisions, index, query.From.Revision)
	}
	c.pages[query], c.usedBytes, c.wasUsed = page, c.usedBytes+entryBytes, true
	if c.queries.pushBack(query); !c.isTimerRunning {
		c.startTimer()
	}
}

func (c *PageCache) removePage(query PageQuery) {
	c.releaseBytes(getCacheEntryBytes(query, c.pages[query]))
	delete(c.pages, query)
	if !isDivisible(query) {
		return
	}
	revisions := c.startRevisions[query.Selector]
	index, _ := slices.BinarySearch(revisions, query.From.Revision)
	if c.startRevisions[query.Selector] = slices.Delete(revisions, index, index+1); len(revisions) == 1 {
		delete(c.startRevisions, query.Selector)
	}
}

// ClearPages empties the cache.
func (c *PageCache) ClearPages() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clearPagesLocked()
}

func (c *PageCache) clearPagesLocked() {
	c.releaseBytes(c.usedBytes)
	c.pages, c.queries, c.startRevisions = nil, nil, nil
}

func (c *PageCache) releaseBytes(byteCount int) {
	c.usedBytes -= byteCount
	c.options.Budget.Release(byteCount)
}

func (c *PageCache) startTimer() {
	c.isTimerRunning = true
	c.options.Scheduler.GetExecutor(&rpc.FlushQueue{}).PostTaskAfter(cacheIdleInterval, (*cacheTimer)(c))
}

// cacheTimer is a PageCache as the task of a timer.
type cacheTimer PageCache

func (t *cacheTimer) RunFlush(*rpc.FlushQueue) {
	c := (*PageCache)(t)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isTimerRunning = false; c.wasUsed {
		c.wasUsed = false
		c.startTimer()
	} else {
		c.clearPagesLocked()
	}
}

func getCacheEntryBytes(query PageQuery, page *Page) int {
	const overheadBytes = 256
	return overheadBytes + len(query.Key) + len(query.End) + len(page.Events) + len(page.checkpoints)*int(unsafe.Sizeof(eventPrefix{}))
}
