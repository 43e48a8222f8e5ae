package watch

import (
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

var errTooManyFetches = status.Errorf(codes.ResourceExhausted, "quorate: the limit of %d unanswered fetches per feed is exceeded", wire.MaxFeedFetchCount)

// feed is the server's side of a proxy's upstream stream. Package wire describes the protocol.
type feed struct {
	stream *stream
	feedOutput
	feedIndex
	subscriptions map[int64]feedSubscription
	// ranges has one watcher for each distinct range of the subscriptions.
	ranges  map[*group]feedRange
	callers map[string]feedCaller
	// firstScanRevision is the highest Approval.FirstScanRevision of the subscriptions.
	firstScanRevision int64
	// replayRevision, if not 0, is the feed's next revision, below the shard's position. Rounds skip the feed, and its requests wait.
	replayRevision int64
	// omitsContenderState is set for a proxy without wire.FeedContenderStateKey.
	omitsContenderState bool
}

type feedSubscription struct {
	watcher *watcher
	grant   Grant
	token   string
}

type feedRange struct {
	watcher           *watcher
	subscriptionCount int
}

// feedCaller is a token that has subscriptions. Its session outlives the token's expiry.
type feedCaller struct {
	// token is shared by the subscriptions.
	token             string
	session           Session
	subscriptionCount int
}

// AcceptFeed is the rpc.StreamHandler of wire.FeedMethod.
func (h *Hub) AcceptFeed(flushQueue *rpc.FlushQueue, transport rpc.ServerStream) rpc.Receiver {
	s := &stream{transport: transport}
	s.feed = &feed{stream: s, subscriptions: map[int64]feedSubscription{}, ranges: map[*group]feedRange{}, callers: map[string]feedCaller{}}
	s.feed.omitsContenderState = transport.GetMetadata(wire.FeedContenderStateKey) != "true"
	return h.addStream(flushQueue, s)
}

// handleMessage is stream.HandleMessage for a feed.
func (f *feed) handleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	var decoded wire.FeedRequest
	err := decoded.Decode(message)
	if err == nil && decoded.Kind == wire.FeedFetch {
		fetch := decoded
		fetch.Token, fetch.Key, fetch.End = "", "", ""
		f.stream.postTask(flushQueue, func() { f.startFetch(&fetch) })
		return
	}
	r := &request{id: decoded.SubscriptionID}
	switch decoded.Kind {
	case wire.FeedSubscribe:
		r.kind, r.needsBarrier, r.isKnownCaller = createRequest, decoded.NeedsBarrier, decoded.IsKnownCaller
		r.token, r.tokenProof = decoded.Token, decoded.TokenProof
		r.selector = Selector{Key: decoded.Key, End: decoded.End, HasPrevious: decoded.HasPrevious}
		r.approval.Err = r.selector.normalizeRange()
	case wire.FeedUnsubscribe:
		r.kind = cancelRequest
	case wire.FeedRefresh:
		r.kind = progressRequest
	case wire.FeedResume:
		r.kind, r.startRevision = resumeRequest, decoded.From.Revision
	}
	f.stream.postRequest(flushQueue, r, len(message), err)
}

func (f *feed) startFetch(fetch *wire.FeedRequest) {
	switch s := f.stream; {
	case s.backlog != nil && s.backlog.readCount >= wire.MaxFeedFetchCount:
		s.finishStream(errTooManyFetches)
	default:
		s.addQueuedBytes(requestOverheadBytes)
		(&pageRead{stream: s, fetch: fetch}).startRead()
		s.shard.limitQueuedRequests()
	}
}

// getFetchBytes returns the part of queuedBytes that withholds no credit. Fetches
// have a limit of their own, and those that wait for a large deletion would block all later requests.
func (s *stream) getFetchBytes() int {
	if s.feed == nil || s.backlog == nil {
		return 0
	}
	return s.backlog.readCount * requestOverheadBytes
}

func (f *feed) findSession(r *request) Session {
	if caller, isKnown := f.callers[r.token]; isKnown && r.isKnownCaller {
		return caller.session
	}
	return f.stream.shard.hub.backend.OpenTokenSession(f.stream.transport, r.token, r.tokenProof)
}

