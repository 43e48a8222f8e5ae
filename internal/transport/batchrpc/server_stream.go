package batchrpc

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/cacheline"
	"quorate/internal/raft"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// Handler serves the requests of one ServerStream.
type Handler interface {
	// HandleRequests must not block, and must not keep requests or their bodies. requests[index] has the
	// ID firstID+index, and needs exactly one call of ServerStream.Respond.
	HandleRequests(flushQueue *rpc.FlushQueue, firstID uint64, requests []Request)
}

// ServerStream is the upstream end of an ExchangeMethod call.
type ServerStream struct {
	// Transport is the call.
	Transport rpc.ServerStream
	// Version is the newest that both ends support.
	Version Version
	meter   *LoadMeter

	isHalfClosed atomic.Bool
	// prefetchedIndex is encoder.index, for AddKeyToBurst.
	prefetchedIndex atomic.Pointer[dictionaryIndex]

	// These fields belong to the goroutine that receives messages.
	handler  Handler
	decoder  requestDecoder
	requests []Request
	nextID   uint64

	mutex                      sync.Mutex
	encoder                    responseState
	message                    []byte
	sender                     messageSender
	unansweredCount            int
	isFlushScheduled, isPaused bool
	isClosed                   bool
	// backlogBytes were queued since the transport was last seen to be writable.
	backlogBytes int
	rate         responseRate
	// One read at a time is timed for the meter. timedReadTime is when it reached the socket, or 0.
	timedReadID   uint64
	timedReadTime time.Duration
}

// NewStreamHandler returns the handler of ExchangeMethod. It calls newHandler for each stream that it accepts.
// It logs the refusal of an older proxy, which itself only connects again.
func NewStreamHandler(meter *LoadMeter, logger *slog.Logger, newHandler func(*ServerStream) Handler) rpc.StreamHandler {
	const logInterval = 10 * time.Second
	var nextLogTime atomic.Int64
	return func(flushQueue *rpc.FlushQueue, transport rpc.ServerStream) rpc.Receiver {
		version, err := readStreamVersion(transport)
		if err != nil {
			if now := flushQueue.GetPollTime(); int64(now) >= nextLogTime.Load() {
				nextLogTime.Store(int64(now + logInterval))
				logger.Warn("refused a proxy", "host", transport.GetRemoteHost(), "error", err)
			}
			return rpc.NewRefusingHandler(err)(flushQueue, transport)
		}
		s := &ServerStream{Transport: transport, Version: version, meter: meter}
		s.decoder = requestDecoder{connectionID: transport.GetConnectionID(), senderHost: transport.GetRemoteHost(), connection: transport}
		rpc.ShortenRetransmissionTimeout(transport)
		meter.streamCount.Add(1)
		s.handler = newHandler(s)
		return s
	}
}

// Respond queues response, which it copies. Any goroutine may call it.
func (s *ServerStream) Respond(flushQueue *rpc.FlushQueue, requestID uint64, response Response) {
	s.RespondWithQuorum(flushQueue, requestID, response, nil)
}

// RespondWithQuorum is Respond for a response that is valid only if quorum confirms it, unless that is nil.
// A quorum needs Request.AllowsSpeculation.
func (s *ServerStream) RespondWithQuorum(
	flushQueue *rpc.FlushQueue, requestID uint64, response Response, quorum *raft.ReadQuorum,
) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.respondLocked(flushQueue, requestID, &response, quorum)
}

// RespondToRead is Respond, but replaces a large response with FormSeparate while the client is far behind.
// Flow control alone bounds only the bytes of the requests.
func (s *ServerStream) RespondToRead(flushQueue *rpc.FlushQueue, requestID uint64, response Response) {
	const maxBacklogBytes, maxSmallBodyBytes = 4 << 20, 2 << 10
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backlogBytes > maxBacklogBytes && len(response.Body) > maxSmallBodyBytes {
		response = Response{Form: FormSeparate}
	}
	s.respondLocked(flushQueue, requestID, &response, nil)
}

// RespondWithKeys is RespondWithQuorum for each of results, which it may modify.
func (s *ServerStream) RespondWithKeys(flushQueue *rpc.FlushQueue, header *wire.Header, results []KeyResult, quorum *raft.ReadQuorum) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.message = s.encoder.appendQuorum(s.message, quorum)
	for index := range results {
		var bodyBytes int
		s.message, bodyBytes = s.encoder.appendKeyResult(s.message, header, &results[index])
		s.countResponseLocked(flushQueue, results[index].RequestID, bodyBytes)
	}
}

// AddKeyToBurst adds the memory that RespondWithKeys will read for a result with keyHash.
func (s *ServerStream) AddKeyToBurst(burst *cacheline.Burst, keyHash uint64) {
	if index := s.prefetchedIndex.Load(); index != nil {
		cacheline.AddValue(burst, index.getKeyBucket(keyHash))
	}
}

