package batchrpc

import (
	"slices"
	"time"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// channelStream is one ExchangeMethod call of a Channel.
type channelStream struct {
	channel   *Channel
	upstream  Upstream
	transport rpc.ClientStream
	encoder   requestEncoder
	// pending[index] has the ID firstID+index. The first is unanswered.
	pending         queue[pendingRequest]
	firstID         uint64
	unansweredCount int
	// uncheckedID is the first request that has not been found late.
	uncheckedID      uint64
	responseTime     time.Duration
	pacer            pacer
	isFlushScheduled bool
	// renewalEndID follows the ID of the latest renewal while checkRenewals is scheduled, and is otherwise 0.
	renewalEndID uint64

	// These fields belong to the goroutine that receives messages.
	decoder  responseState
	answered []answeredExchange
}

type pendingRequest struct {
	// exchange is nil once this stream no longer has to answer it.
	exchange Exchange
	// A hedged copy has no exchange. It takes that of the request originID of origin, unless that was answered first.
	origin     *channelStream
	originID   uint64
	sendTime   time.Duration
	isAnswered bool
}

type answeredExchange struct {
	exchange Exchange
	response Response
}

func (c *Channel) openStreamLocked(flushQueue *rpc.FlushQueue, upstream Upstream) *channelStream {
	s := &channelStream{channel: c, upstream: upstream}
	s.transport = upstream.OpenStream(flushQueue, exchangeMethod, s)
	return s
}

func (s *channelStream) appendRequestLocked(flushQueue *rpc.FlushQueue, request Request, pending pendingRequest) {
	if pending.sendTime = flushQueue.GetPollTime(); request.Deadline == 0 || !request.Kind.IsRead() || s.upstream.GetVersion() < Version2 {
		request.Deadline = 0
	} else {
		request.Deadline = max(request.Deadline-pending.sendTime, 1)
	}
	s.encoder.appendRequest(&request)
	s.pending.pushItem(pending)
	if s.unansweredCount++; len(s.encoder.message) >= targetMessageBytes || s.encoder.requestCount == maxMessageRequests {
		s.sendMessageLocked(flushQueue)
	} else if !s.isFlushScheduled || flushQueue.HasLateInput() {
		s.isFlushScheduled = true
		flushQueue.Defer(s)
	}
}

// RunFlush implements rpc.Flusher.
func (s *channelStream) RunFlush(flushQueue *rpc.FlushQueue) {
	s.channel.mutex.Lock()
	defer s.channel.mutex.Unlock()
	if s.isFlushScheduled = s.isHeld(flushQueue); s.isFlushScheduled {
		flushQueue.GetExecutor().PostAt(s.pacer.dueTime, s)
	} else {
		s.sendMessageLocked(flushQueue)
	}
}

// isHeld reports whether the unsent requests must wait. They never do while so few others
// are unanswered that the stream is within messagesPerLatency anyway, as that of a host usually is.
// Nor do those that missed their message because deferInputLocked left them unread.
func (s *channelStream) isHeld(flushQueue *rpc.FlushQueue) bool {
	unsentCount := s.encoder.requestCount
	return unsentCount > 0 && s.unansweredCount-unsentCount >= messagesPerLatency && flushQueue.ReadClock() < s.pacer.dueTime && !flushQueue.HasLateInput()
}

func (s *channelStream) sendMessageLocked(flushQueue *rpc.FlushQueue) {
	if s.encoder.requestCount == 0 {
		return
	}
	s.pacer.recordMessage(flushQueue.ReadClock(), s.firstID+uint64(len(s.pending.getItems()))-1)
	s.encoder.message, s.encoder.requestCount = sendMessage(flushQueue, s.transport, s.encoder.message), 0
	s.deferInputLocked(flushQueue)
}

// deferInputLocked leaves the clients' sockets unread for as long as both a read and a write would be held.
func (s *channelStream) deferInputLocked(flushQueue *rpc.FlushQueue) {
	c := s.channel
	if s != c.current {
		return
	}
	// Twice the count of isHeld leaves room for the responses of one interval.
	var interval time.Duration
	if s.unansweredCount-s.encoder.requestCount >= 2*messagesPerLatency {
		interval = s.pacer.interval
	}
	if c.pacedInterval.Store(int64(interval)); c.Writes != nil {
		flushQueue.DeferInput(c.getHoldEndTimeLocked(flushQueue.ReadClock()))
	}
}

// getHoldEndTimeLocked returns the time of the next message of c or c.Writes.
func (c *Channel) getHoldEndTimeLocked(now time.Duration) time.Duration {
	return min(c.current.pacer.dueTime, getNextTick(now, time.Duration(min(c.pacedInterval.Load(), c.Writes.pacedInterval.Load()))))
}

func (s *channelStream) closeSendLocked(flushQueue *rpc.FlushQueue) {
	s.sendMessageLocked(flushQueue)
	s.transport.CloseSend(flushQueue)
}

// takeExchangesLocked returns the unanswered exchanges whose requests match, in order. The stream will ignore their responses.
func (s *channelStream) takeExchangesLocked(isMatch func(Request) bool) (taken []Exchange) {
	pending := s.pending.getItems()
	for index, request := range pending {
		if request.exchange != nil && isMatch(request.exchange.GetRequest()) {
			taken, pending[index].exchange = append(taken, request.exchange), nil
		}
	}
	return taken
}

// findRequestLocked returns nil for a request that has left pending.
func (s *channelStream) findRequestLocked(requestID uint64) *pendingRequest {
	if pending, index := s.pending.getItems(), requestID-s.firstID; index < uint64(len(pending)) {
		return &pending[index]
	}
	return nil
}

func (s *channelStream) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	c := s.channel
	c.mutex.Lock()
	if err := s.matchResponsesLocked(flushQueue, message); err != nil {
		s.transport.Cancel(flushQueue)
	} else if s.isFlushScheduled && !s.isHeld(flushQueue) {
		s.sendMessageLocked(flushQueue)
	} else {
		s.deferInputLocked(flushQueue)
	}
	s.responseTime, c.statistics.IsStalled = flushQueue.GetPollTime(), c.statistics.IsStalled && s != c.current
	c.mutex.Unlock()
	for group := range slices.Chunk(s.answered, cacheline.GroupLength) {
		prefetchExchanges(group)
		for index := range group {
			group[index].exchange.HandleResponse(flushQueue, &group[index].response)
		}
	}
	s.decoder.dictionary.releaseBodies()
	clear(s.answered)
	s.answered = s.answered[:0]
}

