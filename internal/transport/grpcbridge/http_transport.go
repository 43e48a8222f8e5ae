package grpcbridge

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
)

const (
	messagePrefixBytes = 5
	// maxUnreservedMessageBytes is the size above which a message draws on the output budget.
	maxUnreservedMessageBytes = 16 << 10
	// requestCopyCount covers a request as it arrived, in grpc-go's buffers, and decoded.
	requestCopyCount = 3
	// memoryWaitTimeout bounds a stream's wait for the memory of a response. It outlasts the transfers of clients that have stopped reading.
	memoryWaitTimeout = 2 * time.Minute
)

// decompressionSlots bounds the requests whose decompressed size is not yet known.
var decompressionSlots = make(chan struct{}, 2)

// httpTransport is the blockingTransport of a call that grpc-go serves for net/http. grpc-go holds whole messages, and would read a request's
// body without limit. So httpTransport stands between the two, as the body and the http.ResponseWriter, and reserves each message first.
type httpTransport struct {
	http.ResponseWriter
	body       io.ReadCloser
	pipeReader *io.PipeReader
	pipeWriter *io.PipeWriter
	options    *rpc.ServerOptions
	// flushSignal follows each message that net/http has accepted.
	flushSignal         rpc.WakeSignal
	hasWriteDeadline    bool
	hasUnflushedMessage atomic.Bool
	charge              callCharge

	// bindStream sets these three.
	stream  grpc.ServerStream
	isUnary bool
	client  budget.ClientPath

	// response is the received part of the next message, of which missingBytes remain. Only sendResponse uses them.
	response     []byte
	missingBytes int

	mutex sync.Mutex
	// responseMemory is nil before bindStream and after the end of the request.
	responseMemory *budget.Reservation
	hasEnded       bool
}

func newHTTPTransport(writer http.ResponseWriter, request *http.Request, options *rpc.ServerOptions) *httpTransport {
	t := &httpTransport{ResponseWriter: writer, body: request.Body, options: options, flushSignal: rpc.NewWakeSignal()}
	t.pipeReader, t.pipeWriter = io.Pipe()
	return t
}

func (t *httpTransport) bindStream(stream grpc.ServerStream, isUnary bool, client budget.ClientPath) {
	t.stream, t.isUnary, t.client = stream, isUnary, client
	context.AfterFunc(stream.Context(), func() { _ = t.body.Close() })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasEnded {
		t.responseMemory = t.options.OutputBudget.NewReservation(client)
	}
}

// readBody fills buffer. It returns io.EOF only if the body had ended before.
func (t *httpTransport) readBody(buffer []byte) error {
	_, err := io.ReadFull(t.body, buffer)
	switch ctxErr := t.stream.Context().Err(); {
	case err == nil || err == io.EOF:
		return err
	case ctxErr != nil:
		return status.FromContextError(ctxErr).Err()
	case errors.Is(err, io.ErrUnexpectedEOF):
		return status.Error(codes.Internal, err.Error())
	default:
		return status.Errorf(codes.Canceled, "read the request: %v", err)
	}
}

