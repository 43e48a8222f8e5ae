package rpc

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// A delay does not tell a full link from a longer path or a busy client, and limits that drain a link harm both of those.
// So they need evidence from several connections: heavy loss, or late probes just after the offered load has surged (journal/link-congestion.md).
const (
	// Without a surge, heavy loss must last minLossDuration. A jump of the latency causes retransmissions for one round trip.
	minLossDuration = time.Second
	// For congestionMemory after a congestion the limits hide the offered load, so evidence needs no surge.
	congestionMemory = 20 * time.Second
)

var (
	lossThreshold = evidenceThreshold{count: 12, toleratedRatio: 0.1, toleratedPerSecond: 5}
	// Without a surge, more loss is taken for a fault of the link.
	steadyLossThreshold = evidenceThreshold{count: 12, toleratedRatio: 0.25, toleratedPerSecond: 5}
	lateCallThreshold   = evidenceThreshold{count: 3, toleratedRatio: 0.1, toleratedPerSecond: 1}
	// The probes of byteWindows are fewer, and each stands for a large backlog.
	lateByteThreshold     = evidenceThreshold{count: 2, toleratedRatio: 0.35, toleratedPerSecond: 0.4}
	stalledByteThreshold  = evidenceThreshold{count: 2, toleratedRatio: 0.05, toleratedPerSecond: 0.4}
	cancellationThreshold = evidenceThreshold{count: 4, toleratedPerSecond: 4}
)

// eventTime is when something last happened on any connection of a group.
type eventTime struct {
	nanoseconds atomic.Int64
	// wider, if not nil, is the same event of the group that contains this one.
	wider *eventTime
}

func (e *eventTime) recordEvent(now time.Duration) { e.nanoseconds.Store(int64(now)) }

func (e *eventTime) isAfter(startTime time.Duration) bool {
	return e != nil && (e.isOwnAfter(startTime) || e.wider.isAfter(startTime))
}

func (e *eventTime) isOwnAfter(startTime time.Duration) bool {
	return e.nanoseconds.Load() > int64(max(startTime, 0))
}

// evidenceThreshold is passed by more than count failures beyond the tolerated ones.
type evidenceThreshold struct{ count, toleratedRatio, toleratedPerSecond float64 }

// evidenceSum is a cumulative sum test of a failure ratio.
type evidenceSum struct {
	excessCount float64
	updateTime  time.Duration
}

func (e *evidenceSum) addSample(now time.Duration, failureCount, totalCount float64, threshold evidenceThreshold) (isExceeded bool) {
	if now > e.updateTime {
		e.excessCount, e.updateTime = max(e.excessCount-threshold.toleratedPerSecond*(now-e.updateTime).Seconds(), 0), now
	}
	e.excessCount += failureCount - threshold.toleratedRatio*totalCount
	isExceeded = e.excessCount > threshold.count
	e.excessCount = min(max(e.excessCount, 0), threshold.count)
	return isExceeded
}

// linkCongestion combines the evidence of the connections from prefix, or of all those of a server if wider is nil.
type linkCongestion struct {
	wider           *linkCongestion
	prefix          netip.Prefix
	connectionCount atomic.Int64

	load offeredLoad
	// lossTime is that of the last lost packet. congestionTime is that of the last evidence that calls congest a link, and backlogTime that large messages do.
	lossTime, congestionTime, backlogTime eventTime
	// onsetTime is the start of the last congestion outside of pacing. Paced calls exceed a link so little that its queue delays all probes equally.
	onsetTime eventTime
	// narrowerOnsetTime is the start of the last congestion of a group within this one.
	narrowerOnsetTime eventTime
	// pacingTime is the end of the last round in which a connection used its rate.
	pacingTime eventTime
	// recurrenceTime is when a congestion last returned after the limits had been relaxed, while clients canceled many incomplete requests.
	recurrenceTime, cancellationTime eventTime

	mutex                                                               sync.Mutex
	outputLoss, inputLoss                                               lossDetector
	lateCallProbes, lateByteProbes, stalledByteProbes, canceledRequests evidenceSum
	onset                                                               onsetProbes
	// The loss has been heavy from heavyLossStartTime to heavyLossTime.
	heavyLossStartTime, heavyLossTime time.Duration
}

