package feed

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// largeRequestBytes is the size above which subscribe requests are sent one at a time, so that they delay no other.
const largeRequestBytes = 16 << 10

const (
	maxLargeRequestBytes = 32 << 20

	errTooManyLargeRequests watch.RefusalError = "etcdserver: too many requests: the proxy's limit of 32 MiB of unanswered watch requests with long ranges is reached"
)

// maxTokenBytes truncates a token, which is invalid at that length, so that no request exceeds the upstream's message limit.
const maxTokenBytes = 64 << 10

var invalidTokenRefusal = rpctypes.ErrGRPCInvalidAuthToken.Error()

// session implements watch.Session.
type session struct {
	client *Client
	// info is nil for the subscriber of a feed, whose token is fixed.
	info  rpc.CallInfo
	token string
	// wasAuthorized and tokenProof are guarded by Client.mutex.
	wasAuthorized bool
	tokenProof    wire.TokenProof
}

// OpenSession implements watch.Backend.
func (c *Client) OpenSession(info rpc.CallInfo) watch.Session { return &session{client: c, info: info} }

// OpenTokenSession implements watch.Backend.
func (c *Client) OpenTokenSession(_ rpc.CallInfo, token string, proof wire.TokenProof) watch.Session {
	return &session{client: c, token: token, tokenProof: proof}
}

func (s *session) getToken() string {
	token := s.token
	if s.info != nil {
		token = s.client.upstream.GetToken(s.info)
	}
	return token[:min(len(token), maxTokenBytes)]
}

// subscriptionState is the part of a Client that authorizes watches.
type subscriptionState struct {
	// ranges has an element for each range with an active grant.
	ranges map[watch.Selector]*watchedRange
	// The subscriptions and sentSubscribes belong to the current connection.
	subscriptionsByKey map[subscriptionKey]*subscription
	subscriptionsByID  map[int64]*subscription
	// sentSubscribes is in the order of the requests, which is that of the replies.
	sentSubscribes []sentSubscribe
	// unsentRequests wait for a connection, or for the reply that clears isLargeRequestSent.
	unsentRequests     []*grantRequest
	isLargeRequestSent bool
	largeRequestBytes  int
	// pendingCount counts the unanswered calls of RequestGrant.
	pendingCount int
	lastID       int64
}

// watchedRange is a range that the feed covers.
type watchedRange struct {
	selector watch.Selector
	// id orders the ranges by creation.
	id int64
	// From firstRevision on, the log has each event of the range or a gap in its place.
	firstRevision int64
	// unchangedRevision is 0, or a revision from which the range has no event below firstRevision.
	unchangedRevision int64
	grants            []*grant
	// isBehindLog is set from a bulk fetch of evicted revisions until a page reaches the end of the log.
	isBehindLog bool
}

// grant implements watch.Grant. It is active from its approval until it is revoked or released.
type grant struct {
	session      *session
	watchedRange *watchedRange
	// subscription belongs to a former connection until the current one has resumed the grant.
	subscription *subscription
	rangeIndex   int32
	isInactive   atomic.Bool
}

type subscriptionKey struct {
	selector watch.Selector
	token    string
}

// subscription is shared by the grants with one range and token.
type subscription struct {
	subscriptionKey
	id int64
	// referenceCount counts the active grants and the unanswered requests.
	referenceCount int
	// isRemoved means that the upstream no longer has the subscription, or was told to remove it.
	isRemoved bool
	// tokenProof only resumes active grants. A new request must present the proof of its own session.
	tokenProof wire.TokenProof
}

// grantRequest is an unanswered call of RequestGrant.
type grantRequest struct {
	session      *session
	selector     watch.Selector
	needsBarrier bool
	done         func(*rpc.FlushQueue, watch.Approval)
	// tokenReplacementCount belongs to Upstream.RenewToken.
	tokenReplacementCount int
}

func (r *grantRequest) isLarge() bool {
	return len(r.selector.Key)+len(r.selector.End) > largeRequestBytes
}

// sentSubscribe either belongs to request, or resumes subscription on a new connection. The zero value is a wire.FeedResume.
type sentSubscribe struct {
	subscription *subscription
	request      *grantRequest
	// minRevision is Client.knownRevision at the time of a request with a barrier, which cannot return less.
	minRevision int64
}

func (c *Client) isIdle() bool { return len(c.ranges)+c.pendingCount == 0 }

// RequestGrant always asks the upstream, because only a replica knows whether the token is still valid.
func (s *session) RequestGrant(flushQueue *rpc.FlushQueue, selector watch.Selector, needsBarrier bool, done func(*rpc.FlushQueue, watch.Approval)) {
	selector.ExcludesPut, selector.ExcludesDelete = false, false
	c := s.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request := &grantRequest{session: s, selector: selector, needsBarrier: needsBarrier, done: done}
	if request.isLarge() && !c.admitLargeRequest(request) {
		done(flushQueue, watch.Approval{Err: errTooManyLargeRequests})
		return
	}
	c.pendingCount++
	c.sendGrantRequest(flushQueue, request)
	if !c.isRetryScheduled {
		c.openFeed(flushQueue)
	}
}

