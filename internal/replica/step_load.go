package replica

import (
	"time"

	"quorate/internal/platform/eventloop"
)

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

// A replica with one service core and frequent reads first makes room on that core with a longer cycle, because every
// read would wait for a consensus loop that shares a poller's core (journal/shared-service-core.md).
const (
	minBarriersPerSecond = 1000
	// The congestion rises from 0 to 100% between these loads of the service core.
	minCongestedPercent, maxCongestedPercent = 50, 70
	// Apply gets that core only above saturatedPercent, and only if the pollers' cores would be less busy than it is.
	saturatedPercent = 90
)

// loadTotals are running totals.
type loadTotals struct {
	eventloop.CPUTimes
	barrierCount int64
}

// stepLoad selects the placement and the congestion from the share of the time that apply spends in its steps.
type stepLoad struct {
	isBusy                    bool
	congestionPercent         int64
	windowStartTime, busyTime time.Duration
	// totals is the result of getTotals at windowStartTime.
	getTotals func() loadTotals
	totals    loadTotals
}

func (l *stepLoad) recordStep(startTime, endTime time.Duration) (isWindowComplete bool) {
	l.busyTime += endTime - startTime
	elapsed := endTime - l.windowStartTime
	if elapsed < loadWindow {
		return false
	}
	previous := l.totals
	l.totals = l.getTotals()
	percent, pollerPercent := 100*l.busyTime/elapsed, 100*(l.totals.Poller-previous.Poller)/elapsed
	minPercent := min(max(pollerPercent, busyPercent), maxBusyPercent)
	l.isBusy = percent >= minPercent || (l.isBusy && percent >= minPercent/2)

	var congestionPercent int64
	displacedTime := l.totals.Displaced - previous.Displaced
	if displacedTime > 0 && float64(l.totals.barrierCount-previous.barrierCount) >= minBarriersPerSecond*elapsed.Seconds() {
		servicePercent := 100 * (l.totals.Service - previous.Service) / elapsed
		l.isBusy = l.isBusy && servicePercent > max(pollerPercent+100*displacedTime/elapsed, saturatedPercent)
		congestionPercent = min(max(100*int64(servicePercent-minCongestedPercent)/(maxCongestedPercent-minCongestedPercent), 0), 100)
	}
	// The congestion lowers the load, so it would oscillate without the average.
	l.congestionPercent = (l.congestionPercent + congestionPercent) / 2
	l.windowStartTime, l.busyTime = endTime, 0
	return true
}