func (t *httpTransport) receiveRequest() ([]byte, error) {
	message := make([]byte, messagePrefixBytes)
	if err := t.readBody(message); err != nil {
		return nil, err
	}
	memory := t.options.OutputBudget.NewReservation(t.client)
	defer memory.ReleaseBytes()
	// grpc-go refuses a larger message by its prefix.
	if length := int(binary.BigEndian.Uint32(message[1:])); length > 0 && length <= t.options.MaxMessageBytes {
		if err := reserveRequest(memory, length); err != nil {
			return nil, err
		}
		message = append(message, make([]byte, length)...)
		if err := t.readBody(message[messagePrefixBytes:]); errors.Is(err, io.EOF) {
			return nil, status.Error(codes.Internal, io.ErrUnexpectedEOF.Error())
		} else if err != nil {
			return nil, err
		}
	}
	request, err := t.decodeRequest(message, memory)
	if err != nil || !t.isUnary {
		return request, err
	}
	// A unary handler runs only after the end of the body, until which its request stays reserved.
	if err = t.readBody(message[:1]); err == nil {
		return nil, rpc.ErrExtraRequest
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return request, nil
}

func reserveRequest(memory *budget.Reservation, byteCount int) error {
	if byteCount <= maxUnreservedMessageBytes {
		return nil
	}
	return memory.SetBytes(requestCopyCount * byteCount)
}

func (t *httpTransport) decodeRequest(message []byte, memory *budget.Reservation) (request []byte, err error) {
	if isCompressed := message[0] != 0; isCompressed {
		decompressionSlots <- struct{}{}
		releaseSlot := sync.OnceFunc(func() { <-decompressionSlots })
		defer releaseSlot()
		// An error of RecvMsg also writes the status, which may wait for the client.
		defer time.AfterFunc(time.Second, releaseSlot).Stop()
	}
	// grpc-go reads the pipe until the call ends.
	if _, err := t.pipeWriter.Write(message); err != nil {
		return nil, status.Errorf(codes.Canceled, "the call has ended: %v", err)
	}
	if err := t.stream.RecvMsg(&request); err != nil {
		return nil, err
	}
	return request, reserveRequest(memory, len(request))
}

// reserveResponse precedes the assembly of a response. A unary call holds a revision or a write's outcome, and so does not wait.
func (t *httpTransport) reserveResponse(byteCount int) error {
	if byteCount <= maxUnreservedMessageBytes {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.responseMemory == nil {
		return status.FromContextError(context.Canceled).Err()
	}
	err := t.responseMemory.SetBytes(byteCount)
	switch limitBytes := t.options.OutputBudget.GetLimitBytes(); {
	case err == nil:
		return nil
	case t.isUnary:
		return outcome.ErrResponseDropped
	case !budget.IsWithinShare(byteCount, limitBytes-byteCount, limitBytes):
		return err
	}
	ctx, cancel := context.WithTimeout(t.stream.Context(), memoryWaitTimeout)
	defer cancel()
	if err := t.responseMemory.WaitForBytes(ctx, byteCount); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// sendResponse takes a whole message or the next part of one. The first part starts with gRPC's prefix.
func (t *httpTransport) sendResponse(part []byte) error {
	if t.missingBytes == 0 {
		t.missingBytes, part = int(binary.BigEndian.Uint32(part[1:])), part[messagePrefixBytes:]
		if err := t.reserveResponse(t.missingBytes); err != nil {
			return err
		}
	}
	switch t.missingBytes -= len(part); {
	case t.response != nil:
		t.response = append(t.response, part...)
	case t.missingBytes == 0:
		t.response = part
	default:
		t.response = append(make([]byte, 0, len(part)+t.missingBytes), part...)
	}
	if t.missingBytes > 0 {
		return nil
	}
	message := t.response
	t.response = nil
	t.hasUnflushedMessage.Store(true)
	if err := t.stream.SendMsg(ownedMessage(message)); err != nil {
		return err
	}
	if err := t.flushSignal.WaitForSignal(t.stream.Context()); err != nil {
		return err
	}
	t.hasUnflushedMessage.Store(false)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.responseMemory != nil {
		t.responseMemory.ReleaseBytes()
	}
	return nil
}

// releaseResponse follows grpc-go's last write.
func (t *httpTransport) releaseResponse() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasEnded = true; t.responseMemory != nil {
		t.responseMemory.ReleaseBytes()
		t.responseMemory = nil
	}
}

// Write resets the stream of a client that reads a reserved message too slowly.
func (t *httpTransport) Write(data []byte) (int, error) {
	if len(data) > maxUnreservedMessageBytes {
		t.hasWriteDeadline = http.NewResponseController(t.ResponseWriter).SetWriteDeadline(ComputeTransferDeadline(len(data))) == nil
	}
	return t.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. net/http cancels the request after an error.
func (t *httpTransport) Flush() {
	controller := http.NewResponseController(t.ResponseWriter)
	if controller.Flush() == nil && t.hasWriteDeadline {
		t.hasWriteDeadline = controller.SetWriteDeadline(time.Time{}) != nil
	}
	t.flushSignal.NotifyWaiter()
}

// An HTTP client must send a large request, and read a large response, at a minimum rate.
const (
	BaseTransferTimeout       = 30 * time.Second
	minTransferBytesPerSecond = 1 << 20
)

// ComputeTransferDeadline returns the deadline of a transfer of byteCount bytes that starts now.
func ComputeTransferDeadline(byteCount int) time.Time {
	return time.Now().Add(BaseTransferTimeout + time.Duration(byteCount/minTransferBytesPerSecond)*time.Second) //nolint:forbidigo // The deadline has a monotonic reading.
}
