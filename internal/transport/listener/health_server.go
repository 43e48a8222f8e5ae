package listener

import (
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"quorate/internal/transport/netaddr"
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
	mux := http.NewServeMux()
	s := &HealthServer{server: http.Server{Handler: mux, ReadTimeout: healthRequestTimeout, WriteTimeout: healthRequestTimeout, MaxHeaderBytes: maxHealthHeaderBytes}}
	if listener == nil {
		return s
	}
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	for _, path := range []string{"/readyz", "/health", "/metrics"} {
		mux.HandleFunc("GET "+path, s.forwardRequest)
	}
	// Serve retries temporary errors, so it returns only after Close.
	go func() { _ = s.server.Serve(netutil.LimitListener(listener, maxHealthConnections)) }()
	return s
}

func (s *HealthServer) forwardRequest(writer http.ResponseWriter, request *http.Request) {
	if handler := s.handler.Load(); handler != nil {
		(*handler).ServeHTTP(writer, request)
	} else {
		http.Error(writer, "not ready: the process is starting", http.StatusServiceUnavailable)
	}
}

// SetHandler takes the HTTP handler of the client port.
func (s *HealthServer) SetHandler(handler http.Handler) { s.handler.Store(&handler) }

// Close closes the listener and all connections.
func (s *HealthServer) Close() error { return s.server.Close() }
