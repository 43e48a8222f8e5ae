package rpc

import (
	"math/rand/v2"
	"time"
)

// Many connections overload a link or a poller even at minCallWindow, and calls that expire in the client's queue pass any open window at
// the offered rate. So the connections of a shared bottleneck get a call rate, and the window of one that is ahead of it closes (journal/call-pacing.md).
const (
	// A connection may be ahead of its rate by pacingRoundDuration. The rate changes once in that time.
	pacingRoundDuration = time.Second
	// The window then closes for at most maxPacingPause, or maxSaturatedPause while a poller remains saturated.
	maxPacingPause, maxSaturatedPause = 3 * time.Second, 10 * time.Second
	// Pacing starts at 1/initialRateDivisor of the connection's rate. All rates are in calls per second.
	initialRateDivisor = 8
	minCallRate        = 0.5
	// A round without a queue multiplies the rate by 2 until the first reduction, and then by growthFactor.
	// additiveGrowth makes the rates of the connections converge.
	growthFactor, additiveGrowth, reductionFactor = 1.125, 0.25, 2.0 / 3
	// An input delay above half of saturatedInputDelay stops the growth. A lasting one above all of it reduces a rate.
	saturatedInputDelay = 500 * time.Millisecond
	// So does a queue on the link, but only for congestionMemory after several overdue probes, because jitter looks the same.
	congestionMemory = 10 * time.Second
	// A process under a CPU quota does not see how long input waits while it is throttled. So for saturationMemory, any slow probe reduces a rate.
	saturationMemory = time.Minute
	// When a poller becomes saturated, the window of each socket with minBacklogBytes of unread input closes.
	minBacklogBytes = 1 << 10
)

// callPacer is a token bucket in the form of the generic cell rate algorithm.
type callPacer struct {
	// rate is 0 without pacing.
	rate float64
	// refillTime is when the bucket is full again.
	refillTime                time.Duration
	reductionTime, changeTime time.Duration
	isInSlowStart             bool
}

// chargeCall reports whether the bucket is empty. It holds at least two calls.
func (p *callPacer) chargeCall(now time.Duration) (isEmpty bool) {
	interval := time.Duration(float64(time.Second) / p.rate)
	p.refillTime = min(max(p.refillTime, now)+interval, now+maxPacingPause)
	return p.refillTime-now > max(pacingRoundDuration, interval)
}

// reduceRate follows the delay of a probe or call that was sent at sendTime. It ignores what the previous reduction could not have prevented.
func (p *callPacer) reduceRate(now, sendTime time.Duration, observedRate float64) {
	switch p.changeTime = now; {
	case p.rate == 0:
		p.rate, p.reductionTime, p.isInSlowStart = max(observedRate/initialRateDivisor, minCallRate), now, true
	case sendTime-p.reductionTime >= pacingRoundDuration:
		p.rate, p.reductionTime, p.isInSlowStart = max(p.rate*reductionFactor, minCallRate), now, false
	}
}

func (p *callPacer) raiseRate(now time.Duration) {
	factor := growthFactor
	if p.isInSlowStart {
		factor = 2
	}
	for range min(now-p.changeTime, maxPacingPause) / pacingRoundDuration {
		p.rate, p.changeTime = p.rate*factor+additiveGrowth, now
	}
}

// getBurstSize returns the calls of a full bucket.
func (p *callPacer) getBurstSize() int {
	return max(int(p.rate*pacingRoundDuration.Seconds()), minCallWindow)
}

// paceCall follows the headers of each call on a connection that renews leases.
func (c *connection) paceCall(flushQueue *FlushQueue) {
	w, now, inputDelay := &c.callWindow, c.socket.GetPollTime(), flushQueue.GetInputDelay()
	isSaturated := inputDelay > saturatedInputDelay && flushQueue.IsOverloaded()
	if !isSaturated && w.pacer.rate == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isSaturated && w.renewalStreamCount > 0 {
		w.reduceCallRate(now, now-inputDelay)
		c.server.reportSaturation(now)
	}
	if w.pacer.rate != 0 && w.pacer.chargeCall(now) && !w.isClosed {
		c.pauseCallsLocked(flushQueue)
	}
}

