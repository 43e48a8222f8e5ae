package rpc

import (
	"encoding/binary"

	"quorate/internal/transport/reactor"
)

const (
	// maxPartBytes bounds both one part and the connection's backlog of parts before it, and so the memory for a client that has stopped reading.
	maxPartBytes = 64 << 10
	// reducedPartBytes replaces it while the output budget is exhausted.
	reducedPartBytes = 4 << 10
)

func (c *connection) getMaxPartBytes() int {
	if c.server != nil && c.server.isOutputFull() {
		return reducedPartBytes
	}
	return maxPartBytes
}

// GetWritableBytes implements ServerStream. With a closed window or a full output it returns 1: that pending byte causes the callback.
func (s *stream) GetWritableBytes() int {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.sendsParts = true; !s.isSendClosed && !s.hasOutputRoomLocked() && !c.isWriteBlocked {
		// The backlog may consist of the caller's own unflushed messages.
		c.writeOutputLocked()
	}
	if s.isSendClosed {
		return 0
	}
	if s.hasPendingRoomLocked() && s.hasOutputRoomLocked() {
		return max(min(s.getSendableBytesLocked(), c.getMaxPartBytes(), maxDirectOutputBytes-c.output.GetLength()), 1)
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
		return c.hasOutputRoomLocked()
	}
	// Responses do not count, because their backlog can last for as long as the client makes calls.
	return min(c.outputPartBytes, c.output.GetLength())+min(c.unsentPartBytes, c.unsentBytes) < c.getMaxPartBytes()
}

// takeOutputLocked must precede the change of unsentBytes.
func (c *connection) takeOutputLocked() reactor.ByteQueue {
	c.unsentPartBytes, c.outputPartBytes = min(c.unsentPartBytes, c.unsentBytes)+c.outputPartBytes, 0
	return c.output.TakeBytes()
}

// EncodePartPrefix returns the prefix of a message that starts with parts, and their size.
func EncodePartPrefix(parts [][]byte, followingBytes int) (prefix [messageHeaderBytes]byte, partBytes int) {
	prefix, partBytes = encodeMessagePrefix(parts)
	binary.BigEndian.PutUint32(prefix[1:], uint32(partBytes+followingBytes))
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
	s.sendHeadersLocked()
	prefix, remainingBytes := EncodePartPrefix(parts, followingBytes)
	if !s.isInsideMessage {
		s.appendBytesLocked(prefix[:], remainingBytes)
	}
	for _, part := range parts {
		remainingBytes -= len(part)
		s.appendBytesLocked(part, remainingBytes)
	}
	s.isInsideMessage = followingBytes > 0
	s.updatePendingLocked()
	c.enqueueBlockedStreamLocked(s)
	c.scheduleFlushLocked(flushQueue)
}
