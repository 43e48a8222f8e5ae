package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"strings"
	"time"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
)

// maxUnsentRequestBytes bounds the unary requests that wait for flow control on one connection.
const maxUnsentRequestBytes = 256 << 20

// ClientOptions configures Dial. A zero field selects its default.
type ClientOptions struct {
	// TLSConfig enables TLS. ServerName defaults to the host of the address.
	TLSConfig *tls.Config
	// Poller runs the connection's callbacks. It is required.
	Poller *reactor.Poller
	// MaxMessageBytes limits a response message. The default is 2 GiB.
	MaxMessageBytes int
	// StreamWindowBytes is each stream's flow-control window. The default is 4 MiB.
	StreamWindowBytes int
	// KeepaliveInterval is the time without input after which a PING is sent.
	// The default is never, because grpc-go servers disconnect clients that ping often.
	KeepaliveInterval time.Duration
	// KeepaliveTimeout is the further time after which the connection is closed. The default is 20 s.
	KeepaliveTimeout time.Duration
	// AcknowledgmentTimeout is the TCP_USER_TIMEOUT. If set, the retransmission timeout is short too. The defaults are those of the kernel.
	AcknowledgmentTimeout time.Duration
	// PingIntervalBytes of message data are followed by a PING, so that a large request causes input while it arrives. The default is never.
	PingIntervalBytes int
	// HasReadPriority suits a connection that carries the calls of the poller's other connections. With an equal
	// share of the reads, a saturated poller would accept requests faster than it reads their responses.
	HasReadPriority bool
	// PrefetchesStreams suits a connection with thousands of streams. A Receiver that is a Prefetcher is included.
	PrefetchesStreams bool
}

// ClientConn is one connection to a gRPC server. It does not reconnect.
// Its methods are safe for concurrent use, and never run a callback: the connection's poller does.
type ClientConn struct {
	connection clientConnection
}

// Dial connects to "host:port" or "unix:path". ctx bounds only the connect and the TLS handshake.
func Dial(ctx context.Context, address string, options ClientOptions) (*ClientConn, error) {
	network, target, authority := "tcp", address, address
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		network, target, authority = "unix", strings.TrimPrefix(path, "//"), "localhost"
	}
	dialer := net.Dialer{Control: reactor.SetCongestionControl}
	socket, err := dialer.DialContext(ctx, network, target)
	if err != nil {
		return nil, err
	}
	conn, err := newClientConn(ctx, socket, authority, options)
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	return conn, nil
}

func newClientConn(ctx context.Context, socket net.Conn, authority string, options ClientOptions) (*ClientConn, error) {
	handshaken, scheme := &reactor.Conn{Conn: socket}, "http"
	if options.TLSConfig != nil {
		config := options.TLSConfig.Clone()
		config.NextProtos, config.DynamicRecordSizingDisabled, scheme = []string{h2.NextProtoTLS}, true, "https"
		host, _, _ := net.SplitHostPort(authority)
		config.ServerName = cmp.Or(config.ServerName, host, authority)
		if err := handshaken.StartTLS(ctx, config, tls.Client); err != nil {
			return nil, err
		}
	}
	limits := &connectionLimits{
		maxMessageBytes: cmp.Or(options.MaxMessageBytes, math.MaxInt32),
		// A smaller window could be exceeded by a server that has not yet seen the SETTINGS frame.
		streamWindowBytes:         min(max(cmp.Or(options.StreamWindowBytes, 4<<20), http2.DefaultWindowBytes), http2.MaxWindowBytes),
		maxControlFramesPerSecond: math.MaxInt,
		keepaliveInterval:         cmp.Or(options.KeepaliveInterval, http2.MaxTimeout),
		keepaliveTimeout:          cmp.Or(options.KeepaliveTimeout, 20*time.Second),
	}
	conn := &ClientConn{}
	c := &conn.connection
	c.prefetchesStreams = options.PrefetchesStreams
	if err := c.initializeConnection(handshaken, c, limits, options.Poller); err != nil {
		return nil, err
	}
	c.reader, c.socket.HasReadPriority = http2.NewReader(""), options.HasReadPriority
	if options.AcknowledgmentTimeout > 0 {
		c.socket.SetAcknowledgmentTimeout(options.AcknowledgmentTimeout)
		c.socket.ShortenRetransmissionTimeout()
	}
	c.done, c.progressPings.intervalBytes = make(chan struct{}), options.PingIntervalBytes
	c.requestEncoder.initializeEncoder(scheme, authority)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.AppendClientPreface()
	c.appendPrefaceLocked(h2.Setting{ID: h2.SettingEnablePush, Val: 0})
	c.writeOutputLocked()
	c.notifyPollerLocked()
	return conn, nil
}

