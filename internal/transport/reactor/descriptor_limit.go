package reactor

import (
	"errors"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxReservedDescriptors are kept from clients. A replica that cannot open a file of its WAL must exit.
const maxReservedDescriptors = 256

// ErrNoDescriptor is the reason for closing a connection past the DescriptorLimit.
var ErrNoDescriptor = errors.New("too many connections for the file descriptor limit (ulimit -n)")

// DescriptorLimit is the lowest descriptor number that no accepted connection may keep. The
// kernel assigns the lowest free number, so the numbers from there on remain for files and peers.
type DescriptorLimit int

// ReadDescriptorLimit derives the limit of a client port from RLIMIT_NOFILE.
func ReadDescriptorLimit() DescriptorLimit {
	count, reservedCount := readDescriptorCounts()
	return DescriptorLimit(count - reservedCount)
}

// ReadHealthDescriptorLimit adds an eighth of the reserved descriptors, so that health checks pass while the client port is full.
func ReadHealthDescriptorLimit() DescriptorLimit {
	count, reservedCount := readDescriptorCounts()
	return DescriptorLimit(count - reservedCount + reservedCount/8)
}

func readDescriptorCounts() (count, reservedCount uint64) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32, 0
	}
	count = min(limit.Cur, math.MaxInt32)
	return count, min(count/4, maxReservedDescriptors)
}

// AllowsDescriptor reports whether a connection may keep descriptor.
func (l DescriptorLimit) AllowsDescriptor(descriptor int) bool { return descriptor < int(l) }

// AllowsSocket is AllowsDescriptor for the descriptor of socket.
func (l DescriptorLimit) AllowsSocket(socket net.Conn) bool {
	isAllowed := true
	if conn, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		// After an error the socket is closed, which its first read reports.
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { isAllowed = l.AllowsDescriptor(int(descriptor)) })
		}
	}
	return isAllowed
}
