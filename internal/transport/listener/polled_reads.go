package listener

import (
	"context"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// An HTTP/1.1 connection that repeats one kind of read moves from net/http to a poller, which serves it without a
// goroutine. net/http has checked its headers, so the poller accepts only requests with the same. At any other
// request, and at any response but a small and successful one, the connection returns to net/http, which starts that
// request again. See journal/json-on-pollers.md.
const (
	// A connection moves after minRepeatedReads equal requests in a row. Each return doubles that number, up to
	// maxReturnBackoffLevel times, which bounds the cost of moves and of repeated reads.
	minRepeatedReads      = 4
	maxReturnBackoffLevel = 10
	// maxPolledBodyBytes bounds the decoding work of a poller.
	maxPolledBodyBytes = 4 << 10
)

// ReadRoute describes an HTTP path whose POST requests are calls of a unary method that changes nothing.
type ReadRoute struct {
	Path, Method, ContentType string
	// DescribeCall returns the credentials of request.
	DescribeCall func(request *http.Request) *rpc.CallDescription
	// DecodeRequest converts body to the request message.
	DecodeRequest func(body []byte) (message []byte, err error)
	// AppendResponse appends the body for the response message to buffer.
	AppendResponse func(buffer, message []byte) ([]byte, error)
}

// polledReads holds the connections that are on pollers.
type polledReads struct {
	// handler is nil if the server has no ReadRoute.
	handler rpc.UnaryHandler

	mutex       sync.Mutex
	connections map[*polledConnection]struct{}
	isDraining  bool
}

// readHistory describes the latest requests of one connection of net/http, which serves them one at a time.
type readHistory struct {
	host   string
	header http.Header
	// repeatCount requests in a row had host and header.
	repeatCount int
	// returnCount is the number of times that the connection has returned from a poller.
	returnCount int
}

type readHistoryKey struct{}

// withReadHistory returns the context for the requests of conn.
func withReadHistory(ctx context.Context, conn net.Conn) context.Context {
	history := new(readHistory)
	if returned := asReturnedConn(conn); returned != nil {
		history.returnCount = returned.returnCount
	}
	return context.WithValue(ctx, readHistoryKey{}, history)
}

// isPlainRead reports whether request has the form that a poller can serve.
func (r *ReadRoute) isPlainRead(request *http.Request) bool {
	if request.Method != http.MethodPost || request.RequestURI != r.Path || request.Proto != "HTTP/1.1" ||
		request.Close || request.ContentLength <= 0 || request.ContentLength > maxPolledBodyBytes {
		return false
	}
	for name := range request.Header {
		if name == "Expect" || strings.HasPrefix(name, "Grpc-") {
			return false
		}
	}
	return true
}

// isRepetition reports whether request has the recorded host and headers, apart from the value of Content-Length.
func (h *readHistory) isRepetition(request *http.Request) bool {
	if request.Host != h.host || len(request.Header) != len(h.header) {
		return false
	}
	for name, values := range request.Header {
		if name != "Content-Length" && !slices.Equal(values, h.header[name]) {
			return false
		}
	}
	return true
}

// recordRead reports whether the connection should move to a poller.
func (h *readHistory) recordRead(request *http.Request) (shouldMove bool) {
	if !h.isRepetition(request) {
		h.host = request.Host
		h.header = request.Header.Clone()
		h.repeatCount = 0
	}
	h.repeatCount++
	return h.repeatCount > minRepeatedReads<<min(h.returnCount, maxReturnBackoffLevel)
}

// pollRepeatedReads must follow every handler that can refuse a request by its headers or its connection.
func (s *Server) pollRepeatedReads(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		history, isHTTP1 := request.Context().Value(readHistoryKey{}).(*readHistory)
		switch {
		case !isHTTP1 || request.ProtoMajor != 1 || s.polledReads.handler == nil:
		case !s.options.ReadRoute.isPlainRead(request):
			history.repeatCount = 0
		case history.recordRead(request) && !s.isHandingOver.Load() && s.shutdownCtx.Err() == nil:
			if err := s.moveToPoller(writer, request, history); err != nil {
				s.options.Logger.Debug("closed an HTTP connection", "remoteAddress", request.RemoteAddr, "error", err)
				panic(http.ErrAbortHandler)
			}
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// moveToPoller passes on the connection together with request, whose body must be unread.
func (s *Server) moveToPoller(writer http.ResponseWriter, request *http.Request, history *readHistory) error {
	head, err := httputil.DumpRequest(request, false)
	if err != nil {
		return err
	}
	conn, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return err
	}
	c := &polledConnection{server: s, history: *history, description: s.options.ReadRoute.DescribeCall(request)}
	c.input.AppendBytes(head)
	// Peeking at buffered bytes cannot fail.
	bufferedInput, _ := buffered.Peek(buffered.Reader.Buffered())
	c.input.AppendBytes(bufferedInput)
	if returned := asReturnedConn(conn); returned != nil {
		conn = &returned.prefixedConn
	}
	if prefixed, hasPrefix := conn.(*prefixedConn); hasPrefix {
		c.input.AppendBytes(prefixed.prefix)
		conn = prefixed.Conn
	}
	poller := s.options.Pollers.SelectPoller()
	c.executor = poller.GetExecutor()
	if err := c.socket.Attach(reactor.WrapConn(conn), poller, c); err != nil {
		_ = conn.Close()
		return err
	}
	s.polledReads.addConnection(c)
	s.trackCertificate(c.description.GetCertificate(), nil)
	c.socket.Notify()
	return nil
}

func (p *polledReads) addConnection(c *polledConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[c] = struct{}{}
	c.isDraining.Store(p.isDraining)
}

func (p *polledReads) removeConnection(c *polledConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, c)
}

func (p *polledReads) listConnections() []*polledConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.connections))
}

// closeConnections closes those whose certificate, which may be nil, matches.
func (p *polledReads) closeConnections(isMatch func(*auth.Certificate) bool) {
	for _, c := range p.listConnections() {
		if isMatch(c.description.GetCertificate()) {
			c.isCloseRequested.Store(true)
			c.socket.Notify()
		}
	}
}

// drainConnections closes each connection once it has no request, or when ctx ends.
func (p *polledReads) drainConnections(ctx context.Context) {
	p.mutex.Lock()
	p.isDraining = true
	p.mutex.Unlock()
	for _, c := range p.listConnections() {
		c.isDraining.Store(true)
		c.socket.Notify()
	}
	for len(p.listConnections()) > 0 && clock.SleepUnlessDone(ctx, time.Millisecond) {
	}
	p.closeConnections(func(*auth.Certificate) bool { return true })
}
