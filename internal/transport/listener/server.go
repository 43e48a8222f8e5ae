package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	h2 "golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"quorate/internal/state/auth"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	limitLogInterval = 10 * time.Second
	httpIdleTimeout  = 2 * time.Minute
)

// Options configures a Server. A zero field selects its default.
type Options struct {
	rpc.ServerOptions
	// TLSConfig enables TLS. The server sets NextProtos on a copy.
	TLSConfig *tls.Config
	// HTTPHandler serves the requests that are not gRPC. The default answers 404, or 415 over HTTP/2 without TLS.
	HTTPHandler http.Handler
	// ReadRoute, if set, is a path of HTTPHandler that the pollers can serve in the same way.
	ReadRoute *ReadRoute
	// AllowedHosts is the argument of guardHTTP.
	AllowedHosts []string
	// CheckRemoteAccess, if set, returns the reason for refusing a new connection from another machine.
	CheckRemoteAccess func() error
	// GetRevocations, if set, makes the server refuse and close the connections whose certificate is revoked or has expired.
	// It returns the same pointer until the set changes.
	GetRevocations func() Revocations
	// HandshakeTimeout limits the TLS handshake, and the waits for the first bytes, for HTTP headers and for a body. The default is 20 s.
	HandshakeTimeout time.Duration
}

// Server serves gRPC and plain HTTP on the same listeners.
type Server struct {
	options Options
	// rpcServer serves HTTP/2. httpServer serves all other connections, and those that are refused.
	rpcServer                    *rpc.Server
	httpServer                   *http.Server
	httpListener                 *channelListener
	handshakes                   *handshakeQueue
	descriptorLimit              reactor.DescriptorLimit
	limitLog                     rate.Sometimes
	certificates                 certificateMonitor
	polledReads                  polledReads
	isHandingOver, isRedirecting atomic.Bool
	// unusedConnections has the connections of httpServer that have sent no request.
	unusedConnections sync.Map
	// shutdownCtx ends when Shutdown starts.
	shutdownCtx   context.Context
	beginShutdown context.CancelFunc
	// endHTTPStreams ends the streams of the JSON API.
	endHTTPStreams context.CancelFunc
}

// NewServer returns a server for router's methods. Drain or Shutdown releases its resources.
func NewServer(router *rpc.Router, options Options) *Server {
	options.ServerOptions = options.ApplyDefaults()
	options.HandshakeTimeout = cmp.Or(options.HandshakeTimeout, 20*time.Second)
	s := &Server{
		options:         options,
		rpcServer:       rpc.NewServer(router, options.ServerOptions),
		httpListener:    newChannelListener(),
		handshakes:      newHandshakeQueue(options.ServerOptions),
		descriptorLimit: reactor.ReadDescriptorLimit(),
		limitLog:        rate.Sometimes{Interval: limitLogInterval},
	}
	s.shutdownCtx, s.beginShutdown = context.WithCancel(context.Background())
	var streamCtx context.Context
	streamCtx, s.endHTTPStreams = context.WithCancel(context.Background())
	s.polledReads.connections = map[*polledConnection]struct{}{}
	if options.ReadRoute != nil {
		// A router without the method has no handler to poll for.
		route, _ := router.FindRoute(options.ReadRoute.Method)
		s.polledReads.handler = route.UnaryHandler
	}
	handler := grpcbridge.WithStreamShutdown(streamCtx, cmp.Or(options.HTTPHandler, http.NotFoundHandler()))
	handler = guardHTTP(s.pollRepeatedReads(handler), options.AllowedHosts)
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	s.httpServer = &http.Server{
		Protocols:         protocols,
		Handler:           limitBodyWait(s.closeAfterHandover(applyRefusal(handler)), options.HandshakeTimeout),
		ConnState:         s.recordConnectionState,
		ConnContext:       s.describeConnection,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: options.MaxConcurrentStreams, SendPingTimeout: options.KeepaliveInterval, PingTimeout: options.KeepaliveTimeout},
		ReadHeaderTimeout: options.HandshakeTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    http2.MaxHeaderListBytes,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
	}
	if options.TLSConfig != nil && options.GetRevocations != nil {
		s.certificates.sockets = map[net.Conn]*auth.Certificate{}
		go s.monitorCertificates()
	}
	// Serve fails only when Accept does, which for a channelListener means shutdown.
	go func() { _ = s.httpServer.Serve(s.httpListener) }()
	return s
}

// errRefusedAtHandshake is for a connection whose reason to be refused has ended since. Only the rpc.Server could serve its gRPC calls.
var errRefusedAtHandshake = errors.New("the connection was refused when it opened; reconnect")

