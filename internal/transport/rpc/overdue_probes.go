package rpc

import (
	"sync"
	"time"
)

// minOverdueCount slow links within minLimitDuration indicate a shared bottleneck, unless over maxBusyClientRatio times as many probes wait for busy clients.
const minOverdueCount, maxBusyClientRatio = 3, 8

// hasSlowLinkLocked tells whether an overdue probe waits for the link or for a busy or paused client, which no limit would help (journal/busy-client-throttled.md).
// The ACK is behind the client's other frames if those still arrive. Otherwise the kernel knows whether the probe is stuck.
func (c *connection) hasSlowLinkLocked() bool {
	return c.socket.GetPollTime()-c.lastInputTime < targetRoundTripTime/2 || c.socket.IsOutputCongested()
}

// handleOverdueProbeLocked starts the limit of the byteWindow, unless the client is the cause. During a shared congestion, a silent client is more likely to wait for a retransmission than to be busy.
func (c *connection) handleOverdueProbeLocked(flushQueue *FlushQueue) {
	w, now, hasSlowLink := &c.byteWindow, c.socket.GetPollTime(), c.hasSlowLinkLocked()
	if (w.size == 0 || c.callWindow.pacer.rate != 0) && now >= w.nextReportTime {
		if c.server.reportOverdueProbe(now, hasSlowLink); hasSlowLink {
			w.nextReportTime = now + minLimitDuration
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

// overdueProbes counts a server's overdue probes since startTime.
type overdueProbes struct {
	mutex                          sync.Mutex
	startTime                      time.Duration
	slowLinkCount, busyClientCount int
}

// reportOverdueProbe limits all connections that renew leases once several are slow. What the others would send
// before their own probes are overdue can occupy a shared link for seconds. On a fast link, the limit ends within ten round trips.
func (server *Server) reportOverdueProbe(now time.Duration, hasSlowLink bool) {
	probes := &server.overdueProbes
	probes.mutex.Lock()
	defer probes.mutex.Unlock()
	if probes.startTime == 0 || now-probes.startTime > minLimitDuration {
		probes.startTime, probes.slowLinkCount, probes.busyClientCount = now, 0, 0
	}
	if !hasSlowLink {
		probes.busyClientCount++
		return
	}
	probes.slowLinkCount++
	if probes.slowLinkCount >= max(minOverdueCount, probes.busyClientCount/maxBusyClientRatio) && time.Duration(server.congestionTime.Load()) < probes.startTime {
		server.congestionTime.Store(int64(now))
		go server.updateConnections(func(c *connection) {
			if c.byteWindow.isEnabled {
				c.isLimitRequested = true
				c.notifyPollerLocked()
			}
		})
	}
}
