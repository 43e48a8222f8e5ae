package watch

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Statistics holds a Hub's gauges and counters.
type Statistics struct {
	// A feed counts as one stream, and each of its distinct ranges as one watcher.
	StreamCount, WatcherCount int64
	// EventCount counts each delivery of an event to a watcher or a feed.
	EventCount, ResponseCount uint64
	// MatchCount counts the pairs of a scanned event and a live group whose range contains it.
	MatchCount uint64
	// CompactedCount and ResyncCount count the watchers and feeds that were cut off.
	CompactedCount, ResyncCount uint64
	LaggingCount                int
	// HeldBytes of events are kept for streams that are full.
	HeldBytes int64
	// MaxDelay is the age of the oldest revision that some watcher has not passed.
	MaxDelay time.Duration
}

// LaggingWatcher is a watcher that is catching up, or whose stream accepts nothing.
type LaggingWatcher struct {
	Key, End     string
	ConnectionID uint64
	// RevisionCount is the number of revisions that were not yet read for the watcher.
	RevisionCount int64
	IsStalled     bool
}

// shardStatistics is written by the shard's quanta and read by any goroutine.
type shardStatistics struct {
	streamCount, watcherCount, heldBytes                               atomic.Int64
	matchCount, eventCount, responseCount, compactedCount, resyncCount atomic.Uint64
	// lagReport is nil while nothing is behind.
	lagReport atomic.Pointer[lagReport]
}

// shardCounts holds the counters that change with each event. A quantum publishes them at its end.
type shardCounts struct {
	matchCount, eventCount, responseCount uint64
}

func (s *shardStatistics) publishCounts(counts shardCounts) {
	s.matchCount.Store(counts.matchCount)
	s.eventCount.Store(counts.eventCount)
	s.responseCount.Store(counts.responseCount)
}

// lagReport is the immutable result of shard.checkDelays.
type lagReport struct {
	watchers []LaggingWatcher
	maxDelay time.Duration
}

// GetStatistics sums the statistics of all shards.
func (h *Hub) GetStatistics() (total Statistics) {
	for _, s := range *h.shards.Load() {
		part := &s.statistics
		total.StreamCount += part.streamCount.Load()
		total.WatcherCount += part.watcherCount.Load()
		total.HeldBytes += part.heldBytes.Load()
		total.MatchCount += part.matchCount.Load()
		total.EventCount += part.eventCount.Load()
		total.ResponseCount += part.responseCount.Load()
		total.CompactedCount += part.compactedCount.Load()
		total.ResyncCount += part.resyncCount.Load()
		if report := part.lagReport.Load(); report != nil {
			total.LaggingCount += len(report.watchers)
			total.MaxDelay = max(total.MaxDelay, report.maxDelay)
		}
	}
	return total
}

// ListLaggingWatchers returns the watchers that lagged at most maxDelayCheckInterval ago, the furthest behind first.
func (h *Hub) ListLaggingWatchers() (lagging []LaggingWatcher) {
	for _, s := range *h.shards.Load() {
		if report := s.statistics.lagReport.Load(); report != nil {
			lagging = append(lagging, report.watchers...)
		}
	}
	slices.SortFunc(lagging, func(left, right LaggingWatcher) int { return cmp.Compare(right.RevisionCount, left.RevisionCount) })
	return lagging
}

// BuildCollectors returns the Hub's Statistics as Prometheus metrics.
func (h *Hub) BuildCollectors() []prometheus.Collector {
	newGauge := func(name, help string, getValue func(Statistics) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return getValue(h.GetStatistics()) })
	}
	newCounter := func(name, help string, labels prometheus.Labels, getValue func(Statistics) uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue(h.GetStatistics())) })
	}
	getMaxLag := func(Statistics) float64 {
		if lagging := h.ListLaggingWatchers(); len(lagging) > 0 {
			return float64(lagging[0].RevisionCount)
		}
		return 0
	}
	const cutOffName, cutOffHelp = "quorate_watch_cut_offs_total", "Watches that the server ended."
	return []prometheus.Collector{
		newGauge("quorate_watch_streams", "Open Watch calls and feeds.", func(s Statistics) float64 { return float64(s.StreamCount) }),
		newGauge("quorate_watchers", "Open watches.", func(s Statistics) float64 { return float64(s.WatcherCount) }),
		newGauge("quorate_watchers_lagging", "Watches that are catching up or stalled.", func(s Statistics) float64 { return float64(s.LaggingCount) }),
		newGauge("quorate_watch_max_lag_revisions", "Lag of the watch that is furthest behind.", getMaxLag),
		newGauge("quorate_watch_max_delay_seconds", "Age of the oldest revision that some watch has not passed.", func(s Statistics) float64 { return s.MaxDelay.Seconds() }),
		newCounter("quorate_watch_events_total", "Deliveries of an event to a watch or a feed.", nil, func(s Statistics) uint64 { return s.EventCount }),
		newCounter("quorate_watch_responses_total", "Watch responses sent.", nil, func(s Statistics) uint64 { return s.ResponseCount }),
		newCounter(cutOffName, cutOffHelp, prometheus.Labels{"reason": "compacted"}, func(s Statistics) uint64 { return s.CompactedCount }),
		newCounter(cutOffName, cutOffHelp, prometheus.Labels{"reason": "resync"}, func(s Statistics) uint64 { return s.ResyncCount }),
	}
}
