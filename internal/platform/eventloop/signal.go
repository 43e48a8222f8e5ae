// Package eventloop has the waiting primitives of the loops that serve requests.
//
// Each such loop keeps its thread and blocks in the kernel. A hand-off through the Go scheduler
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
)

// The operations of futex(2), with FUTEX_PRIVATE_FLAG.
const (
	futexWait = 128
	futexWake = 129
)

// Signal tells one loop that it has work. Notifications merge. The zero value is ready for use.
type Signal struct {
	state uint32
	// Interrupt ends the wait that follows PrepareWait. It is nil if the loop uses Wait.
	Interrupt func()
	wakeups   chan struct{}
}

// Notify makes a system call only if the loop is waiting.
func (s *Signal) Notify() {
	if atomic.LoadUint32(&s.state) == stateNotified || atomic.SwapUint32(&s.state, stateNotified) != stateWaiting {
		return
	}
	if s.Interrupt != nil {
		s.Interrupt()
	} else {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWake, 1)
	}
}

// Take consumes a notification and reports whether there was one.
func (s *Signal) Take() bool { return atomic.SwapUint32(&s.state, stateRunning) == stateNotified }

// Wait blocks until there is a notification, and consumes it. It may return early.
func (s *Signal) Wait() {
	if atomic.CompareAndSwapUint32(&s.state, stateRunning, stateWaiting) {
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWait, uintptr(stateWaiting), 0, 0, 0)
	}
	s.Take()
}

// WaitInScheduler is Wait for a loop that rarely has work. The runtime takes the processor from a goroutine that
// stays in a system call for 10 ms, and its monitor thread then wakes about 60 times before it slows down again.
func (s *Signal) WaitInScheduler() {
	if s.wakeups == nil {
		s.wakeups = make(chan struct{}, 1)
		s.Interrupt = func() { s.wakeups <- struct{}{} }
	}
	if s.PrepareWait() {
		<-s.wakeups
	}
	s.Take()
}

// PrepareWait reports whether the loop may block in a wait that Interrupt ends. It then calls Take.
func (s *Signal) PrepareWait() bool {
	return atomic.CompareAndSwapUint32(&s.state, stateRunning, stateWaiting)
}
