// Package feed is a proxy's watch.Backend. All watches of the proxy share one upstream stream, the feed, which
// carries each event once. A replica authorizes every watch, and reports a revocation ahead of later events.
//
// The updates of the feed form a short log, which the shards of the Hub scan. A watcher that needs more
// fetches pages of its range. After a failover the Client subscribes again. The upstream replays
// the missed revisions, or reports them as a gap if fetches are cheaper.
package feed

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// DefaultHistoryBytes is the default of Options.HistoryBytes.
const DefaultHistoryBytes = 4 << 20

// The delay before another attempt to open the feed doubles within these bounds.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

// Upstream is the rest of the proxy. Its methods are safe for concurrent use, never block, and never call the Client.
type Upstream interface {
	// OpenStream returns nil if no upstream is available. It does not call receiver.
	OpenStream(flushQueue *rpc.FlushQueue, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream
	// GetToken returns the current token of a caller.
	GetToken(info rpc.CallInfo) string
	// RenewToken reports whether it replaces a caller's token that the upstream has answered with refusal. If so, it
	// increments replacementCount, which it limits, and retry runs in a later flush.
	RenewToken(flushQueue *rpc.FlushQueue, info rpc.CallInfo, token, refusal string, replacementCount *int, retry rpc.FlusherFunc) bool
	// RenewOverdueToken reports whether a caller's token has missed its periodic renewal. If so, it starts one attempt, after which the result is false.
	RenewOverdueToken(info rpc.CallInfo) bool
	// GetHeader and CheckAvailability are those of watch.Backend.
	GetHeader() wire.Header
	CheckAvailability(info rpc.CallInfo) error
}

// Options configures a Client. A zero field selects its default.
type Options struct {
	// HistoryBytes bounds the log of recent events, and separately the cache of fetched pages.
	HistoryBytes        int
	DisablesCompression bool
	Watch               watch.Options
}

// Client owns a proxy's feed, which is open only while there are watches. It has no goroutine and no periodic timer.
type Client struct {
	// Hub serves the proxy's Watch streams, and the feeds of proxies below it.
	Hub *watch.Hub

	upstream          Upstream
	options           Options
	method            *rpc.Method
	permissionVersion atomic.Uint64

	// mutex guards the remaining fields. The Hub's callbacks only post tasks, so they are called under it.
	mutex sync.Mutex
	// connection is nil while the feed is closed.
	connection *connection
	// previous, if not nil, is the feed before a Reconnect. It extends the log until connection has all subscriptions.
	previous   *connection
	retryDelay time.Duration
	// isRetryScheduled is set while the timer of the next attempt runs.
	isRetryScheduled bool
	buffer           []byte

	subscriptionState
	fetchState
	log eventLog
	// knownRevision is the highest revision that the cluster clusterID has reported.
	knownRevision int64
	clusterID     uint64
	// generation counts the replacements of the cluster.
	generation int
	// sentRefreshes wait for the FeedRefresh in flight, and nextRefreshes for the one after it.
	sentRefreshes, nextRefreshes []func(*rpc.FlushQueue)
}

// New returns a Client without watches.
func New(upstream Upstream, options Options) *Client {
	options.HistoryBytes = cmp.Or(options.HistoryBytes, DefaultHistoryBytes)
	options.Watch.SetDefaults()
	options.Watch.ForwardsSubscriptions = true
	// One downstream proxy must not use all subscriptions that the upstream allows this one.
	options.Watch.Limits.WatchesPerProxy /= 2
	metadataPairs := []string{wire.FeedDeltaKey, wire.FeedDeltaVersion, wire.FeedContenderStateKey, "true"}
	if !options.DisablesCompression {
		metadataPairs = append(metadataPairs, wire.FeedCompressionKey, wire.FeedCompressionZstd)
	}
	c := &Client{upstream: upstream, options: options, method: rpc.NewMethod(wire.FeedMethod, metadataPairs...)}
	c.subscriptionsByKey, c.subscriptionsByID = map[subscriptionKey]*subscription{}, map[int64]*subscription{}
	c.ranges, c.fetchesByQuery = map[watch.Selector]*watchedRange{}, map[watch.PageQuery]*fetch{}
	c.pages = watch.NewPageCache(min(options.HistoryBytes, options.Watch.Limits.HeldBytes), &c.options.Watch)
	c.Hub = watch.NewHub(c, options.Watch)
	return c
}

// CheckAvailability implements watch.Backend.
func (c *Client) CheckAvailability(info rpc.CallInfo) error {
	return c.upstream.CheckAvailability(info)
}

// GetHeader implements watch.Backend.
func (c *Client) GetHeader() wire.Header { return c.upstream.GetHeader() }

// GetPermissionVersion implements watch.Backend.
func (c *Client) GetPermissionVersion() uint64 { return c.permissionVersion.Load() }

// RefreshRevision implements watch.Backend.
func (c *Client) RefreshRevision(flushQueue *rpc.FlushQueue, done func(*rpc.FlushQueue)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isIdle() {
		done(flushQueue)
		return
	}
	c.nextRefreshes = append(c.nextRefreshes, done)
	c.sendRefresh(flushQueue)
}

func (c *Client) sendRefresh(flushQueue *rpc.FlushQueue) {
	if c.canSendRequests() && len(c.sentRefreshes) == 0 && len(c.nextRefreshes) > 0 {
		c.sentRefreshes, c.nextRefreshes = c.nextRefreshes, nil
		c.sendRequest(flushQueue, &wire.FeedRequest{Kind: wire.FeedRefresh})
	}
}

func completeRefreshes(flushQueue *rpc.FlushQueue, refreshes *[]func(*rpc.FlushQueue)) {
	for _, done := range *refreshes {
		done(flushQueue)
	}
	*refreshes = nil
}

// EstimateReconnectDuration returns the time that an upstream needs to authorize all subscriptions.
func (c *Client) EstimateReconnectDuration() time.Duration {
	const durationPerSubscription = 8 * time.Microsecond
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(len(c.subscriptionsByID)) * durationPerSubscription
}

// Reconnect resumes all watches on a new stream of the Upstream.
// The former stream of a large feed delivers events meanwhile. A small feed saves the round trip that this adds.
func (c *Client) Reconnect(flushQueue *rpc.FlushQueue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connection != nil && c.connection.hasResumed && len(c.subscriptionsByID) > c.options.Watch.Limits.QuantumCost {
		c.previous = c.detachConnection()
	} else {
		c.closeFeed(flushQueue)
	}
	c.openFeed(flushQueue)
}

// connection is one attempt of the feed, and its rpc.Receiver.
type connection struct {
	client    *Client
	transport rpc.ClientStream
	// unsentGrants were active when the connection was opened, and are not subscribed yet.
	unsentGrants []*grant
	// Until hasResumed is set, the log does not advance and nothing is fetched: no event precedes its authorization.
	hasResumed                   bool
	hasSubscribed, hasSentResume bool
}

// openFeed does nothing if the feed is open or not needed.
func (c *Client) openFeed(flushQueue *rpc.FlushQueue) {
	if c.connection != nil || c.isIdle() {
		return
	}
	opened := &connection{client: c}
	if opened.transport = c.upstream.OpenStream(flushQueue, c.method, opened); opened.transport == nil {
		c.closePrevious(flushQueue)
		c.scheduleRetry()
		return
	}
	c.connection, opened.unsentGrants = opened, c.listActiveGrants()
	c.resubscribeGrants(flushQueue)
}

func (c *Client) closeFeed(flushQueue *rpc.FlushQueue) {
	if c.closePrevious(flushQueue); c.connection != nil {
		c.detachConnection().transport.Cancel(flushQueue)
	}
}

// detachConnection queues the unanswered requests for the next connection.
func (c *Client) detachConnection() (detached *connection) {
	detached, c.connection = c.connection, nil
	c.sentRefreshes, c.nextRefreshes = nil, append(c.sentRefreshes, c.nextRefreshes...)
	c.forgetSubscriptions()
	c.requeueFetches()
	return detached
}

// closeIdleFeed closes the feed if no watch needs it.
func (c *Client) closeIdleFeed(flushQueue *rpc.FlushQueue) {
	if c.isIdle() {
		c.closeFeed(flushQueue)
		completeRefreshes(flushQueue, &c.nextRefreshes)
		c.dropFetches(flushQueue)
		c.log.evictBlocks(0)
	}
}

func (c *Client) scheduleRetry() {
	if !c.isRetryScheduled {
		c.isRetryScheduled, c.retryDelay = true, min(max(2*c.retryDelay, minRetryDelay), maxRetryDelay)
		c.options.Watch.Scheduler.GetExecutor(&rpc.FlushQueue{}).PostTaskAfter(c.retryDelay, (*retryTimer)(c))
	}
}

// retryTimer is a Client as the task of a timer.
type retryTimer Client

func (t *retryTimer) RunFlush(flushQueue *rpc.FlushQueue) {
	c := (*Client)(t)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRetryScheduled = false
	c.openFeed(flushQueue)
}

func (c *Client) sendRequest(flushQueue *rpc.FlushQueue, request *wire.FeedRequest) {
	message := request.Append(c.buffer[:0])
	if c.connection.transport.Send(flushQueue, message); len(message) <= largeRequestBytes {
		c.buffer = message
	}
}

func (*connection) HandleHalfClose(*rpc.FlushQueue) {}
func (*connection) HandleWritable(*rpc.FlushQueue)  {}

func (n *connection) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	c := n.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.previous == n {
		c.closePrevious(flushQueue)
	}
	if c.connection != n {
		return
	}
	c.closeFeed(flushQueue)
	if code := status.Code(err); code != codes.Unavailable && code != codes.Canceled {
		c.options.Watch.Logger.Warn("feed ended", "error", err)
	}
	c.scheduleRetry()
	c.closeIdleFeed(flushQueue)
}

