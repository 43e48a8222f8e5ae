package watch

import "time"

// A pause between rounds lets one packet carry several events, and saves wake-ups. journal/watch-dispatch.md has the measurements.
const (
	// Pacing starts within three windows of a rise in the rate.
	pacingWindow = 25 * time.Millisecond
	// Up to maxUnpacedRate deliveries per second, a round starts as soon as there is a change.
	maxUnpacedRate = 2000
	// Above it, each delivery per second adds intervalPerRate, up to busyInterval.
	intervalPerRate = 250 * time.Nanosecond
	busyInterval    = 2 * time.Millisecond
	// A round costs each feed a packet, so a shard that serves feeds pauses longer, by half of busyInterval for each.
	feedIntervalPerRate = 4 * time.Microsecond
	busyFeedInterval    = 10 * time.Millisecond
	// Broadcast traffic lengthens the interval further, by bulkIntervalPerRate, up to bulkInterval.
	bulkIntervalPerRate = 100 * time.Nanosecond
	bulkInterval        = 50 * time.Millisecond
	// Above maxUndelayedRate, each delivery per second adds flushDelayPerRate to delayedFlusher.flushDelay.
	maxUndelayedRate  = 5000
	flushDelayPerRate = 2 * time.Microsecond
	maxFlushDelay     = 12 * time.Millisecond
)

// roundPacer measures the rate of deliveries. It uses
// the lower rate of the last two windows, so that one event for many watchers delays no other.
type roundPacer struct {
	windowStartTime time.Duration
	// deliveryCount counts each event once for each watcher or feed, in the current window.
	deliveryCount      int
	rate, previousRate int64
}

func (p *roundPacer) measureRate(now time.Duration) int64 {
	if elapsed := now - p.windowStartTime; elapsed >= pacingWindow {
		p.previousRate, p.rate = p.rate, int64(p.deliveryCount)*int64(time.Second)/int64(elapsed)
		p.windowStartTime, p.deliveryCount = now, 0
	}
	return min(p.rate, p.previousRate)
}

func getRoundInterval(rate int64, feedCount int) time.Duration {
	if rate <= maxUnpacedRate {
		return 0
	}
	interval := min(time.Duration(rate-maxUnpacedRate)*intervalPerRate, busyInterval)
	if feedCount > 0 {
		interval = min(time.Duration(rate-maxUnpacedRate)*feedIntervalPerRate, busyInterval*time.Duration(3+feedCount)/2, busyFeedInterval)
	}
	return max(interval, min(time.Duration(rate)*bulkIntervalPerRate, bulkInterval))
}

func getFlushDelay(rate int64) time.Duration {
	return min(time.Duration(max(rate-maxUndelayedRate, 0))*flushDelayPerRate, maxFlushDelay)
}
