package batchrpc

import (
	"time"

	"quorate/internal/transport/rpc"
)

const (
	// One of requestsPerHedge reads may be hedged, so hedging cannot feed an overload. maxHedgeBurst covers one stall of a busy stream.
	requestsPerHedge = 25
	maxHedgeBurst    = 1024
	// standbyIdleTimeout closes an unused stream, which the standby counts as load.
	standbyIdleTimeout = 2 * time.Second
	// A request is found late at most 1/latenessResolution of the threshold after it became so.
	latenessResolution = 4
	// lateReportInterval is the time between calls of OnLateRequests without a stall.
	lateReportInterval = 200 * time.Millisecond
	// renewalHedgeDelay exceeds the latency of a busy upstream, and leaves time within the shortest TTL.
	renewalHedgeDelay = 500 * time.Millisecond
)

// standbyRoute finds the late requests of a Channel. It sends copies of late reads to a standby, and new reads while that is much faster.
type standbyRoute struct {
	standby       Upstream
	standbyStream *channelStream
	// lateThreshold is 0 if no request counts as late.
	lateThreshold       time.Duration
	useTime, reportTime time.Duration
	// spentCount is the part of Statistics.StartedCount that has paid for hedges.
	spentCount       uint64
	isCheckScheduled bool
	// checkTime is when the scheduled check is due. A check that runs much later shows that this process
	// was delayed, which is not the upstream's fault, so lateness then counts from its resumeTime.
	checkTime, resumeTime time.Duration
}

// SetStandby sets the latency from which requests are late, and the second upstream for reads and renewals, which may be nil.
func (c *Channel) SetStandby(flushQueue *rpc.FlushQueue, standby Upstream, lateThreshold time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standbyStream != nil && (standby != c.standby || flushQueue.GetPollTime()-c.useTime > standbyIdleTimeout) {
		c.closeStandbyStreamLocked(flushQueue)
	}
	c.standby, c.lateThreshold = standby, lateThreshold
}

// closeStandbyStreamLocked returns its reads to the current stream. None uses the standby again before SetStandby.
func (c *Channel) closeStandbyStreamLocked(flushQueue *rpc.FlushQueue) {
	s := c.standbyStream
	c.standby, c.standbyStream = nil, nil
	s.closeSendLocked(flushQueue)
	c.sendWaitingLocked(flushQueue, s.takeExchangesLocked(func(Request) bool { return true }))
}

func (c *Channel) useStandbyStreamLocked(flushQueue *rpc.FlushQueue) *channelStream {
	if c.useTime = flushQueue.GetPollTime(); c.standbyStream == nil {
		c.standbyStream = c.openStreamLocked(flushQueue, c.standby)
	}
	return c.standbyStream
}

// selectStreamLocked diverts a read while the standby is over twice as fast. An upstream that pauses or is
// saturated then delays only the requests that it already has. One request at a time keeps measuring it.
func (c *Channel) selectStreamLocked(flushQueue *rpc.FlushQueue, kind Kind) *channelStream {
	const minGain = 3 * time.Millisecond
	if c.standby == nil || !kind.IsRead() || c.current.pacer.sampleTime == 0 {
		return c.current
	}
	now, limit := flushQueue.GetPollTime(), c.lateThreshold*2/3
	if s := c.standbyStream; s != nil && s.pacer.sampleTime != 0 {
		limit = 2*s.pacer.estimateLatency(now) + minGain
	}
	latency := c.current.pacer.estimateLatency(now)
	if latency <= limit {
		return c.current
	}
	if latency > c.lateThreshold {
		c.statistics.LateCount++
	}
	return c.useStandbyStreamLocked(flushQueue)
}

func (c *Channel) scheduleLatenessCheckLocked(flushQueue *rpc.FlushQueue) {
	if c.isCheckScheduled || c.lateThreshold == 0 {
		return
	}
	s := c.current
	c.checkTime = flushQueue.GetPollTime() + c.lateThreshold/latenessResolution
	if next := s.findRequestLocked(s.firstID); next != nil && s.uncheckedID <= s.firstID {
		c.checkTime = max(c.checkTime, max(next.sendTime, c.resumeTime)+c.lateThreshold)
	}
	c.isCheckScheduled = c.hasUnansweredRequestsLocked()
	if c.isCheckScheduled {
		flushQueue.GetExecutor().PostAt(c.checkTime, (*latenessCheck)(c))
	}
}

// latenessCheck is a Channel as the task of its timer.
type latenessCheck Channel

