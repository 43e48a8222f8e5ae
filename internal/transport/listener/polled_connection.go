package listener

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

const (
	// maxPolledInputBytes bounds a request and the pipelined ones behind it.
	maxPolledInputBytes = 16 << 10
	// After incompleteRequestTimeout, the timeouts of net/http apply to a request.
	incompleteRequestTimeout = time.Second
)

var errNotPolled = errors.New("the request needs net/http")

// polledConnection is an HTTP/1.1 connection on a poller. It has at most one call at a time.
type polledConnection struct {
	socket      reactor.Socket
	server      *Server
	executor    reactor.Executor
	description *rpc.CallDescription
	history     readHistory
	// Other goroutines call socket.Notify after they set these.
	isDraining, isCloseRequested atomic.Bool

	// Only the poller uses the remaining fields.

	// input starts with the first request that has no response.
	input reactor.ByteQueue
	// head is the request line and the headers of the latest request, and bodyBytes its Content-Length.
	head      []byte
	bodyBytes int
	// call is that of the first request of input, or nil.
	call *polledCall
	// unsent is the part of a response that the socket has not accepted.
	unsent reactor.ByteQueue
	// waitStartTime is the start of the wait for a request, or for the remainder of one.
	waitStartTime time.Duration
	hasEnded      bool
}

// HandleInput implements reactor.Handler, as do the next four methods.
func (c *polledConnection) HandleInput(flushQueue *reactor.FlushQueue, input []byte) (rest []byte, err error) {
	if c.input.GetLength() == 0 {
		c.waitStartTime = c.socket.GetPollTime()
	}
	c.input.AppendBytes(input)
	return nil, c.startCall(flushQueue)
}

func (*polledConnection) HandleWritable() bool { return false }

func (c *polledConnection) HandleNotification(flushQueue *reactor.FlushQueue) {
	c.waitStartTime = cmp.Or(c.waitStartTime, c.socket.GetPollTime())
	c.continueServing(flushQueue)
}

func (c *polledConnection) HandleTimer(flushQueue *reactor.FlushQueue, now time.Duration) {
	if now >= c.getWaitDeadline() {
		c.HandleError(flushQueue, errNotPolled)
	} else {
		c.socket.ScheduleTimer(c.getWaitDeadline())
	}
}

// HandleError closes the connection if it is idle, and otherwise returns it to net/http.
func (c *polledConnection) HandleError(*reactor.FlushQueue, error) {
	if c.hasEnded {
		return
	}
	c.hasEnded = true
	c.socket.Unregister()
	if c.call != nil {
		c.call.abandonCall()
	}
	if c.input.GetLength()+c.unsent.GetLength() > 0 && !c.isCloseRequested.Load() {
		go c.returnConnection()
		return
	}
	if c.unsent.GetLength() == 0 {
		c.socket.SendCloseNotify()
	}
	c.socket.Close()
	c.server.polledReads.removeConnection(c)
}

func (c *polledConnection) getWaitDeadline() time.Duration {
	switch {
	case c.call != nil:
		return reactor.NoDeadline
	case c.input.GetLength() > 0:
		return c.waitStartTime + incompleteRequestTimeout
	}
	return c.waitStartTime + httpIdleTimeout
}

// continueServing is startCall outside HandleInput.
func (c *polledConnection) continueServing(flushQueue *reactor.FlushQueue) {
	if c.hasEnded {
		return
	}
	if err := c.startCall(flushQueue); err != nil {
		c.HandleError(flushQueue, err)
	}
}

// startCall starts the first request of input if it is complete and has no call. An error ends the polling.
func (c *polledConnection) startCall(flushQueue *reactor.FlushQueue) error {
	c.skipEmptyLines()
	input := c.input.GetBytes()
	switch {
	case c.isCloseRequested.Load() || len(input) > maxPolledInputBytes:
		return errNotPolled
	case c.call != nil:
		return nil
	case len(input) == 0 && c.isDraining.Load(), len(input) > 0 && c.server.isHandingOver.Load():
		return errNotPolled
	}
	body, err := c.readBody(input)
	if body == nil {
		c.socket.ScheduleTimer(c.getWaitDeadline())
		return err
	}
	message, err := c.server.options.ReadRoute.DecodeRequest(body)
	if err != nil {
		return err
	}
	c.call = &polledCall{CallDescription: c.description, connection: c}
	c.server.polledReads.handler(flushQueue, c.call, message)
	return nil
}

// skipEmptyLines removes what some clients send after a body. net/http accepts that only after a request of its own.
func (c *polledConnection) skipEmptyLines() {
	input := c.input.GetBytes()
	c.input.ConsumeBytes(len(input) - len(bytes.TrimLeft(input, "\r\n")))
}

