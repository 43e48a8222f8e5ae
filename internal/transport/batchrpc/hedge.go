package batchrpc

import (
	"time"

	"quorate/internal/transport/rpc"
)

const (
	// One of requestsPerHedge reads may be hedged, so hedging cannot feed an overload. maxHedgeBurst covers one stall of a busy stream.
	requestsPerHedge = 25
	maxHedgeBurst    = 1024
	// hedgeIdleTimeout closes an unused stream, which the standby counts as load.
	hedgeIdleTimeout = 2 * time.Second
	// A request is found late at most 1/latenessResolution of the threshold after it became so.
	latenessResolution = 4
	// lateReportInterval is the time between calls of OnLateRequests without a stall.
	lateReportInterval = 200 * time.Millisecond
)

// hedger finds the late requests of a Channel, and sends copies of the reads among them to a standby.
type hedger struct {
	standby     Upstream
	hedgeStream *channelStream
	// lateThreshold is 0 if no request counts as late.
	lateThreshold         time.Duration
	hedgeTime, reportTime time.Duration
	// spentCount is the part of Statistics.StartedCount that has paid for hedges.
	spentCount       uint64
	isCheckScheduled bool
	// checkTime is when the scheduled check is due. A check that runs much later shows that this process
	// was delayed, which is not the upstream's fault, so lateness then counts from its resumeTime.
	checkTime, resumeTime time.Duration
}

// SetStandby sets the latency from which requests are late, and the upstream for hedged reads, which may be nil.
func (c *Channel) SetStandby(flushQueue *rpc.FlushQueue, standby Upstream, lateThreshold time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hedgeStream != nil && (standby != c.standby || flushQueue.GetPollTime()-c.hedgeTime > hedgeIdleTimeout) {
		c.hedgeStream.closeSendLocked(flushQueue)
		c.hedgeStream = nil
	}
	c.standby, c.lateThreshold = standby, lateThreshold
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
	if c.isCheckScheduled = s.unansweredCount > 0; c.isCheckScheduled {
		flushQueue.GetExecutor().PostAt(c.checkTime, (*latenessCheck)(c))
	}
}

// latenessCheck is a Channel as the task of its timer.
type latenessCheck Channel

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
	for s.uncheckedID = max(s.uncheckedID, s.firstID); ; s.uncheckedID++ {
		request := s.findRequestLocked(s.uncheckedID)
		if request == nil || now-max(request.sendTime, c.resumeTime) < c.lateThreshold {
			break
		}
		if request.exchange != nil {
			c.statistics.LateCount++
			c.hedgeRequestLocked(flushQueue, request.exchange.GetRequest())
		}
	}
	wasStalled, isLate := c.statistics.IsStalled, s.uncheckedID > s.firstID
	c.statistics.IsStalled = isLate && now-s.responseTime >= c.lateThreshold
	if isLate && c.OnLateRequests != nil && (c.statistics.IsStalled != wasStalled || now-c.reportTime >= lateReportInterval) {
		c.reportTime = now
		flushQueue.Defer(c.OnLateRequests)
	}
	c.scheduleLatenessCheckLocked(flushQueue)
}

// hedgeRequestLocked copies only reads. A copy of a write could be executed twice, and a renewal has seconds to spare.
func (c *Channel) hedgeRequestLocked(flushQueue *rpc.FlushQueue, request Request) {
	unspentCount := min(c.statistics.StartedCount-c.spentCount, maxHedgeBurst*requestsPerHedge)
	if c.standby == nil || !request.Kind.IsRead() || unspentCount < requestsPerHedge {
		return
	}
	c.spentCount, c.hedgeTime = c.statistics.StartedCount-unspentCount+requestsPerHedge, flushQueue.GetPollTime()
	if c.statistics.HedgedCount++; c.hedgeStream == nil {
		c.hedgeStream = c.openStreamLocked(flushQueue, c.standby)
	}
	c.hedgeStream.appendRequestLocked(flushQueue, request, pendingRequest{origin: c.current, originID: c.current.uncheckedID})
}
