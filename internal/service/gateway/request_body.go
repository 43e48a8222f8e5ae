package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/grpcbridge"
)

const (
	// maxBodyBytes is well above the base64 form of the largest request.
	maxBodyBytes = 8 << 20
	// A body of maxSmallBodyBytes or more is reserved memoryPerBodyByte times, for its decoded forms.
	maxSmallBodyBytes, memoryPerBodyByte = 32 << 10, 16
	// An object can take three bytes in a body, and memoryPerObject when it is decoded. Up to maxUnreservedObjects are not reserved.
	memoryPerObject, maxUnreservedObjects = 200, 1024
)

var (
	errRequestSize    = status.Errorf(codes.InvalidArgument, "quorate: a request of the stream exceeds %d bytes", maxBodyBytes)
	errRequestTimeout = status.Error(codes.Unavailable, "quorate: a large request of the stream was not received and accepted in time")
)

// requestReader reads the body of one HTTP request, within its client's share of the output budget.
type requestReader struct {
	ctx    context.Context
	body   io.Reader
	memory *budget.Reservation
	// maxMemoryBytes bounds memory, so that any request fits in an unused budget.
	maxMemoryBytes int

	// The remaining fields serve a stream. Its requests are read from body as they arrive, unless isBuffered.
	isBuffered bool
	decoder    *json.Decoder
	// unread is what an earlier decoder had buffered.
	unread []byte
	// requestBytes have been read from body since the end of the previous request.
	requestBytes int
	// timer calls endCall if memory is held for too long.
	timer   *time.Timer
	endCall context.CancelCauseFunc

	mutex sync.Mutex
	// writer is nil after the end of the handler, which the reader of a stream can outlive.
	writer http.ResponseWriter
}

func (a *jsonAPI) newRequestReader(ctx context.Context, writer http.ResponseWriter, request *http.Request) *requestReader {
	outputBudget := a.conn.outputBudget
	return &requestReader{ctx: ctx, body: request.Body, writer: writer, memory: newReservation(ctx, outputBudget), maxMemoryBytes: outputBudget.GetLimitBytes() / 4}
}

func (r *requestReader) detachWriter() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writer = nil
}

func (r *requestReader) setReadDeadline(deadline time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writer == nil {
		return context.Canceled
	}
	return http.NewResponseController(r.writer).SetReadDeadline(deadline)
}

// waitForMemory precedes the remainder of a body or request of up to byteCount bytes.
func (r *requestReader) waitForMemory(byteCount int) error {
	// net/http ends the body of an HTTP/2 request at its deadline, even without a read.
	if err := r.setReadDeadline(grpcbridge.ComputeTransferDeadline(byteCount).Add(grpcbridge.BaseTransferTimeout)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, grpcbridge.BaseTransferTimeout)
	defer cancel()
	if err := r.memory.WaitForBytes(ctx, min(byteCount*memoryPerBodyByte, r.maxMemoryBytes)); err != nil {
		return err
	}
	return r.setReadDeadline(grpcbridge.ComputeTransferDeadline(byteCount))
}

// reserveObjects precedes the decoding of document.
func (r *requestReader) reserveObjects(document []byte) error {
	objectCount, err := countObjects(document)
	if err != nil || objectCount <= maxUnreservedObjects {
		return err
	}
	return r.memory.SetBytes(max(r.memory.GetBytes(), min(objectCount*memoryPerObject, r.maxMemoryBytes)))
}

// readBody returns the whole body. contentLength is -1 if it is unknown.
func (r *requestReader) readBody(contentLength int64) (body []byte, err error) {
	reader := http.MaxBytesReader(r.writer, io.NopCloser(r.body), maxBodyBytes)
	if body, err = io.ReadAll(io.LimitReader(reader, maxSmallBodyBytes)); len(body) == maxSmallBodyBytes {
		if err = r.waitForMemory(int(min(uint64(contentLength), maxBodyBytes))); err == nil {
			body, err = io.ReadAll(io.MultiReader(bytes.NewReader(body), reader))
		}
		if err == nil {
			// After an error the deadline must also end net/http's wait for the remainder.
			err = r.setReadDeadline(time.Time{})
		}
	}
	if err != nil {
		return nil, err
	}
	// A body of unknown length was reserved at maxBodyBytes, and its call may wait for long. Shrinking cannot fail.
	_ = r.memory.SetBytes(min(r.memory.GetBytes(), len(body)*memoryPerBodyByte))
	return body, r.reserveObjects(body)
}

