package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
)

const (
	// writableOutputBytes is the output size at which streams stop being writable.
	// It is also the amount that blocked streams add to one write.
	writableOutputBytes = 256 << 10
	// maxDirectOutputBytes is the output size from which new messages wait in their streams.
	maxDirectOutputBytes = 1<<20 + 64<<10
	// readPauseBytes is the backlog at which a server stops reading from a client whose socket is full.
	readPauseBytes = 2 << 20
	// maxWriteBytes and maxWritesPerFlush bound the time that one connection
	// takes from a flushing goroutine. The poller writes the remainder.
	maxWriteBytes     = 256 << 10
	maxWritesPerFlush = 2
	// blockedStreamQuantumBytes is one stream's share of a round-robin turn.
	blockedStreamQuantumBytes = 64 << 10
)

// writerState is the sending half of a connection, guarded by its mutex.
//
// A message passes through stream.pending (only if flow control or a full output holds
// it back), output (frames) and unsent (bytes for the socket, encrypted under TLS).
type writerState struct {
	output byteQueue
	// unsent belongs to the goroutine that set isWriting, which uses it without the mutex.
	unsent      byteQueue
	unsentBytes int
	isWriting   bool
	// isWriteBlocked means that the poller continues the write on EPOLLOUT.
	isWriteBlocked bool
	epollEvents    uint32
	// scheduledBatch is the batch in which a flush was last scheduled.
	scheduledBatch *Batch
	// delayedBatch is the first delayed batch that has added to output.
	delayedBatch *Batch

	// lastDataStreamID is non-zero if output ends with a DATA frame of that stream, at lastDataOffset.
	lastDataStreamID uint32
	lastDataOffset   int

	sendWindowBytes       int
	peerStreamWindowBytes int
	peerMaxFrameBytes     int
	peerHeaderTableBytes  int
	isHeaderTableReduced  bool
	// lastAcceptedStreamID is the value for GOAWAY. It stays 0 on a client.
	lastAcceptedStreamID uint32

	// blockedStreamIDs lists streams with pending bytes and an open window. It may name ended streams.
	blockedStreamIDs []uint32
	// pendingUnaryBytes is the sum of the pending bytes of unary calls.
	pendingUnaryBytes int
	// writableWaiters lists streams that wait only for the connection's output to shrink.
	writableWaiters []*stream

	heldProbeTime      time.Duration
	bytesSinceProbeAck int
}

// appendFrameLocked queues a frame and returns its payload for the caller to fill.
func (c *connection) appendFrameLocked(kind http2.FrameType, flags http2.Flags, streamID uint32, payloadBytes int) []byte {
	c.lastDataStreamID = 0
	encoded := c.output.extendBytes(frameHeaderBytes + payloadBytes)
	encodeFrameHeader(encoded, kind, flags, streamID, payloadBytes)
	return encoded[frameHeaderBytes:]
}

func encodeFrameHeader(header []byte, kind http2.FrameType, flags http2.Flags, streamID uint32, payloadBytes int) {
	binary.BigEndian.PutUint32(header, uint32(payloadBytes)<<8|uint32(kind))
	header[4] = byte(flags)
	binary.BigEndian.PutUint32(header[5:], streamID)
}

// appendHeadersLocked queues a header block as HEADERS and any necessary CONTINUATION frames.
func (c *connection) appendHeadersLocked(streamID uint32, block []byte, flags http2.Flags) {
	if c.isHeaderTableReduced && c.server != nil {
		// A reduction must be confirmed, although a server never uses the table: set its size to 0.
		c.isHeaderTableReduced, c.peerHeaderTableBytes = false, 0
		block = slices.Concat([]byte{0x20}, block)
	}
	kind := http2.FrameHeaders
	for len(block) > c.peerMaxFrameBytes {
		block = block[copy(c.appendFrameLocked(kind, flags, streamID, c.peerMaxFrameBytes), block):]
		kind, flags = http2.FrameContinuation, 0
	}
	copy(c.appendFrameLocked(kind, flags|http2.FlagHeadersEndHeaders, streamID, len(block)), block)
}

