package batchrpc

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// channelStream is one ExchangeMethod call of a Channel.
type channelStream struct {
	channel   *Channel
	upstream  Upstream
	transport rpc.ClientStream
	encoder   requestEncoder
	sender    messageSender
	// pending[index] has the ID firstID+index. The first is unanswered.
	pending         queue[pendingRequest]
	firstID         uint64
	unansweredCount int
	// uncheckedID is the first request that has not been found late.
	uncheckedID uint64
	// uncheckedDependentID is the same for the longer threshold of dependent reads.
	uncheckedDependentID uint64
	// unhedgedID is the first request that has not been found older than renewalHedgeDelay.
	unhedgedID       uint64
	responseTime     time.Duration
	pacer            pacer
	isFlushScheduled bool
	// renewalEndID follows the ID of the latest renewal while checkRenewals is scheduled, and is otherwise 0.
	renewalEndID uint64
	// independentEndID follows the ID of the latest request that waits for no write.
	independentEndID uint64
	speculation      speculationState

	// These fields belong to the goroutine that receives messages.
	decoder  responseState
	answered []answeredExchange
}

type pendingRequest struct {
	// exchange is nil once this stream no longer has to answer it.
	exchange Exchange
	// A hedged copy has no exchange. It takes that of the request originID of origin, unless that was answered first.
	origin      *channelStream
	originID    uint64
	sendTime    time.Duration
	pollerIndex int32
	isAnswered  bool
	// isUnsupported means that the request was sent as a KindNoOp, because the upstream does not know its kind.
	isUnsupported bool
	// lacksDependency means that a dependent read was sent without its Number, for the same reason.
	lacksDependency bool
}

func (c *Channel) openStreamLocked(flushQueue *rpc.FlushQueue, upstream Upstream) *channelStream {
	s := &channelStream{channel: c, upstream: upstream}
	method := rpc.NewMethod(ExchangeMethod, BuildHandshakeMetadata(upstream.GetProbedClusterID())...)
	s.transport = upstream.OpenStream(flushQueue, method, s)
	return s
}

// getEndID returns the ID of the next request.
func (s *channelStream) getEndID() uint64 { return s.firstID + uint64(len(s.pending.getItems())) }

