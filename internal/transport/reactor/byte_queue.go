package reactor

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

// ByteQueue is a contiguous FIFO of bytes. It holds a pooled buffer only
// while it is in use, so that an idle connection or stream has none.
type ByteQueue struct {
	buffer *pooledBuffer
}

// GetLength returns the size of the content.
func (q *ByteQueue) GetLength() int {
	if q.buffer == nil {
		return 0
	}
	return len(q.buffer.data) - q.buffer.readOffset
}

// GetBytes returns the content, which is valid until the queue is next modified.
func (q *ByteQueue) GetBytes() []byte {
	if q.buffer == nil {
		return nil
	}
	return q.buffer.data[q.buffer.readOffset:]
}

// ReserveBytes ensures that byteCount more bytes can be appended without a copy.
func (q *ByteQueue) ReserveBytes(byteCount int) {
	if q.buffer != nil && cap(q.buffer.data)-len(q.buffer.data) >= byteCount {
		return
	}
	content := q.GetBytes()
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
	q.ClearBytes()
	q.buffer = replacement
}

// ExtendBytes appends byteCount bytes of unspecified content and returns them.
func (q *ByteQueue) ExtendBytes(byteCount int) []byte {
	q.ReserveBytes(byteCount)
	oldLength := len(q.buffer.data)
	q.buffer.data = q.buffer.data[:oldLength+byteCount]
	return q.buffer.data[oldLength:]
}

// AppendBytes appends a copy of data.
func (q *ByteQueue) AppendBytes(data []byte) {
	if len(data) > 0 {
		copy(q.ExtendBytes(len(data)), data)
	}
}

// AppendBuffers appends all buffers with at most one reallocation.
func (q *ByteQueue) AppendBuffers(buffers [][]byte) {
	totalBytes := 0
	for _, buffer := range buffers {
		totalBytes += len(buffer)
	}
	if totalBytes > 0 {
		q.ReserveBytes(totalBytes)
	}
	for _, buffer := range buffers {
		q.AppendBytes(buffer)
	}
}

// ConsumeBytes removes the first byteCount bytes.
func (q *ByteQueue) ConsumeBytes(byteCount int) {
	if byteCount == q.GetLength() {
		q.ClearBytes()
	} else {
		q.buffer.readOffset += byteCount
	}
}

// TakeBytes moves the content to the returned queue.
func (q *ByteQueue) TakeBytes() ByteQueue {
	taken := *q
	q.buffer = nil
	return taken
}

// ClearBytes removes the content and returns the buffer to its pool.
func (q *ByteQueue) ClearBytes() {
	if q.buffer == nil {
		return
	}
	if sizeLog2 := bits.Len(uint(cap(q.buffer.data) - 1)); sizeLog2 <= maxBufferSizeLog2 {
		q.buffer.data, q.buffer.readOffset = q.buffer.data[:0], 0
		bufferPools[sizeLog2].Put(q.buffer)
	}
	q.buffer = nil
}
