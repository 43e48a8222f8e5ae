package batchrpc

import "sync/atomic"

// maxPendingWrites exceeds the unsettled writes that the memory of any proxy holds.
const maxPendingWrites = 1 << 24

// WriteRecord publishes the PendingWrites of a Session to the proxy's next process. It is in shared memory, so
// it outlives a kill and is readable during a freeze. Its layout is a format that later releases must read.
type WriteRecord struct {
	sessionID, secret          atomic.Uint64
	firstSequence, endSequence atomic.Uint64
	// hasUnnumbered originates only in a proxy of release 0.4.
	hasUnnumbered atomic.Bool
	// The session stores a write before it loads isTakenOver, and TakeOver stores isTakenOver before
	// it loads the writes. So the next process knows a write, or the session knows that it does not.
	isTakenOver atomic.Bool
}

// PendingWrites describes the writes of a process that can still take effect.
type PendingWrites struct {
	// SessionID is 0 if the process has had no session.
	SessionID, Secret uint64
	// EndSequence is exclusive.
	FirstSequence, EndSequence uint64
	HasUnnumbered              bool
}

// TakeOver returns the writes that the next process must pass to Session.InheritWrites.
func (r *WriteRecord) TakeOver() PendingWrites {
	r.isTakenOver.Store(true)
	// If the session changes between these loads, the former has ended, and the writes of the new one follow isTakenOver.
	pending := PendingWrites{
		SessionID: r.sessionID.Load(), Secret: r.secret.Load(),
		FirstSequence: r.firstSequence.Load(), EndSequence: r.endSequence.Load(), HasUnnumbered: r.hasUnnumbered.Load(),
	}
	if pending.EndSequence-pending.FirstSequence > maxPendingWrites {
		pending.EndSequence = pending.FirstSequence
	}
	return pending
}

// StoreWrites replaces the content of r. None of its former writes may be able to take effect, except unnumbered ones.
func (r *WriteRecord) StoreWrites(pending PendingWrites) {
	r.endSequence.Store(0)
	r.firstSequence.Store(pending.FirstSequence)
	r.sessionID.Store(pending.SessionID)
	r.secret.Store(pending.Secret)
	r.endSequence.Store(pending.EndSequence)
	r.hasUnnumbered.CompareAndSwap(false, pending.HasUnnumbered)
}

// recordSentLocked precedes the first copy of write. It returns false if the next process may not know write.
func (s *Session) recordSentLocked(write *Write) (isKnown bool) {
	s.record.endSequence.Store(write.sequence + 1)
	return !s.record.isTakenOver.Load()
}

// recordSettledLocked follows the removal of the settled writes.
func (s *Session) recordSettledLocked() {
	writes := s.writes.getItems()
	isOldestNumbered := len(writes) > 0 && writes[0].sessionID != 0
	if isOldestNumbered {
		s.record.firstSequence.Store(writes[0].sequence)
	} else if len(writes) == 0 && s.inheritedHoldCount == 0 {
		s.record.firstSequence.Store(s.record.endSequence.Load())
	}
	if s.inheritedHoldCount == 0 {
		s.record.hasUnnumbered.Store(false)
	}
}
