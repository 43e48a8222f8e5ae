package eventloop

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// InterruptToken is the Fd field of the event that Epoll.Interrupt causes.
const InterruptToken = -1

// Epoll is an epoll instance whose wait other goroutines can interrupt.
type Epoll struct {
	Descriptor          int
	interruptDescriptor int
}

// NewEpoll returns an Epoll without sockets.
func NewEpoll() (Epoll, error) {
	var e Epoll
	var err error
	if e.Descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return e, fmt.Errorf("create epoll instance: %w", err)
	}
	if e.interruptDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		// Each write to an edge-triggered eventfd is an event, so it never has to be read.
		if err = e.Control(unix.EPOLL_CTL_ADD, e.interruptDescriptor, unix.EPOLLIN|unix.EPOLLET, InterruptToken); err == nil {
			return e, nil
		}
		_ = unix.Close(e.interruptDescriptor)
	}
	_ = unix.Close(e.Descriptor)
	return e, fmt.Errorf("create eventfd: %w", err)
}

// Control calls epoll_ctl. Events of descriptor carry token in their Fd field.
func (e Epoll) Control(operation, descriptor int, events uint32, token int32) error {
	return unix.EpollCtl(e.Descriptor, operation, descriptor, &unix.EpollEvent{Events: events, Fd: token})
}

// Wait returns a prefix of buffer. It may return before timeout without events.
func (e Epoll) Wait(buffer []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	return e.waitForEvents(buffer, timeout, false)
}

// WaitBriefly is Wait for a few milliseconds at most. It keeps its processor, for the reason that Pacer.Sleep does.
func (e Epoll) WaitBriefly(buffer []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	return e.waitForEvents(buffer, timeout, true)
}

func (e Epoll) waitForEvents(buffer []unix.EpollEvent, timeout time.Duration, keepsProcessor bool) []unix.EpollEvent {
	descriptor, events, capacity := uintptr(e.Descriptor), unsafe.Pointer(&buffer[0]), uintptr(len(buffer))
	var eventCount uintptr
	var errno unix.Errno
	if timeout <= 0 {
		eventCount, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(events), capacity, 0, 0, 0)
	} else {
		timespec := unix.NsecToTimespec(int64(timeout))
		if keepsProcessor {
			eventCount, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, descriptor, uintptr(events), capacity, uintptr(unsafe.Pointer(&timespec)), 0, 0)
		} else {
			eventCount, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT2, descriptor, uintptr(events), capacity, uintptr(unsafe.Pointer(&timespec)), 0, 0)
		}
		// Linux before 5.11 has only millisecond timeouts, and older seccomp profiles refuse unknown calls.
		if errno == unix.ENOSYS || errno == unix.EPERM {
			milliseconds := min(timeout, time.Hour).Milliseconds() + 1
			eventCount, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(events), capacity, uintptr(milliseconds), 0, 0)
		}
	}
	switch errno {
	case 0:
		return buffer[:eventCount]
	case unix.EINTR:
		e.Interrupt()
		return nil
	}
	panic(fmt.Sprintf("wait on epoll descriptor %d: %v", e.Descriptor, errno))
}

// Interrupt makes the current or next Wait return.
func (e Epoll) Interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(e.interruptDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// Close releases the descriptors. No other method may run during or after it.
func (e Epoll) Close() {
	_ = unix.Close(e.interruptDescriptor)
	_ = unix.Close(e.Descriptor)
}
