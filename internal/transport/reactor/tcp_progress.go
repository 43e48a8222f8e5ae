package reactor

import "golang.org/x/sys/unix"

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
