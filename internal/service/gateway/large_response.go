package gateway

import (
	"bufio"
	"cmp"
	"context"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/rpc"
)

// maxDecodedResponseBytes is the size above which a response is transcoded as its client reads it.
const maxDecodedResponseBytes = 32 << 10

// writerKey is the context key of a call's *messageWriter.
type writerKey struct{}

// transcodingConn writes large responses directly to the messageWriter of their call, so that no handler decodes them.
type transcodingConn struct {
	grpc.ClientConnInterface
	outputBudget *budget.Budget
	slots        *coreSlots
}

func (c transcodingConn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	receiver := c.newReceiver(ctx, response.(proto.Message))
	receiver.decodesSmallResponse = true
	return c.ClientConnInterface.Invoke(ctx, method, request, receiver)
}

func (c transcodingConn) newReceiver(ctx context.Context, response proto.Message) *unaryReceiver {
	return &unaryReceiver{slots: c.slots, memory: newReservation(ctx, c.outputBudget), writer: ctx.Value(writerKey{}).(*messageWriter), response: response}
}

// unaryReceiver implements grpcbridge.RawResponse.
type unaryReceiver struct {
	slots  *coreSlots
	memory *budget.Reservation
	writer *messageWriter
	// response gives only the type, unless decodesSmallResponse.
	response             proto.Message
	decodesSmallResponse bool
}

func (r *unaryReceiver) ReceiveMessage(message []byte) error {
	isSmall := len(message) <= maxDecodedResponseBytes
	if isSmall && r.decodesSmallResponse {
		return proto.Unmarshal(message, r.response)
	}
	t := &transcoder{part: message, output: r.writer, receivePart: refuseFurtherPart}
	if isSmall {
		const fieldNameBytes = 256
		r.writer.Header().Set("Content-Type", marshaler.ContentType(r.response))
		r.writer.message = make([]byte, 0, fieldNameBytes+2*len(message))
		t.convertMessage(r.response.ProtoReflect().Descriptor(), len(message))
		return t.err
	}
	if r.memory.SetBytes(len(message)) != nil {
		return outcome.ErrResponseDropped
	}
	defer r.memory.ReleaseBytes()
	return r.writeResponse(t, len(message))
}

func (r *unaryReceiver) ReceiveParts(response rpc.PartialResponse) error {
	var buffer []byte
	return r.writeResponse(&transcoder{receivePart: func(part *[]byte) error {
		buffer = buffer[:0]
		return r.slots.runWithoutSlot(func() error {
			return response.WritePart(func(data []byte) {
				buffer = append(buffer, data...)
				*part = buffer
			})
		})
	}}, response.TotalBytes)
}

// writeResponse relies on net/http to cancel the call after a write error.
func (r *unaryReceiver) writeResponse(t *transcoder, byteCount int) error {
	r.slots.acquireSlot()
	defer r.slots.releaseSlot()
	writer := r.writer.ResponseWriter
	writer.Header().Set("Content-Type", marshaler.ContentType(r.response))
	controller, output := http.NewResponseController(writer), bufio.NewWriterSize(yieldingWriter{writer, r.slots}, maxDecodedResponseBytes)
	t.output, t.err = output, controller.SetWriteDeadline(grpcbridge.ComputeTransferDeadline(byteCount))
	if t.convertMessage(r.response.ProtoReflect().Descriptor(), byteCount); t.err == nil {
		t.err = cmp.Or(output.Flush(), controller.SetWriteDeadline(time.Time{}))
	} else if document, err := marshaler.Marshal(status.Convert(t.err).Proto()); err == nil {
		// The truncated document is invalid with or without this line. The connection closes next, so errors do not matter.
		t.writeText("\n", string(document), "\n")
		_ = cmp.Or(output.Flush(), r.slots.runWithoutSlot(controller.Flush))
	}
	r.writer.isBypassed, r.writer.isTruncated = true, t.err != nil
	return t.err
}
