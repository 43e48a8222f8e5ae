package grpcbridge

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"google.golang.org/grpc"
	_ "google.golang.org/grpc/encoding/gzip" // Registers the gzip compressor.
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"quorate/internal/transport/http2"
	"quorate/internal/transport/rpc"
)

// Server serves HTTP/2 connections with grpc-go.
type Server struct {
	server        *grpc.Server
	startShutdown context.CancelFunc
}

// StartServer serves the connections of listener, which must come from DescribeConn, until Shutdown.
func StartServer(listener net.Listener, router *rpc.Router, options rpc.ServerOptions) *Server {
	shutdownCtx, startShutdown := context.WithCancel(context.Background())
	server := newGRPCServer(shutdownCtx, router, options)
	// Serve fails only when the listener is closed.
	go func() { _ = server.Serve(listener) }()
	return &Server{server, startShutdown}
}

// Shutdown is like rpc.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) {
	s.startShutdown()
	defer context.AfterFunc(ctx, s.server.Stop)()
	s.server.GracefulStop()
}

// NewHTTPHandler serves the gRPC calls of an http.Server, and passes other requests to next. The
// context of each request must have an rpc.CallInfo. Streaming calls end with shutdownCtx.
func NewHTTPHandler(shutdownCtx context.Context, router *rpc.Router, options rpc.ServerOptions, next http.Handler) http.Handler {
	server := newGRPCServer(shutdownCtx, router, options)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 2 && rpc.IsGRPCContentType(request.Header.Get("Content-Type")) {
			server.ServeHTTP(writer, request)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

func newGRPCServer(shutdownCtx context.Context, router *rpc.Router, options rpc.ServerOptions) *grpc.Server {
	options = options.ApplyDefaults()
	return grpc.NewServer(
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return serveStream(shutdownCtx, router, stream) }),
		grpc.ForceServerCodec(RawCodec{}),
		grpc.MaxRecvMsgSize(options.MaxMessageBytes),
		grpc.MaxConcurrentStreams(uint32(options.MaxConcurrentStreams)),
		grpc.MaxHeaderListSize(http2.MaxHeaderListBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: options.KeepaliveInterval, Timeout: options.KeepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 1, PermitWithoutStream: true}),
	)
}

// describedAddress carries a connection's description through grpc-go's peer.Peer.
type describedAddress struct {
	net.Addr
	peer rpc.Peer
}

type describedConn struct {
	net.Conn
	address describedAddress
}

func (c describedConn) RemoteAddr() net.Addr { return c.address }

// DescribeConn prepares a connection for a Server. tlsState is nil for plaintext.
func DescribeConn(conn net.Conn, tlsState *tls.ConnectionState) net.Conn {
	return describedConn{conn, describedAddress{conn.RemoteAddr(), rpc.NewPeer(conn.RemoteAddr(), tlsState)}}
}

func serveStream(shutdownCtx context.Context, router *rpc.Router, stream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(stream)
	target, err := router.FindRoute(method)
	if err != nil {
		return err
	}
	ctx, description := stream.Context(), &rpc.CallDescription{}
	callPeer, _ := peer.FromContext(ctx)
	if address, isDescribed := callPeer.Addr.(describedAddress); isDescribed {
		description.Peer = address.peer
	} else {
		description = rpc.CopyCallInfo(rpc.GetCallInfo(ctx))
	}
	description.Metadata, _ = metadata.FromIncomingContext(ctx)
	return serveBridgedCall(ctx, shutdownCtx, target, description, grpcGoTransport{stream})
}

type grpcGoTransport struct {
	stream grpc.ServerStream
}

func (t grpcGoTransport) receiveRequest() (request []byte, err error) {
	err = t.stream.RecvMsg(&request)
	return request, err
}

func (t grpcGoTransport) sendResponse(message []byte) error { return t.stream.SendMsg(&message) }

// RawCodec is a grpc-go codec that also passes encoded messages through as *[]byte.
type RawCodec struct{}

// Name implements encoding.Codec.
func (RawCodec) Name() string { return "proto" }

// Marshal implements encoding.Codec.
func (RawCodec) Marshal(message any) ([]byte, error) { return rpc.MarshalMessage(message) }

// Unmarshal implements encoding.Codec.
func (RawCodec) Unmarshal(encoded []byte, message any) error {
	return rpc.UnmarshalMessage(encoded, message)
}
