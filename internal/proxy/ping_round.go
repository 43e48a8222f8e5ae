package proxy

import (
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/transport/rpc"
)

// In a PING round, a change over TCP waits for its client without a position or credit, so it delays no other connection.
const (
	// maxPingRounds lets a slow connection change a key that others use all the time.
	maxPingRounds = 2
	// A round takes up to three round trips. A change whose timeout is below minTimeoutRoundTrips gets none for a conflict, because it could fail at every attempt.
	minTimeoutRoundTrips = 3*maxPingRounds + 2
	// After holdTimeout without an answer, a write leaves its lane, so that the limits of callOrder apply.
	holdTimeout = time.Second
)

// needsPingRound reports whether the client of a change may have given up, and then have used one of
// its keys on another connection. Such a call would have arrived after state.ConfirmedTime.
func (c *forwardedCall) needsPingRound(flushQueue *rpc.FlushQueue, state rpc.PingState) bool {
	if c.client.IsAbandoned() || rpc.IsOriginAbandoned(c.client) || (c.timeout > 0 && c.timeout < minTimeoutRoundTrips*state.RoundTrip) {
		return false
	}
	return c.proxy.accesses.checkConflict(c, state.ConfirmedTime, flushQueue.GetPollTime(), c.pingRoundCount >= maxPingRounds)
}

// needsHold reports whether a write starts with a PING round. The first of a connection does, which measures its latency.
func (c *forwardedCall) needsHold(flushQueue *rpc.FlushQueue) bool {
	pinger := rpc.GetPinger(c.client)
	if pinger == nil {
		return false
	}
	state := pinger.GetState(flushQueue.GetPollTime())
	return (state.ConfirmedTime == 0 && c.pingRoundCount == 0) || (state.IsSlow && c.needsPingRound(flushQueue, state))
}

// holdWrite runs a PING round for a write whose flow.Request.IsHeld is set. Only its first ending may use c.
func (c *forwardedCall) holdWrite(flushQueue *rpc.FlushQueue) {
	rpc.NotifyClientWait(c.client)
	var hasEnded atomic.Bool
	releaseHold := func(flushQueue *rpc.FlushQueue) {
		if !hasEnded.Swap(true) {
			c.lane.releaseHold(flushQueue, &c.queued)
		}
	}
	isStarted := rpc.GetPinger(c.client).AwaitPings(flushQueue, rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		if hasEnded.Swap(true) {
			return
		}
		if c.pingRoundCount++; c.needsHold(flushQueue) {
			c.holdWrite(flushQueue)
		} else {
			c.lane.releaseHold(flushQueue, &c.queued)
		}
	}))
	if isStarted {
		flushQueue.RunAfter(holdTimeout, releaseHold)
	} else {
		releaseHold(flushQueue)
	}
}

// tryStartPingRoundLocked is the last check of p, and covers all calls with an earlier position.
// If p needs a round, all unconfirmed changes of its connection lose their positions, which keeps their order.
func (o *callOrder) tryStartPingRoundLocked(flushQueue *rpc.FlushQueue, p *position) (isStarted bool) {
	pinger := rpc.GetPinger(p.call.client)
	if pinger == nil {
		return false
	}
	state := pinger.GetState(flushQueue.GetPollTime())
	if state.ConfirmedTime >= p.startTime || !p.call.needsPingRound(flushQueue, state) {
		return false
	}
	if !pinger.AwaitPings(flushQueue, rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		o.mutex.Lock()
		o.resumeClientLocked(flushQueue, p)
		o.startCallsAndUnlock(flushQueue)
	})) {
		return false
	}
	o.positions = slices.DeleteFunc(o.positions, func(other *position) bool {
		if other.isConfirmed || other.clientID != p.clientID {
			return false
		}
		if o.suspendLocked(other); other.call.needsPingRound(flushQueue, state) {
			other.call.pingRoundCount++
		}
		return true
	})
	o.suspended[p.clientID].isInPingRound = true
	return true
}