// readBody returns the body of the first request of input, or nil if that is incomplete.
func (c *polledConnection) readBody(input []byte) (body []byte, err error) {
	if len(c.head) == 0 || !bytes.HasPrefix(input, c.head) {
		const endOfHead = "\r\n\r\n"
		endIndex := bytes.Index(input, []byte(endOfHead))
		if endIndex < 0 && bytes.Contains(input, []byte("\n\n")) {
			return nil, errNotPolled
		} else if endIndex < 0 {
			return nil, nil
		}
		if err := c.setHead(input[:endIndex+len(endOfHead)]); err != nil {
			return nil, err
		}
	}
	if body = input[len(c.head):]; len(body) < c.bodyBytes {
		return nil, nil
	}
	return body[:c.bodyBytes], nil
}

func (c *polledConnection) setHead(head []byte) error {
	reader := bufio.NewReaderSize(bytes.NewReader(head), len(head))
	request, err := http.ReadRequest(reader)
	if err != nil || reader.Buffered() > 0 ||
		!c.server.options.ReadRoute.isPlainRead(request) || !c.history.isRepetition(request) {
		return errNotPolled
	}
	c.head = append(c.head[:0], head...)
	c.bodyBytes = int(request.ContentLength)
	return nil
}

// finishCall sends the response of call, which is nil if net/http has to repeat the request.
func (c *polledConnection) finishCall(flushQueue *reactor.FlushQueue, body []byte) {
	if c.hasEnded {
		return
	}
	c.call = nil
	if body == nil {
		c.HandleError(flushQueue, errNotPolled)
		return
	}
	isLast := c.isDraining.Load()
	if isLast {
		c.input.ClearBytes()
	} else {
		c.input.ConsumeBytes(len(c.head) + c.bodyBytes)
		c.skipEmptyLines()
	}
	c.appendResponseHead(reactor.GetQueueState[responseHeadPrefix](flushQueue), len(body), isLast)
	c.unsent.AppendBytes(body)
	if err := c.writeResponse(); err != nil {
		c.isCloseRequested.Store(true)
	} else if c.unsent.GetLength() > 0 {
		c.HandleError(flushQueue, errNotPolled)
	}
	c.waitStartTime = c.socket.GetPollTime()
	c.continueServing(flushQueue)
}

func (c *polledConnection) writeResponse() error {
	if err := c.socket.Encrypt(&c.unsent); err != nil {
		return err
	}
	c.socket.RecordWrite()
	_, err := c.socket.WriteQueue(&c.unsent, math.MaxInt)
	return err
}

// responseHeadPrefix is the status line and the Date header of a poller's responses during one second.
type responseHeadPrefix struct {
	unixSeconds int64
	text        []byte
}

func (c *polledConnection) appendResponseHead(prefix *responseHeadPrefix, bodyBytes int, isLast bool) {
	if now := clock.GetUnixSeconds(); now != prefix.unixSeconds {
		prefix.unixSeconds = now
		prefix.text = time.Unix(now, 0).UTC().AppendFormat([]byte("HTTP/1.1 200 OK\r\nDate: "), http.TimeFormat)
	}
	head := append(make([]byte, 0, 256), prefix.text...)
	head = append(head, "\r\nX-Content-Type-Options: nosniff\r\nContent-Type: "...)
	head = append(head, c.server.options.ReadRoute.ContentType...)
	if isLast {
		head = append(head, "\r\nConnection: close"...)
	}
	head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), int64(bodyBytes), 10)
	c.unsent.AppendBytes(append(head, "\r\n\r\n"...))
}

// returnConnection passes the connection and its unanswered requests to net/http.
func (c *polledConnection) returnConnection() {
	defer c.server.polledReads.removeConnection(c)
	conn, socket, err := c.socket.Reattach(c.unsent.GetBytes(), c.server.options.HandshakeTimeout)
	if err != nil {
		c.server.options.Logger.Debug("closed an HTTP connection", "remoteHost", c.description.GetRemoteHost(), "error", err)
		return
	}
	returned := &returnedConn{
		prefixedConn: prefixedConn{Conn: conn, prefix: bytes.Clone(c.input.GetBytes())},
		peer:         c.description.Peer,
		returnCount:  c.history.returnCount + 1,
	}
	c.input.ClearBytes()
	conn = returned
	if c.socket.IsEncrypted() {
		conn = returnedTLSConn{returned}
	}
	c.server.trackCertificate(c.description.GetCertificate(), socket)
	if err := c.server.httpListener.deliverConnection(conn); err != nil {
		c.server.rejectSocket(conn, err)
	}
}

// returnedConn is a connection of net/http that has been on a poller.
type returnedConn struct {
	prefixedConn
	peer        rpc.Peer
	returnCount int
}

// returnedTLSConn has the method from which net/http sets Request.TLS.
type returnedTLSConn struct{ *returnedConn }

func (c returnedTLSConn) ConnectionState() tls.ConnectionState { return *c.peer.GetTLSState() }

// asReturnedConn returns nil for a connection that has not been on a poller.
func asReturnedConn(conn net.Conn) *returnedConn {
	if encrypted, isEncrypted := conn.(returnedTLSConn); isEncrypted {
		return encrypted.returnedConn
	}
	returned, _ := conn.(*returnedConn)
	return returned
}
