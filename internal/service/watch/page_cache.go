package watch

import (
	"sync"
	"time"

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
}

// NewPageCache returns an empty cache. It uses the Budget and the Scheduler of options.
func NewPageCache(maxBytes int, options *Options) *PageCache {
	return &PageCache{maxBytes: maxBytes, options: options}
}

// GetPage returns nil if query is not cached.
func (c *PageCache) GetPage(query PageQuery) *Page {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page := c.pages[query]
	c.wasUsed = c.wasUsed || page != nil
	return page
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
		oldest := c.queries.popFront()
		c.releaseBytes(getCacheEntryBytes(oldest, c.pages[oldest]))
		delete(c.pages, oldest)
	}
	if c.pages == nil {
		c.pages = map[PageQuery]*Page{}
	}
	c.pages[query], c.usedBytes, c.wasUsed = page, c.usedBytes+entryBytes, true
	if c.queries.pushBack(query); !c.isTimerRunning {
		c.startTimer()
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
	c.pages, c.queries = nil, nil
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
	return overheadBytes + len(query.Key) + len(query.End) + len(page.Events)
}
