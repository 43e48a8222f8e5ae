package rpc

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	h2 "golang.org/x/net/http2"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/cacheline"
	"quorate/internal/state/auth"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/reactor"
)

// serverStreamWindowBytes bounds what a paused stream still receives.
// The window of a larger message is granted when its prefix arrives.
const serverStreamWindowBytes = 256 << 10

// ServerOptions configures a Server. A zero field selects its default.
type ServerOptions struct {
	// Pollers runs the connections. It is required.
	Pollers *reactor.Group
	// MaxMessageBytes limits a request message. The default is 4 MiB.
	MaxMessageBytes int
	// MaxConcurrentStreams limits the calls of one connection. A cancelled unary
	// call counts until its handler completes it. The default is 65,536.
	MaxConcurrentStreams int
	// MaxBufferedRequestBytes limits the memory for incomplete requests of all connections;
	// one connection may use half of it. The default is the limit of OutputBudget, and at least 16 MiB.
	MaxBufferedRequestBytes int
	// OutputBudget is charged with the output that sockets have not accepted. The default is a budget of its own.
	OutputBudget *budget.Budget
	// MaxControlFramesPerSecond limits one connection's frames that carry no request,
	// such as PING, SETTINGS and RST_STREAM. The default is 100,000.
	MaxControlFramesPerSecond int
	// KeepaliveInterval is the time without input after which a PING is sent. The default is 2 min.
	KeepaliveInterval time.Duration
	// KeepaliveTimeout is the further time after which the connection is closed. The default is 20 s.
	KeepaliveTimeout time.Duration
	// Logger receives connection errors. The default discards them.
	Logger *slog.Logger
}

// ApplyDefaults returns o with its zero fields replaced.
func (o ServerOptions) ApplyDefaults() ServerOptions {
	o.MaxMessageBytes = cmp.Or(o.MaxMessageBytes, 4<<20)
	o.MaxConcurrentStreams = cmp.Or(o.MaxConcurrentStreams, 1<<16)
	o.OutputBudget = cmp.Or(o.OutputBudget, budget.New(budget.DefaultLimitBytes))
	o.MaxBufferedRequestBytes = cmp.Or(o.MaxBufferedRequestBytes, max(o.OutputBudget.GetLimitBytes(), 16<<20))
	o.MaxControlFramesPerSecond = cmp.Or(o.MaxControlFramesPerSecond, 100_000)
	o.KeepaliveInterval = cmp.Or(o.KeepaliveInterval, 2*time.Minute)
	o.KeepaliveTimeout = cmp.Or(o.KeepaliveTimeout, 20*time.Second)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o
}

// Server serves gRPC on the connections that a listener has accepted.
type Server struct {
	router          *Router
	pollers         *reactor.Group
	logger          *slog.Logger
	limits          connectionLimits
	descriptorLimit reactor.DescriptorLimit
	maxStreamCount  int
	outputBudget    *budget.Budget
	lastFailure     atomic.Pointer[encodedFailure]
	// chargedOutputBytes is the part of outputBudget that the connections hold.
	chargedOutputBytes atomic.Int64
	isRefusingCalls    atomic.Bool
	// slowProbeTime is when the probe of a callWindow was last slow.
	slowProbeTime      eventTime
	isReclaiming       atomic.Bool
	_                  cacheline.Padding
	bufferedInputBytes atomic.Int64
	// streamBytes is the sum of the connections' charged streams.
	streamBytes atomic.Int64

	linkCongestion linkCongestion
	addressLinks   addressLinks

	mutex          sync.Mutex
	connections    map[*connection]struct{}
	isShuttingDown bool
	waitGroup      sync.WaitGroup
}

