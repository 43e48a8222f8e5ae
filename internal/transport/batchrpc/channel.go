package batchrpc

import (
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

var exchangeMethod = rpc.NewMethod(ExchangeMethod)

// Channel sends requests to one upstream at a time. If a stream ends, its unanswered writes get FormRetry,
// and its other requests are sent again. The zero value queues requests until Connect. The caller bounds
// the unanswered requests. Its methods are safe for concurrent use.
type Channel struct {
	// mutex also guards the fields of all streams, except where they say otherwise.
	mutex   sync.Mutex
	current atomic.Pointer[channelStream]
	// waiting is empty while current is set.
	waiting          []Exchange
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
		c.waiting = append(c.waiting, exchange)
		return
	}
	request := exchange.GetRequest()
	s.encoder.appendRequest(&request)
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

// isHeld reports whether the unsent requests must wait. They never do while all others are answered.
func (s *channelStream) isHeld() bool {
	unsentCount := s.encoder.requestCount
	return unsentCount > 0 && len(s.pending.getItems()) > unsentCount && clock.ReadMonotonic() < s.pacer.dueTime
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
	for _, exchange := range c.waiting {
		c.sendLocked(batch, exchange)
	}
	c.waiting = nil
}

// Disconnect queues all further requests until Connect.
func (c *Channel) Disconnect(batch *rpc.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disconnectLocked(batch)
}

func (c *Channel) disconnectLocked(batch *rpc.Batch) {
	if previous := c.current.Swap(nil); previous != nil {
		previous.sendMessageLocked(batch)
		previous.transport.CloseSend(batch)
	}
}

// FailWaiting gives FormRetry to the requests that wait for Connect.
func (c *Channel) FailWaiting(batch *rpc.Batch) {
	c.mutex.Lock()
	failed := c.waiting
	c.waiting = nil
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
	s.channel.counters.Finished += uint64(len(s.answered))
	s.channel.mutex.Unlock()
	for index := range s.answered {
		answered := &s.answered[index]
		answered.exchange.HandleResponse(batch, &answered.response)
	}
	clear(s.answered)
	s.answered = s.answered[:0]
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
	for _, exchange := range s.pending.getItems() {
		switch {
		case exchange == nil:
		case exchange.GetRequest().Kind.IsWrite():
			writes = append(writes, exchange)
		default:
			c.sendLocked(batch, exchange)
		}
	}
	s.pending = queue[Exchange]{}
	c.counters.Finished += uint64(len(writes))
	c.mutex.Unlock()
	failExchanges(batch, writes)
}
