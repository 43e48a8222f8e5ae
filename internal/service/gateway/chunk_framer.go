package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
)

var paddingSegment = bytes.Repeat([]byte{' '}, segmentBytes)

// chunkFramer writes the chunked encoding in place of net/http, which needs a whole chunk in memory.
// A chunk can then start with an upper bound of its document's length, and end with spaces.
type chunkFramer struct {
	http.ResponseWriter
	// remainingBytes complete the open chunk. It is 0 between chunks.
	remainingBytes int
}

// requiresWholeChunks recognizes the HTTP library of python3-etcd3gw, which has no User-Agent of its own.
func requiresWholeChunks(request *http.Request) bool {
	return request.ProtoMajor == 1 && request.ProtoMinor == 1 && strings.HasPrefix(request.UserAgent(), "python-requests/")
}

func newChunkFramer(writer http.ResponseWriter) *chunkFramer {
	// At "identity", net/http omits that header, writes the body as it is, and then closes the connection. It sends a non-canonical key unchanged.
	writer.Header().Set("Transfer-Encoding", "identity")
	writer.Header()["transfer-encoding"] = []string{"chunked"}
	return &chunkFramer{ResponseWriter: writer}
}

// Unwrap serves http.ResponseController.
func (f *chunkFramer) Unwrap() http.ResponseWriter { return f.ResponseWriter }

// hasOpenChunk returns false for a nil receiver.
func (f *chunkFramer) hasOpenChunk() bool { return f != nil && f.remainingBytes > 0 }

// openChunk leaves an error to the next write, because net/http repeats it.
func (f *chunkFramer) openChunk(byteCount int) {
	f.remainingBytes = byteCount
	_, _ = fmt.Fprintf(f.ResponseWriter, "%x\r\n", byteCount)
}

// Write continues the open chunk. Any further data is a chunk of its own.
func (f *chunkFramer) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		remaining := data[writtenBytes:]
		if !f.hasOpenChunk() {
			f.openChunk(len(remaining))
		}
		var byteCount int
		byteCount, err = f.ResponseWriter.Write(remaining[:min(len(remaining), f.remainingBytes)])
		if writtenBytes, f.remainingBytes = writtenBytes+byteCount, f.remainingBytes-byteCount; err == nil && !f.hasOpenChunk() {
			_, err = io.WriteString(f.ResponseWriter, "\r\n")
		}
	}
	return writtenBytes, err
}

// padChunk writes spaces until the open chunk lacks only suffixBytes.
func (f *chunkFramer) padChunk(suffixBytes int) (err error) {
	for f.remainingBytes > suffixBytes && err == nil {
		_, err = f.Write(paddingSegment[:min(len(paddingSegment), f.remainingBytes-suffixBytes)])
	}
	return err
}

// finishBody does nothing for a nil receiver. A write error means that the client has gone.
func (f *chunkFramer) finishBody() {
	if f != nil {
		_, _ = io.WriteString(f.ResponseWriter, "0\r\n\r\n")
	}
}
