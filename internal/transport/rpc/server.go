package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"
)

const (
	http1Protocol      = "http/1.1"
	maxHeaderListBytes = 32 << 10
	// maxConcurrentHandshakes bounds the goroutines of connections that have not yet chosen a protocol.
	maxConcurrentHandshakes = 16384
	acceptRetryDelay        = 50 * time.Millisecond
	limitLogInterval        = 10 * time.Second
	httpIdleTimeout         = 2 * time.Minute
)

// ServerOptions configures a Server. A zero field selects its default.
type ServerOptions struct {
	// TLSConfig enables TLS. The server sets NextProtos on a copy.
	TLSConfig *tls.Config
	// HTTPHandler serves HTTP/1.1 on the same port. The default answers 404.
	HTTPHandler http.Handler
	// MaxMessageBytes limits a request message. The default is 4 MiB.
	MaxMessageBytes int
	// MaxConcurrentStreams limits the calls of one connection. A cancelled unary
	// call counts until its handler completes it. The default is 65,536.
	MaxConcurrentStreams int
	// MaxBufferedRequestBytes limits the memory for incomplete requests of all connections;
	// one connection may use half of it. The default is 512 MiB.
	MaxBufferedRequestBytes int
	// MaxQueuedResponseBytes limits the unary responses that one connection has not
	// read. Past it, large responses are replaced by Unavailable. All connections
	// together are limited to twice as much. The default is 256 MiB.
	MaxQueuedResponseBytes int
	// MaxControlFramesPerSecond limits one connection's frames that carry no request,
	// such as PING, SETTINGS and RST_STREAM. The default is 100,000.
	MaxControlFramesPerSecond int
	// HandshakeTimeout limits the TLS handshake, and the wait for the first bytes. The default is 20 s.
	HandshakeTimeout time.Duration
	// KeepaliveInterval is the time without input after which a PING is sent. The default is 2 min.
	KeepaliveInterval time.Duration
	// KeepaliveTimeout is the further time after which the connection is closed. The default is 20 s.
	KeepaliveTimeout time.Duration
	// UseGRPCGo serves HTTP/2 with grpc-go, an independent implementation. It is off because
	// it needs several times the CPU per request and the memory per connection. Turn it on to
	// check whether a client's problem is caused by the native transport. See journal/transport.md.
	UseGRPCGo bool
	// Logger receives connection errors. The default discards them.
	Logger *slog.Logger
}

func (o ServerOptions) applyDefaults() ServerOptions {
	o.MaxMessageBytes = cmp.Or(o.MaxMessageBytes, 4<<20)
	o.MaxConcurrentStreams = cmp.Or(o.MaxConcurrentStreams, 1<<16)
	o.MaxBufferedRequestBytes = cmp.Or(o.MaxBufferedRequestBytes, 512<<20)
	o.MaxQueuedResponseBytes = cmp.Or(o.MaxQueuedResponseBytes, 256<<20)
	o.MaxControlFramesPerSecond = cmp.Or(o.MaxControlFramesPerSecond, 100_000)
	o.HandshakeTimeout = cmp.Or(o.HandshakeTimeout, 20*time.Second)
	o.KeepaliveInterval = cmp.Or(o.KeepaliveInterval, 2*time.Minute)
	o.KeepaliveTimeout = cmp.Or(o.KeepaliveTimeout, 20*time.Second)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.HTTPHandler == nil {
		o.HTTPHandler = http.NotFoundHandler()
	}
	if o.TLSConfig != nil {
		o.TLSConfig = configureServerTLS(o.TLSConfig)
	}
	return o
}

// configureServerTLS prefers HTTP/2, which is the only protocol that carries both gRPC and plain requests.
func configureServerTLS(original *tls.Config) *tls.Config {
	config := original.Clone()
	config.NextProtos = []string{http2.NextProtoTLS, http1Protocol}
	config.DynamicRecordSizingDisabled = true
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		hello.Conn.(*tlsSession).offersHTTP1 = slices.Contains(hello.SupportedProtos, http1Protocol)
		if original.GetConfigForClient == nil {
			return nil, nil
		}
		selected, err := original.GetConfigForClient(hello)
		if selected != nil {
			selected = configureServerTLS(selected)
		}
		return selected, err
	}
	return config
}

