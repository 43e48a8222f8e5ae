package rpc

import (
	"sync"
	"time"

	h2 "golang.org/x/net/http2"

	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
)

// stream is one call on a connection. It implements Call, ServerStream and ClientStream.
type stream struct {
	connection *connection
	id         uint32
	// isUnary is true if unaryHandler or responseHandler, and not receiver, gets the call's events.
	isUnary bool
	// isPlainHTTP is true for the stream of an httpExchange, which has no messages and no trailers.
	isPlainHTTP bool
	// acceptsCompression is true if the request has the header grpc-accept-encoding.
	acceptsCompression bool
	carriesRenewals    bool
	carriesEvents      bool

	// The connection's mutex guards the following fields. They end the part that a send reads, which PrefetchSends loads.
	pending reactor.ByteQueue
	// countedPendingBytes is the share of pending in the connection's pendingBytes.
	countedPendingBytes int
	sendWindowBytes     int
	// isSendClosed means that no message follows the pending bytes.
	isSendClosed     bool
	isReceiveClosed  bool
	isReceivePaused  bool
	hasSentHeaders   bool
	isBlocked        bool
	isWritableWaiter bool
	needsWritable    bool
	// awaitsInputCredit means that byteWindow.waitingStreamIDs has the stream.
	awaitsInputCredit bool
	// sendsParts selects the limits of GetWritableBytes. isInsideMessage means that SendPart has left a message incomplete.
	sendsParts, isInsideMessage bool
	// isRemoved means that the stream is closed and absent from the connection's map.
	isRemoved bool
	// isDispatched means that a server's unary handler was called, and isCompleted that it replied.
	// A dispatched stream is recycled once it is both completed and removed.
	isDispatched bool
	isCompleted  bool
	// isOutputReserved is set by MarkOutputReserved.
	isOutputReserved bool

	deadline  time.Duration
	metadata  []*http2.HeaderField
	authority string
	userAgent string
	// metadataBytes is the part of the input budget that metadata holds.
	metadataBytes int

	// The poller owns the following fields.
	receiver Receiver
	// dataReceiver is set if a client's receiver implements it, and for an httpExchange.
	dataReceiver    DataReceiver
	unaryHandler    UnaryHandler
	refusalObserver RefusalObserver
	responseHandler ResponseHandler
	// input is an incomplete message, or the message of a unary call whose stream has not ended.
	input reactor.ByteQueue
	// inputBytes is the full size of that message, once known. chargedInputBytes is the part that the input budget
	// covers, which is less only while the message waits in largeRequests.
	inputBytes         int
	chargedInputBytes  int
	encoding           string
	hasReceivedHeaders bool
	// missingContentBytes is the part of content-length that has not arrived, if hasContentLength.
	missingContentBytes int
	hasContentLength    bool
	// endsOnShutdown is true for a server's streaming call.
	endsOnShutdown bool
	// isLogin selects the refusal of outcome.ConvertLoginError.
	isLogin bool

	// The connection's mutex guards the remaining fields.
	// admittedBytes is the size of a request that largeRequests has admitted, until its call is completed.
	admittedBytes int
	// drainSignal, if not nil, is notified when pending is nearly empty or the stream is removed.
	drainSignal        WakeSignal
	receiveWindowBytes int
	// trailerBlock is the encoded status of a server's stream; nil means OK.
	trailerBlock []byte
	closeError   error
	canceler     Canceler
	// resetCode is sent after the trailers if the request is incomplete.
	resetCode h2.ErrCode
}

// streamPool recycles the streams of unary calls, to which no reference outlives the call.
var streamPool = sync.Pool{New: func() any { return new(stream) }}

func (c *connection) newStream() *stream {
	s := streamPool.Get().(*stream)
	s.connection, s.deadline, s.receiveWindowBytes = c, reactor.NoDeadline, c.limits.streamWindowBytes
	return s
}

