package rpc

import (
	"time"

	"quorate/internal/transport/reactor"
)

const (
	// Several probes that exceed the base by maxStallDelay indicate a congestion even without a surge.
	maxStallDelay = 2 * time.Second
	// An overdue probe is evidence in a surge, after maxRoundDelay, or if under maxStarvedBytes have arrived meanwhile, with gaps.
	surgeProbeWeight, lateProbeWeight, starvedProbeWeight = 1, 0.65, 0.45
	maxStarvedBytes                                       = 36 << 10
	// For drainDuration after such evidence, the limited connections that meet a delay leave the link to the backlogs.
	drainDuration = 2 * targetRoundTripTime
	// A limit does not help a connection whose stuck output is below minStuckBytes.
	minStuckBytes = 4 * initialByteWindow
)

// probeState describes the last probe of a byteWindow.
type probeState struct {
	// followsBacklog means that it was sent without a limit.
	followsBacklog bool
	// isLate and isStalled tell how it has been reported to each linkCongestion.
	isLate, isStalled bool
	// The kernel had transferred startBytes when it was sent, and checkedBytes when it was last overdue.
	startBytes, checkedBytes int
	outOfOrderCount          uint32
	// onsetLink is the result of addOnsetProbe.
	onsetLink *linkCongestion
}

// hasSlowLinkLocked tells whether an overdue probe waits for the link, or for a busy or paused client (journal/busy-client-throttled.md).
// A client writes whole frames, so the link has held up the rest of an incomplete one.
func (c *connection) hasSlowLinkLocked() bool {
	output := c.socket.ReadOutputState()
	if c.byteWindow.size != 0 && (output.IsCongested || output.QueueingDelay > reactor.AcknowledgmentDelay) {
		return true
	}
	return c.socket.HasIncompleteInput() || (output.IsCongested && output.QueuedBytes >= minStuckBytes)
}

// handleOverdueProbeLocked starts the limit of the byteWindow, unless the client is the cause.
func (c *connection) handleOverdueProbeLocked(flushQueue *FlushQueue, now time.Duration) {
	w := &c.byteWindow
	if w.isClientBusy = !c.hasSlowLinkLocked(); !w.isClientBusy {
		delay, transferredBytes := now-w.probeTime-c.callWindow.baseRoundTripTime, c.readTransferredBytesLocked()
		c.reportOverdueProbeLocked(now, delay, transferredBytes)
		if delay >= maxRoundDelay {
			c.startByteLimitLocked(flushQueue, min(max(transferredBytes-w.probe.startBytes, initialByteWindow), maxByteWindow))
		}
	}
	if now-w.probeTime >= maxPacingPause && c.getLink().congestionTime.isAfter(now-congestionMemory) {
		// The link has drained by now. Earlier, these retransmissions would fill a long queue with duplicates.
		c.socket.UseLinearTimeouts()
	}
	// The cause of the delay can change.
	w.overdueTime = now + targetRoundTripTime
}

func (c *connection) reportOverdueProbeLocked(now, delay time.Duration, transferredBytes int) {
	p := &c.byteWindow.probe
	wasLate, becomesStalled := p.isLate, !p.isStalled && delay >= maxStallDelay
	isStarved := p.followsBacklog && p.checkedBytes == 0 && transferredBytes-p.startBytes < maxStarvedBytes && c.socket.ReadPacketCounts().OutOfOrderCount != p.outOfOrderCount
	for l, linkWeight := range c.iterateLinks(now) {
		// A backlog that precedes the limits prolongs them while it drains.
		isCongested := p.followsBacklog && transferredBytes > p.checkedBytes && delay < 2*maxStallDelay && l.backlogTime.isOwnAfter(now-drainDuration)
		var weight float64
		switch {
		case wasLate:
		case l.load.isSurging(now):
			p.isLate, weight = true, surgeProbeWeight
		case delay >= maxRoundDelay:
			p.isLate, weight = true, lateProbeWeight
		case isStarved:
			weight = starvedProbeWeight
		}
		if weight > 0 {
			isCongested = l.addSample(&l.lateByteProbes, lateByteThreshold, now, weight*linkWeight, 0) || isCongested
		}
		if becomesStalled {
			isCongested = l.addSample(&l.stalledByteProbes, stalledByteThreshold, now, linkWeight, linkWeight) || isCongested
		}
		if isCongested {
			c.server.reportCongestion(l, &l.backlogTime, now)
		}
	}
	p.checkedBytes, p.isStalled = transferredBytes, p.isStalled || becomesStalled
}

func (c *connection) readTransferredBytesLocked() int {
	if c.isClosed {
		return 0
	}
	progress, _ := c.socket.ReadTCPProgress() // It is 0 for a Unix socket.
	return int(progress.ReceivedBytes + progress.AcknowledgedBytes)
}

// handleLimitRequestLocked follows the start of a congestion, which the connection may not share, or its refutation.
func (c *connection) handleLimitRequestLocked(flushQueue *FlushQueue) {
	if rise := c.linkState.latencyRise; rise != 0 {
		if c.byteWindow.size != 0 {
			c.adoptLongerPathLocked(flushQueue, min(c.callWindow.baseRoundTripTime+rise, maxRaisedBase))
		}
		return
	}
	c.byteWindow.size, c.byteWindow.minDelay = min(c.byteWindow.size, initialByteWindow), minRaisedDelay
	c.startByteLimitLocked(flushQueue, initialByteWindow)
	if c.sampleLinkLocked(flushQueue); c.getLink().congestionTime.isAfter(c.socket.GetPollTime() - targetRoundTripTime) {
		c.startPacingLocked(flushQueue)
		// The responses to the calls in flight would keep the link full, so they wait for one round trip.
		c.byteWindow.sentBytes = c.byteWindow.size
		if c.sendByteProbeLocked(); c.byteWindow.isProbing {
			c.byteWindow.probe.onsetLink = c.getLink().addOnsetProbe(c.socket.GetPollTime())
		}
		c.scheduleFlushLocked(flushQueue)
	}
}
