package batchrpc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/transport/rpc"
)

// handoverTimeout bounds the wait of new writes for the unanswered ones of a former stream. Its numbered writes are then sent again.
const handoverTimeout = 100 * time.Millisecond

// Exchange is a request that waits for its response.
type Exchange interface {
	// GetRequest is called each time the request is encoded, with the Channel's lock held.
	GetRequest() Request
	// HandleResponse is called exactly once, with no lock held. It must not block or keep response.Body.
	HandleResponse(flushQueue *rpc.FlushQueue, response *Response)
}

// Upstream opens the streams of a Channel. It never calls receiver itself.
type Upstream interface {
	OpenStream(flushQueue *rpc.FlushQueue, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream
	GetVersion() Version
	// GetProbedClusterID returns the cluster in the connection's first probe response.
	GetProbedClusterID() uint64
}

// Channel sends requests to one upstream at a time. If a stream ends, its unanswered writes get FormRetry,
// and its other requests are sent again. The zero value queues requests until Connect. The caller bounds
// the unanswered requests. Its methods are safe for concurrent use.
type Channel struct {
	// OnLateRequests, if not nil, is deferred when Statistics.IsStalled becomes true, and at intervals while requests are late.
	OnLateRequests rpc.Flusher
	// OnTicket, if not nil, precedes the FormSeparate of a write, with the lock held. Only source can redeem ticket.
	OnTicket func(flushQueue *rpc.FlushQueue, ticket []byte, source Upstream)
	// Renewals, if not nil, sends the renewals that cannot share this channel's messages. It is called with the lock held.
	Renewals *Channel
	// Executors, if not nil, has that of each poller. A response is then handled on the poller that sent its request.
	Executors []rpc.Executor
	// pacedInterval is that of the current stream while it holds new requests, and otherwise 0.
	pacedInterval atomic.Int64

	// mutex also guards the fields of all streams, except where they say otherwise.
	mutex    sync.Mutex
	upstream Upstream
	current  *channelStream
	// former holds the streams that the channel left with unanswered writes.
	former []*channelStream
	// awaited, if not nil, is one of them. Apply would refuse every write that overtook its writes.
	awaited *channelStream
	// waiting holds the requests that wait for Connect, or for awaited.
	waiting    []Exchange
	statistics Statistics
	standbyRoute
}

// Statistics describes the requests since a Channel's creation.
type Statistics struct {
	StartedCount, LateCount, HedgedCount uint64
	// SpeculativeCount counts the speculative responses that were confirmed.
	SpeculativeCount uint64
	// IsStalled means that a request is late, and that no response has arrived for as long.
	IsStalled bool
	// OldestAge is that of the oldest unanswered request on the current stream, at the latest check for late ones.
	OldestAge time.Duration
}

// GetStatistics returns the current values.
func (c *Channel) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statistics
}

// Send starts exchange. It never calls HandleResponse itself.
func (c *Channel) Send(flushQueue *rpc.FlushQueue, exchange Exchange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statistics.StartedCount++
	c.sendLocked(flushQueue, exchange)
}

func (c *Channel) sendLocked(flushQueue *rpc.FlushQueue, exchange Exchange) {
	request := exchange.GetRequest()
	if request.Kind == KindRenew && c.Renewals != nil {
		c.sendRenewalLocked(flushQueue, request, exchange)
		return
	}
	if c.current == nil || c.awaited != nil {
		c.waiting = append(c.waiting, exchange)
		return
	}
	c.selectStreamLocked(flushQueue, request.Kind).appendRequestLocked(flushQueue, request, pendingRequest{exchange: exchange})
	c.scheduleLatenessCheckLocked(flushQueue)
}

// sendWaitingLocked sends earlier, and then the waiting requests.
func (c *Channel) sendWaitingLocked(flushQueue *rpc.FlushQueue, earlier []Exchange) {
	exchanges := slices.Concat(earlier, c.waiting)
	c.waiting = nil
	for _, exchange := range exchanges {
		c.sendLocked(flushQueue, exchange)
	}
}

