package rpc

import (
	"sync"
	"time"

	"quorate/internal/transport/reactor"
)

const (
	// minOverdueCount slow links within minLimitDuration indicate a shared bottleneck.
	minOverdueCount = 3
	// A limit does not help a connection whose stuck output is below minStuckBytes.
	minStuckBytes = 4 * initialByteWindow
)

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
	if w.isClientBusy = !c.hasSlowLinkLocked(); !w.isClientBusy && w.size == 0 {
		c.startByteLimitLocked(flushQueue)
		c.server.reportOverdueProbe(now)
	}
	// The cause of the delay can change.
	w.overdueTime = now + targetRoundTripTime
}

// overdueProbes counts a server's overdue probes since startTime.
type overdueProbes struct {
	mutex     sync.Mutex
	startTime time.Duration
	count     int
}

// reportOverdueProbe limits all connections that renew leases once several are slow. What the others would send
// before their own probes are overdue can occupy a shared link for seconds. On a fast link, the limit ends within ten round trips.
func (server *Server) reportOverdueProbe(now time.Duration) {
	probes := &server.overdueProbes
	probes.mutex.Lock()
	defer probes.mutex.Unlock()
	if now-probes.startTime > minLimitDuration {
		probes.startTime, probes.count = now, 0
	}
	if probes.count++; probes.count == minOverdueCount {
		go server.updateConnections(func(c *connection) {
			if c.byteWindow.isEnabled {
				c.isLimitRequested = true
				c.notifyPollerLocked()
			}
		})
	}
}
