package archive

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/platform/clock"
)

type archiverMetrics struct {
	// currentTime is the Head.CurrentTime that a restore can reach, or the start of the process.
	currentTime                                     atomic.Pointer[time.Time]
	lastIndex, writtenBytes, gapCount, failureCount atomic.Uint64
}

func (a *Archiver) recordCurrentTime(currentTime time.Time) {
	if a.hasUsableBase() {
		a.metrics.currentTime.Store(&currentTime)
	}
}

// RegisterMetrics adds the archiver's metrics to registry.
func (a *Archiver) RegisterMetrics(registry prometheus.Registerer) {
	metrics := &a.metrics
	addGauge(registry, "quorate_archive_lag_seconds", "Age of the newest state that the archive can restore.",
		func() float64 { return getAgeSeconds(*metrics.currentTime.Load()) })
	addGauge(registry, "quorate_archive_base_overdue_seconds", "Time for which the next base has been due.",
		func() float64 {
			if base := a.newestBase.Load(); base != nil {
				return getAgeSeconds(base.Time.Add(a.options.BaseInterval))
			}
			return 0
		})
	addGauge(registry, "quorate_archive_last_index", "Index of the last archived entry.",
		func() float64 { return float64(metrics.lastIndex.Load()) })
	addCounter(registry, "quorate_archive_written_bytes_total", "Size of the segments and bases written.", &metrics.writtenBytes)
	addCounter(registry, "quorate_archive_gaps_total", "Gaps recorded because no replica had the next entry.", &metrics.gapCount)
	addCounter(registry, "quorate_archive_failures_total", "Failed attempts to read a replica or to write.", &metrics.failureCount)
}

func getAgeSeconds(instant time.Time) float64 {
	return max(clock.ReadWallTime().Sub(instant), 0).Seconds()
}

func addGauge(registry prometheus.Registerer, name, help string, getValue func() float64) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
}

func addCounter(registry prometheus.Registerer, name, help string, count *atomic.Uint64) {
	options := prometheus.CounterOpts{Name: name, Help: help}
	promauto.With(registry).NewCounterFunc(options, func() float64 { return float64(count.Load()) })
}
