package batchrpc

import (
	"time"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// A read follows the earlier writes of its proxy that can change its result. A client that gave up on a write thus
// learns the outcome from its next read, however late its cancellation is noticed. See journal/read-order.md.

// MaxDependencyWait bounds the time for which a replica keeps a read whose Request.Number it has not applied. It then
// answers FormRetry, and the read waits in its proxy, where it is no part of the latency of the reads' window.
const MaxDependencyWait = 30 * time.Millisecond

// DeferredRead is a read that waits for a write. It gets RunFlush when it may be sent, or FormRetry from FailCalls.
type DeferredRead interface {
	rpc.Flusher
	Exchange
}

// GetWriteNumber returns the Request.Number with which a read follows the first writeCount writes, a result of
// FindConflict. If isNumbered is false, the read needs DeferRead instead. That is also so while a write from
// before minStartTime is unanswered, because the read would probably make its round trip in vain.
func (s *Session) GetWriteNumber(
	writeCount uint64, minStartTime time.Duration,
) (number wire.WriteNumber, isNumbered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	write := s.findWriteLocked(writeCount)
	// A write whose session has ended may start over with another number.
	if write == nil || write.sessionID == 0 || write.secret != s.secret ||
		s.writes.getItems()[0].startTime < minStartTime {
		return number, false
	}
	// Apply executes a session's writes in order, and a session starts only when the writes of the former are settled.
	return wire.WriteNumber{
		SessionID: write.sessionID, Secret: write.secret, Sequence: write.sequence, FirstUnanswered: write.sequence,
	}, true
}

// DeferRead returns false if none of the first writeCount writes can take effect any more. Otherwise task runs then.
func (s *Session) DeferRead(task DeferredRead, writeCount uint64) (isDeferred bool) {
	if writeCount <= s.decidedCount.Load() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if writeCount <= s.decidedCount.Load() {
		return false
	}
	if write := s.findWriteLocked(writeCount); write != nil {
		write.deferredReads = append(write.deferredReads, task)
	} else {
		s.inheritedReads = append(s.inheritedReads, task)
	}
	return true
}

// findWriteLocked returns the last of the first writeCount writes, or nil if it has left s.writes or is inherited.
func (s *Session) findWriteLocked(writeCount uint64) *Write {
	settledCount := s.settledCount.Load()
	if writeCount <= settledCount {
		return nil
	}
	return s.writes.getItems()[writeCount-settledCount-1]
}

func resumeReads(flushQueue *rpc.FlushQueue, reads *[]DeferredRead) {
	for _, read := range *reads {
		flushQueue.Defer(read)
	}
	*reads = nil
}