// Call starts a unary call. It copies request.
func (c *ClientConn) Call(flushQueue *FlushQueue, method *Method, request []byte, handler ResponseHandler) {
	s := c.connection.newStream()
	s.responseHandler, s.isUnary = handler, true
	staged := stageLargeMessage(request)
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if c.connection.openStreamLocked(flushQueue, s, method) {
		s.appendMessageLocked(staged, request)
		c.connection.closeSendLocked(flushQueue, s)
	}
}

// OpenStream starts a streaming call. It also suits a unary call that may have to be canceled.
// If the call cannot be started, receiver.HandleClose reports why.
func (c *ClientConn) OpenStream(flushQueue *FlushQueue, method *Method, receiver Receiver) ClientStream {
	s := c.connection.newStream()
	s.receiver = receiver
	s.dataReceiver, _ = receiver.(DataReceiver)
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	c.connection.openStreamLocked(flushQueue, s, method)
	return s
}

// CallAndWait makes a unary call and returns a copy of its response. It cancels the
// call when ctx ends. A callback must not use it.
func (c *ClientConn) CallAndWait(ctx context.Context, method *Method, request []byte) ([]byte, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && method.timeoutValue == "" {
		method = method.WithTimeout(time.Until(deadline)) //nolint:forbidigo // The deadline has a monotonic reading.
	}
	receiver := &waitingReceiver{done: make(chan struct{})}
	var flushQueue FlushQueue
	s := c.OpenStream(&flushQueue, method, receiver)
	s.Send(&flushQueue, request)
	s.CloseSend(&flushQueue)
	flushQueue.Flush()
	select {
	case <-receiver.done:
		return receiver.response, receiver.err
	case <-ctx.Done():
		s.Cancel(&flushQueue)
		flushQueue.Flush()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

type waitingReceiver struct {
	done         chan struct{}
	messageCount int
	response     []byte
	err          error
}

func (r *waitingReceiver) HandleMessage(_ *FlushQueue, message []byte) {
	r.response = bytes.Clone(message)
	r.messageCount++
}

func (r *waitingReceiver) HandleHalfClose(*FlushQueue) {}

func (r *waitingReceiver) HandleWritable(*FlushQueue) {}

func (r *waitingReceiver) HandleClose(_ *FlushQueue, err error) {
	if err == nil && r.messageCount == 0 {
		err = errMissingResponse
	} else if err == nil && r.messageCount > 1 {
		err = errExtraResponse
	}
	if r.err = err; err != nil {
		r.response = nil
	}
	close(r.done)
}

// Close ends all calls with Unavailable. It does not wait for their callbacks.
func (c *ClientConn) Close() {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	c.connection.requestCloseLocked(reactor.ErrClosedLocally)
	c.connection.stopAcceptingCallsLocked()
}

// Abort is Close with a reset. A server that continues after a pause sees that reset
// together with the requests that it has not read, whereas an end of file could wait behind unsent ones.
func (c *ClientConn) Abort() {
	c.connection.mutex.Lock()
	if !c.connection.isClosed {
		c.connection.socket.DiscardOnClose()
	}
	c.connection.mutex.Unlock()
	c.Close()
}

// Done is closed when the connection accepts no more calls: it has closed, received GOAWAY
// or used all stream IDs. Calls in progress may still complete, after which it closes by itself.
func (c *ClientConn) Done() <-chan struct{} { return c.connection.done }

// CloseSend implements ClientStream.
func (s *stream) CloseSend(flushQueue *FlushQueue) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if !s.isSendClosed {
		s.connection.closeSendLocked(flushQueue, s)
	}
}

// Cancel implements ClientStream.
func (s *stream) Cancel(flushQueue *FlushQueue) { s.abortStream(flushQueue, errCanceled) }

// openStreamLocked sends the request headers, or schedules the failure of s and returns false.
func (c *clientConnection) openStreamLocked(flushQueue *FlushQueue, s *stream, method *Method) bool {
	var err error
	if c.isDraining || c.closeError != nil {
		err = ErrNotProcessed
	} else if c.streams.Count >= c.peerMaxStreamCount || c.pendingUnaryBytes+c.output.GetLength() >= maxUnsentRequestBytes {
		err = ErrTooManyCalls
	}
	if err != nil {
		s.isRemoved, s.isSendClosed, s.isReceiveClosed = true, true, true
		c.scheduleCloseLocked(s, err)
		return false
	}
	c.lastStreamID = (c.lastStreamID + 1) | 1
	if c.lastStreamID == http2.MaxStreamID {
		c.stopAcceptingCallsLocked()
	}
	s.id, s.hasSentHeaders = c.lastStreamID, true
	if method.timeoutValue != "" {
		s.deadline = clock.ReadMonotonic() + method.timeout
	}
	c.addStreamLocked(s)
	if c.isHeaderTableReduced {
		c.isHeaderTableReduced = false
		c.requestEncoder.limitTableSize(c.peerHeaderTableBytes)
	}
	c.appendHeadersLocked(s.id, c.requestEncoder.encodeHeaders(method), 0)
	c.scheduleFlushLocked(flushQueue)
	return true
}
