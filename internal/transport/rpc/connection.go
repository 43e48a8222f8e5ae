package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
)

const (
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
}

// connectionRole is the behavior in which a server's and a client's connection differ.
// Only the poller calls these methods, and without the connection's mutex.
type connectionRole interface {
	handleHeaders(flushQueue *FlushQueue, streamID uint32, headers *http2.HeaderList, endsStream bool) error
	// handleEndOfData is called when a DATA frame ends the peer's half of a stream.
	// message is a unary call's message with its prefix, or nil.
	handleEndOfData(flushQueue *FlushQueue, s *stream, message []byte)
	handleGoAway(flushQueue *FlushQueue, lastStreamID uint32)
	handleClose(err error)
}

// connection is one HTTP/2 connection of a server or a client.
//
// Its poller reads it and runs all its callbacks. Any goroutine may append frames to
// output under mutex; the goroutine that flushes the FlushQueue writes them to the socket.
// Methods whose name ends in Locked require mutex.
type connection struct {
	socket reactor.Socket
	role   connectionRole
	limits *connectionLimits
	// server is nil for a client's connection.
	server *Server

	readerState

	mutex sync.Mutex
	writerState
	streams http2.StreamTable[stream]
	// lastStreamID is the highest ID that the client has used.
	lastStreamID uint32
	// abandonedCallCount counts removed streams whose unary handler has not completed.
	abandonedCallCount int
	peerMaxStreamCount int
	// chargedStreamCount streams are covered by Server.streamBytes.
	chargedStreamCount int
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
	// endedStreams await their last callback.
	endedStreams  []*stream
	confirmations confirmations
	byteWindow    byteWindow
	largeRequests largeRequests
	// isLimitRequested makes the poller start the limit of byteWindow.
	isLimitRequested bool

	// These fields need no mutex. They are last because calls use only the start of Peer.
	Peer
	bufferedInputBytes atomic.Int64
}

// initializeConnection takes over conn. The caller queues the preface and then calls notifyPollerLocked.
func (c *connection) initializeConnection(conn *reactor.Conn, role connectionRole, limits *connectionLimits, poller *reactor.Poller) error {
	c.role, c.limits = role, limits
	c.Peer = DescribeConnection(conn)
	c.sendWindowBytes, c.peerStreamWindowBytes = http2.DefaultWindowBytes, http2.DefaultWindowBytes
	c.output.MaxFrameBytes, c.peerMaxStreamCount, c.peerHeaderTableBytes = http2.DefaultMaxFrameBytes, http2.MaxStreamID, http2.HeaderTableBytes
	c.earliestDeadline = reactor.NoDeadline
	return c.socket.Attach(conn, poller, c)
}

// notifyPollerLocked makes the poller call HandleNotification.
func (c *connection) notifyPollerLocked() {
	if !c.isNotified {
		c.isNotified = true
		c.socket.Notify()
	}
}

// requestCloseLocked makes the poller close the connection. The first reason wins.
func (c *connection) requestCloseLocked(err error) {
	if c.closeError == nil {
		c.closeError = err
		c.notifyPollerLocked()
	}
}

// HandleNotification does the work that other goroutines, or code that holds mutex, left for the poller.
func (c *connection) HandleNotification(flushQueue *FlushQueue) {
	c.mutex.Lock()
	if isNew := c.lastInputTime == 0; isNew {
		c.lastInputTime = c.socket.GetPollTime()
		c.scheduleFlushLocked(flushQueue)
	}
	if c.isShutdownRequested {
		c.startServerShutdownLocked(flushQueue)
	} else if c.server != nil && c.server.isRefusingCalls.Load() {
		c.startDrainingLocked(flushQueue)
	}
	if c.isLimitRequested {
		c.handleLimitRequestLocked(flushQueue)
	}
	c.admitWaitingRequestsLocked(flushQueue)
	c.isNotified, c.isLimitRequested = false, false
	c.socket.ScheduleTimer(c.getWakeTimeLocked())
	closeError, endedStreams := c.closeError, c.endedStreams
	unreadConfirmations := c.confirmations.unread
	c.endedStreams, c.confirmations.unread = nil, nil
	c.mutex.Unlock()

	if len(unreadConfirmations) > 0 {
		c.socket.DeferUntilRead(flushQueue, unreadConfirmations)
	}
	for _, s := range endedStreams {
		s.deliverClose(flushQueue)
	}
	if closeError != nil {
		c.HandleError(flushQueue, closeError)
		return
	}
	c.deliverWritable(flushQueue)
}

// HandleError releases the socket and ends all streams. Only the poller calls it.
func (c *connection) HandleError(flushQueue *FlushQueue, err error) {
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return
	}
	if violation, isViolation := err.(http2.ProtocolError); isViolation { //nolint:errorlint // It is never wrapped.
		c.output.AppendGoAway(c.lastAcceptedStreamID, violation.Code, violation.Reason)
		c.writeOutputLocked()
	}
	c.isClosed, c.isDraining, c.closeError = true, true, err
	streamError := status.Errorf(codes.Unavailable, "rpc: connection closed: %v", err)
	for s := range c.streams.IterateStreams() {
		c.removeStreamLocked(flushQueue, s, streamError)
	}
	c.confirmations.releaseTasks(flushQueue, true)
	c.output.ClearBytes()
	c.chargeOutputLocked()
	c.writableWaiters, c.partWaiters, c.blockedStreamIDs = nil, nil, nil
	c.socket.Unregister()
	if !c.isWriting {
		c.releaseSocketLocked()
	}
	c.mutex.Unlock()
	c.role.handleClose(err)
}

// releaseSocketLocked runs once, after HandleError and any write in progress, so that
// no write can reach another connection that reuses the descriptor.
func (c *connection) releaseSocketLocked() {
	if c.unsent.GetLength() == 0 {
		c.unsent = c.socket.SendCloseNotify()
	}
	c.unsent.ClearBytes()
	c.socket.Close()
}
