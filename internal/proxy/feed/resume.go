package feed

import (
	"cmp"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// RunFlush continues resubscribeGrants.
func (n *connection) RunFlush(flushQueue *rpc.FlushQueue) {
	c := n.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connection == n {
		c.resubscribeGrants(flushQueue)
	}
}

// resubscribeGrants has a new connection authorize every grant again, with its caller's current token.
// It works in quanta, because every poller needs the mutex.
func (c *Client) resubscribeGrants(flushQueue *rpc.FlushQueue) {
	n := c.connection
	grantCount := min(len(n.unsentGrants), c.options.Watch.Limits.QuantumCost)
	for _, g := range n.unsentGrants[:grantCount] {
		if g.isInactive.Load() {
			continue
		}
		proof := cmp.Or(g.subscription.tokenProof, g.session.tokenProof)
		g.subscription = c.acquireSubscription(subscriptionKey{g.watchedRange.selector, g.session.getToken()})
		if g.subscription.referenceCount == 1 {
			g.subscription.referenceCount++
			g.subscription.tokenProof = proof
			c.sendSubscribe(flushQueue, g.subscription, proof, nil)
		}
	}
	if n.unsentGrants = n.unsentGrants[grantCount:]; len(n.unsentGrants) > 0 {
		c.options.Watch.Scheduler.GetExecutor(&rpc.FlushQueue{}).PostTask(nil, n)
		return
	}
	n.unsentGrants = nil
	c.sendResume(flushQueue)
}

// sendResume asks once for the revisions that the log lacks, as soon as all grants are sent, or answered if there is a previous feed.
// That feed ends before any request for a new range, because it lacks the events of that range.
func (c *Client) sendResume(flushQueue *rpc.FlushQueue) {
	n := c.connection
	if n.hasSentResume || len(n.unsentGrants) > 0 || (c.previous != nil && len(c.sentSubscribes) > 0) {
		return
	}
	c.closePrevious(flushQueue)
	resume := wire.FeedRequest{Kind: wire.FeedResume}
	if len(c.ranges) > 0 {
		resume.From.Revision = c.log.revision + 1
	}
	n.hasSentResume = true
	c.sendUnsentRequests(flushQueue)
	c.sentSubscribes = append(c.sentSubscribes, sentSubscribe{})
	c.sendRequest(flushQueue, &resume)
	// An upstream proxy may be behind this one, and would not advance without an event.
	c.nextRefreshes = append(c.nextRefreshes, func(*rpc.FlushQueue) {})
	c.sendRefresh(flushQueue)
}

func (c *Client) canSendRequests() bool { return c.connection != nil && c.connection.hasSentResume }

// receivePreviousResponse uses only events and gaps. It ends the previous feed at a revocation, which the new one also reports.
func (c *Client) receivePreviousResponse(flushQueue *rpc.FlushQueue, response *wire.FeedResponse) {
	switch {
	case len(response.RevokedIDs) > 0 || c.isForeignClusterID(response.Header.ClusterID):
		c.closePrevious(flushQueue)
	case response.Page.FetchID == 0:
		c.knownRevision = max(c.knownRevision, response.Header.Revision)
		c.appendUpdate(flushQueue, response)
	}
}

func (c *Client) closePrevious(flushQueue *rpc.FlushQueue) {
	if c.previous != nil {
		c.previous.transport.Cancel(flushQueue)
		c.previous = nil
	}
}

// forgetSubscriptions follows the end of a connection.
func (c *Client) forgetSubscriptions() {
	for _, sent := range c.sentSubscribes {
		if sent.request != nil {
			c.unsentRequests = append(c.unsentRequests, sent.request)
		}
	}
	for _, forgotten := range c.subscriptionsByID {
		forgotten.isRemoved = true
	}
	c.sentSubscribes = nil
	clear(c.subscriptionsByKey)
	clear(c.subscriptionsByID)
}
