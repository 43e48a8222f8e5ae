package rpc

import (
	"slices"

	"quorate/internal/transport/reactor"
)

const (
	// maxPartBytes bounds both one part and the connection's backlog of parts before it, and so the memory for a client that has stopped reading.
	// Beside a backlog of responses, parts may take a share of the whole backlog instead.
	maxPartBytes = 64 << 10
	// reducedPartBytes replaces it while the output budget is exhausted.
	reducedPartBytes = 4 << 10
	// maxPromotionsPerWrite bounds the searches of blockedStreamIDs by promotePartStreamLocked.
	maxPromotionsPerWrite = 32
)

func (c *connection) getMaxPartBytes() int {
	if c.server != nil && c.server.isOutputFull() {
		return reducedPartBytes
	}
	return maxPartBytes
}

// GetWritableBytes implements ServerStream. With a closed window it returns 1: that pending byte causes the callback.
func (s *stream) GetWritableBytes() int {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !s.sendsParts {
		s.sendsParts = true
		c.pendingPartBytes += s.countedPendingBytes
	}
	if !s.isSendClosed && !s.hasOutputRoomLocked() && !c.isWriteBlocked {
		// The backlog may consist of the caller's own unflushed messages.
		c.writeOutputLocked()
	}
	if s.isSendClosed {
		return 0
	}
	if s.hasPendingRoomLocked() && s.hasOutputRoomLocked() {
		acceptedBytes := s.getSendableBytesLocked()
		if c.pendingUnaryBytes > 0 {
			// Waiting responses take the connection's windows before a callback can run, so the share must wait in pending too.
			acceptedBytes = max(acceptedBytes, min(s.getStreamWindowLocked(), c.partShareBytes-c.pendingPartBytes))
		}
		return max(min(acceptedBytes, c.getMaxPartBytes(), s.getDirectOutputRoomLocked(acceptedBytes)), 1)
	}
	s.needsWritable = true
	s.enqueueWritableWaiterLocked()
	return 0
}

func (s *stream) hasPendingRoomLocked() bool {
	return s.pending.GetLength() == 0 || (!s.sendsParts && s.pending.GetLength() < writablePendingBytes)
}

func (s *stream) hasOutputRoomLocked() bool {
	c := s.connection
	if !s.sendsParts {
		// No backlog of other streams holds up renewals, unless the output budget is exhausted.
		return c.hasOutputRoomLocked() || (!s.isUnary && c.hasMessageRoomLocked()) || (s.carriesRenewals && !c.server.isOutputFull())
	}
	// Responses do not count, because their backlog can last for as long as the client makes calls.
	// Parts wait in the same queue, so their share of it is their share of the link.
	limitBytes := c.getMaxPartBytes()
	if limitBytes == maxPartBytes {
		limitBytes = max(limitBytes, (c.output.GetLength()+c.unsentBytes)/eventShareDivisor)
	}
	return min(c.outputPartBytes, c.output.GetLength())+min(c.unsentPartBytes, c.unsentBytes) < limitBytes
}

// hasMessageRoomLocked applies writableOutputBytes to a server's backlog without unary responses, unless the output budget is exhausted.
// Pending bytes count, because messages wait there while responses fill output.
func (c *connection) hasMessageRoomLocked() bool {
	backlogBytes := min(c.outputMessageBytes, c.output.GetLength()) + min(c.unsentMessageBytes, c.unsentBytes) + c.pendingBytes - c.pendingUnaryBytes
	return backlogBytes < writableOutputBytes && c.server != nil && !c.server.isOutputFull()
}

// getDirectOutputRoomLocked returns how many of messageBytes s may add to output without waiting in pending. It may be negative.
func (s *stream) getDirectOutputRoomLocked(messageBytes int) int {
	c := s.connection
	if s.sendsParts {
		return maxDirectOutputBytes - min(c.outputPartBytes, c.output.GetLength())
	}
	if messageBytes > smallMessageBytes && c.isLimitingBacklogLocked() {
		return maxOutputBacklogBytes - c.output.GetLength() - c.unsentBytes
	}
	return maxDirectOutputBytes - c.output.GetLength()
}

// countPartShareLocked follows the DATA frames of byteCount bytes.
func (s *stream) countPartShareLocked(byteCount int) {
	c, delta := s.connection, byteCount/eventShareDivisor
	if s.sendsParts {
		delta -= byteCount
	}
	c.partShareBytes = min(max(c.partShareBytes+delta, -maxPartBytes), maxPartBytes)
}

// promotePartStreamLocked moves the first blocked stream of renewals or parts before the responses, while parts are below their share.
// Such a stream holds much less than a quantum, so it cannot wait for a quantum of each response. It reports whether it found one.
func (c *connection) promotePartStreamLocked() bool {
	if c.partShareBytes <= 0 || c.pendingUnaryBytes == 0 || c.pendingBytes == c.pendingUnaryBytes {
		return false
	}
	index := slices.IndexFunc(c.blockedStreamIDs, func(id uint32) bool {
		s := c.streams.GetStream(id)
		return s != nil && (s.carriesRenewals || s.sendsParts)
	})
	if index < 0 {
		return false
	}
	id := c.blockedStreamIDs[index]
	copy(c.blockedStreamIDs[1:], c.blockedStreamIDs[:index])
	c.blockedStreamIDs[0] = id
	return true
}

// takeOutputLocked must precede the change of unsentBytes.
func (c *connection) takeOutputLocked() reactor.ByteQueue {
	c.unsentPartBytes, c.outputPartBytes = min(c.unsentPartBytes, c.unsentBytes)+c.outputPartBytes, 0
	c.unsentMessageBytes, c.outputMessageBytes = min(c.unsentMessageBytes, c.unsentBytes)+c.outputMessageBytes, 0
	return c.output.TakeBytes()
}

// EncodePartPrefix returns the prefix of a message that starts with parts, and their size.
func EncodePartPrefix(parts [][]byte, followingBytes int) (prefix [messageHeaderBytes]byte, partBytes int) {
	partBytes = countPartBytes(parts)
	encodeMessagePrefix(&prefix, partBytes+followingBytes)
	return prefix, partBytes
}

// SendPart implements ServerStream.
func (s *stream) SendPart(flushQueue *FlushQueue, followingBytes int, parts ...[]byte) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isSendClosed {
		return
	}
	partBytes := countPartBytes(parts)
	if s.canWritePartVectoredLocked(partBytes) {
		s.writeVectoredPartLocked(flushQueue, parts, followingBytes)
		return
	}
	if s.sendHeadersLocked(); s.isInsideMessage {
		s.appendPartsLocked(nil, parts, partBytes)
	} else {
		s.appendPartsLocked(encodeMessagePrefix(new([messageHeaderBytes]byte), partBytes+followingBytes), parts, partBytes)
	}
	s.isInsideMessage = followingBytes > 0
	s.updatePendingLocked()
	c.enqueueBlockedStreamLocked(s)
	c.scheduleFlushLocked(flushQueue)
}
