package rpc

import (
	"slices"
	"time"

	h2 "golang.org/x/net/http2"

	"quorate/internal/platform/cacheline"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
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
	// blockedStreamQuantumBytes is one stream's share of a round-robin quantum.
	blockedStreamQuantumBytes = 64 << 10
)

// writerState is the sending half of a connection, guarded by its mutex.
//
// A message passes through stream.pending (only if flow control or a full output holds
// it back), output (frames) and unsent (bytes for the socket, encrypted under TLS).
type writerState struct {
	output http2.Writer
	// unsent belongs to the goroutine that set isWriting, which uses it without the mutex.
	unsent      reactor.ByteQueue
	unsentBytes int
	isWriting   bool
	// outputPartBytes and unsentPartBytes are upper bounds of the frames in output and unsent whose stream has sendsParts.
	outputPartBytes, unsentPartBytes int
	// outputMessageBytes and unsentMessageBytes are the same for the other streams that are not unary.
	outputMessageBytes, unsentMessageBytes int
	// partShareBytes is the amount by which the streams with sendsParts are below their share of the recent output.
	partShareBytes int
	// isWriteBlocked means that the poller continues the write on EPOLLOUT.
	isWriteBlocked bool
	// isSocketFull tells a full socket from a flush that has reached maxWritesPerFlush.
	isSocketFull bool
	isReadPaused bool
	// hasUrgentStreams is set by recordUrgentStreamLocked.
	hasUrgentStreams bool
	// scheduledQueue is the queue in which a flush was last scheduled.
	scheduledQueue *FlushQueue
	// delayedQueue is the first delayed queue that has added to output.
	delayedQueue *FlushQueue

	sendWindowBytes       int
	peerStreamWindowBytes int
	peerHeaderTableBytes  int
	isHeaderTableReduced  bool
	// lastAcceptedStreamID is the value for GOAWAY. It stays 0 on a client.
	lastAcceptedStreamID uint32

	// blockedStreamIDs lists streams with pending bytes and an open window. It may name ended streams.
	blockedStreamIDs []uint32
	// pendingBytes is the sum of the streams' pending bytes, pendingUnaryBytes that of unary calls, and pendingPartBytes that of streams with sendsParts.
	pendingBytes, pendingUnaryBytes, pendingPartBytes int
	// chargedBytes is the part of the server's output budget that the connection holds.
	chargedBytes int
	// progressBytes counts the message bytes that flow control has released since the server last reclaimed output.
	progressBytes int
	// writableWaiters lists streams that wait only for the connection's output to shrink.
	// Those with sendsParts have another limit, and so wait in partWaiters.
	writableWaiters, partWaiters []*stream

	heldProbeTime      time.Duration
	bytesSinceProbeAck int
	progressPings      progressPings
	eventWindow        eventWindow
	eventHold          eventHold
	responseWaiters    responseWaiters
}

// appendHeadersLocked queues a header block as HEADERS and any necessary CONTINUATION frames.
func (c *connection) appendHeadersLocked(streamID uint32, block []byte, flags h2.Flags) {
	if c.isHeaderTableReduced && c.server != nil {
		// A reduction must be confirmed, although a server never uses the table: set its size to 0.
		c.isHeaderTableReduced, c.peerHeaderTableBytes = false, 0
		block = slices.Concat([]byte{0x20}, block)
	}
	c.output.AppendHeaders(streamID, block, flags)
}

// appendDataLocked queues as much of data as flow control allows, and returns that byte count.
func (c *connection) appendDataLocked(s *stream, data []byte) int {
	byteCount := max(0, min(len(data), s.getSendableBytesLocked()))
	previousBytes := c.output.GetLength()
	c.progressPings.appendData(&c.output, s.id, data[:byteCount])
	c.countDataLocked(s, byteCount, c.output.GetLength()-previousBytes)
	return byteCount
}

// countDataLocked follows the frames of frameBytes that carry byteCount bytes of s.
func (c *connection) countDataLocked(s *stream, byteCount, frameBytes int) {
	s.sendWindowBytes -= byteCount
	c.sendWindowBytes -= byteCount
	c.bytesSinceProbeAck += byteCount
	c.progressBytes += byteCount
	if s.sendsParts {
		c.outputPartBytes += frameBytes
	} else if !s.isUnary {
		c.outputMessageBytes += frameBytes
	}
	s.countPartShareLocked(byteCount)
	s.countBytesLocked(byteCount)
}

