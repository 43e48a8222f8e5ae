package rpc

import (
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"quorate/internal/eventloop"
)

const (
	// minVectoredBytes is the size from which a response saves more by avoiding
	// the copy into output than by sharing a system call with other responses.
	minVectoredBytes = 48 << 10
	// writeSliceBytes is the amount of one system call, about 60 µs. A loop that wakes on the same core may have
	// to wait for the call's end. Under TLS, the peer decrypts one slice while the next is encrypted.
	writeSliceBytes = 100_000
	// maxWriteSliceBytes is the remainder that is not worth dividing.
	maxWriteSliceBytes = writeSliceBytes * 3 / 2
)

// vectoredWrite lists the buffers of one response.
type vectoredWrite struct {
	buffers [][]byte
	// remainingBytes is the size of the buffers that no slice has taken.
	remainingBytes int
	prefix         [messageHeaderBytes]byte
	// frameHeaders suffices for a message of maxDirectOutputBytes.
	frameHeaders [maxDirectOutputBytes/defaultMaxFrameBytes + 1][frameHeaderBytes]byte
}

var vectoredWritePool = sync.Pool{New: func() any { return new(vectoredWrite) }}

// canWriteVectoredLocked reports whether a response of bodyBytes may go to the socket at once and as a whole.
// A connection with a backlog shares its socket round-robin.
func (s *stream) canWriteVectoredLocked(bodyBytes int) bool {
	c := s.connection
	return bodyBytes >= minVectoredBytes && bodyBytes <= maxDirectOutputBytes &&
		messageHeaderBytes+bodyBytes <= min(s.sendWindowBytes, c.sendWindowBytes) &&
		!c.isWriting && !c.isWriteBlocked && c.unsentBytes == 0 && c.lingerDeadline == 0 &&
		len(c.blockedStreamIDs) == 0 && c.output.getLength() < writableOutputBytes
}

// writeVectoredResponseLocked writes the queued output, the message and the trailers from where they are,
// and copies only what the socket does not take. It releases the mutex meanwhile, and may recycle s.
func (s *stream) writeVectoredResponseLocked(batch *Batch, parts [][]byte) {
	c, write := s.connection, vectoredWritePool.Get().(*vectoredWrite)
	s.sendHeadersLocked()
	precedingOutput := c.output.takeBytes()
	write.addBuffer(precedingOutput.getBytes())
	messageBytes := write.addMessage(s.id, parts, c.peerMaxFrameBytes)
	c.sendWindowBytes -= messageBytes
	c.bytesSinceProbeAck += messageBytes
	if batch.poller != nil {
		batch.poller.vectoredFrameCount += messageBytes / defaultMaxFrameBytes
	}
	c.finishStreamLocked(batch, s, nil)
	c.piggybackProbeAckLocked()
	trailingOutput := c.output.takeBytes()
	write.addBuffer(trailingOutput.getBytes())
	c.isWriting, c.unsentBytes = true, messageBytes
	c.mutex.Unlock()

	err := write.writeBuffers(c)
	vectoredWritePool.Put(write)
	precedingOutput.clearBytes()
	trailingOutput.clearBytes()

	c.mutex.Lock()
	c.unsentBytes = c.unsent.getLength()
	c.isWriting, c.isWriteBlocked = false, c.unsentBytes > 0
	if err != nil {
		c.requestCloseLocked(err)
	}
	// Another goroutine may have left its output to this writer. The flush of batch sends it.
	c.scheduleFlushLocked(batch)
	c.finishWriteLocked()
}

func (w *vectoredWrite) addBuffer(buffer []byte) {
	if len(buffer) > 0 {
		w.buffers = append(w.buffers, buffer)
		w.remainingBytes += len(buffer)
	}
}

// addMessage adds the DATA frames of a message, and returns their total payload size.
func (w *vectoredWrite) addMessage(streamID uint32, parts [][]byte, maxFrameBytes int) (messageBytes int) {
	w.prefix, messageBytes = encodeMessagePrefix(parts)
	messageBytes += messageHeaderBytes
	part := w.prefix[:]
	for frameIndex := 0; frameIndex*maxFrameBytes < messageBytes; frameIndex++ {
		header, missingBytes := w.frameHeaders[frameIndex][:], min(maxFrameBytes, messageBytes-frameIndex*maxFrameBytes)
		encodeFrameHeader(header, http2.FrameData, 0, streamID, missingBytes)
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

// writeBuffers writes one slice at a time, appends to c.unsent whatever the socket does not accept, and then drops the buffers.
func (w *vectoredWrite) writeBuffers(c *connection) (err error) {
	for remaining := w.buffers; len(remaining) > 0 && err == nil; {
		bufferCount, sliceBytes := len(remaining), w.remainingBytes
		if sliceBytes > maxWriteSliceBytes && c.unsent.getLength() == 0 {
			for bufferCount, sliceBytes = 0, 0; sliceBytes < writeSliceBytes; bufferCount++ {
				sliceBytes += len(remaining[bufferCount])
			}
		}
		slice := remaining[:bufferCount]
		remaining, w.remainingBytes = remaining[bufferCount:], w.remainingBytes-sliceBytes
		if c.tlsSession == nil {
			err = w.writeSlice(c, slice)
		} else {
			err = w.writeEncryptedSlice(c, slice)
		}
	}
	clear(w.buffers)
	w.buffers, w.remainingBytes = w.buffers[:0], 0
	return err
}

func (w *vectoredWrite) writeEncryptedSlice(c *connection, slice [][]byte) error {
	var content byteQueue
	defer content.clearBytes()
	content.appendBuffers(slice, 0)
	if err := c.tlsSession.encryptQueue(&content); err != nil {
		return err
	}
	return w.writeSlice(c, [][]byte{content.getBytes()})
}

// writeSlice uses the socket only if it has accepted all earlier slices.
func (w *vectoredWrite) writeSlice(c *connection, slice [][]byte) error {
	if c.unsent.getLength() == 0 {
		var flags uintptr
		if w.remainingBytes > 0 {
			// The next slice fills the last segment of this one.
			flags = unix.MSG_MORE
		}
		var errno unix.Errno
		if slice, errno = eventloop.SendBuffers(c.descriptor, slice, flags); errno != 0 && errno != unix.EAGAIN {
			return errno
		}
	}
	if len(slice) > 0 {
		c.unsent.appendBuffers(slice, w.remainingBytes)
	}
	return nil
}
