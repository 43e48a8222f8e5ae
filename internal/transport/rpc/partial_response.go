package rpc

import (
	"context"
	"encoding/binary"
	"time"
)

// PartialResponse is a unary response that is never in memory as a whole.
type PartialResponse struct {
	TotalBytes int
	// Timeout limits the whole transfer. The call is reset afterwards.
	Timeout time.Duration
	// WritePart passes the next bytes to one or more calls of write, which copies them and does not block.
	// It is called until TotalBytes are written. An error ends the call, and is its status if it comes with the last bytes.
	WritePart func(write func(part []byte)) error
}

// ResponseSliceBytes is what WriteSlice adds to a connection's backlog.
const ResponseSliceBytes = 64 << 10

// WriteSlice passes the start of data to write, and returns the remainder.
func WriteSlice(write func([]byte), data []byte) []byte {
	byteCount := min(len(data), ResponseSliceBytes)
	write(data[:byteCount])
	return data[byteCount:]
}

// NewSlicedResponse returns a response that copies message as the client reads it. Several calls may share message.
func NewSlicedResponse(message []byte, timeout time.Duration) PartialResponse {
	return PartialResponse{TotalBytes: len(message), Timeout: timeout, WritePart: func(write func([]byte)) error {
		message = WriteSlice(write, message)
		return nil
	}}
}

// ReplyInParts implements Call.
func (s *stream) ReplyInParts(response PartialResponse) {
	ctx, cancel := context.WithTimeout(context.Background(), response.Timeout)
	defer cancel()
	var flushQueue FlushQueue
	defer flushQueue.Flush()
	c, drainSignal := s.connection, NewWakeSignal()
	remainingBytes := messageHeaderBytes + response.TotalBytes
	writePart := func(part []byte) {
		remainingBytes -= len(part)
		s.queuePart(&flushQueue, part, drainSignal)
	}
	writePart(binary.BigEndian.AppendUint32([]byte{0}, uint32(response.TotalBytes)))
	var err error
	for err == nil && remainingBytes > 0 {
		flushQueue.Flush()
		if err = s.waitUntilDrained(ctx, drainSignal); err == nil {
			err = response.WritePart(writePart)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if remainingBytes > 0 && !s.isRemoved {
		// Trailers cannot follow an incomplete message.
		c.resetStreamLocked(&flushQueue, s, serverAbortCode, err)
	}
	if s.markCompletedLocked() {
		c.finishStreamLocked(&flushQueue, s, err)
	}
}

// queuePart goes through pending if the connection has a backlog, so that the part takes turns with other streams' messages.
func (s *stream) queuePart(flushQueue *FlushQueue, part []byte, drainSignal WakeSignal) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isSendClosed {
		return
	}
	s.sendHeadersLocked()
	s.drainSignal = drainSignal
	if s.pending.GetLength() == 0 && len(c.blockedStreamIDs) == 0 && c.output.GetLength() < writablePendingBytes {
		part = part[c.appendDataLocked(s, part[:min(len(part), writableOutputBytes)]):]
	}
	s.pending.AppendBytes(part)
	s.updatePendingLocked()
	c.enqueueBlockedStreamLocked(s)
	c.scheduleFlushLocked(flushQueue)
}

func (s *stream) waitUntilDrained(ctx context.Context, drainSignal WakeSignal) error {
	for {
		s.connection.mutex.Lock()
		isRemoved, isDrained := s.isRemoved, s.pending.GetLength() < writablePendingBytes
		s.connection.mutex.Unlock()
		switch {
		case isRemoved:
			return context.Canceled
		case isDrained:
			return ctx.Err()
		}
		if err := drainSignal.WaitForSignal(ctx); err != nil {
			return err
		}
	}
}
