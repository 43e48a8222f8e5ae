package eventloop

import (
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/clock"
)

// rateWindow is the time over which a Pacer measures the event rate.
const rateWindow = 20 * time.Millisecond

// Pacer switches a loop between waking for each event and running once per Interval,
// as interrupt moderation does. A paced loop trades half an Interval of latency
// for larger batches, and for producers that never have to wake it.
type Pacer struct {
	Interval time.Duration
	// MinEventsPerSecond is the rate at which pacing starts. It ends below half of it.
	MinEventsPerSecond int

	isPaced         bool
	windowStartTime time.Duration
	eventCount      int
	lastWakeTime    time.Duration
}

// RecordEvents counts the events of one iteration and reports whether the loop is paced.
func (p *Pacer) RecordEvents(now time.Duration, eventCount int) bool {
	p.eventCount += eventCount
	if elapsed := now - p.windowStartTime; elapsed >= rateWindow {
		rate := int(float64(p.eventCount) / elapsed.Seconds())
		p.isPaced = rate >= p.MinEventsPerSecond || (p.isPaced && 2*rate >= p.MinEventsPerSecond)
		p.windowStartTime, p.eventCount = now, 0
	}
	return p.isPaced
}

// Sleep waits until Interval after the end of the previous call.
func (p *Pacer) Sleep() {
	if remaining := p.lastWakeTime + p.Interval - clock.ReadMonotonic(); remaining > 0 {
		timespec := unix.NsecToTimespec(int64(remaining))
		_ = unix.Nanosleep(&timespec, nil)
	}
	p.lastWakeTime = clock.ReadMonotonic()
}
