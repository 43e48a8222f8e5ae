package listener

import (
	"context"
	"net/http"
	"time"

	"quorate/internal/platform/clock"
)

// handoverGracePeriod is the time in which the requests that clients sent before they learned of a handover arrive.
const handoverGracePeriod = 20 * time.Millisecond

// HandOver directs the clients' further calls to the process that now accepts connections. Open calls continue. It needs the native transport.
func (s *Server) HandOver() {
	s.isHandingOver.Store(true)
	s.rpcServer.AnnounceHandover()
	time.Sleep(handoverGracePeriod)
	s.rpcServer.RefuseNewCalls()
}

// closeAfterHandover ends an HTTP connection after a response, because closing an idle one fails a request that is on its way.
func (s *Server) closeAfterHandover(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.isHandingOver.Load() {
			writer.Header().Set("Connection", "close")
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
			_ = s.httpServer.Shutdown(ctx)
			return
		}
	}
}