// appendDataLocked queues as much of data as flow control allows, and returns that byte count.
// It extends the last frame if that is a DATA frame of the same stream.
func (c *connection) appendDataLocked(s *stream, data []byte) int {
	byteCount := max(0, min(len(data), s.sendWindowBytes, c.sendWindowBytes))
	s.sendWindowBytes -= byteCount
	c.sendWindowBytes -= byteCount
	c.bytesSinceProbeAck += byteCount
	if byteCount > c.peerMaxFrameBytes {
		c.output.reserveBytes(byteCount + (byteCount/c.peerMaxFrameBytes+1)*frameHeaderBytes + 128)
	}
	for data = data[:byteCount]; len(data) > 0; {
		payloadBytes := c.output.getLength() - c.lastDataOffset - frameHeaderBytes
		if c.lastDataStreamID != s.id || payloadBytes >= c.peerMaxFrameBytes {
			c.lastDataOffset, payloadBytes = c.output.getLength(), 0
			c.appendFrameLocked(http2.FrameData, 0, s.id, 0)
			c.lastDataStreamID = s.id
		}
		addedBytes := min(len(data), c.peerMaxFrameBytes-payloadBytes)
		c.output.appendBytes(data[:addedBytes])
		binary.BigEndian.PutUint32(c.output.getBytes()[c.lastDataOffset:], uint32(payloadBytes+addedBytes)<<8|uint32(http2.FrameData))
		data = data[addedBytes:]
	}
	return byteCount
}

func (c *connection) enqueueBlockedStreamLocked(s *stream) {
	if s.isBlocked || s.pending.getLength() == 0 || s.sendWindowBytes <= 0 {
		return
	}
	if len(c.blockedStreamIDs) > 2*c.streams.count {
		c.blockedStreamIDs = slices.DeleteFunc(c.blockedStreamIDs, func(id uint32) bool { return c.streams.getStream(id) == nil })
	}
	s.isBlocked = true
	c.blockedStreamIDs = append(c.blockedStreamIDs, s.id)
}

// drainBlockedStreamsLocked moves pending bytes to output, round-robin, so that a large message does not delay small ones.
func (c *connection) drainBlockedStreamsLocked() {
	for len(c.blockedStreamIDs) > 0 && c.sendWindowBytes > 0 && c.output.getLength() < writableOutputBytes {
		s := c.streams.getStream(c.blockedStreamIDs[0])
		c.blockedStreamIDs = c.blockedStreamIDs[1:]
		if s == nil {
			continue
		}
		s.isBlocked = false
		pending := s.pending.getBytes()
		s.consumePendingLocked(c.appendDataLocked(s, pending[:min(len(pending), blockedStreamQuantumBytes)]))
		c.enqueueBlockedStreamLocked(s)
		s.enqueueWritableWaiterLocked()
		if s.isSendClosed && s.pending.getLength() == 0 {
			c.appendEndOfStreamLocked(nil, s)
		}
	}
}

// scheduleFlushLocked registers the connection in batch. A nil batch means that a write is in progress.
func (c *connection) scheduleFlushLocked(batch *Batch) {
	switch {
	case batch == nil:
	case batch.IsDelayed:
		if c.delayedBatch == nil {
			c.delayedBatch = batch
			batch.Defer((*delayedFlush)(c))
		}
	case c.scheduledBatch != batch:
		c.scheduledBatch = batch
		batch.Defer(c)
	}
}

// delayedFlush is a connection in a delayed Batch.
type delayedFlush connection

// FlushBatch writes the queued frames, unless those of batch have been written.
func (d *delayedFlush) FlushBatch(batch *Batch) {
	c := (*connection)(d)
	c.mutex.Lock()
	if c.delayedBatch == batch {
		c.delayedBatch = nil
		c.writeOutputLocked()
	}
	c.mutex.Unlock()
}

// FlushBatch writes the queued frames, whichever batch they were queued with.
func (c *connection) FlushBatch(*Batch) {
	c.mutex.Lock()
	c.scheduledBatch = nil
	c.writeOutputLocked()
	c.mutex.Unlock()
}

// resumeWriting handles EPOLLOUT, and reports whether the write is still incomplete.
func (c *connection) resumeWriting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The peer made room in the socket, so it is alive even if reading is paused.
	c.lastInputTime = c.poller.now
	c.isWriteBlocked = false
	c.writeOutputLocked()
	return c.isWriteBlocked
}

