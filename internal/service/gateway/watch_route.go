package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/grpcbridge"
)

const (
	watchPath = "/v3/watch"
	// A chunk above unreservedChunkBytes draws on the output budget.
	unreservedChunkBytes = 16 << 10
	// memoryPerChunkByte covers the spare capacity of a chunk, and the garbage that its growth leaves, twice over: a whole document is optional.
	memoryPerChunkByte = 8
)

// serveWatch replaces the generated handler, which holds three copies of each response for a client that does not read.
func (a *jsonAPI) serveWatch(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancelCause(grpcbridge.WithResponseParts(request.Context()))
	defer cancel(nil)
	var stream grpc.ClientStream
	ctx, err := runtime.AnnotateContext(ctx, a.mux, request, etcdserverpb.Watch_Watch_FullMethodName)
	if err == nil {
		stream, err = a.conn.NewStream(ctx, &etcdserverpb.Watch_ServiceDesc.Streams[0], etcdserverpb.Watch_Watch_FullMethodName)
	}
	output := &chunkWriter{writer: writer, slots: a.conn.slots, memory: newReservation(request.Context(), a.conn.outputBudget)}
	defer output.releaseChunk()
	writer.Header().Set("Content-Type", marshaler.ContentType(nil))
	if err == nil {
		go forwardWatchRequests(request.Body, stream, cancel)
		err = forwardWatchResponses(stream, output)
	}
	if cause := context.Cause(ctx); status.Code(cause) == codes.InvalidArgument {
		err = cause
	}
	if errors.Is(err, io.EOF) {
		return
	}
	if output.isInsideDocument {
		// A truncated document must not look like the end of the response.
		panic(http.ErrAbortHandler)
	}
	if output.releaseChunk(); !output.hasWritten {
		writer.WriteHeader(runtime.HTTPStatusFromCode(status.Code(err)))
	}
	if document, err := marshaler.Marshal(map[string]proto.Message{"error": status.Convert(err).Proto()}); err == nil {
		// A write error means that the client has gone.
		_, _ = writer.Write(append(document, '\n'))
	}
}

// forwardWatchRequests calls cancel at an invalid request, whose sender would otherwise wait without an answer.
func forwardWatchRequests(body io.Reader, stream grpc.ClientStream, cancel context.CancelCauseFunc) {
	for decoder := marshaler.NewDecoder(body); ; {
		request := new(etcdserverpb.WatchRequest)
		err := decoder.Decode(request)
		if err != nil && !errors.Is(err, io.EOF) {
			cancel(status.Error(codes.InvalidArgument, err.Error()))
		}
		if err != nil || stream.SendMsg(request) != nil {
			break
		}
	}
	// The response stream reports the call's status.
	_ = stream.CloseSend()
}

func forwardWatchResponses(stream grpc.ClientStream, output *chunkWriter) error {
	output.slots.acquireSlot()
	defer output.slots.releaseSlot()
	converter := transcoder{output: output, receivePart: func(part *[]byte) error {
		return output.slots.runWithoutSlot(func() error { return stream.RecvMsg(part) })
	}}
	descriptor := (*etcdserverpb.WatchResponse)(nil).ProtoReflect().Descriptor()
	for output.err == nil {
		output.writeString(`{"result":`)
		if converter.convertResponse(descriptor); converter.err != nil {
			return converter.err
		}
		output.writeString("}\n")
		output.writeChunk(false)
	}
	return output.err
}

// chunkWriter makes each document one HTTP chunk, as messageWriter does, unless its client's share of the budget is exhausted.
type chunkWriter struct {
	slots                        coreSlots
	writer                       http.ResponseWriter
	memory                       *budget.Reservation
	chunk                        []byte
	hasWritten, isInsideDocument bool
	err                          error
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	if len(w.chunk) >= unreservedChunkBytes+w.memory.GetBytes()/memoryPerChunkByte {
		if w.memory.SetBytes(w.memory.GetBytes()+memoryPerChunkByte*len(w.chunk)) == nil {
			w.chunk = slices.Grow(w.chunk, len(w.chunk)+unreservedChunkBytes)
		} else {
			w.writeChunk(true)
		}
	}
	w.chunk = append(w.chunk, data...)
	return len(data), nil
}

func (w *chunkWriter) writeString(text string) { _, _ = w.Write([]byte(text)) }

func (w *chunkWriter) writeChunk(isInsideDocument bool) {
	w.slots.releaseSlot()
	defer w.slots.acquireSlot()
	if _, w.err = w.writer.Write(w.chunk); w.err == nil {
		w.err = http.NewResponseController(w.writer).Flush()
	}
	w.hasWritten, w.isInsideDocument = true, isInsideDocument
	w.releaseChunk()
}

func (w *chunkWriter) releaseChunk() {
	if w.chunk = w.chunk[:0]; w.memory.GetBytes() > 0 {
		w.memory.ReleaseBytes()
		w.chunk = nil
	}
}
