package grpcbridge

import (
	"context"
	"net"

	"quorate/internal/transport/reactor"
)

type hangUpCheckKey struct{}

// WithHangUpCheck returns a context for the requests of conn, whose calls are abandoned once the kernel has the end of its input.
// net/http notices that only later, in another goroutine. After a pause of the process, a write that had timed out would follow later ones.
func WithHangUpCheck(ctx context.Context, conn net.Conn) context.Context {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return WithHangUpCheck(ctx, wrapper.NetConn())
	}
	ctx, cancel := context.WithCancel(ctx)
	return context.WithValue(ctx, hangUpCheckKey{}, func() {
		if reactor.HasHungUp(conn) {
			cancel()
		}
	})
}

// isContextAbandoned decides by the context, so that a call under context.WithoutCancel outlives its connection.
func isContextAbandoned(ctx context.Context) bool {
	if cancelAfterHangUp, hasCheck := ctx.Value(hangUpCheckKey{}).(func()); hasCheck {
		cancelAfterHangUp()
	}
	return ctx.Err() != nil
}

type originKey struct{}

// WithoutCancelOnceSent is context.WithoutCancel for a write, except that a replica or proxy stops sending the write when ctx ends.
// The call still waits for the outcome.
func WithoutCancelOnceSent(ctx context.Context) context.Context {
	return context.WithValue(context.WithoutCancel(ctx), originKey{}, ctx)
}

// getOrigin returns the argument of WithoutCancelOnceSent, or else ctx.
func getOrigin(ctx context.Context) context.Context {
	if origin, hasOrigin := ctx.Value(originKey{}).(context.Context); hasOrigin {
		return origin
	}
	return ctx
}
