package rpc

import (
	"encoding/binary"
	"slices"

	"quorate/internal/transport/reactor"
)

const (
	// writablePendingBytes is the pending size at which a stream stops being writable.
	// It is small because the peer's flow-control window already is the stream's buffer.
	writablePendingBytes = 16 << 10
	// copyChunkBytes bounds one copy, which the garbage collector cannot preempt.
	copyChunkBytes = 256 << 10
)

func countPartBytes(parts [][]byte) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part)
	}
	return byteCount
}

// encodeMessagePrefix fills prefix, which must be zero. Copying a result would stall until its unaligned store has completed.
func encodeMessagePrefix(prefix *[messageHeaderBytes]byte, bodyBytes int) []byte {
	binary.BigEndian.PutUint32(prefix[1:], uint32(bodyBytes))
	return prefix[:]
}

// stageLargeMessage returns a copy of a large message with its prefix, and nothing for a small one. It
// runs before the connection's mutex is taken, for which the poller, and so all its connections, may wait.
func stageLargeMessage(parts ...[]byte) (staged reactor.ByteQueue) {
	if bodyBytes := countPartBytes(parts); bodyBytes > maxDirectOutputBytes {
		staged.ReserveBytes(messageHeaderBytes + bodyBytes)
		staged.AppendBytes(encodeMessagePrefix(new([messageHeaderBytes]byte), bodyBytes))
		for _, part := range parts {
			for ; len(part) > copyChunkBytes; part = part[copyChunkBytes:] {
				staged.AppendBytes(part[:copyChunkBytes])
			}
			staged.AppendBytes(part)
		}
	}
	return staged
}

// Send implements Sender.
func (s *stream) Send(flushQueue *FlushQueue, parts ...[]byte) {
	staged := stageLargeMessage(parts...)
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !s.isSendClosed {
		s.appendMessageLocked(staged, parts...)
		c.scheduleFlushLocked(flushQueue)
	}
}

func (s *stream) sendHeadersLocked() {
	if !s.hasSentHeaders {
		s.hasSentHeaders = true
		s.connection.appendHeadersLocked(s.id, responseHeaderBlock, 0)
	}
}

// appendMessageLocked queues a message. staged is the result of stageLargeMessage for the same parts.
func (s *stream) appendMessageLocked(staged reactor.ByteQueue, parts ...[]byte) {
	c := s.connection
	s.sendHeadersLocked()
	if s.pending.GetLength() == 0 && staged.GetLength() > 0 {
		s.pending = staged
	} else {
		staged.ClearBytes()
		bodyBytes := countPartBytes(parts)
		s.appendPartsLocked(encodeMessagePrefix(new([messageHeaderBytes]byte), bodyBytes), parts, bodyBytes)
	}
	s.updatePendingLocked()
	c.enqueueBlockedStreamLocked(s)
}

// appendPartsLocked queues prefix and the bodyBytes of parts. Most messages fit in one frame that nothing holds back,
// and are then framed and counted once instead of once for each part.
func (s *stream) appendPartsLocked(prefix []byte, parts [][]byte, bodyBytes int) {
	c, byteCount := s.connection, len(prefix)+bodyBytes
	if byteCount > 0 && s.pending.GetLength() == 0 && c.progressPings.intervalBytes == 0 &&
		byteCount <= min(c.output.MaxFrameBytes, s.getDirectOutputRoomLocked(byteCount), s.getSendableBytesLocked()) {
		previousBytes := c.output.GetLength()
		payload := c.output.ExtendData(s.id, byteCount)
		offset := copy(payload, prefix)
		for _, part := range parts {
			offset += copy(payload[offset:], part)
		}
		c.countDataLocked(s, byteCount, c.output.GetLength()-previousBytes)
		return
	}
	s.appendBytesLocked(prefix, bodyBytes)
	for _, part := range parts {
		bodyBytes -= len(part)
		s.appendBytesLocked(part, bodyBytes)
	}
}

// appendBytesLocked queues data, after which followingBytes of the same message will be queued.
func (s *stream) appendBytesLocked(data []byte, followingBytes int) {
	c := s.connection
	if roomBytes := s.getDirectOutputRoomLocked(len(data) + followingBytes); roomBytes > 0 && s.pending.GetLength() == 0 {
		data = data[c.appendDataLocked(s, data[:min(len(data), roomBytes)]):]
	}
	if len(data) > 0 {
		s.pending.ReserveBytes(len(data) + followingBytes)
		s.pending.AppendBytes(data)
	}
}

func (s *stream) consumePendingLocked(byteCount int) {
	s.pending.ConsumeBytes(byteCount)
	if s.drainSignal != nil && s.pending.GetLength() < writablePendingBytes {
		s.drainSignal.NotifyWaiter()
	}
	s.updatePendingLocked()
}

// updatePendingLocked follows every change of pending.
func (s *stream) updatePendingLocked() {
	c, delta := s.connection, s.pending.GetLength()-s.countedPendingBytes
	if delta == 0 || s.isOutputReserved {
		return
	}
	s.countedPendingBytes += delta
	if c.pendingBytes += delta; s.isUnary {
		c.pendingUnaryBytes += delta
		c.startResponseWaitersLocked()
	} else if s.sendsParts {
		c.pendingPartBytes += delta
	}
	c.chargeOutputLocked()
}

// IsWritable implements Sender. It is false for ever once the stream accepts no more messages.
func (s *stream) IsWritable() bool {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isSendClosed {
		return false
	}
	if s.hasPendingRoomLocked() && s.hasOutputRoomLocked() {
		return true
	}
	s.needsWritable = true
	s.enqueueWritableWaiterLocked()
	return false
}

func (s *stream) enqueueWritableWaiterLocked() {
	if c := s.connection; s.needsWritable && !s.isWritableWaiter && s.hasPendingRoomLocked() {
		waiters := &c.writableWaiters
		if s.sendsParts {
			waiters = &c.partWaiters
		}
		if len(*waiters) > 2*c.streams.Count {
			*waiters = slices.DeleteFunc(*waiters, func(waiter *stream) bool { return waiter.isRemoved })
		}
		s.isWritableWaiter = true
		*waiters = append(*waiters, s)
	}
}
