package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/grpcbridge"
)

const (
	// segmentBytes is the unit in which a chunk grows. Its first segment is not reserved.
	segmentBytes = 16 << 10
	// memoryPerChunkByte covers the segments and their concatenation.
	memoryPerChunkByte = 2
	// A source is a part of a message as its handler sends it. One above maxUnreservedSourceBytes is reserved
	// memoryPerSourceByte times, for its copies and for the next message, which waits in the stream.
	maxUnreservedSourceBytes = 128 << 10
	memoryPerSourceByte      = 3
	// unreservedWriteTimeout replaces the transfer deadline while a stream holds a source that it could not reserve.
	unreservedWriteTimeout = time.Second
	// chunkPoolDivisor limits all chunkWriters together to a part of the output budget, so that those whose clients read slowly leave the rest to other calls.
	chunkPoolDivisor = 4
)

// chunkWriter makes each document of a stream one HTTP chunk, because libraries such as etcd3gw parse every chunk
// as one. It splits a document for which it finds no memory, unless it has a framer. A client must read what is reserved for it at a minimum rate.
type chunkWriter struct {
	slots  *coreSlots
	writer http.ResponseWriter
	// framer is nil, or the same as writer. It requires getMaxRemainingBytes, which bounds the part of the document that Write has not accepted.
	framer               *chunkFramer
	getMaxRemainingBytes func() int
	// pool is charged with all that memory holds.
	pool   *budget.Budget
	memory *budget.Reservation
	// The chunk consists of fullSegments and segment.
	fullSegments [][]byte
	segment      []byte
	// sourceBytes is the part of memory that covers the current document's source.
	sourceBytes         int
	hasUnreservedSource bool

	hasWritten, isInsideDocument bool
	err                          error
}

func (w *chunkWriter) tryReserve(byteCount int) bool {
	if !w.pool.TryReserve(byteCount) {
		return false
	}
	if w.memory.SetBytes(w.memory.GetBytes()+byteCount) != nil {
		w.pool.Release(byteCount)
		return false
	}
	return true
}

func (w *chunkWriter) shrinkMemory(totalBytes int) {
	if byteCount := w.memory.GetBytes() - totalBytes; byteCount > 0 {
		_ = w.memory.SetBytes(totalBytes) // Shrinking cannot fail.
		w.pool.Release(byteCount)
	}
}

// chargeSource accounts for a part of byteCount bytes until the end of its document.
func (w *chunkWriter) chargeSource(byteCount int) {
	switch {
	case byteCount <= maxUnreservedSourceBytes:
	case w.tryReserve(memoryPerSourceByte * byteCount):
		w.sourceBytes += memoryPerSourceByte * byteCount
	default:
		w.hasUnreservedSource = true
	}
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0 && w.err == nil; {
		if len(w.segment) == segmentBytes {
			// The rest of a document that is already split gains nothing from a large chunk.
			if !w.isInsideDocument && w.tryReserve(memoryPerChunkByte*segmentBytes) {
				w.fullSegments, w.segment = append(w.fullSegments, w.segment), make([]byte, 0, segmentBytes)
			} else {
				w.writeChunk(true)
			}
		}
		byteCount := min(len(remaining), segmentBytes-len(w.segment))
		w.segment, remaining = append(w.segment, remaining[:byteCount]...), remaining[byteCount:]
	}
	return len(data), nil
}

func (w *chunkWriter) writeString(text string) { _, _ = w.Write([]byte(text)) }

// finishDocument ends the document with suffix.
func (w *chunkWriter) finishDocument(suffix string) {
	if w.err == nil && w.framer.hasOpenChunk() {
		if w.writeChunk(true); w.err == nil {
			w.releaseChunk()
			w.err = w.slots.runWithoutSlot(func() error { return w.framer.padChunk(len(suffix)) })
		}
	}
	// Write could open a chunk, which nothing would pad.
	if w.segment = append(w.segment, suffix...); w.err == nil {
		w.writeChunk(false)
	}
	w.releaseChunk()
}

func (w *chunkWriter) writeChunk(isInsideDocument bool) {
	chunk := w.segment
	if len(w.fullSegments) > 0 {
		chunk = slices.Concat(append(w.fullSegments, w.segment)...)
	}
	w.fullSegments, w.segment = nil, w.segment[:0]
	w.slots.releaseSlot()
	defer w.slots.acquireSlot()
	var deadline time.Time
	if w.memory.GetBytes() > 0 || w.hasUnreservedSource {
		deadline = grpcbridge.ComputeTransferDeadline(len(chunk))
	}
	if w.hasUnreservedSource {
		deadline = deadline.Add(unreservedWriteTimeout - grpcbridge.BaseTransferTimeout)
	}
	if isInsideDocument && w.framer != nil && !w.framer.hasOpenChunk() {
		w.framer.openChunk(len(chunk) + w.getMaxRemainingBytes())
	}
	w.err = writeAndFlush(w.writer, chunk, deadline)
	w.hasWritten, w.isInsideDocument = true, isInsideDocument || w.err != nil
	w.shrinkMemory(w.sourceBytes)
}

// writeAndFlush takes a zero deadline for none.
func writeAndFlush(writer http.ResponseWriter, data []byte, deadline time.Time) error {
	controller := http.NewResponseController(writer)
	if !deadline.IsZero() {
		if err := controller.SetWriteDeadline(deadline); err != nil {
			return err
		}
	}
	_, err := writer.Write(data)
	if err = cmp.Or(err, controller.Flush()); err != nil || deadline.IsZero() {
		return err
	}
	return controller.SetWriteDeadline(time.Time{})
}

// releaseChunk discards the unwritten part of the document.
func (w *chunkWriter) releaseChunk() {
	w.fullSegments, w.segment, w.sourceBytes, w.hasUnreservedSource = nil, w.segment[:0], 0, false
	w.shrinkMemory(0)
}
