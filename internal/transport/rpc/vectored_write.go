package rpc

import (
	"math"
	"sync"

	h2 "golang.org/x/net/http2"

	"quorate/internal/transport/http2"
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
	buffers [][]byte
	prefix  [messageHeaderBytes]byte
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
	c, write := s.connection, vectoredWritePool.Get().(*vectoredWrite)
	s.sendHeadersLocked()
	precedingOutput := c.takeOutputLocked()
	write.addBuffer(precedingOutput.GetBytes())
	messageBytes := write.addMessage(s.id, parts, c.output.MaxFrameBytes)
	c.sendWindowBytes -= messageBytes
	c.bytesSinceProbeAck += messageBytes
	s.countBytesLocked(messageBytes)
	flushQueue.RecordBulkWrite(messageBytes)
	c.finishStreamLocked(flushQueue, s, nil)
	c.piggybackProbeAckLocked()
	trailingOutput := c.output.TakeBytes()
	write.addBuffer(trailingOutput.GetBytes())
	c.isWriting, c.unsentBytes = true, c.unsentBytes+messageBytes
	c.mutex.Unlock()

	isSocketFull, err := c.writeBuffers(write.buffers, messageBytes < maxCoalescedResponseBytes)
	clear(write.buffers)
	write.buffers = write.buffers[:0]
	vectoredWritePool.Put(write)
	precedingOutput.ClearBytes()
	trailingOutput.ClearBytes()

	c.mutex.Lock()
	c.isWriting, c.isWriteBlocked, c.unsentBytes = false, isSocketFull, c.unsent.GetLength()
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

// addMessage adds the DATA frames of a message, and returns their total payload size.
func (w *vectoredWrite) addMessage(streamID uint32, parts [][]byte, maxFrameBytes int) (messageBytes int) {
	w.prefix, messageBytes = encodeMessagePrefix(parts)
	messageBytes += messageHeaderBytes
	part := w.prefix[:]
	for frameIndex := 0; frameIndex*maxFrameBytes < messageBytes; frameIndex++ {
		header, missingBytes := w.frameHeaders[frameIndex][:], min(maxFrameBytes, messageBytes-frameIndex*maxFrameBytes)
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
	return messageBytes
}