func (c *connection) enqueueBlockedStreamLocked(s *stream) {
	if s.isBlocked || s.pending.GetLength() == 0 || s.getStreamWindowLocked() <= 0 {
		return
	}
	if len(c.blockedStreamIDs) > 2*c.streams.Count {
		c.blockedStreamIDs = slices.DeleteFunc(c.blockedStreamIDs, func(id uint32) bool { return c.streams.GetStream(id) == nil })
	}
	if s.isBlocked = true; s.carriesRenewals {
		c.blockedStreamIDs = slices.Insert(c.blockedStreamIDs, 0, s.id)
	} else {
		c.blockedStreamIDs = append(c.blockedStreamIDs, s.id)
	}
}

// drainBlockedStreamsLocked moves pending bytes to output, round-robin, so that a large message does not delay small ones.
func (c *connection) drainBlockedStreamsLocked() {
	// New messages can keep output above writableOutputBytes, so each write has room for one quantum.
	limitBytes := max(writableOutputBytes, c.output.GetLength()+blockedStreamQuantumBytes)
	if c.isLimitingBacklogLocked() {
		limitBytes = c.output.GetLength() + maxOutputBacklogBytes
	}
	for remainingPromotionCount := maxPromotionsPerWrite; len(c.blockedStreamIDs) > 0 && c.sendWindowBytes > 0 && c.output.GetLength() < limitBytes; remainingPromotionCount-- {
		if remainingPromotionCount > 0 && !c.promotePartStreamLocked() {
			remainingPromotionCount = 0
		}
		s := c.streams.GetStream(c.blockedStreamIDs[0])
		if s != nil && s.getStreamWindowLocked() > 0 && s.getSendableBytesLocked() <= 0 {
			// The next round of the byteWindow, or the ACK that the callWindow awaits, continues with s.
			return
		}
		c.blockedStreamIDs = c.blockedStreamIDs[1:]
		if s == nil {
			continue
		}
		s.isBlocked = false
		pending := s.pending.GetBytes()
		if min(len(pending), s.getSendableBytesLocked()) > blockedStreamQuantumBytes {
			// Growing by one quantum at a time would copy most bytes again.
			c.output.ReserveBytes(writableOutputBytes + 2*blockedStreamQuantumBytes - c.output.GetLength())
		}
		s.consumePendingLocked(c.appendDataLocked(s, pending[:min(len(pending), blockedStreamQuantumBytes)]))
		c.enqueueBlockedStreamLocked(s)
		s.enqueueWritableWaiterLocked()
		if s.isSendClosed && s.pending.GetLength() == 0 {
			c.appendEndOfStreamLocked(nil, s)
		}
	}
}

// scheduleFlushLocked registers the connection in flushQueue. A nil flushQueue means that a write is in progress.
func (c *connection) scheduleFlushLocked(flushQueue *FlushQueue) {
	switch {
	case flushQueue == nil:
	case flushQueue.IsDelayed:
		if c.delayedQueue == nil {
			c.delayedQueue = flushQueue
			flushQueue.Defer((*delayedFlush)(c))
		}
	case c.scheduledQueue != flushQueue:
		c.scheduledQueue = flushQueue
		flushQueue.Defer(c)
	}
}

// delayedFlush is a connection in a delayed FlushQueue.
type delayedFlush connection

// RunFlush writes the queued frames, unless those of flushQueue have been written.
func (d *delayedFlush) RunFlush(flushQueue *FlushQueue) {
	c := (*connection)(d)
	c.mutex.Lock()
	if c.delayedQueue == flushQueue {
		c.delayedQueue = nil
		if !c.offloadWrite() {
			c.socket.PrefetchWriteState()
			c.writeOutputLocked()
		}
	}
	c.mutex.Unlock()
}

// PrefetchFlush implements reactor.FlushPrefetcher.
func (c *connection) PrefetchFlush() { c.socket.PrefetchWriteState() }

// PrefetchFlush leaves out the TLS state, because most delayed flushes write nothing.
func (d *delayedFlush) PrefetchFlush() { cacheline.PrefetchValue(d) }

// RunFlush implements Flusher.
func (c *connection) RunFlush(*FlushQueue) {
	if !c.offloadWrite() {
		c.WriteSocket()
	}
}

// offloadWrite excludes a client's connection, whose writes carry the requests of many callers.
func (c *connection) offloadWrite() bool { return c.server != nil && c.socket.OffloadWrite(c) }

// WriteSocket implements reactor.SocketWriter. It writes the queued frames, whichever queue they were queued with.
func (c *connection) WriteSocket() {
	c.mutex.Lock()
	c.scheduledQueue = nil
	c.writeOutputLocked()
	c.mutex.Unlock()
}

