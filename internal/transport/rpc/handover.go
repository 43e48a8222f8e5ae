package rpc

import (
	"sync/atomic"

	h2 "golang.org/x/net/http2"

	"quorate/internal/transport/http2"
)

// A server that another process replaces shuts down in the two steps of RFC 9113, section 6.8. Neither ends an open call.

// AnnounceHandover asks the clients to open further calls on a new connection. It still accepts those
// that are on their way. hasReachedClients becomes true once the last of these has arrived.
func (server *Server) AnnounceHandover() (hasReachedClients func() bool) {
	var flushQueue FlushQueue
	defer flushQueue.Flush()
	var pendingCount atomic.Int64
	server.updateConnections(func(c *connection) {
		if !c.isDraining {
			c.output.AppendGoAway(http2.MaxStreamID, h2.ErrCodeNo, "")
			pendingCount.Add(1)
			c.awaitPingsLocked(&flushQueue, FlusherFunc(func(*FlushQueue) { pendingCount.Add(-1) }))
			c.scheduleFlushLocked(&flushQueue)
		}
	})
	return func() bool { return pendingCount.Load() == 0 }
}

// HasIncompleteRequest reports whether the only request of a call is still arriving.
func (server *Server) HasIncompleteRequest() (exists bool) {
	server.updateConnections(func(c *connection) {
		for s := range c.streams.IterateStreams() {
			exists = exists || (!s.isReceiveClosed && !s.endsOnShutdown && (!s.isPlainHTTP || s.hasContentLength))
		}
	})
	return exists
}

// RefuseNewCalls makes the server refuse further calls in the way that gRPC clients retry by themselves. Each connection closes with its last call.
func (server *Server) RefuseNewCalls() {
	server.isRefusingCalls.Store(true)
	var flushQueue FlushQueue
	defer flushQueue.Flush()
	server.updateConnections(func(c *connection) { c.startDrainingLocked(&flushQueue) })
}

func (c *connection) startDrainingLocked(flushQueue *FlushQueue) {
	if !c.isDraining {
		c.isDraining = true
		c.output.AppendGoAway(c.lastAcceptedStreamID, h2.ErrCodeNo, "")
		c.scheduleFlushLocked(flushQueue)
	}
}

// HasConnections reports whether any connection is open.
func (server *Server) HasConnections() bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return len(server.connections) > 0
}
