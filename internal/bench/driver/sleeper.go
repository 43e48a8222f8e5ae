package driver

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Sleeper sleeps with microsecond precision. time.Sleep rounds up to a millisecond
// when the process is idle; the expiry of a timerfd wakes the network poller at once.
type Sleeper struct {
	descriptor int
	file       *os.File
	buffer     [8]byte
}

// NewSleeper returns a Sleeper for one goroutine.
func NewSleeper() (*Sleeper, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &Sleeper{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// Sleep returns after duration.
func (s *Sleeper) Sleep(duration time.Duration) {
	if duration <= 0 {
		return
	}
	if err := unix.TimerfdSettime(s.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		panic(fmt.Sprintf("set timerfd: %v", err))
	}
	if _, err := s.file.Read(s.buffer[:]); err != nil {
		panic(fmt.Sprintf("read timerfd: %v", err))
	}
}

// Close releases the timer.
func (s *Sleeper) Close() {
	_ = s.file.Close()
}
