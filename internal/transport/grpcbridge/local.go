package grpcbridge

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/rpc"
)

type localConn struct {
	router *rpc.Router
}

// NewLocalConn returns a connection that calls router's handlers in this process.
// A call carries the context's CallInfo (see WithCallInfo), whose metadata is
// overridden key by key by the context's outgoing metadata. Call options are ignored.
func NewLocalConn(router *rpc.Router) grpc.ClientConnInterface {
	return localConn{router: router}
}

func (l localConn) prepareCall(ctx context.Context, method string) (rpc.Route, *rpc.CallDescription, error) {
	if err := ctx.Err(); err != nil {
		return rpc.Route{}, nil, status.FromContextError(err).Err()
	}
	target, err := l.router.FindRoute(method)
	info := rpc.GetCallInfo(ctx)
	description, isImmutable := info.(*rpc.CallDescription)
	if outgoing, _ := metadata.FromOutgoingContext(ctx); !isImmutable || len(outgoing) > 0 {
		description = rpc.CopyCallInfo(info)
		if maps.Copy(description.Metadata, outgoing); err == nil && len(outgoing[outcome.ClusterIDMetadataKey]) > 0 {
			err = l.router.CheckCluster(description)
		}
	}
	return target, description, err
}

func (l localConn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	target, description, err := l.prepareCall(ctx, method)
	if err != nil {
		return err
	}
	transport := &localUnaryTransport{response: response}
	if transport.request, err = rpc.MarshalMessage(request); err != nil {
		return err
	}
	return serveBridgedCall(ctx, target, description, transport)
}

// RawResponse is passed to Invoke in place of a message, and receives the encoded response through one of its methods. They may block.
type RawResponse interface {
	ReceiveMessage(message []byte) error
	ReceiveParts(response rpc.PartialResponse) error
}

type localUnaryTransport struct {
	request       []byte
	isRequestRead bool
	response      any
}

func (t *localUnaryTransport) receiveRequest() ([]byte, error) {
	if t.isRequestRead {
		return nil, io.EOF
	}
	t.isRequestRead = true
	return t.request, nil
}

func (t *localUnaryTransport) sendResponse(message []byte) error {
	if raw, isRaw := t.response.(RawResponse); isRaw {
		return raw.ReceiveMessage(message)
	}
	return rpc.UnmarshalMessage(message, t.response)
}

func (l localConn) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	target, description, err := l.prepareCall(ctx, method)
	if err != nil {
		return nil, err
	}
	stream := &localStream{
		ctx:        ctx,
		requests:   make(chan []byte),
		responses:  make(chan []byte),
		halfClosed: make(chan struct{}),
		done:       make(chan struct{}),
	}
	go func() {
		stream.err = serveBridgedCall(ctx, target, description, stream)
		close(stream.done)
	}()
	return stream, nil
}

// localStream is both ends of an in-process stream: a grpc.ClientStream and a blockingTransport.
type localStream struct {
	ctx           context.Context
	requests      chan []byte
	responses     chan []byte
	halfClosed    chan struct{}
	halfCloseOnce sync.Once
	done          chan struct{}
	// err is the call's status. It is set before done is closed.
	err error
}

func (s *localStream) receiveRequest() ([]byte, error) {
	select {
	case request := <-s.requests:
		return request, nil
	case <-s.halfClosed:
		return nil, io.EOF
	case <-s.done:
		return nil, errors.New("rpc: call has ended")
	}
}

func (s *localStream) sendResponse(message []byte) error {
	select {
	case s.responses <- message:
		return nil
	case <-s.ctx.Done():
		return status.FromContextError(s.ctx.Err()).Err()
	}
}

func (s *localStream) SendMsg(message any) error {
	encoded, err := rpc.MarshalMessage(message)
	if err != nil {
		return err
	}
	select {
	case s.requests <- encoded:
		return nil
	case <-s.done:
		return io.EOF
	}
}

func (s *localStream) RecvMsg(message any) error {
	select {
	case response := <-s.responses:
		if encoded, isRaw := message.(*[]byte); isRaw {
			// The call has copied response for this stream alone.
			*encoded = response
			return nil
		}
		return rpc.UnmarshalMessage(response, message)
	case <-s.done:
		if s.err != nil {
			return s.err
		}
		return io.EOF
	}
}

func (s *localStream) CloseSend() error {
	s.halfCloseOnce.Do(func() { close(s.halfClosed) })
	return nil
}

func (s *localStream) Header() (metadata.MD, error) { return metadata.MD{}, nil }

func (s *localStream) Trailer() metadata.MD { return metadata.MD{} }

func (s *localStream) Context() context.Context { return s.ctx }
