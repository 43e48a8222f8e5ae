package watch

import (
	"context"
	"slices"

	"quorate/internal/transport/rpc"
)

// When a fleet reconnects, its watches would take the cores from the handshakes of the clients that have yet to renew
// their leases. So they follow those handshakes (journal/reconnect-storms.md). Earlier connections do not wait.

// getHandshakeBurst returns nil if s need not wait. A feed never does, because it serves many clients.
func (s *stream) getHandshakeBurst() context.Context {
	member, isMember := s.transport.(rpc.BurstMember)
	if !isMember || s.feed != nil {
		return nil
	}
	if burst := member.GetHandshakeBurst(); burst != nil && burst.Err() == nil {
		return burst
	}
	return nil
}

// waitForBurst holds the creations of a new stream until burst ends. It does nothing if burst is nil.
func (s *stream) waitForBurst(burst context.Context) {
	if burst == nil {
		return
	}
	owner := s.shard
	streams, isKnown := owner.streamsByBurst[burst]
	if !isKnown {
		context.AfterFunc(burst, func() { owner.postTask(nil, func() { owner.resumeCreations(burst) }) })
	}
	if len(streams) == cap(streams) {
		// The list grows only with the open streams.
		streams = slices.DeleteFunc(streams, func(held *stream) bool { return held.isClosed })
		streams = slices.Grow(streams, len(streams))
	}
	s.isRateLimited = true
	owner.streamsByBurst[burst] = append(streams, s)
}

func (s *shard) resumeCreations(burst context.Context) {
	for _, held := range s.streamsByBurst[burst] {
		held.isRateLimited = false
		if !held.isClosed {
			held.waitForQuantum()
		}
	}
	delete(s.streamsByBurst, burst)
}