func (n *connection) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	var response wire.FeedResponse
	if err := response.Decode(message); err != nil {
		n.HandleClose(flushQueue, err)
		return
	}
	c := n.client
	if !response.HasContenderStates {
		c.Hub.NotifyMissingStates()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.previous == n:
		c.receivePreviousResponse(flushQueue, &response)
	case c.connection != n:
	case response.Page.FetchID != 0:
		c.receivePage(flushQueue, &response)
	default:
		c.receiveUpdate(flushQueue, &response)
	}
}

func (c *Client) receiveUpdate(flushQueue *rpc.FlushQueue, update *wire.FeedResponse) {
	if c.isFromAnotherCluster(update) {
		c.replaceCluster(flushQueue)
		return
	}
	if c.hasRefusedOldToken(update) {
		c.closeFeed(flushQueue)
		c.scheduleRetry()
		return
	}
	revision := update.Header.Revision
	c.clusterID, c.knownRevision = cmp.Or(update.Header.ClusterID, c.clusterID), max(c.knownRevision, revision)
	for _, id := range update.RevokedIDs {
		if revoked := c.subscriptionsByID[id]; revoked != nil {
			c.revokeSubscription(flushQueue, revoked)
		}
	}
	for _, reply := range update.Replies[:min(len(update.Replies), len(c.sentSubscribes))] {
		if revision < c.log.revision {
			// The upstream is behind the log, and knows nothing about the revisions between them.
			reply.UnchangedRevision = 0
		}
		c.receiveReply(flushQueue, reply, max(revision, c.log.revision)+1)
	}
	if c.sendResume(flushQueue); c.connection.hasResumed {
		c.appendUpdate(flushQueue, update)
	}
	if update.IsRefreshed {
		completeRefreshes(flushQueue, &c.sentRefreshes)
		c.sendRefresh(flushQueue)
	}
	c.closeIdleFeed(flushQueue)
}

