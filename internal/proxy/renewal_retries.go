package proxy

import (
	"sync"
	"sync/atomic"

	"quorate/internal/transport/rpc"
)

// restartsPerRenewal doubles the retries with each round trip in which the upstream accepts them.
const restartsPerRenewal = 2

// renewalRetries holds, oldest first, the renewals that an upstream has refused or could not serve. Passing a refusal on
// would end the client's stream, which costs both tiers many times as much as a renewal. A retry follows the end of another
// renewal, or else retryDelay, so an overloaded upstream gets retries in proportion to what it serves.
// See journal/renewal-collapse.md.
type renewalRetries struct {
	// hasCalls spares each renewal the mutex.
	hasCalls     atomic.Bool
	mutex        sync.Mutex
	calls        []*forwardedCall
	isTimerArmed bool
}

func (r *renewalRetries) addCall(flushQueue *rpc.FlushQueue, c *forwardedCall) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, c)
	r.hasCalls.Store(true)
	r.armTimerLocked(flushQueue)
}

func (r *renewalRetries) armTimerLocked(flushQueue *rpc.FlushQueue) {
	if !r.isTimerArmed && len(r.calls) > 0 {
		r.isTimerArmed = true
		flushQueue.RunAfter(retryDelay, r.handleTimer)
	}
}

func (r *renewalRetries) handleTimer(flushQueue *rpc.FlushQueue) {
	r.restartCalls(flushQueue, 1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isTimerArmed = false
	r.armTimerLocked(flushQueue)
}

// restartCalls starts another attempt of up to maxCount calls, in the flush of flushQueue.
func (r *renewalRetries) restartCalls(flushQueue *rpc.FlushQueue, maxCount int) {
	if !r.hasCalls.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	restarted := r.calls[:min(maxCount, len(r.calls))]
	r.calls = r.calls[len(restarted):]
	for _, c := range restarted {
		flushQueue.Defer(rpc.FlusherFunc(c.startAttempt))
	}
	clear(restarted)
	r.hasCalls.Store(len(r.calls) > 0)
}
