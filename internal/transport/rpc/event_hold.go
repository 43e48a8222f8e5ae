package rpc

// maxHeldAckCount covers an outstanding PING, the confirmation of a write, and the second confirmation of a write that
// has lost its position meanwhile. The next hold needs a full socket again, so constant writes starve no watch.
const maxHeldAckCount = 1 + 2*confirmationPingCount

// eventHold keeps watch events in their streams while a client that is behind its events has to answer the PINGs of a
// confirmation. Each PING would otherwise wait behind a full socket (journal/calls-behind-events.md).
// The connection's mutex guards it.
type eventHold struct {
	// endAckCount is the confirmations.ackCount at which the hold ends at the latest, or 0 without a hold.
	endAckCount uint64
}

func (h *eventHold) isActive() bool { return h.endAckCount != 0 }

// startEventHoldLocked follows each write. It ignores a backlog of responses, which no hold would shorten.
func (c *connection) startEventHoldLocked() {
	if len(c.confirmations.pending) == 0 || !c.isSocketFull || c.eventHold.isActive() {
		return
	}
	eventBytes := min(c.outputPartBytes, c.output.GetLength()) + min(c.unsentPartBytes, c.unsentBytes)
	if 2*eventBytes > c.output.GetLength()+c.unsentBytes+c.pendingUnaryBytes {
		c.eventHold.endAckCount = c.confirmations.ackCount + maxHeldAckCount
	}
}

// eventHoldCheck is a connection as the task that ends its hold. It follows the tasks that an ACK has released,
// because those may start another confirmation.
type eventHoldCheck connection

// RunFlush implements Flusher.
func (h *eventHoldCheck) RunFlush(flushQueue *FlushQueue) {
	c := (*connection)(h)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.confirmations.pending) > 0 && c.confirmations.ackCount < c.eventHold.endAckCount {
		return
	}
	c.eventHold = eventHold{}
	for s := range c.streams.IterateStreams() {
		c.enqueueBlockedStreamLocked(s)
	}
	c.scheduleFlushLocked(flushQueue)
}
