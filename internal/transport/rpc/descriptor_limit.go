package rpc

import (
	"errors"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxReservedDescriptors are kept from clients. A replica that cannot open a file of its WAL must exit.
const maxReservedDescriptors = 256

var errNoDescriptor = errors.New("too many connections for the file descriptor limit (ulimit -n)")

// descriptorLimit is the lowest descriptor number that no accepted connection may keep. The
// kernel assigns the lowest free number, so the numbers from there on remain for files and peers.
type descriptorLimit int

func readDescriptorLimit() descriptorLimit {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	count := min(limit.Cur, math.MaxInt32)
	return descriptorLimit(count - min(count/4, maxReservedDescriptors))
}

func (l descriptorLimit) allowsDescriptor(descriptor int) bool { return descriptor < int(l) }

func (l descriptorLimit) allowsSocket(socket net.Conn) bool {
	isAllowed := true
	if conn, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		// After an error the socket is closed, which its first read reports.
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { isAllowed = l.allowsDescriptor(int(descriptor)) })
		}
	}
	return isAllowed
}