func (l *linkCongestion) isPlausible(now time.Duration) bool {
	return l.load.isSurging(now) || l.hasRecentCongestion(now)
}

func (l *linkCongestion) hasRecentCongestion(now time.Duration) bool {
	return l.congestionTime.isAfter(now-congestionMemory) || l.pacingTime.isAfter(now-maxPacingPause)
}

// addSample takes one of the sums of l.
func (l *linkCongestion) addSample(sum *evidenceSum, threshold evidenceThreshold, now time.Duration, failureCount, totalCount float64) (isExceeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return sum.addSample(now, failureCount, totalCount, threshold)
}

// addCallProbe tolerates the late probes that the link's own loss explains. lateCount is 0 or 1.
func (l *linkCongestion) addCallProbe(now time.Duration, lateCount, weight float64) (isExceeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lateCallProbes.addSample(now, weight*(lateCount-2*(l.outputLoss.getBaseRatio()+l.inputLoss.getBaseRatio())), weight, lateCallThreshold)
}

func (c *connection) reportCanceledRequest(now time.Duration) {
	for l, weight := range c.iterateLinks(now) {
		if l.addSample(&l.canceledRequests, cancellationThreshold, now, weight, weight) {
			l.cancellationTime.recordEvent(now)
		}
	}
}

func (c *connection) reportLosses(now time.Duration, output, input lossSample) {
	for l, weight := range c.iterateLinks(now) {
		c.server.reportLosses(l, now, output.scaleCounts(weight), input.scaleCounts(weight))
	}
}

func (server *Server) reportLosses(l *linkCongestion, now time.Duration, output, input lossSample) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	threshold := steadyLossThreshold
	if l.isPlausible(now) {
		threshold = lossThreshold
	}
	if isOutputHeavy, isInputHeavy := l.outputLoss.addSample(now, output, threshold), l.inputLoss.addSample(now, input, threshold); !isOutputHeavy && !isInputHeavy {
		return
	}
	if now-l.heavyLossTime > targetRoundTripTime {
		l.heavyLossStartTime = now
	}
	// Reordering looks like loss, but delays no probe.
	if l.heavyLossTime = now; l.isPlausible(now) || (now-l.heavyLossStartTime >= minLossDuration && server.slowProbeTime.isAfter(now-minLimitDuration)) {
		server.reportCongestion(l, &l.congestionTime, now)
	}
}

// reportCongestion records an event of l. At its start all connections of l are limited, because a stalled one has no input,
// and what an idle one would send can occupy a shared link for seconds. On a fast link, that limit ends within ten round trips.
func (server *Server) reportCongestion(l *linkCongestion, event *eventTime, now time.Duration) {
	l, event = l.widenCongestion(event, now)
	isNew := !event.isAfter(now-minLimitDuration) && !l.congestionTime.isAfter(now-minLimitDuration)
	if isNew && event.isAfter(now-byteLimitDuration) && l.cancellationTime.isAfter(now-maxRoundDelay) {
		l.recurrenceTime.recordEvent(now)
	}
	if isNew && !l.pacingTime.isAfter(now-maxPacingPause) {
		l.onsetTime.recordEvent(now)
	}
	if event.recordEvent(now); isNew {
		server.notifyLink(l, 0)
	}
}

// notifyLink makes the pollers call handleLimitRequestLocked for each connection of l.
func (server *Server) notifyLink(l *linkCongestion, latencyRise time.Duration) {
	go server.updateConnections(func(c *connection) {
		if l.containsLink(c.linkState.hostLink) {
			c.isLimitRequested, c.linkState.latencyRise = true, latencyRise
			c.notifyPollerLocked()
		}
	})
}
