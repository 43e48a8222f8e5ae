package reactor

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TCPProgress holds the kernel's counters of a connection. They advance even while its poller is busy.
type TCPProgress struct {
	ReceivedBytes, AcknowledgedBytes uint64
	HasUnacknowledgedOutput          bool
}

// readTCPInfo bypasses the scheduler, as callSocket does. An ordinary system call wakes the runtime's sysmon thread
// in a mostly idle process, which then sleeps in steps of 20 µs.
func (s *Stream) readTCPInfo() (info unix.TCPInfo, err error) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return info, errno
	}
	return info, nil
}

// readByteCount returns the result of the ioctl request, or 0 after an error. It bypasses the scheduler too.
func (s *Stream) readByteCount(request uintptr) (byteCount int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.descriptor), request, uintptr(unsafe.Pointer(&byteCount)))
	return byteCount
}

// ReadTCPProgress fails for a Unix socket.
func (s *Stream) ReadTCPProgress() (TCPProgress, error) {
	info, err := s.readTCPInfo()
	if err != nil {
		return TCPProgress{}, err
	}
	return TCPProgress{ReceivedBytes: info.Bytes_received, AcknowledgedBytes: info.Bytes_acked, HasUnacknowledgedOutput: info.Unacked > 0 || info.Notsent_bytes > 0}, nil
}

// AcknowledgmentDelay bounds Linux's usual wait before it acknowledges input, which looks like a queue.
const AcknowledgmentDelay = 50 * time.Millisecond

// OutputState is the kernel's view of a connection's output.
type OutputState struct {
	// IsCongested means that the network holds up the output, and not only the receiver's window.
	IsCongested bool
	// QueuedBytes are unsent or unacknowledged.
	QueuedBytes, UnsentBytes int
	AcknowledgedBytes        uint64
	// IsReceiverFull means that nothing is in flight, and the receiver's window holds up the output.
	IsReceiverFull bool
	// QueueingDelay is the excess of the smoothed round-trip time over its minimum.
	QueueingDelay time.Duration
}

// ReadOutputState returns the zero value for a Unix socket.
func (s *Stream) ReadOutputState() (state OutputState) {
	const stateOpen = 0
	info, err := s.readTCPInfo()
	if err != nil {
		return state
	}
	state.QueuedBytes = int(s.readByteCount(unix.SIOCOUTQ))
	state.QueueingDelay = getQueueingDelay(&info)
	state.UnsentBytes, state.AcknowledgedBytes = int(info.Notsent_bytes), info.Bytes_acked
	if info.Unacked == 0 {
		state.IsReceiverFull = info.Snd_wnd < min(info.Notsent_bytes, info.Snd_mss)
		// A full queue of this machine has dropped the output.
		state.IsCongested = info.Notsent_bytes > 0 && !state.IsReceiverFull
	} else {
		state.IsCongested = info.Ca_state != stateOpen || state.QueueingDelay >= 2*AcknowledgmentDelay
	}
	return state
}

func getQueueingDelay(info *unix.TCPInfo) time.Duration {
	return (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond
}

// PacketCounts holds the kernel's counters of a connection's data segments. They wrap around.
type PacketCounts struct {
	// SentCount includes retransmissions, and what a full queue of this machine has dropped.
	SentCount uint32
	// LostCount of those are neither delivered nor in flight. It falls if a retransmission proves spurious.
	LostCount                      uint32
	ReceivedCount, OutOfOrderCount uint32
	// QueueingDelay is that of OutputState.
	QueueingDelay time.Duration
}

// ReadPacketCounts returns the zero value for a Unix socket, and if the kernel does not count deliveries.
func (s *Stream) ReadPacketCounts() PacketCounts {
	info, err := s.readTCPInfo()
	if err != nil || info.Delivered == 0 {
		return PacketCounts{}
	}
	inFlightCount := info.Unacked - info.Sacked - info.Lost + info.Retrans
	return PacketCounts{
		SentCount: info.Data_segs_out, LostCount: info.Data_segs_out - info.Delivered - inFlightCount,
		ReceivedCount: info.Data_segs_in, OutOfOrderCount: info.Rcv_ooopack, QueueingDelay: getQueueingDelay(&info),
	}
}
