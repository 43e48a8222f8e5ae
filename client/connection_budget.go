package client

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBackoffFactor is the largest multiple of a caller's interval between two connections.
	maxBackoffFactor = 16
	// backoffHalfLife is the time in which that multiple halves.
	backoffHalfLife = 10 * time.Second
)

// connectionBudget limits the connections that a client opens because an answer is late. A frozen server and a
// saturated one look alike, but all clients of a saturated one are late together, and a handshake costs it as much as
// dozens of renewals. So each such connection doubles the wait for the next, with jitter (journal/connection-budget.md).
// The replacement of a connection that has failed is not counted. The zero value is ready for use.
type connectionBudget struct {
	isInOutage atomic.Bool

	mutex sync.Mutex
	// lastOpenTime is a readClock time. The next connection follows it by waitFactor times the caller's interval.
	lastOpenTime time.Duration
	// backoffFactor is waitFactor without its jitter.
	backoffFactor, waitFactor float64
}

// tryAcquire reports whether the caller may open a connection. interval is its mean wait after the first one.
func (b *connectionBudget) tryAcquire(interval time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := readClock()
	elapsed := now - b.lastOpenTime
	if float64(elapsed) < b.waitFactor*float64(interval) {
		return false
	}
	decay := math.Exp2(-float64(elapsed) / float64(backoffHalfLife))
	b.lastOpenTime = now
	b.backoffFactor = min(max(2*b.backoffFactor*decay, 1), maxBackoffFactor)
	b.waitFactor = b.backoffFactor * (0.5 + rand.Float64())
	return true
}

// recordOutage follows a request that no server was available for.
func (b *connectionBudget) recordOutage() { b.isInOutage.Store(true) }

// recordSuccess forgets the backoff of an outage, which says nothing about saturation, and would delay the next failover.
func (b *connectionBudget) recordSuccess() {
	if b.isInOutage.Load() && b.isInOutage.Swap(false) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.backoffFactor, b.waitFactor = 0, 0
	}
}

// addJitter returns a uniformly distributed duration between 0.5 and 1.5 times mean.
func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean+1) }
