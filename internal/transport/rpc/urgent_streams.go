package rpc

// Nothing overtakes the bytes in a connection's output or socket. So on a connection with renewals or watch events,
// a backlog of responses waits in its streams instead (journal/large-reads-starve-streams.md).
const (
	// maxSocketBacklogBytes bounds the bytes that wait for the link in such a socket.
	maxSocketBacklogBytes = 64 << 10
	// maxOutputBacklogBytes bounds those that wait for that socket, apart from small messages.
	maxOutputBacklogBytes = 64 << 10
)

// recordUrgentStreamLocked follows the start of a stream of renewals or events.
func (c *connection) recordUrgentStreamLocked() {
	if !c.hasUrgentStreams && c.remoteHost != "" {
		c.hasUrgentStreams = true
		c.socket.LimitUnsentBytes(maxSocketBacklogBytes)
	}
}

// isLimitingBacklogLocked reports whether maxOutputBacklogBytes applies.
func (c *connection) isLimitingBacklogLocked() bool { return c.hasUrgentStreams && c.isSocketFull }

// getPausingPendingBytesLocked returns the pending bytes that count toward readPauseBytes. A pause would also hold up
// renewals, so their connection may first use a part of the output budget, far below that at which responses are dropped.
func (c *connection) getPausingPendingBytesLocked() int {
	const budgetDivisor = 8
	if c.byteWindow.isEnabled && c.pendingUnaryBytes < c.server.outputBudget.GetLimitBytes()/budgetDivisor && !c.server.isOutputFull() {
		return 0
	}
	return c.pendingUnaryBytes
}
