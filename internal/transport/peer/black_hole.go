package peer

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/reactor"
)

// A path that silently drops large packets stalls each connection that carries entries, while the control connection works.
// Linux detects that only with net.ipv4.tcp_mtu_probing, which is off by default. So both ends then dial with small segments.

const (
	// smallSegmentBytes is Linux's net.ipv4.tcp_base_mss. It fits the minimum MTU of IPv6.
	smallSegmentBytes = 1024
	// repeatedFailureFactor times Options.Timeout is the longest interval between two failures that indicate a black hole.
	repeatedFailureFactor = 5
)

// blackHoleDetector holds the failures of a link's active connection, and its stalled dials, that one control connection has outlasted.
type blackHoleDetector struct {
	control     *connection
	failureTime time.Duration
	hasRepeated bool
	// partitionTime is the latest time at which checkPartition found that the path dropped short messages too.
	partitionTime time.Duration
}

func (d *blackHoleDetector) recordFailure(control *connection, now, timeout time.Duration) {
	// A stall lasts about one timeout. A peer's ResetConnection ends all connections at once, and they fail here in any order.
	minStallDuration, interval := timeout/4, now-d.failureTime
	if control != nil && now-control.startTime < minStallDuration {
		return
	}
	// TCP's backoff can extend a short partition beyond timeout on one connection, while the control connection recovers.
	if now-d.partitionTime < timeout {
		return
	}
	d.hasRepeated = control == d.control && (d.hasRepeated || (interval > minStallDuration && interval < repeatedFailureFactor*timeout))
	d.control, d.failureTime = control, now
}

// checkPartition runs once per tick. The control connection sends at least every fifth of Options.Timeout,
// and the peer's kernel acknowledges that whatever the peer's load and own timeout.
func (l *link) checkPartition() {
	control := l.control.active.Load()
	if control == nil {
		return
	}
	if info, err := control.readTCPInfo(); err == nil && time.Duration(info.Last_ack_recv)*time.Millisecond > l.transport.options.Timeout/3 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.blackHole.partitionTime = clock.ReadMonotonic()
	}
}

func (l *link) needsSmallSegments() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	d := &l.blackHole
	return d.hasRepeated && d.control != nil && d.control.ctx.Err() == nil
}

// configureSmallSegments is a net.Dialer.Control. The SYN announces the size, so it limits both directions.
func configureSmallSegments(network, address string, conn syscall.RawConn) error {
	var optionErr error
	err := conn.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegmentBytes)
	})
	return errors.Join(err, optionErr, reactor.SetCongestionControl(network, address, conn))
}
