// Package clock is the only source of time that the server may use for decisions.
package clock

import (
	"fmt"
	"time"
	"unsafe"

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
	// ReadBoot returns Sample.Boot alone, for half of the system calls.
	ReadBoot() time.Duration
}

// System reads the kernel's clocks.
type System struct{}

// ReadSample reads CLOCK_BOOTTIME and CLOCK_MONOTONIC_RAW.
func (System) ReadSample() Sample {
	return Sample{Boot: readClock(unix.CLOCK_BOOTTIME), Raw: readClock(unix.CLOCK_MONOTONIC_RAW)}
}

// ReadBoot implements Clock.
func (System) ReadBoot() time.Duration { return ReadBootTime() }

// ReadBootTime returns the system's Sample.Boot.
func ReadBootTime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// ReadThreadCPUTime returns the CPU time of the calling thread.
func ReadThreadCPUTime() time.Duration { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

// ReadProcessCPUTime returns the CPU time of all threads.
func ReadProcessCPUTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(clockID int32) time.Duration {
	var timespec unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread, which then polls every 20 µs.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(&timespec)), 0); errno != 0 {
		panic(fmt.Sprintf("read clock %d: %v", clockID, errno))
	}
	return time.Duration(timespec.Nano())
}

var processStartTime = time.Now()

// ReadMonotonic returns the time since the process started, without a system call.
// It suits latency measurements and timeouts that no safety property depends on.
func ReadMonotonic() time.Duration {
	return time.Since(processStartTime)
}
