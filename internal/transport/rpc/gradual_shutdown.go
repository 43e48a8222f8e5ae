package rpc

import (
	"context"
	"time"

	"quorate/internal/platform/clock"
)

// DrainConnections does to one connection after another what Shutdown does to all at once, so that their clients do
// not resume all streams elsewhere at the same time. Each connection is followed by a pause of streamInterval per
// stream, which shrinks so that the pauses add up to at most maxDuration. Connections that open meanwhile are left to
// Shutdown. It returns after the last connection, or when ctx ends.
func (server *Server) DrainConnections(ctx context.Context, streamInterval, maxDuration time.Duration) {
	streamCounts := map[*connection]int{}
	totalCount := 0
	server.updateConnections(func(c *connection) {
		streamCounts[c] = c.streams.Count
		totalCount += c.streams.Count
	})
	streamInterval = min(streamInterval, maxDuration/time.Duration(max(totalCount, 1)))
	dueTime := clock.ReadMonotonic()
	for c, streamCount := range streamCounts {
		if !clock.SleepUnlessDone(ctx, dueTime-clock.ReadMonotonic()) {
			return
		}
		c.mutex.Lock()
		if !c.isClosed {
			c.requestShutdownLocked()
		}
		c.mutex.Unlock()
		dueTime += streamInterval * time.Duration(streamCount)
	}
}
