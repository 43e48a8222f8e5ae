package watch

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
)

// LaggingWatcher is a watcher that is catching up, or whose stream accepts nothing.
type LaggingWatcher struct {
	Key, End     string
	ConnectionID uint64
	// RevisionCount is the number of revisions that were not yet scanned for the watcher.
	RevisionCount int64
	IsStalled     bool
}

// ListLaggingWatchers returns the lagging watchers, the furthest behind first. It visits
// no live watcher. It blocks, so it must not run on the Hub's goroutine.
func (h *Hub) ListLaggingWatchers() []LaggingWatcher {
	var lagging []LaggingWatcher
	done := make(chan struct{})
	addWatcher := func(w *watcher) {
		lagging = append(lagging, LaggingWatcher{
			Key: w.key, End: w.end, ConnectionID: w.stream.transport.GetConnectionID(),
			RevisionCount: max(w.feed.source.GetRevision()+1-w.getCursor(), 0), IsStalled: w.group == nil,
		})
	}
	isPosted := h.Post(func() {
		defer close(done)
		for s := range h.blockedStreams {
			for w := range s.blockedWatchers {
				addWatcher(w)
			}
		}
		for _, f := range h.feeds {
			for _, c := range f.lagging {
				for _, w := range c.listWatchers() {
					addWatcher(w)
				}
			}
		}
	})
	if !isPosted {
		return nil
	}
	<-done
	slices.SortFunc(lagging, func(left, right LaggingWatcher) int { return cmp.Compare(right.RevisionCount, left.RevisionCount) })
	return lagging
}

var (
	laggingCountDescription = prometheus.NewDesc("quorate_watchers_lagging", "Watches that are catching up or stalled.", nil, nil)
	maxLagDescription       = prometheus.NewDesc("quorate_watch_max_lag_revisions", "Lag of the watch that is furthest behind.", nil, nil)
)

// lagCollector has fixed descriptions, so that it can be registered before the Hub runs.
type lagCollector struct{ hub *Hub }

func (lagCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- laggingCountDescription
	descriptions <- maxLagDescription
}

func (c lagCollector) Collect(metrics chan<- prometheus.Metric) {
	lagging := c.hub.ListLaggingWatchers()
	var maxLag int64
	if len(lagging) > 0 {
		maxLag = lagging[0].RevisionCount
	}
	metrics <- prometheus.MustNewConstMetric(laggingCountDescription, prometheus.GaugeValue, float64(len(lagging)))
	metrics <- prometheus.MustNewConstMetric(maxLagDescription, prometheus.GaugeValue, float64(maxLag))
}
