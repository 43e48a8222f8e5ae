package rpc

import (
	"math"
	"sync"

	h2 "golang.org/x/net/http2"

	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
)

// minVectoredBytes is the size from which a response saves more by avoiding
// the copy into output than by sharing a system call with other responses.
const minVectoredBytes = 16 << 10

// Encryption copies a response in any case, so the ciphertext of one below maxCoalescedResponseBytes waits for the
// flush, to share its system call. The waiting ciphertext stays within maxCoalescedBytes, so that one more such response fits its buffer.
const (
	maxCoalescedResponseBytes = 48 << 10
	maxCoalescedBytes         = maxWriteBytes - 64<<10
)

// vectoredWrite lists the buffers of one system call. Several shorter calls would delay the loops
// on the same core less, but make TCP BBR stall the connection (journal/single-operations.md).
type vectoredWrite struct {
	buffers         [][]byte
	precedingOutput reactor.ByteQueue
	// payloadBytes is the sum of the lengths in frameHeaders.
	payloadBytes int
	prefix       [messageHeaderBytes]byte
	// frameHeaders suffices for a message of maxDirectOutputBytes.
	frameHeaders [maxDirectOutputBytes/http2.DefaultMaxFrameBytes + 1][http2.FrameHeaderBytes]byte
}

var vectoredWritePool = sync.Pool{New: func() any { return new(vectoredWrite) }}

// canWriteVectoredLocked reports whether a response of bodyBytes may go to the socket at once and as a whole.
// A connection with a backlog shares its socket round-robin.
func (s *stream) canWriteVectoredLocked(bodyBytes int) bool {
	c := s.connection
	return bodyBytes >= minVectoredBytes && bodyBytes <= maxDirectOutputBytes &&
		messageHeaderBytes+bodyBytes <= s.getSendableBytesLocked() &&
		!c.isWriting && !c.isWriteBlocked && (c.unsentBytes == 0 || c.socket.IsEncrypted()) && c.lingerDeadline == 0 &&
		len(c.blockedStreamIDs) == 0 && c.output.GetLength() < writableOutputBytes
}

// writeVectoredResponseLocked writes the queued output, the message and the trailers with at most one system call,
// and copies only what the socket does not take. It releases the mutex meanwhile, and may recycle s.
func (s *stream) writeVectoredResponseLocked(flushQueue *FlushQueue, parts [][]byte) {
	c, write := s.connection, s.startVectoredWriteLocked(flushQueue, parts, 0)
	c.finishStreamLocked(flushQueue, s, nil)
	c.finishVectoredWriteLocked(flushQueue, write)
}

// canWritePartVectoredLocked is canWriteVectoredLocked for SendPart. It applies to a proxy's workers, who all get the
// same bytes. Over TCP, the writes of one round belong to the flush, which paces them.
func (s *stream) canWritePartVectoredLocked(partBytes int) bool {
	c := s.connection
	return s.canWriteVectoredLocked(partBytes) && s.pending.GetLength() == 0 && c.remoteHost == "" && !c.socket.IsEncrypted()
}

// writeVectoredPartLocked is writeVectoredResponseLocked for the arguments of SendPart.
func (s *stream) writeVectoredPartLocked(flushQueue *FlushQueue, parts [][]byte, followingBytes int) {
	c, write := s.connection, s.startVectoredWriteLocked(flushQueue, parts, followingBytes)
	s.isInsideMessage = followingBytes > 0
	s.sendWindowBytes -= write.payloadBytes
	s.countPartShareLocked(write.payloadBytes)
	c.progressBytes += write.payloadBytes
	c.unsentPartBytes += write.payloadBytes + len(write.buffers)*http2.FrameHeaderBytes
	c.finishVectoredWriteLocked(flushQueue, write)
}