// HandleWritable implements reactor.Handler.
func (c *connection) HandleWritable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The peer made room in the socket, so it is alive even if reading is paused.
	c.lastInputTime = c.socket.GetPollTime()
	c.isWriteBlocked = false
	c.writeOutputLocked()
	return c.isWriteBlocked && !c.isSocketFull
}

// writeOutputLocked writes until nothing is left, the socket is full or maxWritesPerFlush is
// reached. It releases the mutex during system calls, and then also writes what was added meanwhile.
func (c *connection) writeOutputLocked() {
	if c.isClosed || c.lingerDeadline != 0 {
		c.output.ClearBytes()
		return
	}
	if c.isWriting {
		return
	}
	c.isWriting = true
	for writeCount := 0; !c.isWriteBlocked && !c.isClosed; writeCount++ {
		isNewOutput := c.unsentBytes == 0
		if isNewOutput {
			if c.drainBlockedStreamsLocked(); c.output.GetLength() == 0 {
				break
			}
		}
		if writeCount == maxWritesPerFlush {
			c.isWriteBlocked = true
			break
		}
		if isNewOutput {
			c.piggybackProbeAckLocked()
			c.unsent, c.delayedQueue = c.takeOutputLocked(), nil
			c.unsentBytes = c.unsent.GetLength()
		}
		c.mutex.Unlock()
		isSocketFull, err := c.writeUnsent(isNewOutput)
		c.mutex.Lock()
		c.unsentBytes, c.isWriteBlocked, c.isSocketFull = c.unsent.GetLength(), isSocketFull, isSocketFull
		if err != nil {
			c.requestCloseLocked(err)
			break
		}
	}
	c.isWriting = false
	c.finishWriteLocked()
}

func (c *connection) writeUnsent(isNewOutput bool) (isSocketFull bool, err error) {
	if isNewOutput {
		if err := c.socket.Encrypt(&c.unsent); err != nil {
			return false, err
		}
	}
	c.socket.RecordWrite()
	return c.socket.WriteQueue(&c.unsent, maxWriteBytes)
}

// finishWriteLocked applies the consequences of a changed backlog.
func (c *connection) finishWriteLocked() {
	if c.isClosed {
		c.releaseSocketLocked()
		return
	}
	if c.isDraining && c.streams.Count == 0 && c.output.GetLength()+c.unsentBytes == 0 {
		c.unsent = c.socket.SendCloseNotify()
		c.unsentBytes = c.unsent.GetLength()
		c.isWriteBlocked = c.unsentBytes > 0
	}
	c.chargeOutputLocked()
	c.startEventHoldLocked()
	backlogBytes := c.output.GetLength() + c.unsentBytes
	// Only servers pause, because two paused peers would deadlock.
	c.isReadPaused = c.isWriteBlocked && c.server != nil && backlogBytes+c.getPausingPendingBytesLocked() >= readPauseBytes
	if err := c.socket.SetInterest(!c.isReadPaused, c.isWriteBlocked); err != nil {
		c.requestCloseLocked(err)
	}
	if hasWritableWaiterLocked(c.writableWaiters) || hasWritableWaiterLocked(c.partWaiters) {
		c.notifyPollerLocked()
	}
	if c.isDraining && c.streams.Count == 0 && backlogBytes == 0 {
		c.socket.CloseWrite()
		c.lingerDeadline = clock.ReadMonotonic() + lingerTimeout
		c.notifyPollerLocked()
	}
}

func (c *connection) hasOutputRoomLocked() bool {
	return c.output.GetLength()+c.unsentBytes < writableOutputBytes
}

func hasWritableWaiterLocked(waiters []*stream) bool {
	return len(waiters) > 0 && waiters[0].hasOutputRoomLocked()
}

// deliverWritable calls the waiting receivers in order, for as long as output has room.
func (c *connection) deliverWritable(flushQueue *FlushQueue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.notifyWaitersLocked(flushQueue, &c.writableWaiters)
	c.notifyWaitersLocked(flushQueue, &c.partWaiters)
}

// notifyWaitersLocked releases the mutex during each callback.
func (c *connection) notifyWaitersLocked(flushQueue *FlushQueue, waiters *[]*stream) {
	for remainingCount := len(*waiters); remainingCount > 0 && hasWritableWaiterLocked(*waiters); remainingCount-- {
		s := (*waiters)[0]
		(*waiters)[0] = nil
		*waiters = (*waiters)[1:]
		s.isWritableWaiter = false
		if s.isRemoved || !s.hasPendingRoomLocked() {
			continue
		}
		s.needsWritable = false
		c.mutex.Unlock()
		s.receiver.HandleWritable(flushQueue)
		c.mutex.Lock()
	}
}
