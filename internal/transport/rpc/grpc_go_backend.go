package rpc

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
)

// grpcGoBackend serves HTTP/2 connections with grpc-go. See ServerOptions.UseGRPCGo.
type grpcGoBackend struct {
	router        *Router
	server        *grpc.Server
	listener      *channelListener
	shutdownCtx   context.Context
	startShutdown context.CancelFunc
}

func newGRPCGoBackend(router *Router, options ServerOptions) *grpcGoBackend {
	backend := &grpcGoBackend{router: router, listener: newChannelListener()}
	backend.shutdownCtx, backend.startShutdown = context.WithCancel(context.Background())
	backend.server = grpc.NewServer(
		grpc.UnknownServiceHandler(backend.serveStream),
		grpc.ForceServerCodec(rawCodec{}),
		grpc.MaxRecvMsgSize(options.MaxMessageBytes),
		grpc.MaxConcurrentStreams(uint32(options.MaxConcurrentStreams)),
		grpc.MaxHeaderListSize(maxHeaderListBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: options.KeepaliveInterval, Timeout: options.KeepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 1, PermitWithoutStream: true}),
	)
	// Serve fails only when Accept does, which for a channelListener means shutdown.
	go func() { _ = backend.server.Serve(backend.listener) }()
	return backend
}

// describedAddress carries a connection's description through grpc-go's peer.Peer.
type describedAddress struct {
	net.Addr
	tlsState     *tls.ConnectionState
	connectionID uint64
}

type describedConn struct {
	net.Conn
	address describedAddress
}

func (c describedConn) RemoteAddr() net.Addr { return c.address }

func (b *grpcGoBackend) serveConnection(accepted *handshakenSocket) error {
	address := describedAddress{Addr: accepted.socket.RemoteAddr(), tlsState: accepted.tlsState, connectionID: lastConnectionID.Add(1)}
	return b.listener.deliverConnection(describedConn{Conn: accepted.getBlockingConn(), address: address})
}

func (b *grpcGoBackend) serveStream(_ any, stream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(stream)
	target, err := b.router.findRoute(method)
	if err != nil {
		return err
	}
	ctx := stream.Context()
	callPeer, _ := peer.FromContext(ctx)
	address, isDescribed := callPeer.Addr.(describedAddress)
	if !isDescribed {
		address = ctx.Value(describedAddressKey{}).(describedAddress)
	}
	description := &callDescription{tlsState: address.tlsState, connectionID: address.connectionID, remoteAddress: address.Addr}
	description.metadata, _ = metadata.FromIncomingContext(ctx)
	return serveBridgedCall(ctx, b.shutdownCtx, target, description, grpcGoTransport{stream})
}

func (b *grpcGoBackend) shutDown(ctx context.Context) {
	b.startShutdown()
	defer context.AfterFunc(ctx, b.server.Stop)()
	b.server.GracefulStop()
	_ = b.listener.Close()
}

type grpcGoTransport struct {
	stream grpc.ServerStream
}

func (t grpcGoTransport) receiveRequest() (request []byte, err error) {
	err = t.stream.RecvMsg(&request)
	return request, err
}

func (t grpcGoTransport) sendResponse(message []byte) error { return t.stream.SendMsg(&message) }

type describedAddressKey struct{}

// describeHTTPConnection is an http.Server's ConnContext for newMixedHandler.
func describeHTTPConnection(ctx context.Context, conn net.Conn) context.Context {
	address := describedAddress{Addr: conn.RemoteAddr(), connectionID: lastConnectionID.Add(1)}
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		address.tlsState = new(tlsConn.ConnectionState())
	}
	return context.WithValue(ctx, describedAddressKey{}, address)
}

// newMixedHandler serves the clients that offer both h2 and http/1.1, such as curl and load balancers.
// One such connection may carry gRPC calls and plain requests. Streaming calls end with shutdownCtx.
func newMixedHandler(shutdownCtx context.Context, router *Router, options ServerOptions) http.Handler {
	backend := &grpcGoBackend{router: router, shutdownCtx: shutdownCtx}
	server := grpc.NewServer(grpc.UnknownServiceHandler(backend.serveStream), grpc.ForceServerCodec(rawCodec{}), grpc.MaxRecvMsgSize(options.MaxMessageBytes))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 2 && isGRPCContentType(request.Header.Get("Content-Type")) {
			server.ServeHTTP(writer, request)
		} else {
			options.HTTPHandler.ServeHTTP(writer, request)
		}
	})
}
