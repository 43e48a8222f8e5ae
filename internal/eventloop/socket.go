package eventloop

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DetachSocket closes socket and returns a non-blocking duplicate of its
// descriptor, which the Go runtime's poller does not watch.
func DetachSocket(socket net.Conn) (int, error) {
	syscallConn, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return 0, fmt.Errorf("connection has type %T, expected a TCP or Unix socket", socket)
	}
	rawConn, err := syscallConn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var descriptor int
	var duplicateErr error
	err = rawConn.Control(func(original uintptr) {
		descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(err, duplicateErr); err != nil {
		return 0, fmt.Errorf("duplicate socket descriptor: %w", err)
	}
	_ = socket.Close()
	return descriptor, nil
}

// TransferBytes calls recvfrom or sendto with a non-empty buffer. The call cannot
// block, so it bypasses the scheduler, which would otherwise hand the processor to
// another thread whenever sysmon observes a slow call.
func TransferBytes(trap uintptr, descriptor int, buffer []byte) (int, unix.Errno) {
	for {
		byteCount, _, errno := unix.RawSyscall6(trap, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			return int(byteCount), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// SendVectors is TransferBytes for sendmsg. It sends at most the first 1,024 vectors, the kernel's limit.
func SendVectors(descriptor int, vectors []unix.Iovec) (int, unix.Errno) {
	const maxVectorCount = 1024
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(min(len(vectors), maxVectorCount))
	for {
		byteCount, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if errno == 0 {
			return int(byteCount), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// ErrWouldBlock is a temporary net.Error, so crypto/tls keeps a partial record and can be called again.
var ErrWouldBlock error = wouldBlockError{}

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no input is available" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }
