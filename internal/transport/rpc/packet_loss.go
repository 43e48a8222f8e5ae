package rpc

import (
	"slices"
	"time"

	"quorate/internal/transport/reactor"
)

// TCP keeps the loss at a few percent, unless a link is full even at each connection's smallest window. Retransmissions then back off for longer than a lease lasts.
const (
	// A connection is lossy for lossyPacketCount packets after a loss. Only those enter a group's loss ratio, so that fast links do not dilute it.
	lossyPacketCount = 64
	// A lossy connection shares a congestion only if it has lost minSharedLossRatio of its packets of about recentLossMemory, or would have with one more loss.
	minSharedLossRatio = 0.04
	recentLossMemory   = 2 * time.Second
	// The counters of a connection are read after input, at most once per sampleInterval. Without a recent loss, that takes inputsPerSample inputs.
	sampleInterval  = 50 * time.Millisecond
	inputsPerSample = 4
	// quietSampleInterval replaces sampleInterval while the link has neither a loss nor a surge. A sample costs as much as a request.
	quietSampleInterval = 250 * time.Millisecond
	// A sample counts as at most maxSampleWeight packets, so that few connections do not decide for all.
	maxSampleWeight = 8
	// The least ratio of the last lossPeriodCount periods is tolerated too, because the limits have not reduced it.
	lossPeriod      = 2 * time.Second
	lossPeriodCount = 3
	// A delay that has lasted queueingMemory may belong to the path.
	queueingMemory = 5 * time.Second
)

type lossSample struct{ lostCount, packetCount float64 }

func newLossSample(lostCount, packetCount uint32) lossSample {
	weight := float64(min(packetCount, maxSampleWeight))
	return lossSample{weight * float64(lostCount) / float64(max(packetCount, lostCount, 1)), weight}
}

func (s lossSample) scaleCounts(weight float64) lossSample {
	return lossSample{weight * s.lostCount, weight * s.packetCount}
}

// lossDetector recognizes heavy loss in one direction.
type lossDetector struct {
	sum             evidenceSum
	periodStartTime time.Duration
	periodTotal     lossSample
	periodRatios    [lossPeriodCount]float64
}

func (d *lossDetector) addSample(now time.Duration, sample lossSample, threshold evidenceThreshold) (isHeavy bool) {
	if elapsed := now - d.periodStartTime; elapsed >= lossPeriod {
		copy(d.periodRatios[1:], d.periodRatios[:])
		if d.periodRatios[0] = 0; elapsed < 2*lossPeriod {
			d.periodRatios[0] = d.periodTotal.lostCount / max(d.periodTotal.packetCount, 1)
		}
		d.periodStartTime, d.periodTotal = now, lossSample{}
	}
	d.periodTotal.lostCount += sample.lostCount
	d.periodTotal.packetCount += sample.packetCount
	return d.sum.addSample(now, sample.lostCount-d.getBaseRatio()*sample.packetCount, sample.packetCount, threshold)
}

func (d *lossDetector) getBaseRatio() float64 { return slices.Min(d.periodRatios[:]) }

// linkState is the kernel's view of a connection that has had a LeaseKeepAlive stream. Only the poller writes it, under the connection's mutex except for inputCount.
type linkState struct {
	// hostLink is the result of joinLinks.
	hostLink   *linkCongestion
	counts     reactor.PacketCounts
	sampleTime time.Duration
	inputCount int
	// loadReportTime is when countInput last reported the load without a sample.
	loadReportTime time.Duration
	// latencyRise is the argument of the last notifyLink, which writes it. If it is not 0, the limits must end.
	latencyRise time.Duration
	// lossyCount is the number of packets for which the connection stays lossy.
	lossyCount uint32
	// netLostCount sums the losses since then, without those that have proved spurious. The last was seen at lossTime.
	netLostCount int32
	lossTime     time.Duration
	// recentLoss sums both directions over about recentLossMemory.
	recentLoss lossSample
	// meanQueueingDelay is the moving average of about queueingMemory.
	meanQueueingDelay time.Duration
}

// isImpaired reports whether the network loses or delays the packets. A busy client does neither.
func (l *linkState) isImpaired() bool {
	return l.hasHeavyLoss() || l.counts.QueueingDelay > reactor.AcknowledgmentDelay
}

func (l *linkState) hasHeavyLoss() bool {
	return l.lossyCount > 0 && l.recentLoss.lostCount+1 >= minSharedLossRatio*l.recentLoss.packetCount
}

func (l *linkState) hasNewQueue() bool {
	return l.counts.QueueingDelay > max(reactor.AcknowledgmentDelay, l.meanQueueingDelay+minQueueingDelay/2)
}

