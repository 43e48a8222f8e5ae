package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
)

const (
	// rateWindow is the time over which a Pacer measures the event rate.
	rateWindow = 20 * time.Millisecond
	// The interval is the time in which eventsPerInterval events arrive, but at most maxInterval or MaxOpenLoopInterval.
	eventsPerInterval = 3
	maxInterval       = 400 * time.Microsecond
	// MaxOpenLoopInterval is the longest interval.
	MaxOpenLoopInterval = 600 * time.Microsecond
	// From minOpenLoopEventsPerSecond on, a paced loop wakes less often than one that wakes for each event.
	minOpenLoopEventsPerSecond = 2000
)

// Pacer switches a loop between waking for each event and running once per interval,
// as interrupt moderation does. A paced loop trades half an interval of latency
// for larger batches, and for producers that never have to wake it.
type Pacer struct {
	// MinEventsPerSecond is the rate at which pacing starts. It ends below half of it.
	MinEventsPerSecond int
	// Threads, if not nil, lowers that rate while the load is open-loop.
	// Pacing then saves wake-ups, and its latency costs no throughput (journal/light-load.md).
	Threads *Threads

	isPaced, isOpenLoop bool
	eventsPerSecond     int
	windowStartTime     time.Duration
	eventCount          int
	lastWakeTime        time.Duration
}

// RecordEvents counts the events of one iteration and reports whether the loop is paced.
func (p *Pacer) RecordEvents(now time.Duration, eventCount int) bool {
	p.eventCount += eventCount
	if elapsed := now - p.windowStartTime; elapsed >= rateWindow {
		rate := int(float64(p.eventCount) / elapsed.Seconds())
		minRate := p.MinEventsPerSecond
		if p.isOpenLoop = p.Threads.isLoadOpenLoop(now); p.isOpenLoop {
			minRate = minOpenLoopEventsPerSecond
		}
		p.eventsPerSecond, p.isPaced = rate, rate >= minRate || (p.isPaced && 2*rate >= minRate)
		p.isPaced = p.isPaced && (p.Threads == nil || !p.Threads.sharesProcessors.Load())
		p.windowStartTime, p.eventCount = now, 0
	}
	return p.isPaced
}

// RecordLoadKind reports what a poller's latest input suggests about its clients.
func (t *Threads) RecordLoadKind(now time.Duration, isOpenLoop bool) {
	lastTime := &t.closedLoopTime
	if isOpenLoop {
		lastTime = &t.openLoopTime
	}
	if now-time.Duration(lastTime.Load()) >= rateWindow {
		lastTime.Store(int64(now))
	}
}

// isLoadOpenLoop is true if some pollers have recently had input, and all of those found it open-loop.
func (t *Threads) isLoadOpenLoop(now time.Duration) bool {
	minTime := int64(now - 3*rateWindow)
	return t != nil && t.openLoopTime.Load() >= minTime && t.closedLoopTime.Load() < minTime
}

// IsOpenLoop reports whether the clients of the whole process send without waiting for their responses.
func (p *Pacer) IsOpenLoop() bool { return p.isOpenLoop }

// GetEventsPerSecond returns the rate of the latest complete window.
func (p *Pacer) GetEventsPerSecond() int { return p.eventsPerSecond }

// GetInterval returns the interval for the current rate, but at least minInterval.
func (p *Pacer) GetInterval(minInterval time.Duration) time.Duration {
	limit := maxInterval
	if p.isOpenLoop {
		limit = MaxOpenLoopInterval
	}
	return min(max(eventsPerInterval*time.Second/time.Duration(max(p.eventsPerSecond, 1)), minInterval), limit)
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
