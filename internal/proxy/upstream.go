package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxWaitingCalls bounds the calls that wait for a connection: all forwarded ones, and 4,096 relayed ones.
	maxWaitingCalls = maxForwardedCalls + 4096
	// unavailableTimeout is how long calls and streams wait for a working replica before they fail.
	unavailableTimeout = 5 * time.Second
)

// errNoReplica means that the call was not sent.
var errNoReplica = status.Error(codes.Unavailable, "quorate proxy: no replica is available")

// link is one connection to a replica. It is closed when its last reference is released.
type link struct {
	conn *rpc.ClientConn
	// endpointIndex is the index in Options.Endpoints.
	endpointIndex  int
	referenceCount atomic.Int64
}

func (l *link) releaseReference() {
	if l.referenceCount.Add(-1) == 0 {
		l.conn.Close()
	}
}

func (l *link) isDone() bool {
	select {
	case <-l.conn.Done():
		return true
	default:
		return false
	}
}

// linkUser receives a link that it must release, or nil if no replica became available.
type linkUser func(batch *rpc.Batch, l *link)

// upstream publishes the link that new calls use.
type upstream struct {
	// lastProbeTime is the clock.ReadMonotonic of the last successful probe, or of the start.
	lastProbeTime atomic.Int64
	header        atomic.Pointer[wire.Header]
	// logTime is that of the last successful probe.
	logTime atomic.Int64

	mutex   sync.Mutex
	current *link
	// isPaused makes new calls wait although current is open.
	isPaused bool
	waiters  []linkUser
}

// isAvailable reports whether some replica has passed a read barrier within unavailableTimeout.
func (u *upstream) isAvailable() bool {
	return clock.ReadMonotonic()-time.Duration(u.lastProbeTime.Load()) < unavailableTimeout
}

func (u *upstream) recordProbe(header wire.Header) {
	u.header.Store(&header)
	u.lastProbeTime.Store(int64(clock.ReadMonotonic()))
}

// acquireLink returns the current link, which the caller must release, or nil.
func (u *upstream) acquireLink() *link {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.current == nil || u.current.isDone() {
		return nil
	}
	u.current.referenceCount.Add(1)
	return u.current
}

// waitForLink calls use exactly once: at once if there is a link, and otherwise when the failover has ended.
func (u *upstream) waitForLink(batch *rpc.Batch, use linkUser) {
	u.mutex.Lock()
	l := u.current
	switch {
	case l != nil && !l.isDone() && !u.isPaused:
		l.referenceCount.Add(1)
	case u.isAvailable() && len(u.waiters) < maxWaitingCalls:
		u.waiters = append(u.waiters, use)
		u.mutex.Unlock()
		return
	default:
		l = nil
	}
	u.mutex.Unlock()
	use(batch, l)
}

// pauseCalls makes waitForLink queue its users until resumeCalls or replaceLink.
func (u *upstream) pauseCalls() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isPaused = true
}

// resumeCalls passes current, which must be the current link, to the waiting calls.
func (u *upstream) resumeCalls(current *link) {
	current.referenceCount.Add(1)
	u.replaceLink(current)
}

// replaceLink takes over the caller's reference to next, and passes next to the waiting calls. next may be nil.
func (u *upstream) replaceLink(next *link) {
	u.mutex.Lock()
	previous, waiters := u.current, u.waiters
	u.current, u.waiters, u.isPaused = next, nil, false
	u.mutex.Unlock()
	var batch rpc.Batch
	for _, use := range waiters {
		if next != nil {
			next.referenceCount.Add(1)
		}
		use(&batch, next)
	}
	batch.Flush()
	if previous != nil {
		previous.releaseReference()
	}
}

var probeMethod = rpc.NewMethod(wire.ProbeMethod)

// probeReplica returns nil if the replica of l passed a read barrier.
func (u *upstream) probeReplica(ctx context.Context, l *link) error {
	response, err := l.conn.CallAndWait(ctx, probeMethod, nil)
	if err != nil {
		return err
	}
	header, err := wire.DecodeResponseHeader(response)
	if err == nil {
		logTime, _ := wire.DecodeInt(response, wire.ProbeLogTimeField)
		u.logTime.Store(logTime)
		u.recordProbe(header)
	}
	return err
}
