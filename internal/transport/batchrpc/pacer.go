package batchrpc

import (
	"cmp"
	"math/bits"
	"time"
)

const (
	// About messagesPerLatency messages leave in the time that a request takes. Waiting for the next one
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
	// isContinuous means that the latest message followed no pause.
	isContinuous bool
	// dueTime is the earliest time of the next message.
	dueTime time.Duration
	// One request at a time is timed. sampleTime is its send time, or 0, and latency is that of the previous one.
	sampleID            uint64
	sampleTime, latency time.Duration
}

// recordMessage lets one message follow a pause at once, so that a sparse stream is rarely delayed.
func (p *pacer) recordMessage(now time.Duration, lastRequestID uint64) {
	if p.isContinuous, p.dueTime = now < p.dueTime+p.interval, now; p.isContinuous {
		p.dueTime = getNextTick(now, p.interval)
	}
	if p.sampleTime == 0 {
		p.sampleID, p.sampleTime = lastRequestID, now
	}
}

// getNextTick returns the next multiple of the power of 2 that is nearest to interval. The streams of a proxy
// therefore send at the same times: in one packet if they share a connection, and after one pass over the clients' sockets.
func getNextTick(now, interval time.Duration) time.Duration {
	period := time.Duration(1) << bits.Len64(uint64(interval*3/4))
	return now - now%period + period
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