// startVectoredWriteLocked lists the queued output and the frames of parts. finishVectoredWriteLocked must follow.
func (s *stream) startVectoredWriteLocked(flushQueue *FlushQueue, parts [][]byte, followingBytes int) *vectoredWrite {
	c, write := s.connection, vectoredWritePool.Get().(*vectoredWrite)
	s.sendHeadersLocked()
	write.precedingOutput = c.takeOutputLocked()
	write.addBuffer(write.precedingOutput.GetBytes())
	write.prefix, write.payloadBytes = EncodePartPrefix(parts, followingBytes)
	prefix := write.prefix[:]
	if s.isInsideMessage {
		prefix = nil
	}
	write.payloadBytes += len(prefix)
	write.addFrames(s.id, prefix, parts, c.output.MaxFrameBytes)
	c.sendWindowBytes -= write.payloadBytes
	c.bytesSinceProbeAck += write.payloadBytes
	s.countBytesLocked(write.payloadBytes)
	flushQueue.RecordBulkWrite(write.payloadBytes)
	return write
}

// finishVectoredWriteLocked adds the output that was queued since the start of write, and releases write.
func (c *connection) finishVectoredWriteLocked(flushQueue *FlushQueue, write *vectoredWrite) {
	c.piggybackProbeAckLocked()
	trailingOutput := c.output.TakeBytes()
	write.addBuffer(trailingOutput.GetBytes())
	c.isWriting, c.unsentBytes = true, c.unsentBytes+write.payloadBytes
	c.mutex.Unlock()

	isSocketFull, err := c.writeBuffers(write.buffers, write.payloadBytes < maxCoalescedResponseBytes)
	clear(write.buffers)
	write.buffers = write.buffers[:0]
	write.precedingOutput.ClearBytes()
	vectoredWritePool.Put(write)
	trailingOutput.ClearBytes()

	c.mutex.Lock()
	c.isWriting, c.isWriteBlocked, c.isSocketFull, c.unsentBytes = false, isSocketFull, isSocketFull, c.unsent.GetLength()
	if err != nil {
		c.requestCloseLocked(err)
	}
	// Another goroutine may have left its output to this writer. The flush of flushQueue sends it.
	c.scheduleFlushLocked(flushQueue)
	c.finishWriteLocked()
}

// writeBuffers leaves in c.unsent what it does not send. The caller must have set c.isWriting.
func (c *connection) writeBuffers(buffers [][]byte, mayCoalesce bool) (isSocketFull bool, err error) {
	c.socket.RecordWrite()
	if !c.socket.IsEncrypted() {
		c.unsent, err = c.socket.WriteBuffers(buffers)
		return c.unsent.GetLength() > 0, err
	}
	if waitingBytes := c.unsent.GetLength(); waitingBytes > 0 {
		// Doubling the queue for further responses would copy each again.
		c.unsent.ReserveBytes(maxWriteBytes - waitingBytes)
	}
	if err = c.socket.AppendCiphertext(&c.unsent, buffers); err == nil {
		if mayCoalesce && c.unsent.GetLength() <= maxCoalescedBytes {
			return false, nil
		}
		_, err = c.socket.WriteQueue(&c.unsent, math.MaxInt)
	}
	return c.unsent.GetLength() > 0, err
}

func (w *vectoredWrite) addBuffer(buffer []byte) {
	if len(buffer) > 0 {
		w.buffers = append(w.buffers, buffer)
	}
}

// addFrames adds the DATA frames of part and parts, which have w.payloadBytes together.
func (w *vectoredWrite) addFrames(streamID uint32, part []byte, parts [][]byte, maxFrameBytes int) {
	for frameIndex := 0; frameIndex*maxFrameBytes < w.payloadBytes; frameIndex++ {
		header, missingBytes := w.frameHeaders[frameIndex][:], min(maxFrameBytes, w.payloadBytes-frameIndex*maxFrameBytes)
		http2.EncodeFrameHeader(header, h2.FrameData, 0, streamID, missingBytes)
		w.addBuffer(header)
		for missingBytes > 0 {
			if len(part) == 0 {
				part, parts = parts[0], parts[1:]
			}
			byteCount := min(len(part), missingBytes)
			w.addBuffer(part[:byteCount])
			part, missingBytes = part[byteCount:], missingBytes-byteCount
		}
	}
}
