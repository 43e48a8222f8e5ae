package replica

import "time"

const (
	// loadWindow is long enough that a short stall does not count as load.
	loadWindow = 200 * time.Millisecond
	// Apply gets a core of its own from busyPercent of the time in steps, down to half of that.
	// Below it, the other loops would lose more than apply gains (journal/large-writes.md).
	busyPercent = 30
)

// stepLoad measures the share of the time that one loop spends in its steps.
type stepLoad struct {
	isBusy                    bool
	windowStartTime, busyTime time.Duration
}

func (l *stepLoad) recordStep(startTime, endTime time.Duration) (isWindowComplete bool) {
	l.busyTime += endTime - startTime
	elapsed := endTime - l.windowStartTime
	if elapsed < loadWindow {
		return false
	}
	percent := 100 * l.busyTime / elapsed
	*l = stepLoad{isBusy: percent >= busyPercent || (l.isBusy && percent >= busyPercent/2), windowStartTime: endTime}
	return true
}