// describeConnection gives the requests of one HTTP connection a common rpc.CallInfo.
func (s *Server) describeConnection(ctx context.Context, conn net.Conn) context.Context {
	var tlsState *tls.ConnectionState
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		tlsState = new(tlsConn.ConnectionState())
	}
	var peer rpc.Peer
	if returned := asReturnedConn(conn); returned != nil {
		peer = returned.peer
	} else {
		peer = rpc.DescribeConnection(&reactor.Conn{Conn: conn, TLSState: tlsState})
	}
	err := cmp.Or(s.checkCertificate(peer.GetCertificate()), s.checkAccess(conn))
	if tlsState != nil && tlsState.NegotiatedProtocol == h2.NextProtoTLS {
		err = cmp.Or(err, errRefusedAtHandshake)
	}
	if err != nil {
		return context.WithValue(ctx, refusalKey{}, err)
	}
	return rpc.WithCallInfo(grpcbridge.WithHangUpCheck(withReadHistory(ctx, conn), conn), &rpc.CallDescription{Peer: peer})
}

// GetRPCServer returns the server of the gRPC connections.
func (s *Server) GetRPCServer() *rpc.Server { return s.rpcServer }

// Serve accepts TCP or Unix connections, and closes listener when it returns.
// It returns nil after Shutdown. It may run for several listeners at once.
func (s *Server) Serve(listener net.Listener) error {
	closeListener := func() { _ = listener.Close() }
	defer closeListener()
	defer context.AfterFunc(s.shutdownCtx, closeListener)()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil && !s.descriptorLimit.AllowsSocket(socket):
			s.rejectSocket(socket, reactor.ErrNoDescriptor)
		case err == nil:
			go s.serveSocket(s.handshakes.admitSocket(socket))
		case s.shutdownCtx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			s.options.Logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) serveSocket(pending *handshake) {
	defer pending.finishHandshake()
	if err := s.dispatchSocket(pending); err != nil {
		s.rejectSocket(pending.socket, err)
	}
}

func (s *Server) rejectSocket(socket net.Conn, reason error) {
	s.options.Logger.Debug("connection rejected", "remoteAddress", socket.RemoteAddr(), "error", reason)
	if errors.Is(reason, reactor.ErrNoDescriptor) {
		s.limitLog.Do(func() { s.options.Logger.Warn("closing new connections", "error", reason) })
	}
	_ = socket.Close()
}

func (s *Server) dispatchSocket(pending *handshake) error {
	ctx, cancel := context.WithTimeout(s.shutdownCtx, s.options.HandshakeTimeout)
	defer cancel()
	socket, rawSocket := pending.socket, pending.socket
	conn := &reactor.Conn{Conn: socket}
	var prefix []byte
	var isGRPCOnly, isHTTP2 bool
	var err error
	if s.options.TLSConfig != nil {
		isGRPCOnly, err = acceptTLS(ctx, conn, pending, s.options.TLSConfig)
		socket, isHTTP2 = conn.Conn, err == nil && conn.TLSState.NegotiatedProtocol == h2.NextProtoTLS
	} else {
		prefix, err = readPreface(ctx, socket)
		socket, isHTTP2 = &prefixedConn{socket, prefix}, isCompletePreface(prefix)
		isGRPCOnly = s.options.HTTPHandler == nil
	}
	pending.stopWaiting()
	certificate := rpc.DescribeCertificate(conn.TLSState)
	switch {
	case err != nil:
		return err
	case s.checkCertificate(certificate) != nil:
		return s.httpListener.deliverConnection(socket)
	case !isHTTP2 || s.checkAccess(socket) != nil:
		s.trackCertificate(certificate, rawSocket)
		return s.httpListener.deliverConnection(socket)
	}
	defer s.trackCertificate(certificate, nil)
	if isGRPCOnly {
		return s.rpcServer.ServeConn(conn, len(prefix), nil)
	}
	return s.rpcServer.ServeConn(conn, len(prefix), s.httpServer.Handler)
}

// Drain is Shutdown for a terminating process, which waits up to timeout.
func (s *Server) Drain(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if s.Shutdown(ctx) != nil {
		s.options.Logger.Info("closed the connections of unfinished calls", "timeout", timeout)
	}
}

// Shutdown stops accepting, sends GOAWAY and ends streaming calls with Unavailable. It waits for
// unary calls and HTTP requests until ctx ends, then closes all connections and returns ctx's error.
// A watcher that does not read delays it by about a second.
func (s *Server) Shutdown(ctx context.Context) error {
	// A renewal over JSON is a stream, and completes within httpStreamDelay.
	const httpStreamDelay, stallTimeout = 500 * time.Millisecond, time.Second
	s.beginShutdown()
	defer time.AfterFunc(httpStreamDelay, s.endHTTPStreams).Stop()
	var waitGroup sync.WaitGroup
	stallCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.rpcServer.CloseStalledConnections(stallCtx, stallTimeout)
	waitGroup.Go(func() { s.rpcServer.Shutdown(ctx) })
	waitGroup.Go(func() { s.polledReads.drainConnections(ctx) })
	if s.httpServer.Shutdown(ctx) != nil {
		_ = s.httpServer.Close()
	}
	_ = s.httpListener.Close()
	waitGroup.Wait()
	return ctx.Err()
}