// admitLargeRequest counts request until its answer, which can be long after its stream has ended.
func (c *Client) admitLargeRequest(request *grantRequest) bool {
	size, done := len(request.selector.Key)+len(request.selector.End), request.done
	if c.largeRequestBytes+size > maxLargeRequestBytes {
		return false
	}
	c.largeRequestBytes += size
	request.done = func(flushQueue *rpc.FlushQueue, approval watch.Approval) {
		c.largeRequestBytes -= size
		done(flushQueue, approval)
	}
	return true
}

func (c *Client) sendGrantRequest(flushQueue *rpc.FlushQueue, request *grantRequest) {
	if !c.canSendRequests() || (request.isLarge() && c.isLargeRequestSent) {
		c.unsentRequests = append(c.unsentRequests, request)
		return
	}
	c.isLargeRequestSent = c.isLargeRequestSent || request.isLarge()
	c.sendSubscribe(flushQueue, c.acquireSubscription(subscriptionKey{request.selector, request.session.getToken()}), request.session.tokenProof, request)
}

func (c *Client) sendUnsentRequests(flushQueue *rpc.FlushQueue) {
	requests := c.unsentRequests
	c.unsentRequests, c.isLargeRequestSent = nil, false
	for _, request := range requests {
		c.sendGrantRequest(flushQueue, request)
	}
}

// sendSubscribe takes over one reference to sent.
func (c *Client) sendSubscribe(flushQueue *rpc.FlushQueue, sent *subscription, proof wire.TokenProof, request *grantRequest) {
	message := wire.FeedRequest{
		Kind: wire.FeedSubscribe, SubscriptionID: sent.id, Token: sent.token, TokenProof: proof,
		Key: sent.selector.Key, End: sent.selector.End, HasPrevious: sent.selector.HasPrevious,
		// The first reply of a connection reveals a cluster that was replaced.
		NeedsBarrier: !c.connection.hasSubscribed || (request != nil && request.needsBarrier),
		// The resumed subscriptions of one token share its verification.
		IsKnownCaller: request == nil || request.session.wasAuthorized,
	}
	record := sentSubscribe{subscription: sent, request: request}
	if message.NeedsBarrier {
		record.minRevision = c.knownRevision
	}
	c.sentSubscribes, c.connection.hasSubscribed = append(c.sentSubscribes, record), true
	c.sendRequest(flushQueue, &message)
}

func (c *Client) acquireSubscription(key subscriptionKey) *subscription {
	found := c.subscriptionsByKey[key]
	if found == nil {
		c.lastID++
		found = &subscription{subscriptionKey: key, id: c.lastID}
		c.subscriptionsByKey[key], c.subscriptionsByID[found.id] = found, found
	}
	found.referenceCount++
	return found
}

func (c *Client) releaseSubscription(flushQueue *rpc.FlushQueue, released *subscription) {
	if released.referenceCount--; released.referenceCount == 0 {
		c.removeSubscription(flushQueue, released)
	}
}

func (c *Client) removeSubscription(flushQueue *rpc.FlushQueue, removed *subscription) {
	if !removed.isRemoved {
		removed.isRemoved = true
		delete(c.subscriptionsByKey, removed.subscriptionKey)
		delete(c.subscriptionsByID, removed.id)
		c.sendRequest(flushQueue, &wire.FeedRequest{Kind: wire.FeedUnsubscribe, SubscriptionID: removed.id})
	}
}

// listGrants returns the active grants of owner.
func (c *Client) listGrants(owner *subscription) []*grant {
	watched := c.ranges[owner.selector]
	if watched == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(watched.grants), func(g *grant) bool { return g.subscription != owner })
}

// listActiveGrants returns them in a repeatable order.
func (c *Client) listActiveGrants() (grants []*grant) {
	for _, watched := range slices.SortedFunc(maps.Values(c.ranges), func(left, right *watchedRange) int { return cmp.Compare(left.id, right.id) }) {
		grants = append(grants, watched.grants...)
	}
	return grants
}

// hasRefusedOldToken reports whether update ends a grant whose caller has received another token since, or is about to.
func (c *Client) hasRefusedOldToken(update *wire.FeedResponse) bool {
	for index, sent := range c.sentSubscribes[:min(len(update.Replies), len(c.sentSubscribes))] {
		if sent.request == nil && update.Replies[index].Refusal == invalidTokenRefusal && c.hasOldToken(sent.subscription) {
			return true
		}
	}
	return slices.ContainsFunc(update.RevokedIDs, func(id int64) bool { return c.hasOldToken(c.subscriptionsByID[id]) })
}

