package peer

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/reactor"
)

// connection is a socket after its handshake.
type connection struct {
	// stream blocks. For frames, socket takes it over after the handshake.
	stream reactor.Conn
	socket socket
	remote hello
	// startTime is a result of clock.ReadMonotonic.
	startTime time.Duration

	// ctx ends when the connection is closed. Its cause is the first reason.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// sendMutex orders frames, and guards the fields below.
	sendMutex sync.Mutex
	hasSent   bool
	// backgroundFrames starts with the frame that runSender is writing. While it is
	// not empty, that goroutine alone calls writeFrame and uses sendHeader and sendParts.
	backgroundFrames []backgroundFrame
	backgroundBytes  int
	sendHeader       [checkedHeaderBytes]byte
	sendParts        [][]byte

	// silentTickCount counts consecutive ticks without received bytes. Only checkLiveness uses it.
	silentTickCount int
	loss            lossEstimator
}

// newConnection takes ownership of conn, and closes it when ctx ends.
func newConnection(ctx context.Context, conn net.Conn) *connection {
	c := &connection{stream: reactor.Conn{Conn: conn}, startTime: clock.ReadMonotonic()}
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
	header := appendLengthChecksum(appendFrameHeader(c.sendHeader[:0], kind, payloadParts))
	c.sendParts = append(append(c.sendParts[:0], header), payloadParts...)
	defer clear(c.sendParts)
	return c.socket.writeParts(c.sendParts)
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
