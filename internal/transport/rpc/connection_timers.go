package rpc

import (
	"time"

	h2 "golang.org/x/net/http2"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/reactor"
)

// A grpc-go client estimates the bandwidth-delay product by sending a PING after each response,
// unless one is outstanding. Answering at once doubles the packets per call, so a server holds
// the ACK of that payload. The estimate matters only for bulk transfers, which get a prompt ACK.
const (
	bandwidthProbePayload = "\x02\x04\x10\x10\x09\x0e\x07\x07"
	probeBulkBytes        = 32 << 10
	// After probePiggybackDelay the ACK joins the next write; after probeMaxDelay it is sent alone.
	probePiggybackDelay = time.Second
	probeMaxDelay       = 3 * time.Second
	keepalivePayload    = "quorate\x00"
	// lingerTimeout is how long a drained connection waits for the peer to close. Closing
	// with unread input would send a TCP reset, which can discard the last responses.
	lingerTimeout = time.Second
)

func (c *connection) handlePingLocked(flushQueue *FlushQueue, payload []byte) {
	if c.heldProbeTime != 0 {
		c.acknowledgeProbeLocked()
	} else if c.server != nil && string(payload) == bandwidthProbePayload {
		if c.bytesSinceProbeAck < probeBulkBytes {
			c.heldProbeTime = c.socket.GetPollTime()
			c.socket.ScheduleTimer(c.heldProbeTime + probeMaxDelay)
			return
		}
		c.bytesSinceProbeAck = 0
	}
	c.output.AppendPing(h2.FlagPingAck, string(payload))
	c.scheduleFlushLocked(flushQueue)
}

// piggybackProbeAckLocked adds a held ACK that is due to output that is about to be written.
func (c *connection) piggybackProbeAckLocked() {
	if c.heldProbeTime != 0 && (c.bytesSinceProbeAck >= probeBulkBytes || clock.ReadMonotonic()-c.heldProbeTime >= probePiggybackDelay) {
		c.acknowledgeProbeLocked()
	}
}

func (c *connection) acknowledgeProbeLocked() {
	c.heldProbeTime, c.bytesSinceProbeAck = 0, 0
	c.output.AppendPing(h2.FlagPingAck, bandwidthProbePayload)
}

func (c *connection) getKeepaliveTime() time.Duration {
	if c.keepalivePingTime > c.lastInputTime {
		return c.keepalivePingTime + c.limits.keepaliveTimeout
	}
	return c.lastInputTime + c.limits.keepaliveInterval
}

func (c *connection) getWakeTimeLocked() time.Duration {
	wakeTime := min(c.getKeepaliveTime(), c.earliestDeadline)
	if c.keepalivePingTime > c.lastInputTime {
		// The ACK does not reschedule the timer, and may make the next PING due before the timeout.
		wakeTime = min(wakeTime, c.socket.GetPollTime()+c.limits.keepaliveInterval)
	}
	if c.heldProbeTime != 0 {
		wakeTime = min(wakeTime, c.heldProbeTime+probeMaxDelay)
	}
	if c.callWindow.dueTime != 0 {
		wakeTime = min(wakeTime, c.callWindow.dueTime)
	}
	if c.eventWindow.dueTime != 0 {
		wakeTime = min(wakeTime, c.eventWindow.dueTime)
	}
	if c.lingerDeadline != 0 {
		wakeTime = min(wakeTime, c.lingerDeadline)
	}
	return c.byteWindow.getWakeTime(wakeTime)
}

func (c *connection) HandleTimer(flushQueue *FlushQueue, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lingerDeadline != 0 && now >= c.lingerDeadline {
		c.requestCloseLocked(reactor.ErrClosedLocally)
	}
	if now >= c.getKeepaliveTime() {
		if c.keepalivePingTime > c.lastInputTime {
			c.requestCloseLocked(errKeepaliveTimeout)
		} else {
			c.keepalivePingTime = now
			c.output.AppendPing(0, keepalivePayload)
		}
	}
	if c.heldProbeTime != 0 && now >= c.heldProbeTime+probeMaxDelay {
		c.acknowledgeProbeLocked()
	}
	if c.callWindow.dueTime != 0 && now >= c.callWindow.dueTime {
		c.handleWindowTimerLocked(flushQueue)
	}
	c.handleByteWindowTimerLocked(flushQueue, now)
	c.handleEventWindowTimerLocked(now)
	if now >= c.earliestDeadline {
		c.earliestDeadline = reactor.NoDeadline
		for s := range c.streams.IterateStreams() {
			deadline, err := s.deadline, errDeadlineExceeded
			if s.isDispatched && deadline < reactor.NoDeadline-CancellationDelay {
				deadline, err = deadline+CancellationDelay, errCallTimedOut
			}
			if deadline <= now {
				c.abortStreamLocked(flushQueue, s, err)
			} else {
				c.earliestDeadline = min(c.earliestDeadline, deadline)
			}
		}
	}
	c.scheduleFlushLocked(flushQueue)
	c.socket.ScheduleTimer(c.getWakeTimeLocked())
}

// CancellationDelay is how long past its deadline a dispatched call waits for the client to cancel it, so
// that the client reports its own DeadlineExceeded. If its clock is behind, it receives errCallTimedOut instead.
const CancellationDelay = time.Second