// recordCounts returns the losses since the previous counts.
func (l *linkState) recordCounts(now time.Duration, counts reactor.PacketCounts) (output, input lossSample) {
	sentCount, receivedCount := counts.SentCount-l.counts.SentCount, counts.ReceivedCount-l.counts.ReceivedCount
	// All packets behind one gap arrive out of order.
	lostCount, gapCount := int32(counts.LostCount-l.counts.LostCount), min(counts.OutOfOrderCount-l.counts.OutOfOrderCount, 1)
	weight := (now - l.sampleTime).Seconds() / (queueingMemory + now - l.sampleTime).Seconds()
	l.meanQueueingDelay += time.Duration(weight * float64(l.counts.QueueingDelay-l.meanQueueingDelay))
	l.recentLoss = l.recentLoss.scaleCounts(recentLossMemory.Seconds() / (recentLossMemory + now - l.sampleTime).Seconds())
	l.recentLoss.lostCount = max(l.recentLoss.lostCount+float64(lostCount)+float64(gapCount), 0)
	l.recentLoss.packetCount += float64(sentCount + receivedCount)
	l.counts, l.sampleTime, l.inputCount = counts, now, 0
	l.lossyCount -= min(sentCount+receivedCount, l.lossyCount)
	switch l.netLostCount += lostCount + int32(gapCount); {
	case lostCount > 0 || gapCount > 0:
		l.lossyCount, l.lossTime, l.netLostCount = lossyPacketCount, now, max(l.netLostCount, 1)
	case l.lossyCount == 0 || l.netLostCount <= 0:
		l.lossyCount, l.netLostCount = 0, 0
	}
	return newLossSample(uint32(max(lostCount, 0)), sentCount), newLossSample(gapCount, receivedCount)
}

// countInput precedes the frames of each input.
func (c *connection) countInput(flushQueue *FlushQueue) {
	l, now := &c.linkState, c.socket.GetPollTime()
	l.inputCount++
	if now-max(l.sampleTime, l.loadReportTime) < sampleInterval {
		return
	}
	hasRecentLoss := c.getLink().lossTime.isAfter(now - minLimitDuration)
	if l.inputCount < inputsPerSample && !hasRecentLoss {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hasRecentLoss || now-l.sampleTime >= quietSampleInterval || c.getLink().isPlausible(now) {
		c.sampleLinkLocked(flushQueue)
	} else {
		l.loadReportTime = now
		c.reportLoadLocked(now)
	}
}

func (c *connection) sampleLinkLocked(flushQueue *FlushQueue) {
	l, now := &c.linkState, c.socket.GetPollTime()
	c.reportLoadLocked(now)
	wasLossy := l.hasHeavyLoss()
	if output, input := l.recordCounts(now, c.socket.ReadPacketCounts()); wasLossy {
		c.reportLosses(now, output, input)
	}
	if l.lossTime == now {
		for link := range c.iterateLinks(now) {
			link.lossTime.recordEvent(now)
		}
	}
	if c.isCongestedSince(now-targetRoundTripTime) && now >= c.callWindow.pacer.exemptionEndTime {
		c.startByteLimitLocked(flushQueue, initialByteWindow)
		c.startPacingLocked(flushQueue)
	} else if c.getLink().isPlausible(now) && (l.isImpaired() || c.getLink().lossTime.isAfter(now-probeInterval)) && c.isWindowProbeDue() {
		// A light connection would otherwise stall before its first probe.
		c.sendWindowProbeLocked(flushQueue)
	}
}

func (c *connection) reportLoadLocked(now time.Duration) {
	for l := c.linkState.hostLink; l != nil; l = l.wider {
		l.load.addCalls(now, c.byteWindow.unreportedCallCount, c.byteWindow.unreportedBytes)
	}
	c.byteWindow.unreportedCallCount, c.byteWindow.unreportedBytes = 0, 0
}

// isCongestedSince reports whether the connection shares a congestion that was present after startTime.
func (c *connection) isCongestedSince(startTime time.Duration) bool {
	return c.linkState.isImpaired() && c.getLink().congestionTime.isAfter(startTime)
}

// reportCallProbeLocked follows a probe of the callWindow that is overdue, or was acknowledged in time.
func (c *connection) reportCallProbeLocked(lateCount float64) {
	now := c.socket.GetPollTime()
	// A busy client is late too, so the kernel must show the cause.
	hasQueue, hasLoss := c.linkState.hasNewQueue(), c.linkState.lossTime > c.callWindow.probeTime-probeInterval
	for l, weight := range c.iterateLinks(now) {
		followsSurge := l.load.surgeTime.isAfter(now-maxPacingPause) && l.isPlausible(now)
		if ((followsSurge && (hasQueue || hasLoss || (lateCount == 0 && c.linkState.isImpaired()))) || (hasQueue && c.callWindow.hasDrainedLink())) && l.addCallProbe(now, lateCount, weight) {
			c.server.reportCongestion(l, &l.congestionTime, now)
		}
	}
}