// http2Backend serves the connections that chose HTTP/2.
type http2Backend interface {
	// serveConnection takes ownership of the socket unless it fails.
	serveConnection(accepted *handshakenSocket) error
	shutDown(ctx context.Context)
}

// Server serves gRPC and HTTP/1.1 on the same listeners.
type Server struct {
	options         ServerOptions
	backend         http2Backend
	httpServer      *http.Server
	httpListener    *channelListener
	handshakeSlots  chan struct{}
	descriptorLimit descriptorLimit
	limitLog        rate.Sometimes
	// acceptCtx ends when Shutdown starts.
	acceptCtx     context.Context
	stopAccepting context.CancelFunc
}

// NewServer returns a server for router's methods. Shutdown releases its resources.
func NewServer(router *Router, options ServerOptions) *Server {
	options = options.applyDefaults()
	server := &Server{
		options:         options,
		httpListener:    newChannelListener(),
		handshakeSlots:  make(chan struct{}, maxConcurrentHandshakes),
		descriptorLimit: readDescriptorLimit(),
		limitLog:        rate.Sometimes{Interval: limitLogInterval},
		httpServer: &http.Server{
			ConnContext:       describeHTTPConnection,
			HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: options.MaxConcurrentStreams, SendPingTimeout: options.KeepaliveInterval, PingTimeout: options.KeepaliveTimeout},
			ReadHeaderTimeout: options.HandshakeTimeout,
			IdleTimeout:       httpIdleTimeout,
			MaxHeaderBytes:    maxHeaderListBytes,
			ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
		},
	}
	server.acceptCtx, server.stopAccepting = context.WithCancel(context.Background())
	server.httpServer.Handler = newMixedHandler(server.acceptCtx, router, options)
	if options.UseGRPCGo {
		server.backend = newGRPCGoBackend(router, options)
	} else {
		server.backend = newNativeBackend(router, options)
	}
	// Serve fails only when Accept does, which for a channelListener means shutdown.
	go func() { _ = server.httpServer.Serve(server.httpListener) }()
	return server
}

// Serve accepts TCP or Unix connections, and closes listener when it returns.
// It returns nil after Shutdown. It may run for several listeners at once.
func (s *Server) Serve(listener net.Listener) error {
	closeListener := func() { _ = listener.Close() }
	defer closeListener()
	defer context.AfterFunc(s.acceptCtx, closeListener)()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil && !s.descriptorLimit.allowsSocket(socket):
			s.rejectSocket(socket, errNoDescriptor)
		case err == nil:
			s.handshakeSlots <- struct{}{}
			go s.serveSocket(socket)
		case s.acceptCtx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			s.options.Logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) serveSocket(socket net.Conn) {
	defer func() { <-s.handshakeSlots }()
	if err := s.dispatchSocket(socket); err != nil {
		s.rejectSocket(socket, err)
	}
}

func (s *Server) rejectSocket(socket net.Conn, reason error) {
	s.options.Logger.Debug("connection rejected", "remoteAddress", socket.RemoteAddr(), "error", reason)
	if errors.Is(reason, errNoDescriptor) {
		s.limitLog.Do(func() { s.options.Logger.Warn("closing new connections", "error", reason) })
	}
	_ = socket.Close()
}

func (s *Server) dispatchSocket(socket net.Conn) error {
	ctx, cancel := context.WithTimeout(s.acceptCtx, s.options.HandshakeTimeout)
	defer cancel()
	var accepted *handshakenSocket
	var err error
	if s.options.TLSConfig != nil {
		accepted, err = performTLSHandshake(ctx, socket, s.options.TLSConfig, tls.Server)
	} else {
		accepted, err = detectProtocol(ctx, socket)
	}
	if err != nil {
		return err
	}
	if accepted.isGRPCOnly {
		return s.backend.serveConnection(accepted)
	}
	return s.httpListener.deliverConnection(accepted.getBlockingConn())
}

// Shutdown stops accepting, sends GOAWAY and ends streaming calls with Unavailable. It waits for
// unary calls and HTTP requests until ctx ends, then closes all connections and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopAccepting()
	var waitGroup sync.WaitGroup
	waitGroup.Go(func() { s.backend.shutDown(ctx) })
	if s.httpServer.Shutdown(ctx) != nil {
		_ = s.httpServer.Close()
	}
	_ = s.httpListener.Close()
	waitGroup.Wait()
	return ctx.Err()
}
