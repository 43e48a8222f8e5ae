package batchrpc

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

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
}

// Channel sends requests to one upstream at a time. If a stream ends, its unanswered writes get FormRetry,
// and its other requests are sent again. The zero value queues requests until Connect. The caller bounds
// the unanswered requests. Its methods are safe for concurrent use.
type Channel struct {
	// mutex also guards the fields of all streams, except where they say otherwise.
	mutex   sync.Mutex
	current atomic.Pointer[channelStream]
	// waiting is the backlog: the requests that wait for Connect, or for room in the window of current.
	waiting queue[Exchange]
	// recoveryDeadline is 0 until the first response that finds a backlog.
	recoveryDeadline time.Duration
	// previous, if not nil, has unanswered writes. Apply would refuse all of a backlog that overtook them.
	previous         *channelStream
	isFlushScheduled bool
	counters         ChannelCounters
}

// ChannelCounters counts the exchanges of a Channel.
type ChannelCounters struct {
	Started, Finished uint64
}

type channelStream struct {
	channel   *Channel
	transport rpc.ClientStream
	encoder   requestEncoder
	// pending[index] has the ID firstID+index, and is nil once it is answered.
	pending queue[Exchange]
	firstID uint64
	pacer   pacer
	window  window

	// These fields belong to the goroutine that receives messages.
	decoder  responseState
	answered []answeredExchange
}

type answeredExchange struct {
	exchange Exchange
	response Response
}

// Send starts exchange. It never calls HandleResponse itself.
func (c *Channel) Send(batch *rpc.Batch, exchange Exchange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counters.Started++
	c.sendLocked(batch, exchange)
}

func (c *Channel) sendLocked(batch *rpc.Batch, exchange Exchange) {
	s := c.current.Load()
	if s == nil {
		c.waiting.pushItem(exchange)
		return
	}
	request := exchange.GetRequest()
	if (c.hasBacklogLocked() || s.window.isStalled(batch.GetPollTime())) && !request.IsHarmfulWhenLate() {
		c.waiting.pushItem(exchange)
	} else {
		s.appendRequestLocked(batch, exchange, &request)
	}
}

func (c *Channel) hasBacklogLocked() bool { return len(c.waiting.getItems()) > 0 }

// releaseBacklogLocked leaves a backlog only if a response, the end of previous, or Connect will call it again.
func (c *Channel) releaseBacklogLocked(batch *rpc.Batch) {
	s := c.current.Load()
	if s == nil || c.previous != nil {
		return
	}
	isOverloaded := c.recoveryDeadline != 0 && batch.GetPollTime() > c.recoveryDeadline
	c.waiting.removePrefix(func(exchange Exchange) bool {
		canSend := isOverloaded || !s.window.isFull()
		if canSend {
			request := exchange.GetRequest()
			s.appendRequestLocked(batch, exchange, &request)
		}
		return canSend
	})
	if !c.hasBacklogLocked() {
		c.waiting, c.recoveryDeadline = queue[Exchange]{}, 0
	}
}

// replaceBacklogLocked queues exchanges, and sends those that need not or must not wait.
func (c *Channel) replaceBacklogLocked(batch *rpc.Batch, exchanges []Exchange) {
	c.waiting, c.recoveryDeadline = queue[Exchange]{}, 0
	for _, exchange := range exchanges {
		if s, request := c.current.Load(), exchange.GetRequest(); s != nil && request.IsHarmfulWhenLate() {
			s.appendRequestLocked(batch, exchange, &request)
		} else {
			c.waiting.pushItem(exchange)
		}
	}
	c.releaseBacklogLocked(batch)
}

func (s *channelStream) appendRequestLocked(batch *rpc.Batch, exchange Exchange, request *Request) {
	c := s.channel
	s.window.recordRequest(batch.GetPollTime())
	s.encoder.appendRequest(request)
	s.pending.pushItem(exchange)
	if len(s.encoder.message) >= targetMessageBytes || s.encoder.requestCount == maxMessageRequests {
		s.sendMessageLocked(batch)
	} else if !c.isFlushScheduled {
		c.isFlushScheduled = true
		batch.Defer(c)
	}
}

// FlushBatch implements rpc.Flusher.
func (c *Channel) FlushBatch(batch *rpc.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.current.Load()
	if c.isFlushScheduled = s != nil && s.isHeld(); c.isFlushScheduled {
		batch.GetExecutor().PostAt(s.pacer.dueTime, c)
	} else if s != nil {
		s.sendMessageLocked(batch)
	}
}

// isHeld reports whether the unsent requests must wait. They never do while so few others
// are unanswered that the stream is within messagesPerLatency anyway, as that of a host usually is.
func (s *channelStream) isHeld() bool {
	unsentCount := s.encoder.requestCount
	return unsentCount > 0 && s.window.unansweredCount-unsentCount >= messagesPerLatency && clock.ReadMonotonic() < s.pacer.dueTime
}

func (s *channelStream) sendMessageLocked(batch *rpc.Batch) {
	if s.encoder.requestCount == 0 {
		return
	}
	s.pacer.recordMessage(clock.ReadMonotonic(), s.firstID+uint64(len(s.pending.getItems()))-1)
	s.encoder.message, s.encoder.requestCount = sendMessage(batch, s.transport, s.encoder.message), 0
}

// Connect sends all further requests to upstream. The previous stream ends when its requests are answered.
func (c *Channel) Connect(batch *rpc.Batch, upstream Upstream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disconnectLocked(batch)
	s := &channelStream{channel: c}
	s.transport = upstream.OpenStream(batch, exchangeMethod, s)
	c.current.Store(s)
	c.replaceBacklogLocked(batch, c.waiting.getItems())
}

