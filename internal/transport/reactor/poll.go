package reactor

import (
	"cmp"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// HasHungUp reports whether the kernel has the end of the input of a TCP or Unix socket, or the socket has failed. It does not block.
func HasHungUp(socket net.Conn) bool { return pollSocket(socket, unix.POLLRDHUP) }

// IsReadable reports whether a read of a TCP or Unix socket would return at once.
func IsReadable(socket net.Conn) bool { return pollSocket(socket, unix.POLLIN) }

// WaitForHangUp blocks until HasHungUp is true or the read deadline passes. It consumes no input.
func WaitForHangUp(socket net.Conn) {
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Read(func(descriptor uintptr) bool { return pollDescriptor(descriptor, unix.POLLRDHUP) })
	}
}

// peekBuffer holds a TLS ClientHello with post-quantum keys.
type peekBuffer [4 << 10]byte

var peekBuffers = sync.Pool{New: func() any { return new(peekBuffer) }}

// PeekInput blocks until a TCP or Unix socket has input, and passes its start to inspect, which must not keep it.
// It consumes no input, and holds no buffer while it waits.
func PeekInput(socket net.Conn, inspect func(input []byte)) error {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var receiveErr error
	err = raw.Read(func(descriptor uintptr) (isDone bool) {
		buffer := peekBuffers.Get().(*peekBuffer)
		defer peekBuffers.Put(buffer)
		// A call that cannot block is not interrupted.
		byteCount, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM,
			descriptor, uintptr(unsafe.Pointer(buffer)), uintptr(len(buffer)), unix.MSG_PEEK|unix.MSG_DONTWAIT, 0, 0)
		switch {
		case errno == unix.EAGAIN:
			return false
		case errno != 0:
			receiveErr = errno
		case byteCount == 0:
			receiveErr = io.EOF
		default:
			inspect(buffer[:byteCount])
		}
		return true
	})
	return cmp.Or(err, receiveErr)
}

func pollSocket(socket net.Conn, events int16) bool {
	var isReady bool
	raw, err := socket.(syscall.Conn).SyscallConn()
	return err != nil || raw.Control(func(descriptor uintptr) { isReady = pollDescriptor(descriptor, events) }) != nil || isReady
}

func pollDescriptor(descriptor uintptr, events int16) bool {
	for {
		request, timeout := unix.PollFd{Fd: int32(descriptor), Events: events}, unix.Timespec{}
		// It bypasses the scheduler, as callSocket does.
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != unix.EINTR {
			return request.Revents != 0
		}
	}
}
