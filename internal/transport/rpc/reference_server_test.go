package rpc_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	_ "google.golang.org/grpc/encoding/gzip" // Registers the gzip compressor.
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

func startReferenceServer(t testing.TB, options listener.Options) *testServer {
	return serveWithGRPCGo(t, newTestService(), options)
}

// serveWithGRPCGo serves service with an independent implementation of gRPC. It uses the TLSConfig and the MaxMessageBytes of options.
func serveWithGRPCGo(t testing.TB, service *testService, options listener.Options) *testServer {
	socket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	server := &testServer{testService: service, address: socket.Addr().String()}
	grpcOptions := []grpc.ServerOption{
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return forwardCall(stream, service.router) }),
		grpc.ForceServerCodec(grpcbridge.RawCodec{}),
		grpc.MaxRecvMsgSize(cmp.Or(options.MaxMessageBytes, 4<<20)),
	}
	if options.TLSConfig != nil {
		_, server.clientTLS = getTestTLSConfigs()
		grpcOptions = append(grpcOptions, grpc.Creds(credentials.NewTLS(options.TLSConfig)))
	}
	grpcServer := grpc.NewServer(grpcOptions...)
	go func() { _ = grpcServer.Serve(socket) }()
	t.Cleanup(grpcServer.Stop)
	return server
}

func forwardCall(stream grpc.ServerStream, router *Router) error {
	method, _ := grpc.MethodFromServerStream(stream)
	client, _ := peer.FromContext(stream.Context())
	description := &CallDescription{Peer: NewPeer(client.Addr, nil)}
	description.Metadata, _ = metadata.FromIncomingContext(stream.Context())
	localStream, err := grpcbridge.NewLocalConn(router).NewStream(WithCallInfo(stream.Context(), description), bidirectionalStream, method)
	if err != nil {
		return err
	}
	go func() {
		// After any other error, grpc-go has sent the status and canceled the context.
		if errors.Is(copyMessages(localStream.SendMsg, stream.RecvMsg), io.EOF) {
			_ = localStream.CloseSend()
		}
	}()
	if err := copyMessages(stream.SendMsg, localStream.RecvMsg); !errors.Is(err, io.EOF) {
		return TruncateStatus(ConvertToStatus(err)).Err()
	}
	return nil
}

func copyMessages(sendMessage, receiveMessage func(any) error) (err error) {
	for err == nil {
		var message []byte
		if err = receiveMessage(&message); err == nil {
			err = sendMessage(&message)
		}
	}
	return err
}

// serveWithNetHTTP serves handler over TLS with an independent implementation of HTTP/2.
func serveWithNetHTTP(t *testing.T, handler http.Handler) *testServer {
	server := httptest.NewUnstartedServer(handler)
	serverTLS, clientTLS := getTestTLSConfigs()
	server.EnableHTTP2, server.TLS = true, serverTLS
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return WithCallInfo(ctx, &CallDescription{Peer: NewPeer(conn.RemoteAddr(), nil)})
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	return &testServer{address: server.Listener.Addr().String(), clientTLS: clientTLS}
}