func (f *feed) answerRequest(r *request) {
	switch r.kind {
	case createRequest:
		f.answerSubscribe(r)
	case cancelRequest:
		f.removeSubscription(r.id)
	case progressRequest:
		f.update.IsRefreshed = true
		f.markDirty()
	case resumeRequest:
		f.update.Replies = append(f.update.Replies, wire.FeedReply{})
		f.startReplay(r.startRevision)
	}
}

func (f *feed) answerSubscribe(r *request) {
	s := f.stream
	err := r.checkAccess()
	_, isRepeated := f.subscriptions[r.id]
	if err == nil && !isRepeated {
		err = s.shard.hub.limiter.acquireWatches(s, getWatchWeight(&r.selector, r.token))
	}
	proof := r.approval.TokenProof
	if r.approval.Grant != nil && (err == nil || errors.Is(err, errPermissionDenied)) {
		proof = r.approval.Grant.GetTokenProof()
	}
	if err == nil && !isRepeated {
		f.addSubscription(r)
	} else {
		r.releaseGrant(s.shard.flushQueue)
	}
	refusal, isRefusal := errors.AsType[RefusalError](err)
	if err != nil && !isRefusal {
		s.finishStream(err)
		return
	}
	if err == nil && r.selector.End == "" {
		f.keyReplies = append(f.keyReplies, keyReply{index: len(f.update.Replies), key: r.selector.Key})
	}
	f.update.Replies = append(f.update.Replies, wire.FeedReply{Revision: r.approval.Revision, CompactRevision: r.approval.CompactRevision, Refusal: string(refusal), TokenProof: proof})
	f.markDirty()
}

func (f *feed) addSubscription(r *request) {
	subscribed := f.ranges[f.stream.shard.groups[groupKey{Selector: r.selector, isForFeeds: true}]]
	caller := f.callers[r.token]
	if subscribed.subscriptionCount++; subscribed.watcher == nil {
		subscribed.watcher = f.stream.newWatcher(r)
		f.indexRange(subscribed.watcher)
	}
	if caller.subscriptionCount++; caller.session == nil {
		caller.token, caller.session = r.token, r.session
	}
	f.ranges[subscribed.watcher.group], f.callers[caller.token] = subscribed, caller
	f.firstScanRevision = max(f.firstScanRevision, r.approval.FirstScanRevision)
	f.subscriptions[r.id] = feedSubscription{watcher: subscribed.watcher, grant: r.approval.Grant, token: caller.token}
}

func (f *feed) removeSubscription(id int64) {
	removed, isFound := f.subscriptions[id]
	if !isFound {
		return
	}
	owner := f.stream.shard
	g := removed.watcher.group
	delete(f.subscriptions, id)
	removed.grant.ReleaseGrant(owner.flushQueue)
	owner.hub.limiter.releaseWatches(f.stream, getWatchWeight(&g.Selector, removed.token))
	subscribed, caller := f.ranges[g], f.callers[removed.token]
	subscribed.subscriptionCount--
	if f.ranges[g] = subscribed; subscribed.subscriptionCount == 0 {
		delete(f.ranges, g)
		f.updateSuspension(g, false)
		removed.watcher.leaveGroup()
	}
	caller.subscriptionCount--
	if f.callers[removed.token] = caller; caller.subscriptionCount == 0 {
		delete(f.callers, removed.token)
	}
}

// revokeSubscriptions removes and reports the subscriptions whose Grant was revoked.
// If the feed's own connection is refused, it ends the feed, which the proxy resumes on another one.
func (f *feed) revokeSubscriptions() {
	var revokedIDs []int64
	for id, subscription := range f.subscriptions {
		switch err := subscription.grant.CheckAccess(&subscription.watcher.group.Selector); {
		case errors.Is(err, batchrpc.ErrRevokedProxy):
			f.stream.finishStream(err)
			return
		case err != nil:
			revokedIDs = append(revokedIDs, id)
		}
	}
	slices.Sort(revokedIDs)
	for _, id := range revokedIDs {
		f.removeSubscription(id)
		f.markDirty()
	}
	f.update.RevokedIDs = append(f.update.RevokedIDs, revokedIDs...)
}
