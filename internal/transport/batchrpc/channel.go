package batchrpc

import (
	"slices"
	"sync"
	"time"

	"quorate/internal/transport/rpc"
)

// handoverTimeout bounds the wait of new writes for the unanswered ones of a former stream.
const handoverTimeout = 250 * time.Millisecond

// Exchange is a request that waits for its response.
type Exchange interface {
	// GetRequest is called each time the request is encoded, with the Channel's lock held.
	GetRequest() Request
	// HandleResponse is called exactly once, with no lock held. It must not block or keep response.Body.
	HandleResponse(batch *rpc.Batch, response *Response)
}

// Upstream opens the streams of a Channel. It never calls receiver itself.
type Upstream interface {
	OpenStream(batch *rpc.Batch, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream
	GetVersion() Version
}

// Channel sends requests to one upstream at a time. If a stream ends, its unanswered writes get FormRetry,
// and its other requests are sent again. The zero value queues requests until Connect. The caller bounds
// the unanswered requests. Its methods are safe for concurrent use.
type Channel struct {
	// OnLateRequests, if not nil, is deferred when Statistics.IsStalled becomes true, and at intervals while requests are late.
	OnLateRequests rpc.Flusher
	// OnTicket, if not nil, precedes the FormSeparate of a write, with the lock held. Only source can redeem ticket.
	OnTicket func(batch *rpc.Batch, ticket []byte, source Upstream)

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
	hedger
}

// Statistics describes the requests since a Channel's creation.
type Statistics struct {
	StartedCount, LateCount, HedgedCount uint64
	// IsStalled means that a request is late, and that no response has arrived for as long.
	IsStalled bool
}

// GetStatistics returns the current values.
func (c *Channel) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statistics
}

// Send starts exchange. It never calls HandleResponse itself.
func (c *Channel) Send(batch *rpc.Batch, exchange Exchange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statistics.StartedCount++
	c.sendLocked(batch, exchange)
}

func (c *Channel) sendLocked(batch *rpc.Batch, exchange Exchange) {
	if c.current == nil || c.awaited != nil {
		c.waiting = append(c.waiting, exchange)
		return
	}
	c.current.appendRequestLocked(batch, exchange.GetRequest(), pendingRequest{exchange: exchange})
	c.scheduleLatenessCheckLocked(batch)
}

// sendWaitingLocked sends earlier, and then the waiting requests.
func (c *Channel) sendWaitingLocked(batch *rpc.Batch, earlier []Exchange) {
	exchanges := slices.Concat(earlier, c.waiting)
	c.waiting = nil
	for _, exchange := range exchanges {
		c.sendLocked(batch, exchange)
	}
}

// Connect sends all further requests to upstream, or queues them if that is nil. It also repeats
// the unanswered reads and renewals there. The former stream ends when its writes are answered.
func (c *Channel) Connect(batch *rpc.Batch, upstream Upstream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if upstream == c.upstream {
		return
	}
	var repeated []Exchange
	if s := c.current; s != nil {
		repeated = s.takeExchangesLocked(func(request Request) bool { return !request.Kind.IsWrite() })
		if s.closeSendLocked(batch); slices.ContainsFunc(s.pending.getItems(), func(request pendingRequest) bool { return request.exchange != nil }) {
			c.awaitStreamLocked(batch, s)
		}
	}
	if c.upstream, c.current, c.statistics.IsStalled = upstream, nil, false; upstream != nil {
		c.current = c.openStreamLocked(batch, upstream)
	}
	c.sendWaitingLocked(batch, repeated)
}

func (c *Channel) awaitStreamLocked(batch *rpc.Batch, s *channelStream) {
	c.former, c.awaited = append(c.former, s), s
	batch.RunAfter(handoverTimeout, func(batch *rpc.Batch) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.awaited == s {
			c.awaited = nil
			c.sendWaitingLocked(batch, nil)
		}
	})
}

// RetryWrites gives FormRetry to the numbered writes that wait for a response from a former upstream.
func (c *Channel) RetryWrites(batch *rpc.Batch, stalled Upstream) {
	var writes []Exchange
	c.mutex.Lock()
	for _, s := range c.former {
		if s.upstream == stalled {
			writes = append(writes, s.takeExchangesLocked(isNumberedWrite)...)
		}
	}
	if len(writes) > 0 {
		writes, c.awaited = c.takeWaitingWritesLocked(writes), nil
		c.sendWaitingLocked(batch, nil)
	}
	c.mutex.Unlock()
	failExchanges(batch, writes)
}

func isNumberedWrite(request Request) bool { return request.Number.SessionID != 0 }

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

// FailWaiting gives FormRetry to the requests that have not been sent.
func (c *Channel) FailWaiting(batch *rpc.Batch) {
	c.mutex.Lock()
	failed := c.waiting
	c.waiting = nil
	c.mutex.Unlock()
	failExchanges(batch, failed)
}

func failExchanges(batch *rpc.Batch, exchanges []Exchange) {
	for _, exchange := range exchanges {
		exchange.HandleResponse(batch, &Response{Form: FormRetry})
	}
}

func (c *Channel) removeStream(batch *rpc.Batch, s *channelStream) {
	c.mutex.Lock()
	for _, reference := range []**channelStream{&c.current, &c.awaited, &c.hedgeStream} {
		if *reference == s {
			*reference = nil
		}
	}
	c.former = slices.DeleteFunc(c.former, func(other *channelStream) bool { return other == s })
	writes := s.takeExchangesLocked(func(request Request) bool { return request.Kind.IsWrite() })
	if len(writes) > 0 {
		writes = c.takeWaitingWritesLocked(writes)
	}
	c.sendWaitingLocked(batch, s.takeExchangesLocked(func(Request) bool { return true }))
	c.mutex.Unlock()
	failExchanges(batch, writes)
}
