package feed

import (
	"slices"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// fetchState is the part of a Client that reads pages from the upstream.
type fetchState struct {
	pages watch.PageCache
	// fetchesByQuery lets watchers at the same position share a fetch.
	fetchesByQuery             map[watch.PageQuery]*fetch
	unsentFetches, sentFetches []*fetch
}

type fetch struct {
	query   watch.PageQuery
	id      int64
	waiters []watch.PageWaiter
}

// findRange returns a watched range that has the events of selector, or nil.
func (c *Client) findRange(selector watch.Selector) *watchedRange {
	if found := c.ranges[watch.Selector{Key: selector.Key, End: selector.End, HasPrevious: selector.HasPrevious}]; found != nil {
		return found
	}
	return c.ranges[watch.Selector{Key: selector.Key, End: selector.End, HasPrevious: true}]
}

func (c *Client) fetchPage(batch *rpc.Batch, query watch.PageQuery, waiter watch.PageWaiter) (page *watch.Page, isLoading bool) {
	if page = c.pages.GetPage(query); page != nil {
		return page, false
	}
	if pending := c.fetchesByQuery[query]; pending != nil {
		pending.waiters = append(pending.waiters, waiter)
		return nil, true
	}
	c.lastID++
	created := &fetch{query: query, id: c.lastID, waiters: []watch.PageWaiter{waiter}}
	c.fetchesByQuery[query], c.unsentFetches = created, append(c.unsentFetches, created)
	c.sendFetches(batch)
	return nil, true
}

func (c *Client) sendFetches(batch *rpc.Batch) {
	for c.connection != nil && c.connection.resumeCount == 0 && len(c.unsentFetches) > 0 && len(c.sentFetches) < wire.MaxFeedFetchCount {
		next := c.unsentFetches[0]
		c.unsentFetches[0] = nil
		c.unsentFetches = c.unsentFetches[1:]
		query, watched := &next.query, c.findRange(next.query.Selector)
		if watched == nil {
			c.completeFetch(batch, next, nil)
			continue
		}
		c.sentFetches = append(c.sentFetches, next)
		c.sendRequest(batch, &wire.FeedRequest{
			Kind: wire.FeedFetch, FetchID: next.id, SubscriptionID: watched.grants[0].subscription.id, From: query.From,
			ExcludesPut: query.ExcludesPut, ExcludesDelete: query.ExcludesDelete, HasPrevious: query.HasPrevious, IsMeasurement: query.IsMeasurement,
		})
	}
}

func (c *Client) receivePage(batch *rpc.Batch, response *wire.FeedResponse) {
	received := &response.Page
	index := slices.IndexFunc(c.sentFetches, func(sent *fetch) bool { return sent.id == received.FetchID })
	if index < 0 {
		return
	}
	answered := c.sentFetches[index]
	c.sentFetches = slices.Delete(c.sentFetches, index, index+1)
	var page *watch.Page
	if received.CompactRevision != 0 {
		page = &watch.Page{CompactRevision: received.CompactRevision}
	} else if received.Next.Revision != 0 {
		page = &watch.Page{Events: response.Events, ByteCount: len(response.Events) + received.MeasuredBytes, EventCount: received.EventCount, Next: received.Next}
		c.pages.AddPage(answered.query, page)
	}
	c.completeFetch(batch, answered, page)
	c.sendFetches(batch)
}

func (c *Client) completeFetch(batch *rpc.Batch, completed *fetch, page *watch.Page) {
	delete(c.fetchesByQuery, completed.query)
	for _, waiter := range completed.waiters {
		waiter.ReceivePage(batch, page)
	}
}

// requeueFetches follows the end of a connection.
func (c *Client) requeueFetches() {
	c.sentFetches, c.unsentFetches = nil, append(c.sentFetches, c.unsentFetches...)
}

// dropFetches requires a closed feed. It also empties the cache.
func (c *Client) dropFetches(batch *rpc.Batch) {
	for _, dropped := range c.unsentFetches {
		c.completeFetch(batch, dropped, nil)
	}
	c.unsentFetches, c.pages = nil, watch.PageCache{MaxBytes: c.pages.MaxBytes}
}