// useBody makes the result of readBody the requests of a stream. It decodes them all, so that an invalid one refuses the whole.
func (r *requestReader) useBody(body []byte, route streamRoute) error {
	r.body, r.isBuffered = bytes.NewReader(body), true
	decoder, request := marshaler.NewDecoder(bytes.NewReader(body)), route.request.ProtoReflect().New().Interface()
	for {
		if err := decoder.Decode(request); err != nil && !errors.Is(err, io.EOF) {
			return status.Error(codes.InvalidArgument, err.Error())
		} else if err != nil || !route.isBidirectional {
			return nil
		}
	}
}

// startReading precedes readRequest. releaseMemory must follow.
func (r *requestReader) startReading(endCall context.CancelCauseFunc) {
	r.endCall, r.decoder = endCall, json.NewDecoder(r)
	r.limitMemoryTime()
}

// limitMemoryTime follows a reservation. A stream whose client does not read accepts no request, and would hold it indefinitely.
func (r *requestReader) limitMemoryTime() {
	if r.timer == nil && r.memory.GetBytes() > 0 {
		timeout := time.Until(grpcbridge.ComputeTransferDeadline(maxBodyBytes)) //nolint:forbidigo // The deadline has a monotonic reading.
		r.timer = time.AfterFunc(timeout, func() { r.endCall(errRequestTimeout) })
	}
}

func (r *requestReader) releaseMemory() {
	if r.memory.ReleaseBytes(); r.timer != nil {
		r.timer.Stop()
		r.timer = nil
	}
}

// readRequest releases the memory of the previous request, and decodes the next one. It returns io.EOF after the last.
func (r *requestReader) readRequest(request proto.Message) error {
	if !r.isBuffered {
		if err := r.resetDecoder(); err != nil {
			return err
		}
	}
	var document json.RawMessage
	if err := r.decoder.Decode(&document); err != nil {
		return err
	}
	if !r.isBuffered {
		if err := r.reserveObjects(document); err != nil {
			return err
		}
		r.limitMemoryTime()
	}
	return marshaler.decodeDocument(document, request)
}

func (r *requestReader) resetDecoder() error {
	if r.requestBytes = 0; r.memory.GetBytes() == 0 {
		return nil
	}
	// The decoder would keep the buffer of its largest request. Reading from memory cannot fail.
	r.unread, _ = io.ReadAll(io.MultiReader(r.decoder.Buffered(), bytes.NewReader(r.unread)))
	r.decoder = json.NewDecoder(r)
	r.releaseMemory()
	return r.setReadDeadline(time.Time{})
}

// Read is for the decoder, whose buffer it reserves before a request exceeds maxSmallBodyBytes.
func (r *requestReader) Read(buffer []byte) (int, error) {
	switch {
	case r.isBuffered:
		return r.body.Read(buffer)
	case len(r.unread) > 0:
		byteCount := copy(buffer, r.unread)
		r.unread = r.unread[byteCount:]
		return byteCount, nil
	case r.requestBytes > maxBodyBytes:
		return 0, errRequestSize
	case r.requestBytes >= maxSmallBodyBytes && r.memory.GetBytes() == 0:
		if err := r.waitForMemory(maxBodyBytes); err != nil {
			return 0, err
		}
		r.limitMemoryTime()
	}
	// The limit bounds the bytes that follow a request, which count for none.
	byteCount, err := r.body.Read(buffer[:min(len(buffer), maxSmallBodyBytes/8)])
	r.requestBytes += byteCount
	return byteCount, err
}