// Disconnect queues all further requests until Connect.
func (c *Channel) Disconnect(batch *rpc.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disconnectLocked(batch)
}

func (c *Channel) disconnectLocked(batch *rpc.Batch) {
	s := c.current.Swap(nil)
	if s == nil {
		return
	}
	s.sendMessageLocked(batch)
	s.transport.CloseSend(batch)
	if !slices.ContainsFunc(s.pending.getItems(), isNumberedWrite) {
		return
	}
	c.previous = s
	time.AfterFunc(handoverTimeout, func() {
		var batch rpc.Batch
		defer batch.Flush()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.previous == s {
			c.previous = nil
			c.releaseBacklogLocked(&batch)
		}
	})
}

func isNumberedWrite(exchange Exchange) bool {
	return exchange != nil && exchange.GetRequest().Number.SessionID != 0
}

// FailWaiting gives FormRetry to the requests that have not been sent.
func (c *Channel) FailWaiting(batch *rpc.Batch) {
	c.mutex.Lock()
	failed := c.waiting.getItems()
	c.replaceBacklogLocked(batch, nil)
	c.counters.Finished += uint64(len(failed))
	c.mutex.Unlock()
	failExchanges(batch, failed)
}

func failExchanges(batch *rpc.Batch, exchanges []Exchange) {
	for _, exchange := range exchanges {
		exchange.HandleResponse(batch, &Response{Form: FormRetry})
	}
}

// disconnectedLatency is the estimate of a Channel without an upstream.
const disconnectedLatency = time.Hour

// EstimateLatency returns the time that a request would take now. Unless isMeasuring, only
// a further request can change the estimate. It takes no lock.
func (c *Channel) EstimateLatency(now time.Duration) (latency time.Duration, isMeasuring bool) {
	if s := c.current.Load(); s != nil {
		return s.pacer.estimateLatency(now)
	}
	return disconnectedLatency, true
}

// IsCongested reports whether a new request would wait to be sent, or follow requests that take over maxLatency.
func (c *Channel) IsCongested(now, maxLatency time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.current.Load()
	if s == nil || c.hasBacklogLocked() || !s.transport.IsWritable() {
		return true
	}
	latency, _ := s.pacer.estimateLatency(now)
	return latency > maxLatency && len(s.pending.getItems()) > 0
}

// GetCounters returns the totals since the Channel's creation.
func (c *Channel) GetCounters() ChannelCounters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counters
}

func (s *channelStream) HandleMessage(batch *rpc.Batch, message []byte) {
	s.channel.mutex.Lock()
	if err := s.matchResponsesLocked(message); err != nil {
		s.transport.Cancel(batch)
	} else if s.channel.isFlushScheduled && !s.isHeld() {
		s.sendMessageLocked(batch)
	}
	s.recordResponsesLocked(batch)
	s.channel.mutex.Unlock()
	for index := range s.answered {
		answered := &s.answered[index]
		answered.exchange.HandleResponse(batch, &answered.response)
	}
	clear(s.answered)
	s.answered = s.answered[:0]
}

func (s *channelStream) recordResponsesLocked(batch *rpc.Batch) {
	c, now := s.channel, batch.GetPollTime()
	c.counters.Finished += uint64(len(s.answered))
	if s.window.recordResponses(now, len(s.answered)); c.hasBacklogLocked() {
		c.recoveryDeadline = cmp.Or(c.recoveryDeadline, now+maxRecoveryTime)
		c.releaseBacklogLocked(batch)
	}
}

func (s *channelStream) matchResponsesLocked(message []byte) error {
	for scanner := (wire.Scanner{Remaining: message}); len(scanner.Remaining) > 0; {
		response, err := s.decoder.readResponse(&scanner)
		pending, index := s.pending.getItems(), s.decoder.requestID-s.firstID
		if err != nil || index >= uint64(len(pending)-s.encoder.requestCount) || pending[index] == nil {
			return errMalformed
		}
		s.answered, pending[index] = append(s.answered, answeredExchange{pending[index], response}), nil
		if s.pacer.isSampled(s.decoder.requestID) {
			s.pacer.finishSample(clock.ReadMonotonic())
			s.window.recordLatency(time.Duration(s.pacer.latency.Load()))
		}
	}
	s.firstID += uint64(s.pending.removePrefix(func(exchange Exchange) bool { return exchange == nil }))
	return nil
}

func (*channelStream) HandleHalfClose(*rpc.Batch) {}

func (*channelStream) HandleWritable(*rpc.Batch) {}

func (s *channelStream) HandleClose(batch *rpc.Batch, _ error) {
	c := s.channel
	var writes []Exchange
	c.mutex.Lock()
	c.current.CompareAndSwap(s, nil)
	if c.previous == s {
		c.previous = nil
	}
	var backlog []Exchange
	for _, exchange := range s.pending.getItems() {
		switch {
		case exchange == nil:
		case exchange.GetRequest().Kind.IsWrite():
			writes = append(writes, exchange)
		default:
			backlog = append(backlog, exchange)
		}
	}
	// A session sends all its writes again, so the waiting copies would only precede the missing ones.
	for _, exchange := range c.waiting.getItems() {
		if len(writes) > 0 && isNumberedWrite(exchange) {
			writes = append(writes, exchange)
		} else {
			backlog = append(backlog, exchange)
		}
	}
	c.replaceBacklogLocked(batch, backlog)
	s.pending = queue[Exchange]{}
	c.counters.Finished += uint64(len(writes))
	c.mutex.Unlock()
	failExchanges(batch, writes)
}
