package listener

import (
	"math"
	"time"
)

const (
	// A backlog of new handshakes is persistent if it keeps minPersistentShare of its length from one sample to the next.
	// At that rate it would outlast the default HandshakeTimeout.
	backlogSampleInterval = 4 * time.Second
	minPersistentShare    = 0.8
	// maxPersistentWait then limits the wait of a client without HTTP/2, until the backlog is empty.
	maxPersistentWait = 500 * time.Millisecond
	// A dropped client reconnects, which costs about 0.1 ms. Above this rate per core of a CPU quota, that would starve consensus.
	maxArrivalsPerCoreSecond = 6000
)

// handshakeBacklog distinguishes a persistent overload from a burst that is draining.
type handshakeBacklog struct {
	startTime, sampleTime, dropTime time.Duration
	arrivalCount, sampledCount      int
	// peakArrivalRate is the highest mean since startTime. The rate falls when the clients reach their connection limits.
	peakArrivalRate float64
	isPersistent    bool
}

// recordArrival reports whether stale waiters must be dropped now. waiterCount omits the arriving handshake, and quotaCores is 0 without a quota.
func (b *handshakeBacklog) recordArrival(now time.Duration, waiterCount int, quotaCores float64) bool {
	b.arrivalCount++
	if waiterCount == 0 {
		*b = handshakeBacklog{startTime: now, sampleTime: now, sampledCount: math.MaxInt}
	} else if now-b.sampleTime >= backlogSampleInterval {
		b.isPersistent = b.isPersistent || float64(waiterCount) >= minPersistentShare*float64(b.sampledCount)
		b.peakArrivalRate = max(b.peakArrivalRate, float64(b.arrivalCount)/(now-b.startTime).Seconds())
		b.sampleTime, b.sampledCount = now, waiterCount
	}
	exceedsQuota := quotaCores != 0 && b.peakArrivalRate > maxArrivalsPerCoreSecond*quotaCores
	if !b.isPersistent || exceedsQuota || now-b.dropTime < evictionInterval {
		return false
	}
	b.dropTime = now
	return true
}

// dropStaleWaitersLocked fails the oldest requests of HTTP/1.1 connection pools. Such a pool would otherwise give each new connection
// to a request that is about to time out, and close it at that timeout (journal/handshake-collapse.md).
func (q *handshakeQueue) dropStaleWaitersLocked(now time.Duration) {
	for element := q.newWaiters.Front(); element != nil; {
		next := element.Next()
		if h := element.Value.(*handshake); h.lacksHTTP2 && now-h.enqueueTime >= maxPersistentWait {
			q.newWaiters.Remove(element)
			h.interruptWait()
		}
		element = next
	}
}
