package proxy

import (
	"context"
	"fmt"
	"net"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/rpc"
)

// readinessTimeout is how long a successor tries to reach the cluster before it leaves the predecessor in place.
const readinessTimeout = 2 * unavailableTimeout

func (p *Proxy) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	var lastErr error
	for {
		err := p.CheckReady(ctx)
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !clock.SleepUnlessDone(ctx, retryDelay) {
			return fmt.Errorf("--replace: the running proxy stays, because this one is not ready: %w", lastErr)
		}
	}
}

// resumesStreams recognizes etcd's Go client and this project's packages. They resume a watch or a keepalive stream after Unavailable.
func resumesStreams(info rpc.CallInfo) bool {
	return info.HasMetadata(rpctypes.MetadataClientAPIVersionKey)
}

func (p *Proxy) hasUnsettledWrites() bool {
	p.writes.mutex.Lock()
	_, waitingCost := p.writes.queue.GetSizes()
	isQueued := waitingCost > 0 || p.writes.isStarting
	p.writes.mutex.Unlock()
	return isQueued || p.session.HasUnsettledWrite()
}

// handOver passes the clients to successor, and serves the calls that cannot move until they or ctx end. See journal/proxy-replacement.md.
func (p *Proxy) handOver(ctx context.Context, server *listener.Server, successor net.Conn, lingerDuration time.Duration) {
	server.HandOver()
	// The successor has another session, so only this wait orders its writes after the earlier ones.
	for deadline := clock.ReadMonotonic() + unavailableTimeout; p.hasUnsettledWrites() && clock.ReadMonotonic() < deadline; {
		time.Sleep(time.Millisecond)
	}
	_ = successor.Close()
	p.options.Logger.Info("replaced by another proxy; finishing the open calls")
	p.watches.Hub.HandOverStreams(resumesStreams)
	var flushQueue rpc.FlushQueue
	for _, stream := range p.keepAlives.listStreams() {
		if resumesStreams(stream.Transport) {
			stream.HandleClose(&flushQueue, rpc.ErrShuttingDown)
		}
	}
	flushQueue.Flush()
	if lingerDuration > 0 {
		<-ctx.Done()
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), lingerDuration)
		defer cancel()
	}
	server.WaitUntilIdle(ctx)
}