// Connect sends all further requests to upstream, or queues them if that is nil. It also repeats
// the unanswered reads and renewals there. The former stream ends when its writes are answered.
func (c *Channel) Connect(flushQueue *rpc.FlushQueue, upstream Upstream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if upstream == c.upstream {
		return
	}
	c.pacedInterval.Store(0)
	var repeated []Exchange
	if s := c.current; s != nil {
		repeated = s.takeExchangesLocked(func(request Request) bool { return !request.Kind.IsWrite() })
		if s.closeSendLocked(flushQueue); slices.ContainsFunc(s.pending.getItems(), func(request pendingRequest) bool { return request.exchange != nil }) {
			c.awaitStreamLocked(flushQueue, s)
		}
	}
	if c.upstream, c.current, c.statistics.IsStalled = upstream, nil, false; upstream != nil {
		c.current = c.openStreamLocked(flushQueue, upstream)
	}
	c.sendWaitingLocked(flushQueue, repeated)
}

func (c *Channel) awaitStreamLocked(flushQueue *rpc.FlushQueue, s *channelStream) {
	c.former, c.awaited = append(c.former, s), s
	flushQueue.RunAfter(handoverTimeout, func(flushQueue *rpc.FlushQueue) {
		c.retryWrites(flushQueue, func(other *channelStream) bool { return other == s })
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.awaited == s {
			c.awaited = nil
			c.sendWaitingLocked(flushQueue, nil)
		}
	})
}

// RetryWrites gives FormRetry to the numbered writes that wait for a response from a former upstream.
func (c *Channel) RetryWrites(flushQueue *rpc.FlushQueue, stalled Upstream) {
	c.retryWrites(flushQueue, func(s *channelStream) bool { return s.upstream == stalled })
}

func (c *Channel) retryWrites(flushQueue *rpc.FlushQueue, isMatch func(*channelStream) bool) {
	var writes []Exchange
	c.mutex.Lock()
	for _, s := range c.former {
		if isMatch(s) {
			writes = append(writes, s.takeExchangesLocked(isNumberedWrite)...)
		}
	}
	if len(writes) > 0 {
		writes, c.awaited = c.takeWaitingWritesLocked(writes), nil
		c.sendWaitingLocked(flushQueue, nil)
	}
	c.mutex.Unlock()
	failExchanges(flushQueue, writes)
}

func isNumberedWrite(request Request) bool {
	return request.Kind.IsWrite() && request.Number.SessionID != 0
}

// takeWaitingWritesLocked follows lost writes. A session then sends all its writes again, so the waiting copies would only precede the missing ones.
func (c *Channel) takeWaitingWritesLocked(writes []Exchange) []Exchange {
	c.waiting = slices.DeleteFunc(c.waiting, func(exchange Exchange) bool {
		isTaken := isNumberedWrite(exchange.GetRequest())
		if isTaken {
			writes = append(writes, exchange)
		}
		return isTaken
	})
	return writes
}

// FailWaiting gives FormRetry to the requests that have not been sent, and to the unanswered reads and renewals.
func (c *Channel) FailWaiting(flushQueue *rpc.FlushQueue) {
	c.mutex.Lock()
	failed := c.waiting
	if c.waiting = nil; c.current != nil {
		failed = append(failed, c.current.takeExchangesLocked(func(request Request) bool { return !request.Kind.IsWrite() })...)
	}
	c.mutex.Unlock()
	failExchanges(flushQueue, failed)
}

func failExchanges(flushQueue *rpc.FlushQueue, exchanges []Exchange) {
	for _, exchange := range exchanges {
		exchange.HandleResponse(flushQueue, &Response{Form: FormRetry})
	}
}

func (c *Channel) removeStream(flushQueue *rpc.FlushQueue, s *channelStream) {
	c.mutex.Lock()
	if s == c.standbyStream {
		c.standby = nil
	}
	for _, reference := range []**channelStream{&c.current, &c.awaited, &c.standbyStream} {
		if *reference == s {
			*reference = nil
		}
	}
	c.former = slices.DeleteFunc(c.former, func(other *channelStream) bool { return other == s })
	writes := s.takeExchangesLocked(func(request Request) bool { return request.Kind.IsWrite() })
	if len(writes) > 0 {
		writes = c.takeWaitingWritesLocked(writes)
	}
	c.sendWaitingLocked(flushQueue, s.takeExchangesLocked(func(Request) bool { return true }))
	c.mutex.Unlock()
	failExchanges(flushQueue, writes)
}
