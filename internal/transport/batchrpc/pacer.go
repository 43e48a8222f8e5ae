package batchrpc

import (
	"cmp"
	"time"
)

const (
	// messagesPerLatency messages leave in the time that a request takes. Waiting for the next one
	// therefore adds an eighth to the mean latency.
	messagesPerLatency = 4
	maxMessageInterval = 40 * time.Millisecond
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
	sampleTime, latency time.Duration
}

// recordMessage lets one message follow a pause at once, so that a sparse stream is rarely delayed.
func (p *pacer) recordMessage(now time.Duration, lastRequestID uint64) {
	p.dueTime = min(max(p.dueTime+p.interval, now), now+p.interval)
	if p.sampleTime == 0 {
		p.sampleID, p.sampleTime = lastRequestID, now
	}
}

// estimateLatency returns the time that a request would take now.
func (p *pacer) estimateLatency(now time.Duration) time.Duration {
	return max(p.latency, now-cmp.Or(p.sampleTime, now))
}

func (p *pacer) isSampled(requestID uint64) bool {
	return requestID == p.sampleID && p.sampleTime != 0
}

func (p *pacer) finishSample(now time.Duration) {
	p.latency, p.sampleTime = now-p.sampleTime, 0
	p.interval += (min(p.latency/messagesPerLatency, maxMessageInterval) - p.interval) / latencySmoothing
}
