// Package clock is the only source of time that the server may use for decisions.
package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Sample holds two readings of clocks that never jump, each from an arbitrary origin.
type Sample struct {
	// Boot counts through process pauses and host suspension, but NTP slews it.
	// Timeouts, vote promises and the leader lease use it.
	Boot time.Duration
	// Raw is never slewed, but stops during host suspension. Log time uses it.
	Raw time.Duration
}

// Clock is a source of samples.
type Clock interface {
	ReadSample() Sample
}

// System reads the kernel's clocks.
type System struct{}

// ReadSample reads CLOCK_BOOTTIME and CLOCK_MONOTONIC_RAW.
func (System) ReadSample() Sample {
	return Sample{Boot: readClock(unix.CLOCK_BOOTTIME), Raw: readClock(unix.CLOCK_MONOTONIC_RAW)}
}

// ReadBootTime returns the system's Sample.Boot.
func ReadBootTime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

func readClock(clockID int32) time.Duration {
	var timespec unix.Timespec
	if err := unix.ClockGettime(clockID, &timespec); err != nil {
		panic(fmt.Sprintf("read clock %d: %v", clockID, err))
	}
	return time.Duration(timespec.Nano())
}

var processStartTime = time.Now()

// ReadMonotonic returns the time since the process started, without a system call.
// It suits latency measurements and timeouts that no safety property depends on.
func ReadMonotonic() time.Duration {
	return time.Since(processStartTime)
}
