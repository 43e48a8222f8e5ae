package replica

import "time"

const (
	// loadWindow is long enough that a short stall does not count as load.
	loadWindow = 200 * time.Millisecond
	// Apply gets a core of its own from busyPercent of the time in steps, down to half of that.
	// Below it, the other loops would lose more than apply gains (journal/large-writes.md).
	busyPercent = 30
	// The other loops then move to the pollers' cores. So apply must also be as busy as the pollers, up to
	// maxBusyPercent (journal/replica-cpu.md).
	maxBusyPercent = 70
)

// stepLoad measures the share of the time that one loop spends in its steps.
type stepLoad struct {
	isBusy                    bool
	windowStartTime, busyTime time.Duration
	// pollerCPUTime is the result of getPollerCPUTime at windowStartTime.
	getPollerCPUTime func() time.Duration
	pollerCPUTime    time.Duration
}

func (l *stepLoad) recordStep(startTime, endTime time.Duration) (isWindowComplete bool) {
	l.busyTime += endTime - startTime
	elapsed := endTime - l.windowStartTime
	if elapsed < loadWindow {
		return false
	}
	percent := 100 * l.busyTime / elapsed
	previousCPUTime := l.pollerCPUTime
	l.pollerCPUTime = l.getPollerCPUTime()
	minPercent := min(max(100*(l.pollerCPUTime-previousCPUTime)/elapsed, busyPercent), maxBusyPercent)
	l.isBusy = percent >= minPercent || (l.isBusy && percent >= minPercent/2)
	l.windowStartTime = endTime
	l.busyTime = 0
	return true
}