// NewServer returns a server for router's methods.
func NewServer(router *Router, options ServerOptions) *Server {
	options = options.ApplyDefaults()
	return &Server{
		router:  router,
		pollers: options.Pollers,
		logger:  options.Logger,
		limits: connectionLimits{
			maxMessageBytes:           options.MaxMessageBytes,
			streamWindowBytes:         serverStreamWindowBytes,
			maxBufferedInputBytes:     options.MaxBufferedRequestBytes,
			maxControlFramesPerSecond: options.MaxControlFramesPerSecond,
			keepaliveInterval:         options.KeepaliveInterval,
			keepaliveTimeout:          options.KeepaliveTimeout,
		},
		descriptorLimit: reactor.ReadDescriptorLimit(),
		maxStreamCount:  options.MaxConcurrentStreams,
		outputBudget:    options.OutputBudget,
		connections:     make(map[*connection]struct{}),
	}
}

// ServeConn takes over conn, unless it fails. prefaceBytes of the HTTP/2 preface have been read from it.
// httpHandler serves the requests that are no gRPC calls, with a CallInfo in their context. If it is nil, they are refused.
func (server *Server) ServeConn(conn *reactor.Conn, prefaceBytes int, httpHandler http.Handler) error {
	c, err := server.newConnection(conn, prefaceBytes, server.pollers.SelectPoller())
	if err != nil {
		return err
	}
	c.httpHandler = httpHandler
	server.mutex.Lock()
	defer server.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if server.isShuttingDown {
		c.releaseSocketLocked()
		return net.ErrClosed
	}
	// The connection has a duplicate of the accepted descriptor, whose number may be higher.
	if !server.descriptorLimit.AllowsDescriptor(c.socket.GetDescriptor()) {
		c.releaseSocketLocked()
		return reactor.ErrNoDescriptor
	}
	server.connections[&c.connection] = struct{}{}
	server.waitGroup.Add(1)
	c.notifyPollerLocked()
	return nil
}

// newConnection returns a connection that its poller does not know yet.
func (server *Server) newConnection(conn *reactor.Conn, prefaceBytes int, poller *reactor.Poller) (*serverConnection, error) {
	c := &serverConnection{}
	if err := c.initializeConnection(conn, c, &server.limits, poller); err != nil {
		return nil, err
	}
	c.server, c.reader = server, http2.NewReader(h2.ClientPreface[prefaceBytes:])
	c.appendPrefaceLocked(h2.Setting{ID: h2.SettingMaxConcurrentStreams, Val: uint32(server.maxStreamCount)})
	return c, nil
}

func (server *Server) removeConnection(c *connection) {
	server.leaveLinks(c.linkState.hostLink)
	server.mutex.Lock()
	defer server.mutex.Unlock()
	delete(server.connections, c)
	server.waitGroup.Done()
}

func (server *Server) updateConnections(updateLocked func(*connection)) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for c := range server.connections {
		c.mutex.Lock()
		updateLocked(c)
		c.mutex.Unlock()
	}
}

// CloseConnections closes each connection whose certificate, which may be nil, isSelected selects.
func (server *Server) CloseConnections(isSelected func(*auth.Certificate) bool) {
	server.updateConnections(func(c *connection) {
		if isSelected(c.certificate) {
			c.requestCloseLocked(reactor.ErrClosedLocally)
		}
	})
}

// Shutdown sends GOAWAY and ends streaming calls with Unavailable. It waits for unary calls until ctx ends, and then closes all connections.
func (server *Server) Shutdown(ctx context.Context) {
	server.mutex.Lock()
	server.isShuttingDown = true
	server.mutex.Unlock()
	server.updateConnections((*connection).requestShutdownLocked)
	defer context.AfterFunc(ctx, func() {
		server.updateConnections(func(c *connection) { c.requestCloseLocked(reactor.ErrClosedLocally) })
	})()
	server.waitGroup.Wait()
}

func (c *connection) requestShutdownLocked() {
	c.isShutdownRequested = true
	c.notifyPollerLocked()
}

// startServerShutdownLocked sends GOAWAY and ends the streaming calls. Only the poller calls it.
func (c *connection) startServerShutdownLocked(flushQueue *FlushQueue) {
	c.isShutdownRequested = false
	c.startDrainingLocked(flushQueue)
	for s := range c.streams.IterateStreams() {
		if s.endsOnShutdown && !s.isSendClosed {
			c.finishStreamLocked(flushQueue, s, ErrShuttingDown)
		}
	}
}
