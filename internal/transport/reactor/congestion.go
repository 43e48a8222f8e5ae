package reactor

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// congestionControl is the one algorithm that every Linux kernel has and lets any user select. BBR, the default of some,
// paces each batch at the connection's mean rate, and sends only four packets per round trip for 200 ms of every 10 s.
const congestionControl = "reno"

// SetCongestionControl is the Control function of a net.Dialer. It must precede the handshake, after which BBR's pacing stays on.
func SetCongestionControl(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(descriptor uintptr) {
		// A Unix socket has no such option.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
	})
}

// ListenTCP returns a listener whose connections inherit the setting of SetCongestionControl.
func ListenTCP(address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: SetCongestionControl}).Listen(context.Background(), "tcp", address)
}

// UseLinearTimeouts keeps the first retransmissions from backing off while fewer than four segments are in flight.
func (s *Stream) UseLinearTimeouts() {
	// A Unix socket has no such option.
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
}

// LimitUnsentBytes makes the socket full while about byteCount bytes wait in it for the link. Those in flight do not count.
func (s *Stream) LimitUnsentBytes(byteCount int) {
	// A Unix socket has no such option.
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}
