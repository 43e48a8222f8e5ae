package proxy

import (
	"context"
	"errors"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// minBacklogBytes, transferred since the previous sample or unread, show that a connection is busy rather than frozen.
const minBacklogBytes = 4 << 10

// backlogSampler tells a slow network, or a slow reader in this process, from a frozen upstream.
type backlogSampler struct {
	conn     *rpc.ClientConn
	previous reactor.SocketCounters
}

func newBacklogSampler(conn *rpc.ClientConn) backlogSampler {
	return backlogSampler{conn, conn.GetSocketCounters()}
}

func (s *backlogSampler) hasBacklog() bool {
	counters, previous := s.conn.GetSocketCounters(), s.previous
	s.previous = counters
	byteCount := counters.ReceivedBytes - previous.ReceivedBytes + counters.UnreadBytes
	// The kernel of a frozen process also acknowledges bytes, but as fast as they are written, until its buffer is full.
	if min(counters.UnsentBytes, previous.UnsentBytes) > 0 {
		byteCount += counters.AcknowledgedBytes - previous.AcknowledgedBytes
	}
	return byteCount >= minBacklogBytes
}

// callWithinStreamLimit makes a call without a request. It waits while an overloaded upstream allows no further stream.
func (l *link) callWithinStreamLimit(ctx context.Context, method *rpc.Method) ([]byte, error) {
	for {
		response, err := l.conn.CallAndWait(ctx, method, nil)
		if !errors.Is(err, rpc.ErrTooManyCalls) || !clock.SleepUnlessDone(ctx, sampleInterval) {
			return response, err
		}
	}
}

var echoMethod = rpc.NewMethod(batchrpc.ExchangeMethod)

// startEcho returns a context that ends when the upstream has ended an empty batch stream, for which it needs no quorum.
// All that either side sent earlier has then been read, so a request that is still unanswered is not behind a backlog.
func (l *link) startEcho(ctx context.Context) context.Context {
	echo, finishEcho := context.WithCancel(ctx)
	go func() {
		defer finishEcho()
		_, _ = l.callWithinStreamLimit(ctx, echoMethod) // The stream has no response.
	}()
	return echo
}

// pendingProbe is a probe of a link in use.
type pendingProbe struct {
	link    *link
	results chan error
	sampler backlogSampler
	// echo is nil until the probe is late.
	echo context.Context
}

func (p *Proxy) startProbe(ctx context.Context, l *link) pendingProbe {
	results := make(chan error, 1)
	go func() { results <- p.probeLink(ctx, l) }()
	return pendingProbe{link: l, results: results, sampler: newBacklogSampler(l.conn)}
}

// isBehindBacklog reports whether other traffic explains that the probe is late.
func (p *pendingProbe) isBehindBacklog(ctx context.Context) bool {
	if !p.sampler.hasBacklog() {
		return false
	}
	if p.echo == nil {
		p.echo = p.link.startEcho(ctx)
	}
	return p.echo.Err() == nil
}