func (s *ServerStream) respondLocked(
	flushQueue *rpc.FlushQueue, requestID uint64, response *Response, quorum *raft.ReadQuorum,
) {
	if response.Form == FormError && s.Version < VersionCoordination && wire.HasStatusDetails(response.Body) {
		response.Body = wire.AppendStatus(nil, wire.RemoveStatusDetails(response.GetError()))
	}
	s.message = s.encoder.appendResponse(s.encoder.appendQuorum(s.message, quorum), requestID, response)
	s.countResponseLocked(flushQueue, requestID, len(response.Body))
}

// countResponseLocked follows the encoding of each response, and ensures that it is sent.
func (s *ServerStream) countResponseLocked(flushQueue *rpc.FlushQueue, requestID uint64, bodyBytes int) {
	if s.unansweredCount--; requestID == s.timedReadID && s.timedReadTime != 0 {
		s.meter.recordReadLatency(max(flushQueue.GetPollTime()-s.timedReadTime, 0))
		s.timedReadTime = 0
	}
	s.backlogBytes += bodyBytes
	if s.rate.byteCount += bodyBytes; len(s.message) >= targetMessageBytes {
		s.sendMessageLocked(flushQueue)
	}
	if !s.isFlushScheduled {
		s.isFlushScheduled = true
		flushQueue.Defer(s)
	}
}

// RunFlush implements rpc.Flusher.
func (s *ServerStream) RunFlush(flushQueue *rpc.FlushQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFlushScheduled = false
	s.updateIndexLocked(flushQueue.GetPollTime())
	s.sendMessageLocked(flushQueue)
	if s.isHalfClosed.Load() && s.unansweredCount == 0 {
		s.Transport.Finish(flushQueue, nil)
	} else if shouldPause := !s.Transport.IsWritable(); shouldPause != s.isPaused {
		// A client that does not read its responses gets no credit for further requests.
		s.isPaused = shouldPause
		s.Transport.SetReceivePaused(flushQueue, shouldPause)
	}
	if !s.isPaused {
		s.backlogBytes = 0
	}
}

func (s *ServerStream) sendMessageLocked(flushQueue *rpc.FlushQueue) {
	s.message = s.sender.sendMessage(flushQueue, s.Transport, s.encoder.finishResponse(s.message))
}

// messageSender holds the variadic argument of rpc.Sender.Send, which each call would otherwise allocate.
type messageSender [1][]byte

// sendMessage sends message unless it is empty, and returns the buffer for the next one.
func (m *messageSender) sendMessage(flushQueue *rpc.FlushQueue, transport rpc.Sender, message []byte) []byte {
	if len(message) > 0 {
		m[0] = message
		transport.Send(flushQueue, m[:]...)
		m[0] = nil
	}
	if cap(message) > 4*targetMessageBytes {
		return nil
	}
	return message[:0]
}

// HandleMessage implements rpc.Receiver.
func (s *ServerStream) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	requests, err := s.decoder.decodeMessage(s.requests[:0], message)
	if err != nil {
		s.Transport.Finish(flushQueue, err)
		return
	}
	s.mutex.Lock()
	s.unansweredCount += len(requests)
	if s.timedReadTime == 0 && len(requests) > 0 && requests[0].Kind == KindRange && !requests[0].IsDependentRead() {
		s.timedReadID, s.timedReadTime = s.nextID, flushQueue.GetPollTime()-flushQueue.GetInputDelay()
	}
	s.mutex.Unlock()
	s.meter.recordRequests(requests)
	// A proxy stands for many clients, and its window needs a latency that grows smoothly with the load. A charge
	// by size would instead delay the largest batches, which are the cheapest per request, by seconds.
	flushQueue.ExemptInput(len(message))
	for index := range requests {
		if request := &requests[index]; request.Deadline != 0 {
			request.Deadline += flushQueue.GetPollTime()
		}
	}
	s.handler.HandleRequests(flushQueue, s.nextID, requests)
	s.nextID += uint64(len(requests))
	clear(requests)
	s.requests = requests
}

// HandleHalfClose implements rpc.Receiver.
func (s *ServerStream) HandleHalfClose(flushQueue *rpc.FlushQueue) {
	s.isHalfClosed.Store(true)
	s.RunFlush(flushQueue)
}

// HasSenderMoved reports whether the proxy has turned to another stream. See Request.IsHarmfulWhenLate.
func (s *ServerStream) HasSenderMoved() bool {
	return s.isHalfClosed.Load() || s.Transport.IsAbandoned()
}

// HandleWritable implements rpc.Receiver.
func (s *ServerStream) HandleWritable(flushQueue *rpc.FlushQueue) { s.RunFlush(flushQueue) }

// HandleClose implements rpc.Receiver.
func (s *ServerStream) HandleClose(*rpc.FlushQueue, error) {
	s.meter.streamCount.Add(-1)
	s.closeIndex()
}
