// Package rpc implements gRPC over HTTP/2 with callbacks instead of a goroutine per call.
//
// Handlers and receivers run on I/O goroutines and must not block. A message
// passed to one is valid only until it returns. Sending copies the message into
// the connection's buffer and registers the connection in a FlushQueue; the socket
// is written once, when that FlushQueue is flushed. A large unary response is instead
// written at once and without that copy, if its connection is idle.
package rpc

import (
	"crypto/tls"

	"quorate/internal/state/auth"
	"quorate/internal/transport/reactor"
)

// Handlers use these types of package reactor in every signature.
type (
	// FlushQueue is reactor.FlushQueue.
	FlushQueue = reactor.FlushQueue
	// Executor is reactor.Executor.
	Executor = reactor.Executor
	// Flusher is reactor.Flusher.
	Flusher = reactor.Flusher
	// FlusherFunc is reactor.FlusherFunc.
	FlusherFunc = reactor.FlusherFunc
)

// AuthorityKey makes CallInfo.GetMetadata return the address that a gRPC client dialed.
const AuthorityKey = ":authority"

// UserAgentKey makes CallInfo.GetMetadata return the name of a gRPC client's library.
const UserAgentKey = "user-agent"

// CallInfo describes a call that a server received. Its methods are safe for concurrent use.
type CallInfo interface {
	// GetMetadata returns the first value of the lower-case metadata key, or "".
	GetMetadata(key string) string
	// HasMetadata reports whether key is present, even with an empty value.
	HasMetadata(key string) bool
	// VisitMetadata calls visit for each application metadata pair.
	VisitMetadata(visit func(key, value string))
	// GetTLSState returns nil for a plaintext connection.
	GetTLSState() *tls.ConnectionState
	// GetCertificate returns the verified client certificate, or nil.
	GetCertificate() *auth.Certificate
	// GetConnectionID is equal for the calls of one connection, and unique in the process.
	GetConnectionID() uint64
	// GetRemoteHost returns the client's IP address, or "" if it has none.
	GetRemoteHost() string
}

// Call is the server side of a unary call. The handler completes it exactly once,
// from any goroutine and even if the client has gone, and must not use it afterwards.
type Call interface {
	CallInfo
	// Reply sends the response message and the OK status.
	Reply(flushQueue *FlushQueue, message []byte)
	// ReplyVectored is Reply for the concatenation of parts.
	ReplyVectored(flushQueue *FlushQueue, parts [][]byte)
	// ReplyInParts is Reply for a message that is built as the client reads it. It blocks until the call ends.
	ReplyInParts(response PartialResponse)
	// Fail sends err, converted by status.Convert.
	Fail(flushQueue *FlushQueue, err error)
	// IsAbandoned reports whether the call was canceled or has timed out. It must still be completed.
	IsAbandoned() bool
	// NotifyAbandoned makes the call's abandonment, even an earlier one, call canceler. It replaces the previous one.
	NotifyAbandoned(canceler Canceler)
}

// Canceler observes the abandonment of a Call.
type Canceler interface {
	// Cancel may run under a transport lock, so it must neither block nor use the call. It never runs after the call's completion.
	Cancel()
}

// UnaryHandler starts to serve a unary call.
type UnaryHandler func(flushQueue *FlushQueue, call Call, request []byte)

// Sender is the sending half of a stream. Its methods are safe for concurrent
// use, never block, never call the Receiver, and do nothing once the stream has ended.
type Sender interface {
	// Send queues one message, the concatenation of parts. It never drops a
	// message: callers bound memory by pausing while IsWritable is false.
	Send(flushQueue *FlushQueue, parts ...[]byte)
	// IsWritable reports whether the unsent bytes of the stream and its connection
	// are below their limits. After it returns false, Receiver.HandleWritable
	// is called when it becomes true.
	IsWritable() bool
}

// ServerStream is the server side of a streaming call.
type ServerStream interface {
	CallInfo
	Sender
	// GetWritableBytes returns how many bytes can be sent without waiting in the stream. It is at least 1 if
	// nothing waits there and the connection has room. After it returns 0, Receiver.HandleWritable follows.
	GetWritableBytes() int
	// SendPart is Send for a piece of a message, after which followingBytes of that message remain.
	// If the stream ends before they are sent, the client receives an error.
	SendPart(flushQueue *FlushQueue, followingBytes int, parts ...[]byte)
	// IsAbandoned reports whether the stream has ended, possibly before Receiver.HandleClose has run.
	IsAbandoned() bool
	// Finish ends the stream after the queued messages, with the status of err (nil is OK).
	Finish(flushQueue *FlushQueue, err error)
	// SetReceivePaused withholds or resumes flow-control credit for the client's messages.
	SetReceivePaused(flushQueue *FlushQueue, isPaused bool)
}

// OutageObserver is a ServerStream whose client may prefer a notice of a lost quorum to the end of the stream.
type OutageObserver interface {
	// ReportOutage must not overlap SendPart. The handler finishes the stream with err unless it stays open.
	ReportOutage(flushQueue *FlushQueue, err error) (staysOpen bool)
}

// Receiver handles the events of one stream. HandleMessage, HandleHalfClose and
// HandleClose are serialized; HandleWritable may run concurrently with them.
// No transport lock is held during a callback.
type Receiver interface {
	HandleMessage(flushQueue *FlushQueue, message []byte)
	// HandleHalfClose reports that the client will send no more messages. Only servers get it.
	HandleHalfClose(flushQueue *FlushQueue)
	HandleWritable(flushQueue *FlushQueue)
	// HandleClose is called exactly once, however the stream ended. On a client,
	// err is the call's status error, or nil for OK.
	HandleClose(flushQueue *FlushQueue, err error)
}

// DataReceiver is a client's Receiver that takes the response bytes as they arrive, instead of by HandleMessage.
type DataReceiver interface {
	// HandleData receives the next bytes of the messages, including each one's 5-byte prefix.
	HandleData(flushQueue *FlushQueue, data []byte)
}

// StreamHandler accepts a streaming call and returns its non-nil Receiver.
type StreamHandler func(flushQueue *FlushQueue, stream ServerStream) Receiver

// NewRefusingHandler returns a StreamHandler that ends every call with err.
func NewRefusingHandler(err error) StreamHandler {
	return func(flushQueue *FlushQueue, stream ServerStream) Receiver {
		stream.Finish(flushQueue, err)
		return discardingReceiver{}
	}
}

type discardingReceiver struct{}

func (discardingReceiver) HandleMessage(*FlushQueue, []byte) {}
func (discardingReceiver) HandleHalfClose(*FlushQueue)       {}
func (discardingReceiver) HandleWritable(*FlushQueue)        {}
func (discardingReceiver) HandleClose(*FlushQueue, error)    {}

// ClientStream is the client side of a streaming call.
type ClientStream interface {
	Sender
	CloseSend(flushQueue *FlushQueue)
	Cancel(flushQueue *FlushQueue)
	// SetReceivePaused withholds or resumes flow-control credit for the server's messages.
	SetReceivePaused(flushQueue *FlushQueue, isPaused bool)
}

// ResponseHandler receives the outcome of a client's unary call, exactly once.
type ResponseHandler interface {
	HandleResponse(flushQueue *FlushQueue, response []byte, err error)
}
