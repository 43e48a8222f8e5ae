// Package eventloop has the waiting primitives of the loops that serve requests.
//
// Under load each such loop keeps its thread and blocks in the kernel. A hand-off through the Go scheduler
// wakes up to three threads, and a wake-up can cost more than a request (journal/threading.md).
// The process needs one processor (GOMAXPROCS) per loop, besides those for other goroutines.
package eventloop

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	stateRunning uint32 = iota
	stateNotified
	stateWaiting
	stateParked
)

// The operations of futex(2), with FUTEX_PRIVATE_FLAG.
const (
	futexWait = 128
	futexWake = 129
)

// Signal tells one loop that it has work. Notifications merge. The zero value is ready for use.
type Signal struct {
	state uint32
	// Interrupt ends the wait that follows PrepareWait. It is nil if the loop uses Loop.WaitForSignal.
	Interrupt func()
	wakeups   chan struct{}
}

// Notify makes a system call only if the loop is waiting.
func (s *Signal) Notify() {
	if atomic.LoadUint32(&s.state) == stateNotified {
		return
	}
	switch previous := atomic.SwapUint32(&s.state, stateNotified); {
	case previous == stateParked:
		s.wakeups <- struct{}{}
	case previous != stateWaiting:
	case s.Interrupt != nil:
		s.Interrupt()
	default:
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWake, 1)
	}
}

// Take consumes a notification and reports whether there was one.
func (s *Signal) Take() bool { return atomic.SwapUint32(&s.state, stateRunning) == stateNotified }

func (s *Signal) waitInKernel() {
	if s.PrepareWait() {
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWait, uintptr(stateWaiting), 0, 0, 0)
	}
	s.Take()
}

func (s *Signal) waitInScheduler() {
	if s.wakeups == nil {
		s.wakeups = make(chan struct{}, 1)
	}
	if atomic.CompareAndSwapUint32(&s.state, stateRunning, stateParked) {
		<-s.wakeups
	}
	s.Take()
}

// PrepareWait reports whether the loop may block in a wait that Interrupt ends. It then calls Take.
func (s *Signal) PrepareWait() bool {
	return atomic.CompareAndSwapUint32(&s.state, stateRunning, stateWaiting)
}
