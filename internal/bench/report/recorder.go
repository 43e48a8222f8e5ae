// Package report records measurements, merges them across processes and prints them.
package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency identifies a histogram.
type Latency int

// The histograms. Write also contains every Lock and Renewal sample.
const (
	Read Latency = iota
	Write
	Lock
	Renewal
	// Handover is the time from the send of a lock's release until its next waiter has the grant.
	Handover
	// Claim is the time from the scheduled submission of a queue's item until a worker has it.
	Claim
	// Barrier is the time from the first arrival of a generation until its last participant knows that it is open.
	Barrier
	// BulkWrite has the large transactions of the bulk workload, which are not in Write.
	BulkWrite
	Watch
	// GlobalWatch has the deliveries of the fleet's global put if its scale is above 1. Otherwise they are in Watch.
	GlobalWatch
	WatchResume
	ExpiryDelay
	Scenario
	SendLag
	// IdleEcho is the round trip of a bare TCP echo between the machines before the run.
	IdleEcho
	latencyCount
)

var latencyNames = [latencyCount]string{
	"read", "write", "lock", "renewal", "handover", "claim", "barrier", "bulk_write",
	"watch", "global_watch", "watch_resume", "expiry_delay", "scenario", "send_lag", "idle_echo",
}

func (l Latency) String() string { return latencyNames[l] }

// Counter identifies an event count.
type Counter int

// The counters.
const (
	// Requests counts successful requests.
	Requests Counter = iota
	Deliveries
	WatchBytes
	Acquisitions
	Releases
	// Offered counts the scheduled requests of a workload that retries, without the retries.
	Offered
	// BulkBytes counts the values of acknowledged bulk writes.
	BulkBytes
	// Refusals counts requests that the server rejected as overload, without executing them.
	Refusals
	// Timeouts counts requests whose deadline passed.
	Timeouts
	// Errors counts all other failed requests, and requests still unanswered after the drain timeout.
	Errors
	// Dropped counts requests that were not sent because too many were outstanding.
	Dropped
	// BulkFailures counts the failed bulk writes, which are in no other counter.
	BulkFailures
	Reconnects
	// WatchCutoffs counts watches that the server canceled with a compact revision.
	WatchCutoffs
	// StalledCutoffs counts the cut-offs of streams that the workload stalled on purpose.
	StalledCutoffs
	// LeasesLost counts leases that ended while their owner was renewing them.
	LeasesLost
	// LeasesUnrenewed counts those of LeasesLost whose renewal was due within the TTL, but which the generator sent later or never.
	LeasesUnrenewed
	// LocksLost counts the try-locks of the fleet that ended while their live worker held them.
	LocksLost
	// Extensions counts the renewals that an overloaded cluster extended. Leases may expire later beside those.
	Extensions
	counterCount
)

var counterNames = [counterCount]string{
	"requests", "deliveries", "watch_bytes", "acquisitions", "releases", "offered", "bulk_bytes", "refusals", "timeouts", "errors",
	"dropped", "bulk_failures", "reconnects", "watch_cutoffs", "stalled_cutoffs", "leases_lost", "leases_unrenewed",
	"locks_lost", "extensions",
}

func (c Counter) String() string { return counterNames[c] }

// Histograms store microseconds with a relative error below 1%.
const (
	maxLatency        = time.Hour
	significantDigits = 2
)

// Recorder holds the measurements of one interval. It is not safe for concurrent use.
type Recorder struct {
	Counters   [counterCount]int64
	histograms [latencyCount]*hdrhistogram.Histogram
}

// NewRecorder returns an empty Recorder.
func NewRecorder() *Recorder {
	recorder := &Recorder{}
	for index := range recorder.histograms {
		recorder.histograms[index] = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)
	}
	return recorder
}

// RecordLatency adds count samples of latency, clamped to the histogram's range.
func (r *Recorder) RecordLatency(kind Latency, latency time.Duration, count int64) {
	if err := r.histograms[kind].RecordValues(min(max(latency, 0), maxLatency).Microseconds(), count); err != nil {
		panic(err)
	}
}

// Add adds the measurements of other.
func (r *Recorder) Add(other *Recorder) {
	for index, histogram := range other.histograms {
		if histogram.TotalCount() > 0 {
			r.histograms[index].Merge(histogram)
		}
	}
	for index, count := range other.Counters {
		r.Counters[index] += count
	}
}

// Reset removes all measurements.
func (r *Recorder) Reset() {
	for _, histogram := range r.histograms {
		histogram.Reset()
	}
	clear(r.Counters[:])
}

// ResetThroughput zeroes the counters that are reported as rates.
func (r *Recorder) ResetThroughput() {
	clear(r.Counters[:Refusals])
}

func getPercentileMilliseconds(histogram *hdrhistogram.Histogram, percentile float64) float64 {
	return float64(histogram.ValueAtPercentile(percentile)) / 1000
}
