package rpc

import (
	"context"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/reactor"
)

// CloseStalledConnections runs beside Shutdown until ctx ends. It closes each connection that has only waited
// for its client to read, without any progress, for timeout. The server's successor can then start sooner.
func (server *Server) CloseStalledConnections(ctx context.Context, timeout time.Duration) {
	const checksPerTimeout = 8
	waitStartTimes := map[*connection]time.Duration{}
	for clock.SleepUnlessDone(ctx, timeout/checksPerTimeout) {
		now := clock.ReadMonotonic()
		server.updateConnections(func(c *connection) {
			if startTime, isKnown := waitStartTimes[c]; !isKnown || c.isWaitingForHandlerLocked() {
				waitStartTimes[c] = now
			} else if c.lingerDeadline == 0 && now-max(startTime, c.lastInputTime) >= timeout {
				c.requestCloseLocked(reactor.ErrClosedLocally)
			}
		})
	}
}

func (c *connection) isWaitingForHandlerLocked() bool {
	for s := range c.streams.IterateStreams() {
		if !s.isSendClosed && s.pending.GetLength() == 0 {
			return true
		}
	}
	return false
}
