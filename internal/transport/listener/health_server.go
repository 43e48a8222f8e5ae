package listener

import (
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/reactor"
)

const (
	maxHealthConnections = 256
	healthRequestTimeout = 10 * time.Second
	maxHealthHeaderBytes = 8 << 10
)

// HealthServer serves the health checks and metrics of a client port in plaintext, for
// callers without a certificate, such as a kubelet. It serves no other path.
type HealthServer struct {
	server  http.Server
	handler atomic.Pointer[http.Handler]
}

// ListenForHealthChecks returns nil if address is empty.
func ListenForHealthChecks(address string) (net.Listener, error) {
	if address == "" {
		return nil, nil
	}
	listener, err := net.Listen("tcp", netaddr.StripScheme(address))
	if err != nil {
		return nil, fmt.Errorf("--listen-health: %w", err)
	}
	return listener, nil
}

// StartHealthServer serves listener unless that is nil. Until SetHandler, the process is live but not ready.
func StartHealthServer(listener net.Listener) *HealthServer {
	s := &HealthServer{server: http.Server{ReadTimeout: healthRequestTimeout, WriteTimeout: healthRequestTimeout, MaxHeaderBytes: maxHealthHeaderBytes}}
	s.handler.Store(new(selectHealthPaths(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "not ready: the process is starting", http.StatusServiceUnavailable)
	}))))
	s.server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*s.handler.Load()).ServeHTTP(writer, request)
	})
	if listener != nil {
		limited := descriptorLimitListener{listener, reactor.ReadHealthDescriptorLimit()}
		// Serve retries temporary errors, so it returns only after Close.
		go func() { _ = s.server.Serve(netutil.LimitListener(limited, maxHealthConnections)) }()
	}
	return s
}

func selectHealthPaths(handler http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	for _, path := range []string{"/readyz", "/health", "/metrics"} {
		mux.Handle("GET "+path, handler)
	}
	return mux
}

// SetHandler takes the Options.HTTPHandler and Options.AllowedHosts of the client port.
func (s *HealthServer) SetHandler(handler http.Handler, allowedHosts []string) {
	s.handler.Store(new(guardHTTP(selectHealthPaths(handler), allowedHosts)))
}

// descriptorLimitListener closes the connections past limit.
type descriptorLimitListener struct {
	net.Listener
	limit reactor.DescriptorLimit
}

func (l descriptorLimitListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil || l.limit.AllowsSocket(socket) {
			return socket, err
		}
		_ = socket.Close()
	}
}

// Close closes the listener and all connections.
func (s *HealthServer) Close() error { return s.server.Close() }