// pauseCallsLocked closes the window. The frame is a probe too.
func (c *connection) pauseCallsLocked(flushQueue *FlushQueue) {
	c.callWindow.probeTime, c.callWindow.dueTime = c.socket.GetPollTime(), 0
	c.sendStreamLimitLocked(flushQueue, 0)
}

// reportSaturation pauses the backlogged connections at the start of a saturation. They would otherwise send until the poller reaches them.
func (server *Server) reportSaturation(now time.Duration) {
	if previous := time.Duration(server.saturationTime.Swap(int64(now))); previous == 0 || now-previous > minLimitDuration {
		go server.updateConnections(func(c *connection) {
			if c.callWindow.renewalStreamCount > 0 {
				c.callWindow.isPauseRequested = true
				c.notifyPollerLocked()
			}
		})
	}
}

// handleWindowNotificationLocked serves isPauseRequested, and ends the limit of a connection whose last keepalive stream has ended, so that it can open another.
func (c *connection) handleWindowNotificationLocked(flushQueue *FlushQueue) {
	w, now := &c.callWindow, c.socket.GetPollTime()
	switch {
	case w.renewalStreamCount == 0 && w.pacer.rate != 0:
		c.sendWindowProbeLocked(flushQueue)
	case w.renewalStreamCount > 0 && w.isPauseRequested && !w.isClosed && c.socket.GetUnreadBytes() >= minBacklogBytes:
		w.reduceCallRate(now, now)
		c.pauseCallsLocked(flushQueue)
	}
	w.isPauseRequested = false
}

// reduceCallRate starts pacing if necessary.
func (w *callWindow) reduceCallRate(now, sendTime time.Duration) {
	if w.renewalStreamCount == 0 {
		return
	}
	w.pacer.reduceRate(now, sendTime, w.callRate)
	if w.slowTime = max(w.slowTime, now); w.size == 0 {
		w.size = w.pacer.getBurstSize()
	}
}

// extendPauseLocked reports whether a paced window remains closed. The random delay spreads the calls that follow the end of the saturation.
func (c *connection) extendPauseLocked() bool {
	w, now := &c.callWindow, c.socket.GetPollTime()
	if !w.isClosed || w.pacer.rate == 0 || !isRecent(&c.server.saturationTime, now, pacingRoundDuration) || now-w.probeTime > maxSaturatedPause-maxPacingPause {
		return false
	}
	w.dueTime = now + rand.N(maxPacingPause)
	w.slowTime, w.pacer.changeTime = w.dueTime, w.dueTime
	return true
}

// adjustCallRateLocked follows the acknowledgment of a probe, which has waited for linkDelay in the network and for inputDelay in this process.
func (c *connection) adjustCallRateLocked(linkDelay, inputDelay time.Duration) {
	w, now := &c.callWindow, c.socket.GetPollTime()
	isPaced := w.pacer.rate != 0
	switch {
	case linkDelay >= minQueueingDelay && (isPaced || c.byteWindow.size != 0) && isRecent(&c.server.congestionTime, now, congestionMemory),
		linkDelay+inputDelay > targetRoundTripTime && isPaced && isRecent(&c.server.saturationTime, now, saturationMemory):
		w.reduceCallRate(now, w.probeTime)
	case w.size == 0:
		w.pacer = callPacer{}
	case inputDelay > saturatedInputDelay/2:
		w.pacer.changeTime, w.slowTime = now, max(w.slowTime, now)
	case isPaced:
		w.pacer.raiseRate(now)
	}
	if w.pacer.rate != 0 {
		w.size = min(w.size, w.pacer.getBurstSize())
	}
}