func (c *Client) appendUpdate(flushQueue *rpc.FlushQueue, update *wire.FeedResponse) {
	c.log.appendBlock(update.Header.Revision, update)
	c.log.evictBlocks(c.options.HistoryBytes)
	if wire.MayHaveContenderState(update.Events) {
		c.Hub.NotifyGrant(flushQueue)
	} else {
		c.Hub.NotifyChange(flushQueue)
	}
}

// isFromAnotherCluster also compares revisions, because a cluster that is started again with the same flags has the same ID.
func (c *Client) isFromAnotherCluster(update *wire.FeedResponse) bool {
	for index, reply := range update.Replies {
		if index < len(c.sentSubscribes) && reply.Revision != 0 && reply.Revision < c.sentSubscribes[index].minRevision {
			return true
		}
	}
	return c.isForeignClusterID(update.Header.ClusterID)
}

func (c *Client) isForeignClusterID(clusterID uint64) bool {
	return c.clusterID != 0 && clusterID != 0 && clusterID != c.clusterID
}

// replaceCluster forgets everything about the former cluster, which cuts off all watchers.
func (c *Client) replaceCluster(flushQueue *rpc.FlushQueue) {
	c.closeFeed(flushQueue)
	c.dropFetches(flushQueue)
	for _, g := range c.listActiveGrants() {
		c.revokeGrant(flushQueue, g)
	}
	c.log, c.clusterID, c.knownRevision = eventLog{}, 0, 0
	c.generation++
	c.permissionVersion.Add(1)
	c.Hub.NotifyChange(flushQueue)
	c.openFeed(flushQueue)
	c.closeIdleFeed(flushQueue)
}
