package peer

import (
	"context"
	"fmt"
	"net"
	"sync"
)

// connection is a socket after its handshake.
type connection struct {
	socket *socket
	// stream is socket, or the TLS connection on top of it.
	stream net.Conn
	remote hello

	// ctx ends when the connection is closed. Its cause is the first reason.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// sendMutex orders frames, and guards the fields below.
	sendMutex sync.Mutex
	hasSent   bool
	// backgroundFrames starts with the frame that runSender is writing. While it is
	// not empty, that goroutine alone calls writeFrame and uses sendBuffer.
	backgroundFrames []backgroundFrame
	backgroundBytes  int
	sendBuffer       []byte

	// silentTickCount counts consecutive ticks without received bytes. Only checkLiveness uses it.
	silentTickCount int
}

// newConnection takes ownership of conn, and closes it when ctx ends.
func newConnection(ctx context.Context, conn net.Conn) *connection {
	socket := &socket{Conn: conn}
	c := &connection{socket: socket, stream: socket}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() { conn.Close() })
	return c
}

// sendFrame never blocks. It closes the connection if the frame cannot be sent.
func (c *connection) sendFrame(kind frameKind, payload []byte) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.hasSent = true
	if c.ctx.Err() != nil {
		return
	}
	if len(c.backgroundFrames) > 0 {
		c.enqueueCopyLocked(kind, payload)
	} else if err := c.writeFrame(kind, payload); err != nil {
		c.cancel(err)
	}
}

func (c *connection) writeFrame(kind frameKind, payloadParts ...[]byte) error {
	if c.socket.isQueueFull() {
		return errQueueFull
	}
	if countBytes(payloadParts) >= minVectoredBytes && c.stream == c.socket && c.socket.file != nil {
		c.sendBuffer = appendFrameHeader(c.sendBuffer, kind, payloadParts)[:0]
		c.socket.writeVectored(append([][]byte{c.sendBuffer[:frameHeaderBytes]}, payloadParts...))
		return nil
	}
	frame := appendFrame(c.sendBuffer, kind, payloadParts...)
	c.sendBuffer = recycleBuffer(frame)
	if _, err := c.stream.Write(frame); err != nil {
		return err
	}
	c.socket.flushQueue()
	return nil
}

// checkLiveness runs once per tick. It pings an idle connection and closes a silent one,
// because TCP's retransmission backoff would keep a healed partition closed for minutes.
// It counts ticks instead of time, so that a pause of this process closes nothing.
func (c *connection) checkLiveness() {
	c.silentTickCount++
	if c.socket.hasReceived.Swap(false) {
		c.silentTickCount = 0
	}
	if c.silentTickCount >= ticksPerTimeout {
		c.cancel(fmt.Errorf("nothing received for %d ping intervals", ticksPerTimeout))
		return
	}
	c.sendMutex.Lock()
	isIdle := !c.hasSent
	c.hasSent = false
	c.sendMutex.Unlock()
	if isIdle {
		c.sendFrame(kindPing, nil)
	}
}
