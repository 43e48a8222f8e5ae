package peer

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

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
}

func (d *blackHoleDetector) recordFailure(control *connection, now, timeout time.Duration) {
	// A stall lasts about one timeout. A peer's ResetConnection ends all connections at once, and they fail here in any order.
	minStallDuration, interval := timeout/4, now-d.failureTime
	if control != nil && now-control.startTime < minStallDuration {
		return
	}
	d.hasRepeated = control == d.control && (d.hasRepeated || (interval > minStallDuration && interval < repeatedFailureFactor*timeout))
	d.control, d.failureTime = control, now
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
