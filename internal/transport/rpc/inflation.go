package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/reactor"
)

// One read of a socket can hold hundreds of compressed messages of the maximum size. Fair queuing and every limit
// on input count only their compressed bytes, so the bytes that one read inflates have limits of their own.
const (
	// maxUnaryInflatedBytes is that limit for unary calls. Further requests wait in the poller's decompressor, and remain charged to the input budget.
	maxUnaryInflatedBytes = 256 << 10
	// maxStreamInflatedBytes is that for the messages of streams, which cannot wait because they are ordered.
	maxStreamInflatedBytes = 8 << 20
)

var (
	errInflationLimit  = errors.New("the message is larger than the limit of this decompression")
	errStreamInflation = status.Errorf(codes.ResourceExhausted, "etcdserver: too many requests: compressed messages that arrive together exceed %d MiB", maxStreamInflatedBytes>>20)
)

// decompressor holds the gzip state that a poller's connections share.
type decompressor struct {
	source bytes.Reader
	reader gzip.Reader
	output bytes.Buffer
	// waitingConnections have compressedCalls, and take turns. The decompressor is posted to its poller while there are any.
	waitingConnections []*serverConnection
}

// decompressMessage returns errInflationLimit if the result exceeds maxBytes. It is valid until the next call.
func (d *decompressor) decompressMessage(compressed []byte, maxBytes int) ([]byte, error) {
	if d.output.Reset(); d.output.Cap() > maxInputPreallocationBytes {
		d.output = bytes.Buffer{}
	}
	d.source.Reset(compressed)
	defer d.source.Reset(nil)
	err := d.reader.Reset(&d.source)
	if err == nil {
		_, err = d.output.ReadFrom(io.LimitReader(&d.reader, int64(maxBytes)+1))
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "grpc: failed to decompress the message: %v", err)
	}
	if d.output.Len() > maxBytes {
		return nil, errInflationLimit
	}
	return d.output.Bytes(), nil
}

// inflateMessage returns errInflationLimit if the result exceeds maxBytes but not necessarily the limit of a message.
func (c *connection) inflateMessage(flushQueue *FlushQueue, compressed []byte, maxBytes int) ([]byte, error) {
	d, maxMessageBytes := reactor.GetQueueState[decompressor](flushQueue), c.limits.maxMessageBytes
	// gzip ends with the size of its content, which saves an attempt if it is true.
	if sizeOffset := len(compressed) - 4; maxBytes < maxMessageBytes && (maxBytes <= 0 || (sizeOffset >= 0 && int(binary.LittleEndian.Uint32(compressed[sizeOffset:])) > maxBytes)) {
		return nil, errInflationLimit
	}
	message, err := d.decompressMessage(compressed, min(maxBytes, maxMessageBytes))
	if c.inflatedBytes += d.output.Len(); errors.Is(err, errInflationLimit) && maxBytes >= maxMessageBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", maxMessageBytes)
	}
	return message, err
}

// decodeStreamMessage is decodeMessage within maxStreamInflatedBytes.
func (s *stream) decodeStreamMessage(flushQueue *FlushQueue, message []byte) ([]byte, error) {
	if s.connection.inflatedBytes >= maxStreamInflatedBytes && message[0] != 0 {
		return nil, errStreamInflation
	}
	return s.decodeMessage(flushQueue, message, s.connection.limits.maxMessageBytes)
}

// getUnaryInflationLimit is 0 while earlier calls wait, which keeps their order.
func (c *serverConnection) getUnaryInflationLimit() int {
	if len(c.compressedCalls) > 0 {
		return 0
	}
	return maxUnaryInflatedBytes - c.inflatedBytes
}

// deferInflation keeps the complete request of s until its turn.
func (c *serverConnection) deferInflation(flushQueue *FlushQueue, s *stream, message []byte) error {
	if s.inputBytes == 0 {
		if err := s.reserveInput(len(message)); err != nil {
			return err
		}
		s.input.AppendBytes(message)
	}
	if c.compressedCalls = append(c.compressedCalls, s); len(c.compressedCalls) == 1 {
		d := reactor.GetQueueState[decompressor](flushQueue)
		if d.waitingConnections = append(d.waitingConnections, c); len(d.waitingConnections) == 1 {
			flushQueue.GetExecutor().Post(d)
		}
	}
	return nil
}

// RunFlush gives the next connection its turn, once per iteration of the poller. So the requests of one turn are admitted or refused before the next.
func (d *decompressor) RunFlush(flushQueue *FlushQueue) {
	c := d.waitingConnections[0]
	d.waitingConnections[0], d.waitingConnections = nil, d.waitingConnections[1:]
	for c.inflatedBytes = 0; len(c.compressedCalls) > 0 && c.inflatedBytes < maxUnaryInflatedBytes; {
		s := c.compressedCalls[0]
		c.compressedCalls[0], c.compressedCalls = nil, c.compressedCalls[1:]
		if !s.IsAbandoned() {
			c.dispatchRequest(flushQueue, s, s.input.GetBytes(), c.limits.maxMessageBytes)
		}
	}
	if len(c.compressedCalls) > 0 {
		d.waitingConnections = append(d.waitingConnections, c)
	}
	if len(d.waitingConnections) > 0 {
		flushQueue.GetExecutor().Post(d)
	}
}
