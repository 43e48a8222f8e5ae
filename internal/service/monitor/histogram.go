package monitor

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// firstBucketBound is the upper bound of bucket 0. Each further bound is twice the previous one.
	firstBucketBound = 31250 * time.Nanosecond
	// bucketCount includes a last bucket without a bound, above 16 s.
	bucketCount = 21
)

// Histogram counts durations with two atomic additions. The zero value is empty.
type Histogram struct {
	counts [bucketCount]atomic.Uint64
	// sumMicroseconds lasts for 580,000 years of summed latency; nanoseconds would overflow within months.
	sumMicroseconds atomic.Uint64
}

// Observe is safe for concurrent use.
func (h *Histogram) Observe(duration time.Duration) { h.observeRepeatedly(duration, 1) }

func (h *Histogram) observeRepeatedly(duration time.Duration, count uint64) {
	h.counts[min(bits.Len64(uint64(max(duration-1, 0)/firstBucketBound)), bucketCount-1)].Add(count)
	h.sumMicroseconds.Add(count * uint64(duration/time.Microsecond))
}

// distribution is a copy of one Histogram or the sum of several.
type distribution struct {
	counts          [bucketCount]uint64
	sumMicroseconds uint64
}

func (d *distribution) addHistogram(h *Histogram) {
	for index := range d.counts {
		d.counts[index] += h.counts[index].Load()
	}
	d.sumMicroseconds += h.sumMicroseconds.Load()
}

func (d *distribution) buildMetric(description *prometheus.Desc, labelValues ...string) prometheus.Metric {
	buckets := make(map[float64]uint64, bucketCount)
	var totalCount uint64
	for index, count := range d.counts {
		if totalCount += count; index < bucketCount-1 {
			buckets[(firstBucketBound << index).Seconds()] = totalCount
		}
	}
	return prometheus.MustNewConstHistogram(description, totalCount, float64(d.sumMicroseconds)/1e6, buckets, labelValues...)
}
