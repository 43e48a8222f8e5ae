package batchrpc

import (
	"sync/atomic"
	"time"
)

const (
	// messagesPerLatency messages leave in the time that a request takes. Waiting for the next one
	// therefore adds an eighth to the mean latency.
	messagesPerLatency = 4
	maxMessageInterval = 5 * time.Millisecond
	// latencySmoothing is the number of samples over which the latency is averaged.
	latencySmoothing = 8
)

// pacer spaces the messages of a stream by a fraction of the upstream's latency. A replica's network saturates
// on packets long before it does on bytes, and its latency then grows, so congestion makes batches larger.
type pacer struct {
	interval time.Duration
	// dueTime is the earliest time of the next message.
	dueTime time.Duration
	// One request at a time is timed. sampleTime is its send time, or 0, and latency is that of the previous one.
	sampleID            uint64
	sampleTime, latency atomic.Int64
}

// recordMessage lets one message follow a pause at once, so that a sparse stream is rarely delayed.
func (p *pacer) recordMessage(now time.Duration, lastRequestID uint64) {
	p.dueTime = min(max(p.dueTime+p.interval, now), now+p.interval)
	if p.sampleTime.CompareAndSwap(0, int64(now)) {
		p.sampleID = lastRequestID
	}
}

func (p *pacer) isSampled(requestID uint64) bool {
	return requestID == p.sampleID && p.sampleTime.Load() != 0
}

func (p *pacer) finishSample(now time.Duration) {
	latency := now - time.Duration(p.sampleTime.Swap(0))
	p.latency.Store(int64(latency))
	p.interval += (min(latency/messagesPerLatency, maxMessageInterval) - p.interval) / latencySmoothing
}

// estimateLatency may be called by any goroutine.
func (p *pacer) estimateLatency(now time.Duration) (latency time.Duration, isMeasuring bool) {
	latency = time.Duration(p.latency.Load())
	if sampleTime := time.Duration(p.sampleTime.Load()); sampleTime != 0 {
		return max(latency, now-sampleTime), true
	}
	return latency, false
}
