package peer

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/eventloop"
	"quorate/internal/raft"
	"quorate/internal/transport/reactor"
)

// receiver is the reading half of a connection that carries frames.
type receiver struct {
	from       raft.MemberID
	connection *connection
	reader     frameReader
}

// receiverSet lets one goroutine read all peers, so that a frame reaches the consensus core without a hand-off.
type receiverSet struct {
	epoll      eventloop.Epoll
	events     [4 * raft.MaxMembers]unix.EpollEvent
	eventCount int
	// mutex is held while frames are delivered.
	mutex     sync.Mutex
	byToken   map[int32]*receiver
	lastToken int32
}

// WaitForFrames blocks loop until there is input, for up to timeout. That loop must then call DeliverFrames.
func (t *Transport) WaitForFrames(loop *eventloop.Loop, timeout time.Duration) {
	set := &t.receivers
	set.eventCount = len(loop.WaitForEvents(set.epoll, set.events[:], timeout))
}

// DeliverFrames reads the input that WaitForFrames found, and delivers the complete frames.
func (t *Transport) DeliverFrames() {
	set := &t.receivers
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, event := range set.events[:set.eventCount] {
		if r := set.byToken[event.Fd]; r != nil {
			t.readFrames(r)
		}
	}
}

// Interrupt makes the current or next WaitForFrames return.
func (t *Transport) Interrupt() { t.receivers.epoll.Interrupt() }

// receiveUntilClosed offers c to WaitForFrames until it is closed.
func (t *Transport) receiveUntilClosed(from raft.MemberID, c *connection) {
	set := &t.receivers
	r := &receiver{from: from, connection: c, reader: frameReader{source: &c.socket, hasLengthChecksum: true}}
	set.mutex.Lock()
	set.lastToken++
	token := set.lastToken
	set.byToken[token] = r
	// Closing the descriptor removes it from epoll.
	if err := c.socket.addToEpoll(set.epoll, token); err != nil {
		c.cancel(err)
	}
	// TLS may have buffered frames during the handshake.
	t.readFrames(r)
	set.mutex.Unlock()

	<-c.ctx.Done()
	set.mutex.Lock()
	delete(set.byToken, token)
	set.mutex.Unlock()
}

func (t *Transport) readFrames(r *receiver) {
	c := r.connection
	for c.socket.allowReads(); c.ctx.Err() == nil; {
		switch kind, payload, err := r.reader.readFrame(maxFrameBytes); {
		case errors.Is(err, reactor.ErrWouldBlock):
			return
		case err != nil:
			c.cancel(err)
		case kind == kindData:
			t.handler.ReceiveFrame(r.from, payload)
		case kind == kindCompressedData:
			if payload, err = decompressPayload(payload, maxFrameBytes); err != nil {
				c.cancel(err)
			} else {
				t.handler.ReceiveFrame(r.from, payload)
			}
		case kind == kindRemoved:
			var evidence hello
			if err = json.Unmarshal(payload, &evidence); err == nil {
				err = t.checkRemovalNotice(evidence)
			}
			c.cancel(err)
		case kind == kindSnapshotOffer:
			t.startSnapshotFetch(r.from)
		case kind != kindPing:
			c.cancel(fmt.Errorf("unexpected frame kind %d", kind))
		}
	}
}