// ClientExchange is an Exchange whose response completes a call.
type ClientExchange interface {
	rpc.Prefetcher
	GetClient() rpc.CallInfo
}

// prefetchExchanges follows each pointer for the whole group before the next one, so that the cache misses overlap.
func prefetchExchanges(group []answeredExchange) {
	exchanges := make([]ClientExchange, 0, cacheline.GroupLength)
	for index := range group {
		cacheline.PrefetchBytes(group[index].response.Body, 3*cacheline.Bytes)
		if exchange, hasClient := group[index].exchange.(ClientExchange); hasClient {
			exchange.PrefetchState()
			exchanges = append(exchanges, exchange)
		}
	}
	for _, exchange := range exchanges {
		rpc.Prefetch(exchange.GetClient())
	}
}

func (s *channelStream) matchResponsesLocked(flushQueue *rpc.FlushQueue, message []byte) error {
	for scanner := (wire.Scanner{Remaining: message}); len(scanner.Remaining) > 0; {
		response, err := s.decoder.readResponse(&scanner)
		request := s.findRequestLocked(s.decoder.requestID)
		if err != nil || request == nil || request.isAnswered {
			return errMalformed
		}
		request.isAnswered = true
		s.unansweredCount--
		if s.pacer.isSampled(s.decoder.requestID) {
			s.pacer.finishSample(flushQueue.ReadClock())
		}
		if response.Form == FormSeparate && s.channel.OnTicket != nil {
			s.channel.OnTicket(flushQueue, response.Body, s.upstream)
		}
		// A standby's refusal must not fail a request that its upstream will answer.
		if request.origin != nil && response.Form <= FormKeyValue {
			request = request.origin.findRequestLocked(request.originID)
		}
		if request != nil && request.exchange != nil {
			s.answered, request.exchange = append(s.answered, answeredExchange{request.exchange, response}), nil
		}
	}
	s.firstID += uint64(s.pending.removePrefix(func(request pendingRequest) bool { return request.isAnswered }))
	return nil
}

func (*channelStream) HandleHalfClose(*rpc.FlushQueue) {}

func (*channelStream) HandleWritable(*rpc.FlushQueue) {}

func (s *channelStream) HandleClose(flushQueue *rpc.FlushQueue, _ error) {
	s.channel.removeStream(flushQueue, s)
}
