package fsm

import (
	"encoding/binary"

	"quorate/internal/kv"
)

// maxTablePartBytes is the memory that the encoding of an image's tables takes, whatever their size.
const maxTablePartBytes = 1 << 20

// sectionEncoder passes the content of a section to write, in parts that are valid during that call.
// Every call writes the same bytes.
type sectionEncoder func(write func(part []byte))

func newBytesEncoder(content []byte) sectionEncoder {
	return func(write func(part []byte)) { write(content) }
}

// buildTables returns header, followed by the length and the content of each section.
// It runs each encoder once for its length.
func buildTables(header []byte, sections []sectionEncoder) kv.Tables {
	totalBytes := len(header)
	encodedLengths := make([][]byte, len(sections))
	for index, encodeSection := range sections {
		sectionBytes := 0
		encodeSection(func(part []byte) { sectionBytes += len(part) })
		encodedLengths[index] = binary.AppendUvarint(nil, uint64(sectionBytes))
		totalBytes += len(encodedLengths[index]) + sectionBytes
	}
	visitParts := func(visit func(part []byte) bool) {
		writer := partWriter{buffer: make([]byte, 0, min(totalBytes, maxTablePartBytes)), visit: visit}
		writer.writeBytes(header)
		for index := 0; index < len(sections) && !writer.isStopped; index++ {
			writer.writeBytes(encodedLengths[index])
			sections[index](writer.writeBytes)
		}
		if len(writer.buffer) > 0 {
			writer.flushBuffer()
		}
	}
	return kv.Tables{Length: totalBytes, Parts: visitParts}
}

// partWriter joins and splits its input into parts that fill buffer. It drops all input once visit has returned false.
type partWriter struct {
	buffer    []byte
	visit     func(part []byte) bool
	isStopped bool
}

func (w *partWriter) writeBytes(content []byte) {
	for len(content) > 0 && !w.isStopped {
		byteCount := min(len(content), cap(w.buffer)-len(w.buffer))
		w.buffer = append(w.buffer, content[:byteCount]...)
		content = content[byteCount:]
		if len(w.buffer) == cap(w.buffer) {
			w.flushBuffer()
		}
	}
}

func (w *partWriter) flushBuffer() {
	w.isStopped = !w.visit(w.buffer)
	w.buffer = w.buffer[:0]
}
