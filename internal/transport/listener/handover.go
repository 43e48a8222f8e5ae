package listener

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"quorate/internal/platform/clock"
)

const (
	// handoverStepTimeout bounds each wait for a client that is frozen or slow.
	handoverStepTimeout = time.Second
	// handoverGracePeriod is the time in which the handlers receive the last requests.
	handoverGracePeriod = 20 * time.Millisecond
)

// HandOver directs the clients' further calls to the process that now accepts connections. Open calls continue.
func (s *Server) HandOver() {
	s.isHandingOver.Store(true)
	waitForStep(s.rpcServer.AnnounceHandover())
	s.rpcServer.RefuseNewCalls()
	waitForStep(func() bool { return !s.rpcServer.HasIncompleteRequest() && !s.hasUnusedConnection() })
	time.Sleep(handoverGracePeriod)
	s.isRedirecting.Store(true)
	time.Sleep(handoverGracePeriod)
}

func (s *Server) recordConnectionState(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		s.unusedConnections.Store(conn, nil)
	} else {
		s.unusedConnections.Delete(conn)
	}
}

// hasUnusedConnection reports whether an accepted connection has yet to send its first request.
func (s *Server) hasUnusedConnection() bool {
	for range s.unusedConnections.Range {
		return true
	}
	return !s.handshakes.isEmpty()
}

func waitForStep(isDone func() bool) {
	for deadline := clock.ReadMonotonic() + handoverStepTimeout; !isDone() && clock.ReadMonotonic() < deadline; {
		time.Sleep(time.Millisecond)
	}
}

// closeAfterHandover ends an HTTP/1.1 connection after a response, because closing an idle one fails a request that is on
// its way. It redirects a call of the API to a new connection, because nothing would order it among the calls of the other process.
func (s *Server) closeAfterHandover(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 1 && s.isHandingOver.Load() {
			if writer.Header().Set("Connection", "close"); request.Method == http.MethodPost && s.isRedirecting.Load() {
				// A connection that closes with unread input is reset, which can discard the response.
				_, _ = io.CopyN(io.Discard, request.Body, request.ContentLength)
				http.Redirect(writer, request, request.URL.RequestURI(), http.StatusTemporaryRedirect)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// WaitUntilIdle follows HandOver. It returns when the last call has ended, or when ctx ends.
func (s *Server) WaitUntilIdle(ctx context.Context) {
	// An HTTP connection that stays idle for this long is unlikely to have a request on its way.
	const pollInterval = time.Second
	for clock.SleepUnlessDone(ctx, pollInterval) {
		if s.handshakes.isEmpty() && !s.rpcServer.HasConnections() {
			s.polledReads.drainConnections(ctx)
			_ = s.httpServer.Shutdown(ctx)
			return
		}
	}
}
