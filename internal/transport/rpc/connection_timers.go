package rpc

import (
	"time"

	"golang.org/x/net/http2"

	"quorate/internal/platform/clock"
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

func (c *connection) handlePingLocked(batch *Batch, payload []byte) {
	if c.heldProbeTime != 0 {
		c.acknowledgeProbeLocked()
	} else if c.server != nil && string(payload) == bandwidthProbePayload {
		if c.bytesSinceProbeAck < probeBulkBytes {
			c.heldProbeTime = c.poller.now
			c.poller.scheduleTimer(c, c.heldProbeTime+probeMaxDelay)
			return
		}
		c.bytesSinceProbeAck = 0
	}
	copy(c.appendFrameLocked(http2.FramePing, http2.FlagPingAck, 0, len(payload)), payload)
	c.scheduleFlushLocked(batch)
}

// piggybackProbeAckLocked adds a held ACK that is due to output that is about to be written.
func (c *connection) piggybackProbeAckLocked() {
	if c.heldProbeTime != 0 && (c.bytesSinceProbeAck >= probeBulkBytes || clock.ReadMonotonic()-c.heldProbeTime >= probePiggybackDelay) {
		c.acknowledgeProbeLocked()
	}
}

func (c *connection) acknowledgeProbeLocked() {
	c.heldProbeTime, c.bytesSinceProbeAck = 0, 0
	copy(c.appendFrameLocked(http2.FramePing, http2.FlagPingAck, 0, len(bandwidthProbePayload)), bandwidthProbePayload)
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
		wakeTime = min(wakeTime, c.poller.now+c.limits.keepaliveInterval)
	}
	if c.heldProbeTime != 0 {
		wakeTime = min(wakeTime, c.heldProbeTime+probeMaxDelay)
	}
	if c.lingerDeadline != 0 {
		wakeTime = min(wakeTime, c.lingerDeadline)
	}
	return wakeTime
}

func (c *connection) handleTimer(batch *Batch, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lingerDeadline != 0 && now >= c.lingerDeadline {
		c.requestCloseLocked(errClosedLocally)
	}
	if now >= c.getKeepaliveTime() {
		if c.keepalivePingTime > c.lastInputTime {
			c.requestCloseLocked(errKeepaliveTimeout)
		} else {
			c.keepalivePingTime = now
			copy(c.appendFrameLocked(http2.FramePing, 0, 0, len(keepalivePayload)), keepalivePayload)
		}
	}
	if c.heldProbeTime != 0 && now >= c.heldProbeTime+probeMaxDelay {
		c.acknowledgeProbeLocked()
	}
	if now >= c.earliestDeadline {
		c.earliestDeadline = noDeadline
		for s := range c.streams.iterateStreams() {
			deadline, err := s.deadline, errDeadlineExceeded
			if s.isDispatched && deadline < noDeadline-cancellationDelay {
				deadline, err = deadline+cancellationDelay, errCallTimedOut
			}
			if deadline <= now {
				c.abortStreamLocked(batch, s, err)
			} else {
				c.earliestDeadline = min(c.earliestDeadline, deadline)
			}
		}
	}
	c.scheduleFlushLocked(batch)
	c.poller.scheduleTimer(c, c.getWakeTimeLocked())
}

// cancellationDelay is how long past its deadline a dispatched call waits for the client to cancel it, so
// that the client reports its own DeadlineExceeded. If its clock is behind, it receives errCallTimedOut instead.
const cancellationDelay = time.Second
