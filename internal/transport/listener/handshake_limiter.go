package listener

import (
	"context"
	"crypto/tls"

	"quorate/internal/transport/reactor"
)

// HandshakeLimiter applies a Server's bounds on TLS handshakes to another port.
type HandshakeLimiter struct{ queue *handshakeQueue }

// NewHandshakeLimiter returns a limiter under which at most coreCount handshakes compute at once.
func NewHandshakeLimiter(coreCount int) HandshakeLimiter {
	return HandshakeLimiter{newBoundedHandshakeQueue(minPendingHandshakes, coreCount)}
}

// AdmitConn blocks while too many handshakes are pending. The caller must call acceptTLS exactly once, on any goroutine.
func (l HandshakeLimiter) AdmitConn(ctx context.Context, conn *reactor.Conn, config *tls.Config) (acceptTLS func() error) {
	pending := l.queue.admitSocket(conn.Conn)
	return func() error {
		defer pending.finishHandshake()
		defer pending.stopWaiting()
		return pending.startTLS(ctx, conn, config)
	}
}