// hasOldToken accepts nil. It reads the token last, because a renewal can complete concurrently.
func (c *Client) hasOldToken(refused *subscription) bool {
	return refused != nil && slices.ContainsFunc(c.listGrants(refused), func(g *grant) bool {
		return (g.session.info != nil && c.upstream.RenewOverdueToken(g.session.info)) || g.session.getToken() != refused.token
	})
}

func (c *Client) revokeSubscription(flushQueue *rpc.FlushQueue, revoked *subscription) {
	for _, g := range c.listGrants(revoked) {
		c.revokeGrant(flushQueue, g)
	}
	c.removeSubscription(flushQueue, revoked)
	c.permissionVersion.Add(1)
	c.Hub.NotifyChange(flushQueue)
}

// receiveReply handles the reply to the oldest subscribe request. The feed covers an accepted range from firstRevision on.
func (c *Client) receiveReply(flushQueue *rpc.FlushQueue, reply wire.FeedReply, firstRevision int64) {
	sent := c.sentSubscribes[0]
	c.sentSubscribes[0] = sentSubscribe{}
	if c.sentSubscribes = c.sentSubscribes[1:]; sent.subscription == nil {
		c.connection.hasResumed, c.retryDelay = true, 0
		c.sendFetches(flushQueue)
		return
	}
	c.knownRevision = max(c.knownRevision, reply.Revision)
	sent.subscription.tokenProof = cmp.Or(reply.TokenProof, sent.subscription.tokenProof)
	request := sent.request
	if request != nil {
		request.session.tokenProof = cmp.Or(reply.TokenProof, request.session.tokenProof)
	}
	if request != nil && request.isLarge() {
		c.sendUnsentRequests(flushQueue)
	}
	switch {
	case request == nil:
		if reply.Refusal != "" {
			c.revokeSubscription(flushQueue, sent.subscription)
		}
	case reply.Refusal != "" && c.renewToken(flushQueue, request, sent.subscription.token, reply.Refusal):
	case reply.Refusal != "":
		c.pendingCount--
		request.done(flushQueue, watch.Approval{Err: watch.RefusalError(reply.Refusal), TokenProof: reply.TokenProof, Revision: reply.Revision})
	case sent.subscription.isRemoved:
		// The revocation may be older or newer than this approval.
		c.sendGrantRequest(flushQueue, request)
	default:
		c.pendingCount--
		g := c.addGrant(request.session, sent.subscription, firstRevision, reply.UnchangedRevision)
		request.done(flushQueue, watch.Approval{Grant: g, Revision: reply.Revision, CompactRevision: reply.CompactRevision, FirstScanRevision: g.watchedRange.firstRevision})
	}
	c.releaseSubscription(flushQueue, sent.subscription)
}

// renewToken reports whether request will be sent again with another token.
func (c *Client) renewToken(flushQueue *rpc.FlushQueue, request *grantRequest, token, refusal string) bool {
	info := request.session.info
	return info != nil && c.upstream.RenewToken(flushQueue, info, token, refusal, &request.tokenReplacementCount, func(flushQueue *rpc.FlushQueue) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.sendGrantRequest(flushQueue, request)
	})
}

func (c *Client) addGrant(caller *session, accepted *subscription, firstRevision, unchangedRevision int64) *grant {
	watched := c.ranges[accepted.selector]
	if watched == nil {
		c.lastID++
		watched = &watchedRange{selector: accepted.selector, id: c.lastID, firstRevision: firstRevision}
		watched.unchangedRevision = unchangedRevision
		c.ranges[accepted.selector] = watched
	}
	caller.wasAuthorized = true
	accepted.referenceCount++
	g := &grant{session: caller, watchedRange: watched, subscription: accepted, rangeIndex: int32(len(watched.grants))}
	watched.grants = append(watched.grants, g)
	return g
}

// revokeGrant makes g inactive.
func (c *Client) revokeGrant(flushQueue *rpc.FlushQueue, g *grant) {
	if g.isInactive.Swap(true) {
		return
	}
	watched := g.watchedRange
	lastIndex := len(watched.grants) - 1
	moved := watched.grants[lastIndex]
	watched.grants[g.rangeIndex], moved.rangeIndex = moved, g.rangeIndex
	watched.grants[lastIndex] = nil
	if watched.grants = watched.grants[:lastIndex]; lastIndex == 0 {
		delete(c.ranges, watched.selector)
	}
	if g.subscription != nil {
		c.releaseSubscription(flushQueue, g.subscription)
	}
}

func (g *grant) CheckAccess(*watch.Selector) error {
	if g.isInactive.Load() {
		return watch.ErrPermissionsChanged
	}
	return nil
}

func (g *grant) GetTokenProof() wire.TokenProof {
	c := g.session.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return g.session.tokenProof
}

func (g *grant) ReleaseGrant(flushQueue *rpc.FlushQueue) {
	c := g.session.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.revokeGrant(flushQueue, g)
	c.closeIdleFeed(flushQueue)
}
