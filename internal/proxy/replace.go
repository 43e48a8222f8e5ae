package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/rpc"
)

// readinessTimeout is how long a successor tries to reach the cluster before it leaves the predecessor in place.
const readinessTimeout = 2 * unavailableTimeout

// maxHandoverDuration outlasts a silent upstream connection, after which its writes are sent again.
const maxHandoverDuration = keepaliveInterval + keepaliveTimeout + unavailableTimeout

func (p *Proxy) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	var lastErr error
	for {
		err := p.CheckReady(ctx)
		if err == nil {
			return nil
		}
		// A call can notice the deadline before ctx does, and that error would hide the reason.
		isTimeout := errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded
		if lastErr == nil || (ctx.Err() == nil && !isTimeout) {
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
	return isQueued || p.order.hasChanges() || p.session.HasUnsettledWrite()
}

// waitForWrites orders the calls of successor, which has another session, after this proxy's writes. Beyond
// unavailableTimeout it waits only while an upstream works, and tells successor each second that it is still waiting.
func (p *Proxy) waitForWrites(startTime time.Duration, successor net.Conn) {
	hasChanges := func() bool { return p.changes.hasCalls() && clock.ReadMonotonic()-startTime < unavailableTimeout }
	for noticeTime := startTime + unavailableTimeout; p.hasUnsettledWrites() || hasChanges(); time.Sleep(time.Millisecond) {
		if now := clock.ReadMonotonic(); now >= noticeTime {
			if _, err := successor.Write([]byte{0}); err != nil || !p.isAvailable() || now-startTime >= maxHandoverDuration {
				return
			}
			noticeTime = now + time.Second
		}
	}
}

// handOver passes the clients to successor, and serves the calls that cannot move until they or ctx end. See journal/proxy-replacement.md.
func (p *Proxy) handOver(ctx context.Context, server *listener.Server, successor net.Conn, lingerDuration time.Duration) {
	startTime := clock.ReadMonotonic()
	server.HandOver()
	p.waitForWrites(startTime, successor)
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
