package echo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/transport/rpc"
)

var errConnectionEnded = errors.New("echo connection ended")

// Poller reads client connections on its caller's goroutine, like reactor.Poller.
type Poller struct {
	descriptor int
	events     [64]unix.EpollEvent
	buffer     [receiveBufferBytes]byte
	// connections maps a socket to its *Connection.
	connections sync.Map
}

// NewPoller returns a Poller without connections.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	return &Poller{descriptor: descriptor}, nil
}

// Poll waits up to timeout for responses, runs their handlers and flushes batch.
func (p *Poller) Poll(flushQueue *rpc.FlushQueue, timeout time.Duration) {
	if timeout > 0 {
		// Unlike epoll_wait, ppoll has a timeout in nanoseconds. An interrupted wait merely returns early.
		timespec := unix.NsecToTimespec(int64(timeout))
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(p.descriptor), Events: unix.POLLIN}}, &timespec, nil)
	}
	eventCount, _ := unix.EpollWait(p.descriptor, p.events[:], 0)
	for _, event := range p.events[:max(eventCount, 0)] {
		entry, _ := p.connections.Load(event.Fd)
		connection := entry.(*Connection)
		if data, isOpen := receiveBytes(connection.socket, p.buffer[:]); isOpen {
			connection.deliverResponses(flushQueue, data)
		} else {
			p.closeConnection(flushQueue, connection)
		}
	}
	flushQueue.Flush()
}

// Close ends all connections.
func (p *Poller) Close() {
	var flushQueue rpc.FlushQueue
	for _, entry := range p.connections.Range {
		p.closeConnection(&flushQueue, entry.(*Connection))
	}
	_ = unix.Close(p.descriptor)
}

func (p *Poller) closeConnection(flushQueue *rpc.FlushQueue, c *Connection) {
	p.connections.Delete(int32(c.socket))
	c.mutex.Lock()
	calls := c.calls
	c.isClosed, c.calls = true, nil
	_ = unix.Close(c.socket)
	c.mutex.Unlock()
	close(c.Done)
	for _, call := range calls {
		call.handler.HandleResponse(flushQueue, nil, errConnectionEnded)
	}
}

// Connection matches the bytes that an echo server returns to calls in FIFO order.
type Connection struct {
	// Done is closed when the connection has ended.
	Done   chan struct{}
	socket int
	// incomplete is the start of the oldest call's response. The poller owns it.
	incomplete []byte

	mutex    sync.Mutex
	unsent   []byte
	calls    []call
	isClosed bool
}

type call struct {
	size    int
	handler rpc.ResponseHandler
}

// Dial connects to address.
func (p *Poller) Dial(ctx context.Context, address string) (*Connection, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &Connection{Done: make(chan struct{})}
	return c, addConnection(p.descriptor, socket, func(socket int) {
		c.socket = socket
		p.connections.Store(int32(socket), c)
	})
}

// Call sends the non-empty request when batch is flushed. It never runs handler synchronously.
func (c *Connection) Call(flushQueue *rpc.FlushQueue, request []byte, handler rpc.ResponseHandler) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		go func() {
			var flushQueue rpc.FlushQueue
			handler.HandleResponse(&flushQueue, nil, errConnectionEnded)
			flushQueue.Flush()
		}()
		return
	}
	if len(c.unsent) == 0 {
		flushQueue.Defer(c)
	}
	c.unsent = append(c.unsent, request...)
	c.calls = append(c.calls, call{size: len(request), handler: handler})
}

// RunFlush implements rpc.Flusher. It blocks only while the socket's buffer is full.
func (c *Connection) RunFlush(*rpc.FlushQueue) {
	c.mutex.Lock()
	isSent := c.isClosed || sendBytes(c.socket, c.unsent)
	c.unsent = c.unsent[:0]
	c.mutex.Unlock()
	if !isSent {
		c.Close()
	}
}

// Close makes the poller end the connection.
func (c *Connection) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		_ = unix.Shutdown(c.socket, unix.SHUT_RDWR)
	}
}

func (c *Connection) deliverResponses(flushQueue *rpc.FlushQueue, data []byte) {
	if len(c.incomplete) > 0 {
		data = append(c.incomplete, data...)
	}
	for {
		c.mutex.Lock()
		if len(c.calls) == 0 || len(data) < c.calls[0].size {
			c.mutex.Unlock()
			break
		}
		oldest := c.calls[0]
		c.calls = slices.Delete(c.calls, 0, 1)
		c.mutex.Unlock()
		oldest.handler.HandleResponse(flushQueue, data[:oldest.size], nil)
		data = data[oldest.size:]
	}
	c.incomplete = append(c.incomplete[:0], data...)
}
