package listener

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
)

// remoteListener reports a documentation address as the origin of each loopback connection.
type remoteListener struct{ net.Listener }

type remoteConn struct{ *net.TCPConn }

func (remoteConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func (l remoteListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return remoteConn{conn.(*net.TCPConn)}, nil
}

func TestRemoteClientsAreRefusedUntilAccessIsGranted(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	httpClient := certificateSource.Client()
	var isGranted atomic.Bool
	router := rpc.NewRouter()
	grpc_health_v1.RegisterHealthServer(router, health.NewServer())
	server := NewServer(router, Options{
		ServerOptions: rpc.ServerOptions{Pollers: reactortest.StartGroup(t)},
		TLSConfig:     certificateSource.TLS,
		CheckRemoteAccess: func() error {
			if isGranted.Load() {
				return nil
			}
			return errors.New("auth is disabled")
		},
	})
	defer server.Drain(0)
	localSocket, remoteSocket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t), testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(localSocket) }()
	go func() { _ = server.Serve(remoteListener{remoteSocket}) }()
	requireAnswers := func(socket net.Listener, expectedMessage string, expectedStatus int) {
		t.Helper()
		tlsConfig := httpClient.Transport.(*http.Transport).TLSClientConfig
		conn := testutil.RequireResult(grpc.NewClient(socket.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig))))(t)
		defer conn.Close()
		_, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if status.Convert(err).Message() != expectedMessage {
			t.Errorf("gRPC error is %v, expected the message %q", err, expectedMessage)
		}
		response, err := httpClient.Get("https://" + socket.Addr().String())
		testutil.RequireNoError(t, err)
		if response.Body.Close(); response.StatusCode != expectedStatus {
			t.Errorf("HTTP status is %d, expected %d", response.StatusCode, expectedStatus)
		}
	}
	requireAnswers(localSocket, "", http.StatusNotFound)
	requireAnswers(remoteSocket, "auth is disabled", http.StatusServiceUnavailable)
	isGranted.Store(true)
	requireAnswers(remoteSocket, "", http.StatusNotFound)
}
