package reactor

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// detachDescriptor closes socket and returns a non-blocking duplicate of its
// descriptor, which the Go runtime's poller does not watch.
func detachDescriptor(socket net.Conn) (int, error) {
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

const transferFlags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL

// callSocket makes a system call that cannot block, and repeats it after EINTR. It bypasses the scheduler,
// which would otherwise hand the processor to another thread whenever sysmon observes a slow call.
func callSocket(trap uintptr, descriptor int, pointer unsafe.Pointer, third, fourth uintptr) (int, unix.Errno) {
	for {
		byteCount, _, errno := unix.RawSyscall6(trap, uintptr(descriptor), uintptr(pointer), third, fourth, 0, 0)
		if errno == 0 {
			return int(byteCount), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// transferBytes calls recvfrom or sendto with a non-empty buffer. It never blocks.
func transferBytes(trap uintptr, descriptor int, buffer []byte) (int, unix.Errno) {
	return callSocket(trap, descriptor, unsafe.Pointer(&buffer[0]), uintptr(len(buffer)), transferFlags)
}

// sendBuffers is transferBytes for sendmsg. It returns the suffix of buffers that was not
// sent, for which it may shorten an element. It sends at most the first 1,024 buffers, the kernel's limit.
func sendBuffers(descriptor int, buffers [][]byte) (unsent [][]byte, _ unix.Errno) {
	const maxVectorCount, stackVectorCount = 1024, 160
	vectors := make([]unix.Iovec, 0, stackVectorCount)
	for _, buffer := range buffers[:min(len(buffers), maxVectorCount)] {
		vectors = append(vectors, unix.Iovec{Base: unsafe.SliceData(buffer), Len: uint64(len(buffer))})
	}
	message := unix.Msghdr{Iov: &vectors[0], Iovlen: uint64(len(vectors))}
	byteCount, errno := callSocket(unix.SYS_SENDMSG, descriptor, unsafe.Pointer(&message), transferFlags, 0)
	for index, buffer := range buffers {
		if byteCount < len(buffer) {
			buffers[index] = buffer[byteCount:]
			return buffers[index:], errno
		}
		byteCount -= len(buffer)
	}
	return nil, errno
}

// ErrWouldBlock is a temporary net.Error, so crypto/tls keeps a partial record and can be called again.
var ErrWouldBlock error = wouldBlockError{}

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no input is available" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }
