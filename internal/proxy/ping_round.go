package proxy

import (
	"sync/atomic"
	"time"

	"quorate/internal/transport/rpc"
)

// After holdTimeout without an answer, a write leaves its lane, so that the limits of callOrder apply.
const holdTimeout = time.Second

// needsHold reports whether a write must wait until the latency of its TCP connection is known.
func (c *forwardedCall) needsHold() bool {
	pinger := rpc.GetPinger(c.client)
	return pinger != nil && !pinger.IsMeasured()
}

// holdWrite lets a write whose flow.Request.IsHeld is set wait for PINGs without a position or credit, so that it delays no other connection.
func (c *forwardedCall) holdWrite(flushQueue *rpc.FlushQueue) {
	rpc.NotifyClientWait(c.client)
	var hasEnded atomic.Bool
	releaseHold := rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		// Only the first call may use c.
		if !hasEnded.Swap(true) {
			c.lane.releaseHold(flushQueue, &c.queued)
		}
	})
	if rpc.GetPinger(c.client).AwaitMeasurement(flushQueue, releaseHold) {
		flushQueue.RunAfter(holdTimeout, releaseHold)
	} else {
		releaseHold(flushQueue)
	}
}
