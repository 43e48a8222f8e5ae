package listener

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
)

func TestConnectionWithSilentBodyIsClosed(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.HandleFunc("/read", func(_ http.ResponseWriter, request *http.Request) { _, _ = io.ReadAll(request.Body) })
	server := NewServer(rpc.NewRouter(), Options{ServerOptions: rpc.ServerOptions{Pollers: reactortest.StartGroup(t)}, HTTPHandler: mux, HandshakeTimeout: time.Second})
	t.Cleanup(func() { server.Drain(0) })
	socket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(socket) }()
	for _, path := range []string{"/read", "/absent"} {
		conn := testutil.RequireResult(net.Dial("tcp", socket.Addr().String()))(t)
		defer conn.Close()
		testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(testutil.Timeout)))
		testutil.RequireResult(io.WriteString(conn, "POST "+path+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n\r\n"))(t)
		if _, err := io.Copy(io.Discard, conn); err != nil {
			t.Errorf("the connection of %s ended with %v, expected the server to close it", path, err)
		}
	}
}

func TestHealthPortRefusesOtherOriginsAndUnknownHosts(t *testing.T) {
	t.Parallel()
	socket := testutil.RequireResult(ListenForHealthChecks("127.0.0.1:0"))(t)
	server := StartHealthServer(socket)
	defer server.Close()
	server.SetHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), []string{"allowed.test:2379"})
	for _, test := range []struct {
		host, origin   string
		expectedStatus int
	}{
		{"192.0.2.1:2381", "", http.StatusOK},
		{"allowed.test:2381", "", http.StatusOK},
		{"other.test", "", http.StatusMisdirectedRequest},
		{"192.0.2.1:2381", "http://other.test", http.StatusForbidden},
	} {
		request := testutil.RequireResult(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+socket.Addr().String()+"/metrics", nil))(t)
		request.Host, request.Close, request.Header["Origin"] = test.host, true, []string{test.origin}
		response, err := new(http.Transport).RoundTrip(request)
		testutil.RequireNoError(t, err)
		if response.Body.Close(); response.StatusCode != test.expectedStatus {
			t.Errorf("Host %q and Origin %q got status %d, expected %d", test.host, test.origin, response.StatusCode, test.expectedStatus)
		}
	}
}
