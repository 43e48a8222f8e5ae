package grpcbridge

import (
	"context"
	"net/http"

	"google.golang.org/grpc"
	_ "google.golang.org/grpc/encoding/gzip" // Registers the gzip compressor.
	"google.golang.org/grpc/metadata"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

// httpCallBytes is the memory of a call's goroutines and buffers in net/http and grpc-go.
const httpCallBytes = 64 << 10

// transportKey is the context key of a call's *httpTransport.
type transportKey struct{}

// requestContextKey is the context key of the HTTP request's context, which lacks the call's deadline.
type requestContextKey struct{}

// NewHTTPHandler serves the gRPC calls of an http.Server with grpc-go, and passes other requests to next. The
// context of each request must have an rpc.CallInfo and a PausingConn. Streaming calls end with shutdownCtx.
//
// grpc-go's own HTTP/2 server would not tell when it buffers or frees a message, which the output budget must know.
func NewHTTPHandler(shutdownCtx context.Context, router *rpc.Router, options rpc.ServerOptions, next http.Handler) http.Handler {
	options = options.ApplyDefaults()
	server := grpc.NewServer(
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			return rpc.TruncateStatus(rpc.ConvertToStatus(serveStream(shutdownCtx, router, stream))).Err()
		}),
		grpc.ForceServerCodec(RawCodec{}),
		grpc.MaxRecvMsgSize(options.MaxMessageBytes),
	)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 2 || !rpc.IsGRPCContentType(request.Header.Get("Content-Type")) {
			next.ServeHTTP(writer, request)
			return
		}
		transport := newHTTPTransport(writer, request, &options)
		defer transport.releaseResponse()
		transport.charge.conn = request.Context().Value(pausingConnKey{}).(*PausingConn)
		transport.charge.setUncharged(true)
		defer transport.charge.endCall()
		ctx := context.WithValue(request.Context(), requestContextKey{}, request.Context())
		request = request.WithContext(context.WithValue(ctx, transportKey{}, transport))
		request.Body = transport.pipeReader
		server.ServeHTTP(transport, request)
	})
}

func serveStream(shutdownCtx context.Context, router *rpc.Router, stream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(stream)
	target, err := router.FindRoute(method)
	if err != nil {
		return err
	}
	ctx := stream.Context()
	description, transport := rpc.CopyCallInfo(rpc.GetCallInfo(ctx)), ctx.Value(transportKey{}).(*httpTransport)
	description.Metadata, _ = metadata.FromIncomingContext(ctx)
	if err := router.CheckCluster(description); err != nil {
		return err
	}
	transport.bindStream(stream, target.IsUnary, rpc.GetClientPath(description))
	err = router.RunChargedCall(transport.client, func(memory *budget.Reservation) error {
		if memory.GetBytes() > 0 {
			if err := memory.SetBytes(httpCallBytes); err != nil {
				return err
			}
		}
		transport.charge.setUncharged(false)
		return serveBridgedCall(ctx, shutdownCtx, target, description, transport)
	})
	// An unflushed message may need a WINDOW_UPDATE or a reset, which a paused connection would not read.
	defer transport.charge.setUncharged(!transport.hasUnflushedMessage.Load())
	if !target.IsUnary || err == nil {
		return err
	}
	if ctx.Err() != nil {
		clock.SleepUnlessDone(ctx.Value(requestContextKey{}).(context.Context), rpc.CancellationDelay)
	}
	return rpc.ConvertCallFailure(err)
}

// ownedMessage is an encoded message that RawCodec need not copy.
type ownedMessage []byte

// RawCodec is a grpc-go codec that also passes encoded messages through as *[]byte.
type RawCodec struct{}

// Name implements encoding.Codec.
func (RawCodec) Name() string { return "proto" }

// Marshal implements encoding.Codec.
func (RawCodec) Marshal(message any) ([]byte, error) {
	if owned, isOwned := message.(ownedMessage); isOwned {
		return owned, nil
	}
	return rpc.MarshalMessage(message)
}

// Unmarshal implements encoding.Codec.
func (RawCodec) Unmarshal(encoded []byte, message any) error {
	return rpc.UnmarshalMessage(encoded, message)
}
