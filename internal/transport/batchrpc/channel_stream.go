package batchrpc

import (
	"time"

	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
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

func (c *Channel) openStreamLocked(batch *rpc.Batch, upstream Upstream) *channelStream {
	s := &channelStream{channel: c, upstream: upstream}
	s.transport = upstream.OpenStream(batch, exchangeMethod, s)
	return s
}

func (s *channelStream) appendRequestLocked(batch *rpc.Batch, request Request, pending pendingRequest) {
	if pending.sendTime = batch.GetPollTime(); request.Deadline == 0 || !request.Kind.IsRead() || s.upstream.GetVersion() < Version2 {
		request.Deadline = 0
	} else {
		request.Deadline = max(request.Deadline-pending.sendTime, 1)
	}
	s.encoder.appendRequest(&request)
	s.pending.pushItem(pending)
	if s.unansweredCount++; len(s.encoder.message) >= targetMessageBytes || s.encoder.requestCount == maxMessageRequests {
		s.sendMessageLocked(batch)
	} else if !s.isFlushScheduled {
		s.isFlushScheduled = true
		batch.Defer(s)
	}
}

// FlushBatch implements rpc.Flusher.
func (s *channelStream) FlushBatch(batch *rpc.Batch) {
	s.channel.mutex.Lock()
	defer s.channel.mutex.Unlock()
	if s.isFlushScheduled = s.isHeld(batch); s.isFlushScheduled {
		batch.GetExecutor().PostAt(s.pacer.dueTime, s)
	} else {
		s.sendMessageLocked(batch)
	}
}

// isHeld reports whether the unsent requests must wait. They never do while so few others
// are unanswered that the stream is within messagesPerLatency anyway, as that of a host usually is.
func (s *channelStream) isHeld(batch *rpc.Batch) bool {
	unsentCount := s.encoder.requestCount
	return unsentCount > 0 && s.unansweredCount-unsentCount >= messagesPerLatency && batch.ReadClock() < s.pacer.dueTime
}

func (s *channelStream) sendMessageLocked(batch *rpc.Batch) {
	if s.encoder.requestCount == 0 {
		return
	}
	s.pacer.recordMessage(batch.ReadClock(), s.firstID+uint64(len(s.pending.getItems()))-1)
	s.encoder.message, s.encoder.requestCount = sendMessage(batch, s.transport, s.encoder.message), 0
}

func (s *channelStream) closeSendLocked(batch *rpc.Batch) {
	s.sendMessageLocked(batch)
	s.transport.CloseSend(batch)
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

func (s *channelStream) HandleMessage(batch *rpc.Batch, message []byte) {
	c := s.channel
	c.mutex.Lock()
	if err := s.matchResponsesLocked(batch, message); err != nil {
		s.transport.Cancel(batch)
	} else if s.isFlushScheduled && !s.isHeld(batch) {
		s.sendMessageLocked(batch)
	}
	s.responseTime, c.statistics.IsStalled = batch.GetPollTime(), c.statistics.IsStalled && s != c.current
	c.mutex.Unlock()
	for index := range s.answered {
		answered := &s.answered[index]
		answered.exchange.HandleResponse(batch, &answered.response)
	}
	clear(s.answered)
	s.answered = s.answered[:0]
}

func (s *channelStream) matchResponsesLocked(batch *rpc.Batch, message []byte) error {
	for scanner := (wire.Scanner{Remaining: message}); len(scanner.Remaining) > 0; {
		response, err := s.decoder.readResponse(&scanner)
		request := s.findRequestLocked(s.decoder.requestID)
		if err != nil || request == nil || request.isAnswered {
			return errMalformed
		}
		request.isAnswered = true
		s.unansweredCount--
		if s.pacer.isSampled(s.decoder.requestID) {
			s.pacer.finishSample(batch.ReadClock())
		}
		if response.Form == FormSeparate && s.channel.OnTicket != nil {
			s.channel.OnTicket(batch, response.Body, s.upstream)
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

func (*channelStream) HandleHalfClose(*rpc.Batch) {}

func (*channelStream) HandleWritable(*rpc.Batch) {}

func (s *channelStream) HandleClose(batch *rpc.Batch, _ error) { s.channel.removeStream(batch, s) }
