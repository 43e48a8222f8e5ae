package rpc

import (
	"errors"
	"time"
)

const (
	// maxUndroppableResponseBytes is the size up to which a response is queued even past the
	// budget: an error would be no smaller, and the stream limit bounds their number.
	maxUndroppableResponseBytes = 512
	// While the budget is exhausted, a connection is closed if it holds more than maxStalledOutputBytes, or minProgressBytes
	// behind a full socket, at both ends of a reclaimInterval, and has accepted less than minProgressBytes in between.
	reclaimInterval       = time.Second
	maxStalledOutputBytes = 256 << 10
	minProgressBytes      = 16 << 10
)

var errOutputStalled = errors.New("the client does not read, and unread responses exceed the output memory limit")

// isOutputFull leaves the connections half of the budget, whatever its other users have reserved.
func (server *Server) isOutputFull() bool {
	limitBytes := server.outputBudget.GetLimitBytes()
	return server.chargedOutputBytes.Load() >= int64(limitBytes/2) && server.outputBudget.GetReservedBytes() >= limitBytes
}

// shouldDropResponseLocked limits one connection to half of the budget, and to one waiting response once that is exhausted.
// A response that need not wait is kept, because the backlog may be behind the windows of other streams, as of a proxy's paused worker.
func (s *stream) shouldDropResponseLocked(responseBytes int, isServerFull bool) bool {
	c := s.connection
	return responseBytes > maxUndroppableResponseBytes &&
		(c.pendingUnaryBytes >= c.server.outputBudget.GetLimitBytes()/2 || (isServerFull && c.pendingUnaryBytes > 0)) &&
		(c.isWriteBlocked || messageHeaderBytes+responseBytes > min(s.getSendableBytesLocked(), s.getDirectOutputRoomLocked(responseBytes)))
}

// chargeOutputLocked brings a server's budget up to date. Output that the socket accepts at once never touches it.
func (c *connection) chargeOutputLocked() {
	heldBytes := c.pendingBytes
	if c.isWriteBlocked && !c.isClosed {
		heldBytes += c.output.GetLength() + c.unsentBytes
	}
	server, delta := c.server, heldBytes-c.chargedBytes
	if delta == 0 || server == nil {
		return
	}
	c.chargedBytes = heldBytes
	if server.chargedOutputBytes.Add(int64(delta)); delta < 0 {
		server.outputBudget.Release(-delta)
	} else if server.outputBudget.ForceReserve(delta); server.isOutputFull() && !server.isReclaiming.Swap(true) {
		go server.reclaimOutput()
	}
}

// reclaimOutput closes stalled connections until the budget has room.
func (server *Server) reclaimOutput() {
	defer server.isReclaiming.Store(false)
	for previousHolders := map[*connection]bool{}; server.isOutputFull(); time.Sleep(reclaimInterval) {
		holders := map[*connection]bool{}
		server.updateConnections(func(c *connection) {
			if c.chargedBytes <= maxStalledOutputBytes && (!c.isSocketFull || c.chargedBytes < minProgressBytes) {
				return
			}
			if previousHolders[c] && c.progressBytes < minProgressBytes {
				c.requestCloseLocked(errOutputStalled)
			}
			holders[c], c.progressBytes = true, 0
		})
		previousHolders = holders
	}
}

// MarkOutputReserved tells the transport that the handler of serverStream reserves
// the memory of its unsent messages itself, until it calls Finish. It must precede the first message.
func MarkOutputReserved(serverStream ServerStream) {
	if s, isNative := serverStream.(*stream); isNative {
		s.connection.mutex.Lock()
		defer s.connection.mutex.Unlock()
		s.isOutputReserved = true
	}
}
