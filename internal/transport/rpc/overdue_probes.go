package rpc

import (
	"sync"
	"time"

	"quorate/internal/transport/reactor"
)

// minOverdueCount slow links within minLimitDuration indicate a shared bottleneck, unless over maxBusyClientRatio times as many probes wait for busy clients.
// So does a queue that minQueuedCount connections meet, if a probe is overdue. Without that, the path may only have become longer.
const minOverdueCount, maxBusyClientRatio, minQueuedCount = 3, 8, 10

// hasSlowLinkLocked tells whether an overdue probe waits for the link or for a busy or paused client, which no limit would help (journal/busy-client-throttled.md).
// The ACK is behind the client's other frames if those still arrive. Otherwise the kernel knows whether the probe is stuck.
func (c *connection) hasSlowLinkLocked() bool {
	return c.socket.GetPollTime()-c.lastInputTime < targetRoundTripTime/2 || c.socket.IsOutputCongested()
}

// handleOverdueProbeLocked starts the limit of the byteWindow, unless the client is the cause. During a shared congestion, a silent client is more likely to wait for a retransmission than to be busy.
func (c *connection) handleOverdueProbeLocked(flushQueue *FlushQueue) {
	w, now, hasSlowLink := &c.byteWindow, c.socket.GetPollTime(), c.hasSlowLinkLocked()
	if (w.size == 0 || c.callWindow.pacer.rate != 0) && now >= w.nextReportTime {
		if hasSlowLink {
			w.nextReportTime = now + minLimitDuration
			c.server.updateProbeCounts(now, func(counts *probeCounts) { counts.slowLinkCount++ })
		} else {
			c.server.updateProbeCounts(now, func(counts *probeCounts) { counts.busyClientCount++ })
		}
	}
	if w.isClientBusy = !hasSlowLink && !isRecent(&c.server.congestionTime, now, congestionMemory); w.isClientBusy {
		c.sendByteProbeLocked()
	} else {
		c.startByteLimitLocked(flushQueue)
	}
	if w.isProbing {
		// The cause of the delay can change.
		w.overdueTime = now + targetRoundTripTime
	}
}

// recordLinkDelayLocked follows the acknowledgment of a probe. A link with a short queue stalls some connections
// completely, which are then never probed, while the others only see the queue.
func (c *connection) recordLinkDelayLocked(linkDelay time.Duration) {
	w, now := &c.byteWindow, c.socket.GetPollTime()
	switch {
	case linkDelay < minQueueingDelay:
		c.server.updateProbeCounts(now, func(counts *probeCounts) { counts.queuedCount = max(counts.queuedCount-1, 0) })
	case now >= w.nextReportTime && c.socket.GetQueueingDelay() > reactor.AcknowledgmentDelay:
		w.nextReportTime = now + minLimitDuration
		c.server.slowProbeTime.Store(int64(now))
		c.server.updateProbeCounts(now, func(counts *probeCounts) { counts.queuedCount++ })
	}
}

type probeCounts struct {
	slowLinkCount, busyClientCount int
	// queuedCount is the excess of the connections that have met a queue over the prompt probes.
	queuedCount int
}

// overdueProbes has a server's probeCounts since startTime.
type overdueProbes struct {
	mutex     sync.Mutex
	startTime time.Duration
	probeCounts
}

// updateProbeCounts limits all connections that renew leases once several are slow. What the others would send
// before their own probes are overdue can occupy a shared link for seconds. On a fast link, the limit ends within ten round trips.
func (server *Server) updateProbeCounts(now time.Duration, update func(*probeCounts)) {
	probes := &server.overdueProbes
	probes.mutex.Lock()
	defer probes.mutex.Unlock()
	if probes.startTime == 0 || now-probes.startTime > minLimitDuration {
		probes.startTime, probes.probeCounts = now, probeCounts{}
	}
	update(&probes.probeCounts)
	isCongested := probes.slowLinkCount >= max(minOverdueCount, probes.busyClientCount/maxBusyClientRatio) ||
		(probes.queuedCount >= minQueuedCount && probes.slowLinkCount+probes.busyClientCount > 0)
	if isCongested && time.Duration(server.congestionTime.Load()) < probes.startTime {
		server.congestionTime.Store(int64(now))
		go server.updateConnections(func(c *connection) {
			if c.byteWindow.isEnabled {
				c.isLimitRequested = true
				c.notifyPollerLocked()
			}
		})
	}
}
