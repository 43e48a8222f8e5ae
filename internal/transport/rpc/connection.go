package rpc

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/eventloop"
)

const (
	frameHeaderBytes     = 9
	defaultMaxFrameBytes = 16 << 10
	defaultWindowBytes   = 65535
	maxWindowBytes       = 1<<31 - 1
	maxStreamID          = 1<<31 - 1
	// connectionWindowBytes is large because memory is bounded per stream and by
	// connectionLimits. It is replenished at half, so it is never exhausted.
	connectionWindowBytes = 1 << 30
)

// connectionLimits is the immutable configuration of a connection.
type connectionLimits struct {
	maxMessageBytes           int
	streamWindowBytes         int
	maxBufferedInputBytes     int
	maxControlFramesPerSecond int
	keepaliveInterval         time.Duration
	keepaliveTimeout          time.Duration
	hasReadPriority           bool
}

// connectionRole is the behavior in which a server's and a client's connection differ.
// Only the poller calls these methods, and without the connection's mutex.
type connectionRole interface {
	handleHeaders(batch *Batch, streamID uint32, headers *headerList, endsStream bool) error
	// handleEndOfData is called when a DATA frame ends the peer's half of a stream.
	// message is a unary call's message with its prefix, or nil.
	handleEndOfData(batch *Batch, s *stream, message []byte)
	handleGoAway(batch *Batch, lastStreamID uint32)
	handleClose(err error)
}

// connection is one HTTP/2 connection of a server or a client.
//
// Its poller reads it and runs all its callbacks. Any goroutine may append frames to
// output under mutex; the goroutine that flushes the Batch writes them to the socket.
// Methods whose name ends in Locked require mutex.
type connection struct {
	role       connectionRole
	poller     *Poller
	limits     *connectionLimits
	descriptor int
	tlsSession *tlsSession
	// server is nil for a client's connection.
	server *nativeBackend

	readerState

	mutex sync.Mutex
	writerState
	streams streamTable
	// lastStreamID is the highest ID that the client has used.
	lastStreamID uint32
	// abandonedCallCount counts removed streams whose unary handler has not completed.
	abandonedCallCount int
	peerMaxStreamCount int
	// earliestDeadline is a lower bound of the streams' deadlines.
	earliestDeadline time.Duration
	// closeError is the reason for which the poller will close, or has closed, the connection.
	closeError error
	// lingerDeadline is non-zero once the sending half of the socket is shut down.
	lingerDeadline time.Duration
	// isDraining means that no stream may be opened, and that the connection ends with its last stream.
	isDraining          bool
	isShutdownRequested bool
	isNotified          bool
	isClosed            bool
	// The poller writes isRegistered and slotIndex under mutex, so it may read them without.
	isRegistered bool
	slotIndex    int32
	// endedStreams await their last callback.
	endedStreams []*stream

	// These fields need no mutex. They are last because most calls do not use them.
	id                 uint64
	remoteAddress      net.Addr
	tlsState           *tls.ConnectionState
	bufferedInputBytes atomic.Int64
}

// initializeConnection takes over the socket. The caller queues the preface and then calls notifyPollerLocked.
func (c *connection) initializeConnection(socket *handshakenSocket, role connectionRole, limits *connectionLimits, poller *Poller) (err error) {
	if poller == nil {
		if poller, err = selectSharedPoller(); err != nil {
			return err
		}
	}
	c.remoteAddress = socket.socket.RemoteAddr()
	if c.descriptor, err = eventloop.DetachSocket(socket.socket); err != nil {
		return err
	}
	c.role, c.limits, c.poller = role, limits, poller
	c.id = lastConnectionID.Add(1)
	if c.tlsSession, c.tlsState = socket.tlsSession, socket.tlsState; c.tlsSession != nil {
		c.tlsSession.isDetached = true
	}
	c.headerDecoder.capacityBytes = headerTableBytes
	c.epollEvents = unix.EPOLLIN | unix.EPOLLRDHUP
	c.sendWindowBytes, c.peerStreamWindowBytes = defaultWindowBytes, defaultWindowBytes
	c.peerMaxFrameBytes, c.peerMaxStreamCount, c.peerHeaderTableBytes = defaultMaxFrameBytes, maxStreamID, headerTableBytes
	c.earliestDeadline = noDeadline
	return nil
}

// notifyPollerLocked makes the poller call handleNotification.
func (c *connection) notifyPollerLocked() {
	if !c.isNotified {
		c.isNotified = true
		c.poller.notifyConnection(c)
	}
}

// requestCloseLocked makes the poller close the connection. The first reason wins.
func (c *connection) requestCloseLocked(err error) {
	if c.closeError == nil {
		c.closeError = err
		c.notifyPollerLocked()
	}
}

// handleNotification does the work that other goroutines, or code that holds mutex, left for the poller.
func (c *connection) handleNotification(batch *Batch) {
	c.mutex.Lock()
	isNew := !c.isRegistered && !c.isClosed
	if isNew {
		c.lastInputTime = c.poller.now
		if err := c.poller.registerConnection(c); err != nil {
			c.requestCloseLocked(err)
		}
		c.scheduleFlushLocked(batch)
	}
	if c.isShutdownRequested && !c.isDraining {
		c.startServerShutdownLocked(batch)
	}
	c.isNotified = false
	c.poller.scheduleTimer(c, c.getWakeTimeLocked())
	closeError, endedStreams := c.closeError, c.endedStreams
	c.endedStreams = nil
	c.mutex.Unlock()

	for _, s := range endedStreams {
		s.deliverClose(batch)
	}
	if closeError == nil && isNew && c.tlsSession != nil {
		// The handshake may have read records that follow it.
		closeError = c.decryptInput(batch, nil)
	}
	if closeError != nil {
		c.closeConnection(batch, closeError)
		return
	}
	c.deliverWritable(batch)
}

// closeConnection releases the socket and ends all streams. Only the poller calls it.
func (c *connection) closeConnection(batch *Batch, err error) {
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return
	}
	if violation, isViolation := err.(protocolError); isViolation { //nolint:errorlint // It is never wrapped.
		c.appendGoAwayLocked(violation.code, violation.reason)
		c.writeOutputLocked()
	}
	c.isClosed, c.isDraining, c.closeError = true, true, err
	streamError := status.Errorf(codes.Unavailable, "rpc: connection closed: %v", err)
	for s := range c.streams.iterateStreams() {
		c.removeStreamLocked(batch, s, streamError)
	}
	c.output.clearBytes()
	c.writableWaiters, c.blockedStreamIDs = nil, nil
	if c.isRegistered {
		c.poller.unregisterConnection(c)
	}
	if !c.isWriting {
		c.releaseSocketLocked()
	}
	c.mutex.Unlock()
	c.partialFrame.clearBytes()
	c.headerBlock.clearBytes()
	c.role.handleClose(err)
}

// releaseSocketLocked runs once, after closeConnection and any write in progress, so that
// no write can reach another connection that reuses the descriptor.
func (c *connection) releaseSocketLocked() {
	c.unsent.clearBytes()
	_ = unix.Close(c.descriptor)
}

// protocolError ends a connection with GOAWAY.
type protocolError struct {
	code   http2.ErrCode
	reason string
}

func (e protocolError) Error() string { return e.code.String() + ": " + e.reason }
