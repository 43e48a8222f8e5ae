package reactor

import (
	"time"

	"golang.org/x/sys/unix"
)

// TCPProgress holds the kernel's counters of a connection. They advance even while its poller is busy.
type TCPProgress struct {
	ReceivedBytes, AcknowledgedBytes uint64
	HasUnacknowledgedOutput          bool
}

// ReadTCPProgress fails for a Unix socket.
func (s *Stream) ReadTCPProgress() (TCPProgress, error) {
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return TCPProgress{}, err
	}
	return TCPProgress{ReceivedBytes: info.Bytes_received, AcknowledgedBytes: info.Bytes_acked, HasUnacknowledgedOutput: info.Unacked > 0 || info.Notsent_bytes > 0}, nil
}

// IsOutputCongested reports whether the network holds up the output. It is false if only the receiver's window does, and for a Unix socket.
func (s *Stream) IsOutputCongested() bool {
	const stateOpen = 0
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false
	}
	if info.Unacked == 0 {
		// A full queue of this machine has dropped the output.
		return info.Notsent_bytes > 0 && info.Snd_wnd >= min(info.Notsent_bytes, info.Snd_mss)
	}
	return info.Ca_state != stateOpen || computeQueueingDelay(info) >= 2*AcknowledgmentDelay
}

// AcknowledgmentDelay bounds Linux's usual wait before it acknowledges input, which looks like a queue.
const AcknowledgmentDelay = 50 * time.Millisecond

// GetQueueingDelay returns the excess of TCP's smoothed round-trip time over its minimum, or 0 for a Unix socket.
func (s *Stream) GetQueueingDelay() time.Duration {
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return computeQueueingDelay(info)
}

func computeQueueingDelay(info *unix.TCPInfo) time.Duration {
	return (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond
}
