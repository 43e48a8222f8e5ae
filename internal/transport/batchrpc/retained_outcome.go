package batchrpc

import (
	"sync/atomic"

	"quorate/internal/wire"
)

// RetainedOutcome keeps a Session from acknowledging a settled write, so that the replicas can answer a further copy of it.
type RetainedOutcome struct {
	Number     wire.WriteNumber
	isReleased atomic.Bool
}

// Release takes no lock, and does nothing if r is nil.
func (r *RetainedOutcome) Release() {
	if r != nil {
		r.isReleased.Store(true)
	}
}

// findFirstUnansweredLocked returns the FirstUnanswered of a copy of write.
func (s *Session) findFirstUnansweredLocked(write *Write) uint64 {
	if len(s.retainedOutcomes.getItems()) > 0 {
		s.retainedOutcomes.removePrefix(func(r *RetainedOutcome) bool { return r.isReleased.Load() || r.Number.Secret != write.secret })
	}
	if retained := s.retainedOutcomes.getItems(); len(retained) > 0 {
		return retained[0].Number.Sequence
	}
	if oldest := s.writes.getItems()[0]; oldest.sessionID == write.sessionID {
		return oldest.sequence
	}
	return 0
}
