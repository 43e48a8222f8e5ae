package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/budget"
	"quorate/internal/wire"
)

// generatedStream presents a ServerStream as the blocking grpc.ServerStream of generated code.
type generatedStream struct {
	stream         ServerStream
	ctx            context.Context
	cancel         context.CancelFunc
	requests       *MessageQueue
	writableSignal WakeSignal
	memory         *budget.Reservation
	// Without acceptsManyRequests the handler never reads a second request, which would stay in memory.
	acceptsManyRequests, hasRequest bool
	// flushQueue belongs to the handler's sending goroutine.
	flushQueue FlushQueue
}

func (m *generatedMemory) adaptHandler(implementation any, handler grpc.StreamHandler, acceptsManyRequests bool) StreamHandler {
	return func(_ *FlushQueue, stream ServerStream) Receiver {
		adapter := &generatedStream{stream: stream, requests: NewMessageQueue(stream.SetReceivePaused), writableSignal: NewWakeSignal()}
		adapter.acceptsManyRequests = acceptsManyRequests
		adapter.ctx, adapter.cancel = newCallContext(stream)
		adapter.enableConfirmation()
		client := GetClientPath(stream)
		go func() {
			err := m.runCall(client, func(memory *budget.Reservation) error {
				adapter.memory = memory
				return handler(implementation, adapter)
			})
			var flushQueue FlushQueue
			stream.Finish(&flushQueue, err)
			flushQueue.Flush()
		}()
		return adapter
	}
}

// enableConfirmation lets GetConfirmer find a native stream, whose end must then cancel the context without waiting for HandleClose.
func (g *generatedStream) enableConfirmation() {
	if s, isNative := g.stream.(*stream); isNative {
		g.ctx = context.WithValue(g.ctx, confirmerKey{}, s)
		s.NotifyAbandoned(g)
	}
}

// Cancel implements Canceler.
func (g *generatedStream) Cancel() { g.cancel() }

func convertUnaryToStream(handler grpc.MethodHandler) grpc.StreamHandler {
	return func(implementation any, stream grpc.ServerStream) error {
		decodeRequest := func(request any) error {
			err := stream.RecvMsg(request)
			if errors.Is(err, io.EOF) {
				return ErrMissingRequest
			}
			return err
		}
		response, err := handler(implementation, stream.Context(), decodeRequest, nil)
		if err != nil {
			return err
		}
		return stream.SendMsg(response)
	}
}

func (g *generatedStream) HandleMessage(flushQueue *FlushQueue, message []byte) {
	if g.hasRequest && !g.acceptsManyRequests {
		g.stream.Finish(flushQueue, ErrExtraRequest)
		return
	}
	g.hasRequest = true
	g.requests.PushMessage(flushQueue, bytes.Clone(message))
}

func (g *generatedStream) HandleHalfClose(*FlushQueue) { g.requests.CloseQueue(nil) }

func (g *generatedStream) HandleWritable(*FlushQueue) { g.writableSignal.NotifyWaiter() }

func (g *generatedStream) HandleClose(*FlushQueue, error) { g.cancel() }

func (g *generatedStream) Context() context.Context { return g.ctx }

func (g *generatedStream) RecvMsg(message any) error {
	encoded, err := g.requests.PopMessage(g.ctx)
	if err == nil {
		err = g.reserveRequest(len(encoded))
	}
	if _, isGenerated := message.(proto.Message); isGenerated && err == nil {
		err = wire.CheckFieldCount(encoded)
	}
	if err != nil {
		return err
	}
	return UnmarshalMessage(encoded, message)
}

func (g *generatedStream) SendMsg(message any) error {
	encoded, err := MarshalMessage(message)
	if err != nil {
		return err
	}
	for !g.stream.IsWritable() {
		if err := g.writableSignal.WaitForSignal(g.ctx); err != nil {
			return err
		}
	}
	if err := g.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	g.stream.Send(&g.flushQueue, encoded)
	g.flushQueue.Flush()
	return nil
}

// SetHeader rejects response metadata, which no etcd service sends.
func (g *generatedStream) SetHeader(header metadata.MD) error {
	if len(header) > 0 {
		return status.Error(codes.Internal, "rpc: response metadata is not supported")
	}
	return nil
}

func (g *generatedStream) SendHeader(header metadata.MD) error { return g.SetHeader(header) }

// SetTrailer discards the trailer; see SetHeader.
func (g *generatedStream) SetTrailer(metadata.MD) {}
