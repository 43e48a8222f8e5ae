package reactor

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasHungUp reports whether the kernel has the end of the input of a TCP or Unix socket, or the socket has failed. It does not block.
func HasHungUp(socket net.Conn) bool { return pollSocket(socket, unix.POLLRDHUP) }

// IsReadable reports whether a read of a TCP or Unix socket would return at once.
func IsReadable(socket net.Conn) bool { return pollSocket(socket, unix.POLLIN) }

func pollSocket(socket net.Conn, events int16) bool {
	var readyCount int
	raw, err := socket.(syscall.Conn).SyscallConn()
	return err != nil || raw.Control(func(descriptor uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: events}}, 0)
		}
	}) != nil || readyCount > 0
}
