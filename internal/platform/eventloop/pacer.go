package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
)

// rateWindow is the time over which a Pacer measures the event rate.
const rateWindow = 20 * time.Millisecond

// Pacer switches a loop between waking for each event and running once per interval,
// as interrupt moderation does. A paced loop trades half an interval of latency
// for larger batches, and for producers that never have to wake it.
type Pacer struct {
	// MinEventsPerSecond is the rate at which pacing starts. It ends below half of it.
	MinEventsPerSecond int

	isPaced         bool
	eventsPerSecond int
	windowStartTime time.Duration
	eventCount      int
	lastWakeTime    time.Duration
}

// RecordEvents counts the events of one iteration and reports whether the loop is paced.
func (p *Pacer) RecordEvents(now time.Duration, eventCount int) bool {
	p.eventCount += eventCount
	if elapsed := now - p.windowStartTime; elapsed >= rateWindow {
		rate := int(float64(p.eventCount) / elapsed.Seconds())
		p.eventsPerSecond = rate
		p.isPaced = rate >= p.MinEventsPerSecond || (p.isPaced && 2*rate >= p.MinEventsPerSecond)
		p.windowStartTime, p.eventCount = now, 0
	}
	return p.isPaced
}

// GetEventInterval returns the recent mean time between two events.
func (p *Pacer) GetEventInterval() time.Duration {
	return time.Second / time.Duration(max(p.eventsPerSecond, 1))
}

// Sleep waits until interval after the end of the previous call.
func (p *Pacer) Sleep(interval time.Duration) {
	if remaining := p.lastWakeTime + interval - clock.ReadMonotonic(); remaining > 0 {
		timespec := unix.NsecToTimespec(int64(remaining))
		// The runtime would take the processor from a loop in an ordinary system call every 10 ms, and
		// then poll for the next one. Its preemption signal interrupts this one.
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
	}
	p.lastWakeTime = clock.ReadMonotonic()
}
