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
	// Broadcast traffic lengthens the interval further, by bulkIntervalPerRate, up to bulkInterval. Beyond
	// maxUnsharedInterval only the deliveries that share a response count, because a pause saves the others nothing.
	maxUnsharedInterval = 6 * time.Millisecond
	bulkIntervalPerRate = 100 * time.Nanosecond
	bulkInterval        = 50 * time.Millisecond
	// Above maxUndelayedRate, each delivery per second adds flushDelayPerRate to delayedFlusher.flushDelay.
	maxUndelayedRate  = 5000
	flushDelayPerRate = 2 * time.Microsecond
	maxFlushDelay     = 12 * time.Millisecond
)

// roundPacer measures the rates of deliveries. It uses
// the lower rate of the last two windows, so that one event for many watchers delays no other.
type roundPacer struct {
	windowStartTime time.Duration
	// deliveryCount counts each event once for each watcher or feed, in the current window.
	// responseCount is the part of it that has started a response to a watcher. The remainder has shared one.
	deliveryCount, responseCount int
	rates, previousRates         deliveryRates
}

type deliveryRates struct{ total, shared int64 }

func (p *roundPacer) measureRates(now time.Duration) deliveryRates {
	if elapsed := now - p.windowStartTime; elapsed >= pacingWindow {
		getRate := func(count int) int64 { return int64(count) * int64(time.Second) / int64(elapsed) }
		p.previousRates, p.rates = p.rates, deliveryRates{getRate(p.deliveryCount), getRate(p.deliveryCount - p.responseCount)}
		p.windowStartTime, p.deliveryCount, p.responseCount = now, 0, 0
	}
	return deliveryRates{min(p.rates.total, p.previousRates.total), min(p.rates.shared, p.previousRates.shared)}
}

func getRoundInterval(rates deliveryRates, feedCount int) time.Duration {
	rate := rates.total
	if rate <= maxUnpacedRate {
		return 0
	}
	interval := min(time.Duration(rate-maxUnpacedRate)*intervalPerRate, busyInterval)
	if feedCount > 0 {
		interval = min(time.Duration(rate-maxUnpacedRate)*feedIntervalPerRate, busyInterval*time.Duration(3+feedCount)/2, busyFeedInterval)
	}
	return max(interval, min(time.Duration(rate)*bulkIntervalPerRate, maxUnsharedInterval), min(time.Duration(rates.shared)*bulkIntervalPerRate, bulkInterval))
}

func getFlushDelay(rate int64) time.Duration {
	return min(time.Duration(max(rate-maxUndelayedRate, 0))*flushDelayPerRate, maxFlushDelay)
}
