package watch

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// BuildCollectors returns the Hub's Statistics as Prometheus metrics.
func (h *Hub) BuildCollectors() []prometheus.Collector {
	newGauge := func(name, help string, value *atomic.Int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	newCounter := func(name, help string, labels prometheus.Labels, value *atomic.Uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(value.Load()) })
	}
	const cutOffName, cutOffHelp = "quorate_watch_cut_offs_total", "Watches that the server ended."
	s := &h.statistics
	return []prometheus.Collector{
		lagCollector{h},
		newGauge("quorate_watch_streams", "Open Watch calls.", &s.streamCount),
		newGauge("quorate_watchers", "Open watches.", &s.watcherCount),
		newCounter("quorate_watch_events_total", "Deliveries of an event to a watch.", nil, &s.eventCount),
		newCounter("quorate_watch_responses_total", "Watch responses sent.", nil, &s.responseCount),
		newCounter(cutOffName, cutOffHelp, prometheus.Labels{"reason": "compacted"}, &s.compactedCount),
		newCounter(cutOffName, cutOffHelp, prometheus.Labels{"reason": "resync"}, &s.resyncCount),
	}
}
