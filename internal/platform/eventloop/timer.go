package eventloop

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer is a timer of the kernel, for a mostly idle process that usually postpones it.
// The runtime's monitor thread would wake at the former time of a postponed time.Timer.
type Timer struct {
	// Expirations may still receive one from before the last Reset.
	Expirations <-chan struct{}
	rawConn     syscall.RawConn
}

// NewTimer returns a stopped timer, which works until ctx ends.
func NewTimer(ctx context.Context) (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	file, expirations := os.NewFile(uintptr(descriptor), "timerfd"), make(chan struct{})
	context.AfterFunc(ctx, func() { _ = file.Close() })
	go func() {
		var count [8]byte
		for _, err := file.Read(count[:]); err == nil; _, err = file.Read(count[:]) {
			select {
			case expirations <- struct{}{}:
			case <-ctx.Done():
			}
		}
	}()
	rawConn, err := file.SyscallConn()
	return &Timer{expirations, rawConn}, err
}

// Reset makes the timer expire once, after delay. It is safe for concurrent use, and bypasses the scheduler.
func (t *Timer) Reset(delay time.Duration) {
	// Control fails only for a closed timer. A delay of 0 would stop it.
	_ = t.rawConn.Control(func(descriptor uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}