// CancelIfObsolete implements reactor.CancelableTask. Most requests of a host proxy are answered long before the next one starts.
func (check *latenessCheck) CancelIfObsolete() bool {
	c := (*Channel)(check)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasUnansweredRequestsLocked() {
		return false
	}
	c.isCheckScheduled = false
	c.statistics.OldestAge = 0
	c.statistics.IsStalled = false
	return true
}

func (c *Channel) hasUnansweredRequestsLocked() bool {
	return (c.current != nil && c.current.unansweredCount > 0) || (c.standbyStream != nil && c.standbyStream.unansweredCount > 0)
}

func (check *latenessCheck) RunFlush(flushQueue *rpc.FlushQueue) {
	c, now := (*Channel)(check), flushQueue.GetPollTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.current
	if c.isCheckScheduled = false; s == nil {
		return
	}
	if now-c.checkTime > c.lateThreshold/2 {
		c.resumeTime = now
	}
	if standby := c.standbyStream; standby != nil && standby.unansweredCount > 0 &&
		now-max(standby.findRequestLocked(standby.firstID).sendTime, c.resumeTime) > 2*max(c.lateThreshold, s.pacer.estimateLatency(now)) {
		c.closeStandbyStreamLocked(flushQueue)
	}
	c.findLateRequestsLocked(flushQueue, &s.uncheckedID, c.lateThreshold, false)
	c.findLateRequestsLocked(flushQueue, &s.uncheckedDependentID, c.lateThreshold+MaxDependencyWait, true)
	c.hedgeRenewalsLocked(flushQueue)
	if c.statistics.OldestAge = 0; s.unansweredCount > 0 {
		c.statistics.OldestAge = now - s.findRequestLocked(s.firstID).sendTime
	}
	wasStalled, isLate := c.statistics.IsStalled, s.uncheckedID > s.firstID
	c.statistics.IsStalled = isLate && now-s.responseTime >= c.lateThreshold
	if isLate && c.OnLateRequests != nil && (c.statistics.IsStalled != wasStalled || now-c.reportTime >= lateReportInterval) {
		c.reportTime = now
		flushQueue.Defer(c.OnLateRequests)
	}
	c.scheduleLatenessCheckLocked(flushQueue)
}

// findLateRequestsLocked advances nextID over the requests of the current stream that are older than threshold.
// It counts and hedges the dependent reads among them if selectsDependent, and otherwise all others.
func (c *Channel) findLateRequestsLocked(
	flushQueue *rpc.FlushQueue, nextID *uint64, threshold time.Duration, selectsDependent bool,
) {
	s := c.current
	for *nextID = max(*nextID, s.firstID); ; *nextID++ {
		request := s.findRequestLocked(*nextID)
		if request == nil || flushQueue.GetPollTime()-max(request.sendTime, c.resumeTime) < threshold {
			return
		}
		if request.exchange == nil {
			continue
		}
		if late := request.exchange.GetRequest(); late.IsDependentRead() == selectsDependent {
			c.statistics.LateCount++
			c.hedgeRequestLocked(flushQueue, late, *nextID)
		}
	}
}

// hedgeRenewalsLocked copies the renewals that have waited for renewalHedgeDelay. A proxy that is cut off from its upstreams still passes probes for a while.
func (c *Channel) hedgeRenewalsLocked(flushQueue *rpc.FlushQueue) {
	s := c.current
	for s.unhedgedID = max(s.unhedgedID, s.firstID); c.standby != nil; s.unhedgedID++ {
		request := s.findRequestLocked(s.unhedgedID)
		if request == nil || flushQueue.GetPollTime()-request.sendTime < renewalHedgeDelay {
			return
		}
		if request.exchange != nil && request.exchange.GetRequest().Kind == KindRenew {
			c.useStandbyStreamLocked(flushQueue).appendRequestLocked(flushQueue, request.exchange.GetRequest(), pendingRequest{origin: s, originID: s.unhedgedID})
		}
	}
}

// hedgeRequestLocked copies only reads. A copy of a write could be executed twice, and a renewal has more time.
func (c *Channel) hedgeRequestLocked(flushQueue *rpc.FlushQueue, request Request, requestID uint64) {
	unspentCount := min(c.statistics.StartedCount-c.spentCount, maxHedgeBurst*requestsPerHedge)
	if c.standby == nil || !request.Kind.IsRead() || unspentCount < requestsPerHedge {
		return
	}
	c.spentCount = c.statistics.StartedCount - unspentCount + requestsPerHedge
	c.statistics.HedgedCount++
	c.useStandbyStreamLocked(flushQueue).appendRequestLocked(flushQueue, request, pendingRequest{origin: c.current, originID: requestID})
}
