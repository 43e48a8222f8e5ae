package watch

import "time"

// A pause between rounds lets one packet carry several events, and saves wake-ups. journal/watch-dispatch.md has the measurements.
const (
	pacingWindow = 50 * time.Millisecond
	// Up to maxUnpacedRate deliveries per second, a round starts as soon as there is a change.
	maxUnpacedRate = 2000
	// Above it, each delivery per second adds intervalPerRate, up to busyInterval.
	intervalPerRate = time.Microsecond
	busyInterval    = 10 * time.Millisecond
	// The interval grows feedIntervalFactor times as fast while feeds are served, because each packet then carries more.
	feedIntervalFactor = 4
	// Broadcast traffic lengthens the interval further, by bulkIntervalPerRate, up to bulkInterval.
	bulkIntervalPerRate = 100 * time.Nanosecond
	bulkInterval        = 25 * time.Millisecond
)

// roundPacer derives the interval between rounds from the rate of deliveries. It uses
// the lower rate of the last two windows, so that one event for many watchers delays no other.
type roundPacer struct {
	windowStartTime time.Duration
	// deliveryCount counts each event once for each watcher or feed, in the current window.
	deliveryCount      int
	rate, previousRate int64
	servesFeeds        bool
}

func (p *roundPacer) getRoundInterval(now time.Duration) time.Duration {
	if elapsed := now - p.windowStartTime; elapsed >= pacingWindow {
		p.previousRate, p.rate = p.rate, int64(p.deliveryCount)*int64(time.Second)/int64(elapsed)
		p.windowStartTime, p.deliveryCount = now, 0
	}
	rate := min(p.rate, p.previousRate)
	if rate <= maxUnpacedRate {
		return 0
	}
	interval := time.Duration(rate-maxUnpacedRate) * intervalPerRate
	if p.servesFeeds {
		interval *= feedIntervalFactor
	}
	return max(min(interval, busyInterval), min(time.Duration(rate)*bulkIntervalPerRate, bulkInterval))
}
