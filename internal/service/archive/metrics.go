package archive

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/platform/clock"
)

type archiverMetrics struct {
	// currentTime is the boot time of the Head.CurrentTime that a restore can reach, and baseDueTime that of the next base.
	// Each is nil while it is unknown.
	currentTime, baseDueTime                        atomic.Pointer[time.Duration]
	lastIndex, writtenBytes, gapCount, failureCount atomic.Uint64
}

func (a *Archiver) recordCurrentTime(currentTime time.Duration) {
	if a.hasUsableBase() {
		a.metrics.currentTime.Store(&currentTime)
	}
}

// RegisterMetrics adds the archiver's metrics to registry.
func (a *Archiver) RegisterMetrics(registry prometheus.Registerer) {
	metrics := &a.metrics
	addGauge(registry, "quorate_archive_lag_seconds", "Age of the newest state that the archive can restore, or +Inf while that is unknown.",
		func() float64 {
			if !a.hasUsableBase() {
				return math.Inf(1)
			}
			return getAgeSeconds(metrics.currentTime.Load(), math.Inf(1))
		})
	addGauge(registry, "quorate_archive_base_overdue_seconds", "Time for which the next base has been due.",
		func() float64 { return getAgeSeconds(metrics.baseDueTime.Load(), 0) })
	addGauge(registry, "quorate_archive_last_index", "Index of the last archived entry.",
		func() float64 { return float64(metrics.lastIndex.Load()) })
	addCounter(registry, "quorate_archive_written_bytes_total", "Size of the segments and bases written.", &metrics.writtenBytes)
	addCounter(registry, "quorate_archive_gaps_total", "Gaps found, because no replica had the next entry or the store lost a segment.", &metrics.gapCount)
	addCounter(registry, "quorate_archive_failures_total", "Failed attempts to read a replica or to write.", &metrics.failureCount)
}

func getAgeSeconds(bootTime *time.Duration, unknownAge float64) float64 {
	if bootTime == nil {
		return unknownAge
	}
	return max(clock.ReadBootTime()-*bootTime, 0).Seconds()
}

func addGauge(registry prometheus.Registerer, name, help string, getValue func() float64) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
}

func addCounter(registry prometheus.Registerer, name, help string, count *atomic.Uint64) {
	options := prometheus.CounterOpts{Name: name, Help: help}
	promauto.With(registry).NewCounterFunc(options, func() float64 { return float64(count.Load()) })
}