func (s *stream) recycleStream() {
	s.connection.releaseInputBytes(s.metadataBytes)
	clear(s.metadata)
	*s = stream{metadata: s.metadata[:0]}
	streamPool.Put(s)
}

func (c *connection) addStreamLocked(s *stream) {
	s.sendWindowBytes = c.peerStreamWindowBytes
	c.streams.AddStream(s.id, s)
	if s.deadline < c.earliestDeadline {
		c.earliestDeadline = s.deadline
		c.notifyPollerLocked()
	}
}

// unlinkStreamLocked closes s without scheduling a callback. flushQueue may be nil, as for scheduleFlushLocked.
func (c *connection) unlinkStreamLocked(flushQueue *FlushQueue, s *stream) {
	c.streams.RemoveStream(s.id)
	c.releaseStreamLocked()
	s.isRemoved, s.isSendClosed, s.isReceiveClosed = true, true, true
	s.consumePendingLocked(s.pending.GetLength())
	if c.isDraining && !c.isClosed {
		c.scheduleFlushLocked(flushQueue)
	}
}

// removeStreamLocked closes s and schedules its last callback, with err. It may recycle s. flushQueue may be nil.
func (c *connection) removeStreamLocked(flushQueue *FlushQueue, s *stream, err error) {
	c.unlinkStreamLocked(flushQueue, s)
	switch {
	case !s.isDispatched:
		s.releaseAdmissionLocked()
		c.scheduleCloseLocked(s, err)
	case s.isCompleted:
		s.recycleStream()
		return
	default:
		c.abandonedCallCount++
	}
	if s.canceler != nil {
		s.canceler.Cancel()
	}
}

func (c *connection) scheduleCloseLocked(s *stream, err error) {
	s.closeError = err
	c.endedStreams = append(c.endedStreams, s)
	c.notifyPollerLocked()
}

// deliverClose runs the last callback of a removed stream.
func (s *stream) deliverClose(flushQueue *FlushQueue) {
	s.releaseInput()
	s.connection.releaseInputBytes(s.metadataBytes)
	if s.receiver != nil {
		s.receiver.HandleClose(flushQueue, s.closeError)
	} else if s.responseHandler != nil {
		s.responseHandler.HandleResponse(flushQueue, nil, s.closeError)
	}
}

func (c *connection) resetStreamLocked(flushQueue *FlushQueue, s *stream, code h2.ErrCode, err error) {
	c.sendResetLocked(flushQueue, s.id, code)
	c.removeStreamLocked(flushQueue, s, err)
}

// serverAbortCode ends an incomplete response. gRPC reports CANCEL as Canceled, after which
// etcd's Go client repeats even a write that was executed.
const serverAbortCode = h2.ErrCodeInternal

// abortStreamLocked ends s at once with the status error err, which a server also sends if it can.
func (c *connection) abortStreamLocked(flushQueue *FlushQueue, s *stream, err error) {
	switch {
	case s.isRemoved:
	case c.server != nil && s.pending.GetLength() == 0:
		c.finishStreamLocked(flushQueue, s, err)
	case c.server != nil:
		c.resetStreamLocked(flushQueue, s, serverAbortCode, err)
	default:
		c.resetStreamLocked(flushQueue, s, h2.ErrCodeCancel, err)
	}
}

func (s *stream) abortStream(flushQueue *FlushQueue, err error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abortStreamLocked(flushQueue, s, err)
}

// closeSendLocked ends the local half of s after its pending bytes. It may recycle s.
func (c *connection) closeSendLocked(flushQueue *FlushQueue, s *stream) {
	s.isSendClosed = true
	c.scheduleFlushLocked(flushQueue)
	if s.pending.GetLength() == 0 {
		c.appendEndOfStreamLocked(flushQueue, s)
	}
}

func (c *connection) appendEndOfStreamLocked(flushQueue *FlushQueue, s *stream) {
	if c.server != nil {
		c.endResponseLocked(flushQueue, s)
	} else {
		c.output.AppendEndOfData(s.id)
	}
}
