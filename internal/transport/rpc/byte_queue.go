package rpc

import (
	"math/bits"
	"sync"
)

const (
	minBufferSizeLog2 = 9
	maxBufferSizeLog2 = 24
)

// bufferPools holds free buffers by the base-2 logarithm of their capacity.
var bufferPools [maxBufferSizeLog2 + 1]sync.Pool

type pooledBuffer struct {
	data []byte
	// readOffset is the length of the consumed prefix of data.
	readOffset int
}

// byteQueue is a contiguous FIFO of bytes. It holds a pooled buffer only
// while it is in use, so that an idle connection or stream has none.
type byteQueue struct {
	buffer *pooledBuffer
}

func (q *byteQueue) getLength() int {
	if q.buffer == nil {
		return 0
	}
	return len(q.buffer.data) - q.buffer.readOffset
}

// getBytes returns the content, which is valid until the queue is next modified.
func (q *byteQueue) getBytes() []byte {
	if q.buffer == nil {
		return nil
	}
	return q.buffer.data[q.buffer.readOffset:]
}

// reserveBytes ensures that byteCount more bytes can be appended without a copy.
func (q *byteQueue) reserveBytes(byteCount int) {
	if q.buffer != nil && cap(q.buffer.data)-len(q.buffer.data) >= byteCount {
		return
	}
	content := q.getBytes()
	capacity := max(len(content)+byteCount, len(content)+len(content)/2, 1<<minBufferSizeLog2)
	var replacement *pooledBuffer
	if sizeLog2 := bits.Len(uint(capacity - 1)); sizeLog2 <= maxBufferSizeLog2 {
		capacity = 1 << sizeLog2
		replacement, _ = bufferPools[sizeLog2].Get().(*pooledBuffer)
	}
	if replacement == nil {
		replacement = &pooledBuffer{data: make([]byte, 0, capacity)}
	}
	replacement.data = append(replacement.data, content...)
	q.clearBytes()
	q.buffer = replacement
}

// extendBytes appends byteCount bytes of unspecified content and returns them.
func (q *byteQueue) extendBytes(byteCount int) []byte {
	q.reserveBytes(byteCount)
	oldLength := len(q.buffer.data)
	q.buffer.data = q.buffer.data[:oldLength+byteCount]
	return q.buffer.data[oldLength:]
}

func (q *byteQueue) appendBytes(data []byte) {
	if len(data) > 0 {
		copy(q.extendBytes(len(data)), data)
	}
}

// appendBuffers appends all buffers with at most one reallocation.
func (q *byteQueue) appendBuffers(buffers [][]byte) {
	totalBytes := 0
	for _, buffer := range buffers {
		totalBytes += len(buffer)
	}
	if totalBytes > 0 {
		q.reserveBytes(totalBytes)
	}
	for _, buffer := range buffers {
		q.appendBytes(buffer)
	}
}

// consumeBytes removes the first byteCount bytes.
func (q *byteQueue) consumeBytes(byteCount int) {
	if byteCount == q.getLength() {
		q.clearBytes()
	} else {
		q.buffer.readOffset += byteCount
	}
}

// takeBytes moves the content to the returned queue.
func (q *byteQueue) takeBytes() byteQueue {
	taken := *q
	q.buffer = nil
	return taken
}

func (q *byteQueue) clearBytes() {
	if q.buffer == nil {
		return
	}
	if sizeLog2 := bits.Len(uint(cap(q.buffer.data) - 1)); sizeLog2 <= maxBufferSizeLog2 {
		q.buffer.data, q.buffer.readOffset = q.buffer.data[:0], 0
		bufferPools[sizeLog2].Put(q.buffer)
	}
	q.buffer = nil
}