// writeOutputLocked writes until nothing is left, the socket is full or maxWritesPerFlush is
// reached. It releases the mutex during system calls, and then also writes what was added meanwhile.
func (c *connection) writeOutputLocked() {
	if c.isClosed || c.lingerDeadline != 0 {
		c.lastDataStreamID = 0
		c.output.clearBytes()
		return
	}
	if c.isWriting {
		return
	}
	c.isWriting = true
	for writeCount := 0; !c.isWriteBlocked && !c.isClosed; writeCount++ {
		isNewOutput := c.unsentBytes == 0
		if isNewOutput {
			if c.drainBlockedStreamsLocked(); c.output.getLength() == 0 {
				break
			}
		}
		if writeCount == maxWritesPerFlush {
			c.isWriteBlocked = true
			break
		}
		if isNewOutput {
			c.piggybackProbeAckLocked()
			c.unsent, c.lastDataStreamID, c.delayedBatch = c.output.takeBytes(), 0, nil
			c.unsentBytes = c.unsent.getLength()
		}
		c.mutex.Unlock()
		isSocketFull, err := c.writeUnsent(isNewOutput, maxWriteBytes)
		c.mutex.Lock()
		c.unsentBytes, c.isWriteBlocked = c.unsent.getLength(), isSocketFull
		if err != nil {
			c.requestCloseLocked(err)
			break
		}
	}
	c.isWriting = false
	c.finishWriteLocked()
}

func (c *connection) writeUnsent(isNewOutput bool, maxBytes int) (isSocketFull bool, err error) {
	if isNewOutput && c.tlsSession != nil {
		if err := c.tlsSession.encryptQueue(&c.unsent); err != nil {
			return false, err
		}
	}
	data := c.unsent.getBytes()
	data = data[:min(len(data), maxBytes)]
	byteCount, errno := eventloop.TransferBytes(unix.SYS_SENDTO, c.descriptor, data)
	if errno != 0 && errno != unix.EAGAIN {
		return false, errno
	}
	c.unsent.consumeBytes(byteCount)
	return byteCount < len(data), nil
}

// finishWriteLocked applies the consequences of a changed backlog.
func (c *connection) finishWriteLocked() {
	if c.isClosed {
		c.releaseSocketLocked()
		return
	}
	backlogBytes := c.output.getLength() + c.unsentBytes
	events := uint32(unix.EPOLLIN | unix.EPOLLRDHUP)
	if c.isWriteBlocked {
		// Only servers pause, because two paused peers would deadlock.
		if c.server != nil && backlogBytes+c.pendingUnaryBytes >= readPauseBytes {
			events = 0
		}
		events |= unix.EPOLLOUT
	}
	if events != c.epollEvents {
		if c.epollEvents = events; c.isRegistered {
			if err := c.poller.modifyEvents(c); err != nil {
				c.requestCloseLocked(err)
			}
		}
	}
	if len(c.writableWaiters) > 0 && c.hasOutputRoomLocked() {
		c.notifyPollerLocked()
	}
	if c.isDraining && c.streams.count == 0 && backlogBytes == 0 {
		_ = unix.Shutdown(c.descriptor, unix.SHUT_WR)
		c.lingerDeadline = clock.ReadMonotonic() + lingerTimeout
		c.notifyPollerLocked()
	}
}

func (c *connection) hasOutputRoomLocked() bool {
	return c.output.getLength()+c.unsentBytes < writableOutputBytes
}

// deliverWritable calls the waiting receivers in order, for as long as output has room.
func (c *connection) deliverWritable(batch *Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for remainingCount := len(c.writableWaiters); remainingCount > 0 && len(c.writableWaiters) > 0 && c.hasOutputRoomLocked(); remainingCount-- {
		s := c.writableWaiters[0]
		c.writableWaiters[0] = nil
		c.writableWaiters = c.writableWaiters[1:]
		s.isWritableWaiter = false
		if s.isRemoved || s.pending.getLength() >= writablePendingBytes {
			continue
		}
		s.needsWritable = false
		c.mutex.Unlock()
		s.receiver.HandleWritable(batch)
		c.mutex.Lock()
	}
}
