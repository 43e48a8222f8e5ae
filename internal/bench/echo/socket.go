package echo

import (
	"errors"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// addConnection moves the socket of connection from Go's poller to the epoll instance poller.
// register runs before the first event can arrive.
func addConnection(poller int, connection net.Conn, register func(socket int)) error {
	defer connection.Close()
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var socket int
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) { socket, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, duplicateErr); err != nil {
		return err
	}
	register(socket)
	return unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)})
}

// transferBytes calls recvfrom or sendto on a non-blocking socket. It bypasses the Go scheduler, whose cost is not part of the baseline.
func transferBytes(trap uintptr, socket int, buffer []byte) (int, unix.Errno) {
	byteCount, _, errno := unix.RawSyscall6(trap, uintptr(socket), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return max(int(byteCount), 0), errno
}

// receiveBytes returns what is available, and false if the connection has ended.
func receiveBytes(socket int, buffer []byte) ([]byte, bool) {
	length, errno := transferBytes(unix.SYS_RECVFROM, socket, buffer)
	return buffer[:length], length > 0 || errno == unix.EAGAIN
}

// sendBytes returns false if the connection has ended, or if its peer accepts nothing for a second.
func sendBytes(socket int, data []byte) bool {
	const timeoutMilliseconds = 1000
	for len(data) > 0 {
		length, errno := transferBytes(unix.SYS_SENDTO, socket, data)
		if errno == unix.EAGAIN {
			if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLOUT}}, timeoutMilliseconds); readyCount == 0 {
				return false
			}
		} else if errno != 0 {
			return false
		}
		data = data[length:]
	}
	return true
}

// copyBytes sends what source has available to destination, and returns false if either has ended.
func copyBytes(source, destination int, buffer []byte) bool {
	data, isOpen := receiveBytes(source, buffer)
	return isOpen && sendBytes(destination, data)
}
