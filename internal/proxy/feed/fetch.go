package feed

import (
	"slices"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// maxBulkFetchCount bounds the full pages that precede the fetch of another watcher.
	maxBulkFetchCount = 16
	// A queue can exceed its fetch count by less than its revision count; see watch.LoadShares.HasCapacity.
	maxBulkRevisionCount  = maxBulkFetchCount
	maxSmallRevisionCount = 256
	maxSmallFetchCount    = wire.MaxFeedFetchCount - maxSmallRevisionCount - maxBulkFetchCount - maxBulkRevisionCount
)

// fetchState is the part of a Client that reads pages from the upstream.
type fetchState struct {
	pages *watch.PageCache
	// fetchesByQuery lets watchers at the same position share a fetch.
	fetchesByQuery            map[watch.PageQuery]*fetch
	sentFetches               []*fetch
	smallFetches, bulkFetches fetchQueue
}

type fetchQueue struct {
	unsent    []*fetch
	sentCount int
	shares    watch.LoadShares[*fetch]
}

// endFetch follows the answer to sent, or the end of its connection.
func (q *fetchQueue) endFetch(sent *fetch) {
	q.sentCount--
	q.unsent = append(q.unsent, q.shares.EndLoad(sent.query.From.Revision)...)
}

type fetch struct {
	query watch.PageQuery
	id    int64
	// waiters is nil once the fetch is complete, which it can be in fetchQueue.unsent.
	waiters    []watch.PageWaiter
	allowsGaps bool
}

// findRange returns a watched range that has the events of selector, or nil.
func (c *Client) findRange(selector watch.Selector) *watchedRange {
	if found := c.ranges[watch.Selector{Key: selector.Key, End: selector.End, HasPrevious: selector.HasPrevious}]; found != nil {
		return found
	}
	return c.ranges[watch.Selector{Key: selector.Key, End: selector.End, HasPrevious: true}]
}

func (c *Client) fetchPage(flushQueue *rpc.FlushQueue, query watch.PageQuery, allowsGaps bool, waiter watch.PageWaiter) (page *watch.Page, isLoading bool) {
	if page = c.pages.FindSuffix(query); page != nil {
		return page, false
	}
	if pending := c.fetchesByQuery[query]; pending != nil {
		pending.waiters = append(pending.waiters, waiter)
		return nil, true
	}
	c.lastID++
	created := &fetch{query: query, id: c.lastID, waiters: []watch.PageWaiter{waiter}, allowsGaps: allowsGaps}
	q := c.selectQueue(created)
	c.fetchesByQuery[query], q.unsent = created, append(q.unsent, created)
	c.sendFetches(flushQueue)
	return nil, true
}

func (c *Client) selectQueue(f *fetch) *fetchQueue {
	if f.query.IsBulk {
		return &c.bulkFetches
	}
	return &c.smallFetches
}

func (c *Client) sendFetches(flushQueue *rpc.FlushQueue) {
	if c.connection != nil && c.connection.hasResumed {
		c.sendQueue(flushQueue, &c.smallFetches, maxSmallFetchCount, maxSmallRevisionCount)
		c.sendQueue(flushQueue, &c.bulkFetches, maxBulkFetchCount, maxBulkRevisionCount)
	}
}