func (s *channelStream) appendRequestLocked(flushQueue *rpc.FlushQueue, request Request, pending pendingRequest) {
	if pending.sendTime = flushQueue.GetPollTime(); request.Deadline == 0 || !request.Kind.IsRead() {
		request.Deadline = 0
	} else {
		request.Deadline = max(request.Deadline-pending.sendTime, 1)
	}
	if request.Kind > KindNoOp && s.upstream.GetVersion() < VersionCoordination {
		// The write's number must not leave a gap.
		request.Kind = KindNoOp
		request.Body = nil
		pending.isUnsupported = true
	}
	if !request.IsDependentRead() {
		s.independentEndID = s.getEndID() + 1
	} else if s.upstream.GetVersion() < VersionCoordination {
		request.Number = wire.WriteNumber{}
		pending.lacksDependency = true
	}
	s.encoder.appendRequest(&request)
	pending.pollerIndex = int32(flushQueue.GetShardIndex())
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
// Nor do those that missed their message because their poller deferred its input.
func (s *channelStream) isHeld(flushQueue *rpc.FlushQueue) bool {
	unsentCount := s.encoder.requestCount
	return unsentCount > 0 && s.unansweredCount-unsentCount >= messagesPerLatency && flushQueue.ReadClock() < s.pacer.dueTime && !flushQueue.HasLateInput()
}

func (s *channelStream) sendMessageLocked(flushQueue *rpc.FlushQueue) {
	if s.encoder.requestCount == 0 {
		return
	}
	// The latency of a dependent read says little about its upstream, so the pacer times another if the message has one.
	timedEndID := s.getEndID()
	if timedEndID-s.independentEndID < uint64(s.encoder.requestCount) {
		timedEndID = s.independentEndID
	}
	s.pacer.recordMessage(flushQueue.ReadClock(), timedEndID-1)
	s.prepareSpeculationLocked(flushQueue)
	s.encoder.message, s.encoder.requestCount = s.sender.sendMessage(flushQueue, s.transport, s.encoder.message), 0
	s.publishIntervalLocked()
}

func (s *channelStream) publishIntervalLocked() {
	// Twice the count of isHeld leaves room for the responses of one interval.
	var interval time.Duration
	if s.pacer.isContinuous && s.unansweredCount-s.encoder.requestCount >= 2*messagesPerLatency {
		interval = s.pacer.interval
	}
	if c := s.channel; s == c.current {
		c.pacedInterval.Store(int64(interval))
	}
}

// GetPacedInterval returns the time between messages while new requests are held, and otherwise 0. It takes no lock.
func (c *Channel) GetPacedInterval() time.Duration { return time.Duration(c.pacedInterval.Load()) }

// GetHoldEndTime returns the time at which a new request would probably be sent. It takes no lock.
func (c *Channel) GetHoldEndTime(now time.Duration) time.Duration {
	return getNextTick(now, c.GetPacedInterval())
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
	decodeErr := s.decodeResponses(message)
	c.mutex.Lock()
	accepted := s.acceptResponsesLocked(flushQueue, s.holdUnconfirmedLocked(flushQueue, s.answered), decodeErr)
	c.mutex.Unlock()
	deliverResponses(flushQueue, c.distributeResponses(flushQueue, accepted))
	s.decoder.dictionary.releaseBodies()
	clear(s.answered)
	s.answered = s.answered[:0]
}

// acceptResponsesLocked returns the elements of answered that complete an exchange. They must need no confirmation.
func (s *channelStream) acceptResponsesLocked(
	flushQueue *rpc.FlushQueue, answered []answeredExchange, decodeErr error,
) []answeredExchange {
	switch {
	case cmp.Or(s.matchResponsesLocked(flushQueue, answered), decodeErr) != nil:
		s.transport.Cancel(flushQueue)
	case s.isFlushScheduled && !s.isHeld(flushQueue):
		s.sendMessageLocked(flushQueue)
	default:
		s.publishIntervalLocked()
	}
	if c := s.channel; len(answered) > 0 {
		s.responseTime = flushQueue.GetPollTime()
		c.statistics.IsStalled = c.statistics.IsStalled && s != c.current
	}
	return slices.DeleteFunc(answered, func(answer answeredExchange) bool { return answer.exchange == nil })
}

// decodeResponses reads the dictionary's entries last, so that their cache misses overlap.
func (s *channelStream) decodeResponses(message []byte) error {
	err := s.scanResponses(message)
	for index := range s.answered {
		if answer := &s.answered[index]; answer.hasEntry {
			var isValid bool
			if answer.response.Body, isValid = decodeEntry(answer.response.Body); !isValid {
				s.answered = slices.Delete(s.answered, index, len(s.answered))
				return errMalformed
			}
		}
	}
	return err
}

func (s *channelStream) scanResponses(message []byte) error {
	for scanner := (wire.Scanner{Remaining: message}); len(scanner.Remaining) > 0; {
		response, err := s.decoder.scanResponse(&scanner)
		if err != nil {
			return err
		}
		s.answered = append(s.answered, answeredExchange{
			requestID: s.decoder.requestID, response: response, quorum: s.decoder.quorum, hasEntry: s.decoder.hasEntry,
		})
	}
	return nil
}

// matchResponsesLocked sets the exchanges of answered.
func (s *channelStream) matchResponsesLocked(flushQueue *rpc.FlushQueue, answered []answeredExchange) error {
	for index := range answered {
		answer := &answered[index]
		request, response := s.findRequestLocked(answer.requestID), &answer.response
		if request == nil || request.isAnswered {
			return errMalformed
		}
		request.isAnswered = true
		s.unansweredCount--
		if answer.quorum != nil {
			s.channel.statistics.SpeculativeCount++
		}
		if request.isUnsupported {
			explainUnsupportedCommand(response)
		}
		if request.lacksDependency {
			*response = Response{Form: FormRetry}
		}
		if s.pacer.isSampled(answer.requestID) {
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
			answer.exchange, answer.pollerIndex, request.exchange = request.exchange, request.pollerIndex, nil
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
