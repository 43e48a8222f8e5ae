package rpc

import (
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

// eventTime is when something last happened on any of a server's connections.
type eventTime struct{ nanoseconds atomic.Int64 }

func (e *eventTime) recordEvent(now time.Duration) { e.nanoseconds.Store(int64(now)) }

func (e *eventTime) isAfter(startTime time.Duration) bool {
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

// linkCongestion combines the evidence of a server's connections.
type linkCongestion struct {
	load offeredLoad
	// lossTime is that of the last lost packet. congestionTime is that of the last evidence that calls congest a link, and backlogTime that large messages do.
	lossTime, congestionTime, backlogTime eventTime
	// pacingTime is the end of the last round in which a connection used its rate.
	pacingTime eventTime
	// recurrenceTime is when a congestion last returned after the limits had been relaxed, while clients canceled many incomplete requests.
	recurrenceTime, cancellationTime eventTime

	mutex                                                               sync.Mutex
	outputLoss, inputLoss                                               lossDetector
	lateCallProbes, lateByteProbes, stalledByteProbes, canceledRequests evidenceSum
	// The loss has been heavy from heavyLossStartTime to heavyLossTime.
	heavyLossStartTime, heavyLossTime time.Duration
}

func (l *linkCongestion) isPlausible(now time.Duration) bool {
	return l.load.isSurging(now) || l.congestionTime.isAfter(now-congestionMemory) || l.pacingTime.isAfter(now-maxPacingPause)
}

// addSample takes one of the sums of l.
func (l *linkCongestion) addSample(sum *evidenceSum, threshold evidenceThreshold, now time.Duration, failureCount, totalCount float64) (isExceeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return sum.addSample(now, failureCount, totalCount, threshold)
}

// addCallProbe tolerates the late probes that the link's own loss explains. lateCount is 0 or 1.
func (l *linkCongestion) addCallProbe(now time.Duration, lateCount float64) (isExceeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lateCallProbes.addSample(now, lateCount-2*(l.outputLoss.getBaseRatio()+l.inputLoss.getBaseRatio()), 1, lateCallThreshold)
}

func (l *linkCongestion) reportCanceledRequest(now time.Duration) {
	if l.addSample(&l.canceledRequests, cancellationThreshold, now, 1, 1) {
		l.cancellationTime.recordEvent(now)
	}
}

func (server *Server) reportLosses(now time.Duration, output, input lossSample) {
	l := &server.linkCongestion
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
		server.reportCongestion(&l.congestionTime, now)
	}
}

// reportCongestion records event. At its start all connections that renew leases are limited, because a stalled one has no input,
// and what an idle one would send can occupy a shared link for seconds. On a fast link, that limit ends within ten round trips.
func (server *Server) reportCongestion(event *eventTime, now time.Duration) {
	l := &server.linkCongestion
	isNew := !event.isAfter(now-minLimitDuration) && !l.congestionTime.isAfter(now-minLimitDuration)
	if isNew && event.isAfter(now-byteLimitDuration) && l.cancellationTime.isAfter(now-maxRoundDelay) {
		l.recurrenceTime.recordEvent(now)
	}
	if event.recordEvent(now); isNew {
		go server.updateConnections(func(c *connection) {
			if c.byteWindow.isEnabled {
				c.isLimitRequested = true
				c.notifyPollerLocked()
			}
		})
	}
}