func (c *Client) sendQueue(flushQueue *rpc.FlushQueue, q *fetchQueue, maxSentCount, maxRevisionCount int) {
	for len(q.unsent) > 0 && q.shares.HasCapacity(maxSentCount-q.sentCount, maxRevisionCount) {
		next := q.unsent[0]
		q.unsent[0] = nil
		q.unsent = q.unsent[1:]
		if next.waiters == nil {
			continue
		}
		query, watched := &next.query, c.findRange(next.query.Selector)
		if watched == nil {
			c.completeFetch(flushQueue, next, nil)
			continue
		}
		if q.shares.HoldLoad(query.From.Revision, next, maxSentCount-q.sentCount) {
			continue
		}
		q.shares.StartLoad(query.From.Revision)
		c.sentFetches, q.sentCount = append(c.sentFetches, next), q.sentCount+1
		c.sendRequest(flushQueue, &wire.FeedRequest{
			Kind: wire.FeedFetch, FetchID: next.id, SubscriptionID: watched.grants[0].subscription.id, From: query.From, IsBulk: query.IsBulk,
			ExcludesPut: query.ExcludesPut, ExcludesDelete: query.ExcludesDelete, HasPrevious: query.HasPrevious, IsMeasurement: query.IsMeasurement,
			AllowsGaps: next.allowsGaps, OmitsContenderState: query.OmitsContenderState,
		})
	}
}

func (c *Client) receivePage(flushQueue *rpc.FlushQueue, response *wire.FeedResponse) {
	received := &response.Page
	index := slices.IndexFunc(c.sentFetches, func(sent *fetch) bool { return sent.id == received.FetchID })
	if index < 0 {
		return
	}
	answered := c.sentFetches[index]
	// Most pages arrive in order.
	c.sentFetches[index], c.sentFetches[0] = c.sentFetches[0], nil
	c.sentFetches = c.sentFetches[1:]
	c.selectQueue(answered).endFetch(answered)
	if watched := c.findRange(answered.query.Selector); watched != nil && received.Next.Revision > c.log.revision {
		watched.isBehindLog = false
	}
	var page *watch.Page
	if received.CompactRevision != 0 {
		page = &watch.Page{CompactRevision: received.CompactRevision}
	} else if received.Next.Revision != 0 {
		page = &watch.Page{Events: response.Events, ByteCount: len(response.Events) + received.MeasuredBytes, EventCount: received.EventCount, Next: received.Next}
		page.BuildCheckpoints(c.options.Watch.Limits.PageBytes)
		c.pages.AddPage(answered.query, page)
		c.completeCoveredFetches(flushQueue, answered.query, page.Next.Revision)
	}
	c.completeFetch(flushQueue, answered, page)
	c.sendFetches(flushQueue)
}

// completeCoveredFetches answers the unsent fetches that start within the page of answered, which ends before nextRevision.
func (c *Client) completeCoveredFetches(flushQueue *rpc.FlushQueue, answered watch.PageQuery, nextRevision int64) {
	const maxSearchedFetchCount = 4096
	if !answered.IsBulk {
		return
	}
	for _, unsent := range c.bulkFetches.unsent[:min(len(c.bulkFetches.unsent), maxSearchedFetchCount)] {
		if revision := unsent.query.From.Revision; unsent.waiters != nil && answered.From.Revision < revision && revision < nextRevision && unsent.query.Selector == answered.Selector {
			if page := c.pages.FindSuffix(unsent.query); page != nil {
				c.completeFetch(flushQueue, unsent, page)
			}
		}
	}
}

func (c *Client) completeFetch(flushQueue *rpc.FlushQueue, completed *fetch, page *watch.Page) {
	delete(c.fetchesByQuery, completed.query)
	for _, waiter := range completed.waiters {
		waiter.ReceivePage(flushQueue, page)
	}
	completed.waiters = nil
}

// requeueFetches follows the end of a connection.
func (c *Client) requeueFetches() {
	for _, sent := range c.sentFetches {
		q := c.selectQueue(sent)
		q.unsent = append(q.unsent, sent)
		q.endFetch(sent)
	}
	c.sentFetches = nil
}

// dropFetches requires a closed feed. It also empties the cache.
func (c *Client) dropFetches(flushQueue *rpc.FlushQueue) {
	for _, dropped := range slices.Concat(c.smallFetches.unsent, c.bulkFetches.unsent) {
		c.completeFetch(flushQueue, dropped, nil)
	}
	c.smallFetches.unsent, c.bulkFetches.unsent = nil, nil
	c.pages.ClearPages()
}
