package batchrpc

import (
	"time"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// unnumberedWriteLifetime bounds the time for which an unnumbered write of a release 0.4 proxy can take effect.
const unnumberedWriteLifetime = 2 * time.Second

// AwaitPredecessor holds all writes and deferred reads until InheritWrites. It must precede every other method.
func (s *Session) AwaitPredecessor() {
	s.inheritedHoldCount++
	s.startedCount.Add(1)
	s.settledCount.Add(1)
	s.conflicts.anyKeyCount.Store(1)
	s.conflicts.allKeysCount.Store(1)
}

// InheritWrites follows AwaitPredecessor. The held calls continue once none of pending can take effect. It sends a no-op under each of their
// numbers, which needs no credentials: apply executes either the write or the no-op, and never the other. record must hold pending.
// hasPredecessor makes GetWriteRevision cover the writes of the former process.
func (s *Session) InheritWrites(flushQueue *rpc.FlushQueue, record *WriteRecord, pending PendingWrites, hasPredecessor bool) {
	s.mutex.Lock()
	if s.record = record; hasPredecessor {
		s.bound.Store(unknownRevision)
	}
	if pending.HasUnnumbered {
		s.inheritedHoldCount++
		flushQueue.RunAfter(unnumberedWriteLifetime, s.releaseInheritedHold)
	}
	s.mutex.Unlock()
	s.sendNoOps(flushQueue, pending, pending.FirstSequence)
}

func (s *Session) releaseInheritedHold(flushQueue *rpc.FlushQueue) {
	s.mutex.Lock()
	s.inheritedHoldCount--
	s.finishUpdate(flushQueue, nil, nil)
}

// sendNoOps sends one message of them, from startSequence on.
func (s *Session) sendNoOps(flushQueue *rpc.FlushQueue, pending PendingWrites, startSequence uint64) {
	if startSequence >= pending.EndSequence {
		s.releaseInheritedHold(flushQueue)
		return
	}
	batch := &noOpBatch{session: s, pending: pending, startSequence: startSequence, endSequence: min(startSequence+maxMessageRequests, pending.EndSequence)}
	for sequence := startSequence; sequence < batch.endSequence; sequence++ {
		s.environment.Send(flushQueue, &inheritedNoOp{batch, sequence})
	}
}

type noOpBatch struct {
	session                    *Session
	pending                    PendingWrites
	startSequence, endSequence uint64
	caller                     Caller
}

type inheritedNoOp struct {
	*noOpBatch
	sequence uint64
}

func (n *inheritedNoOp) GetRequest() Request {
	number := wire.WriteNumber{SessionID: n.pending.SessionID, Secret: n.pending.Secret, Sequence: n.sequence, FirstUnanswered: n.pending.FirstSequence}
	return Request{Kind: KindNoOp, Caller: &n.caller, Number: number}
}

// HandleResponse needs only the last response of a batch, because apply reaches a number only after all earlier ones.
func (n *inheritedNoOp) HandleResponse(flushQueue *rpc.FlushQueue, response *Response) {
	switch {
	case n.sequence+1 < n.endSequence:
	case response.Form == FormRetry:
		flushQueue.RunAfter(maxResendDelay, func(flushQueue *rpc.FlushQueue) { n.session.sendNoOps(flushQueue, n.pending, n.startSequence) })
	case response.Form == FormUnknownSession:
		n.session.releaseInheritedHold(flushQueue)
	default:
		n.session.sendNoOps(flushQueue, n.pending, n.endSequence)
	}
}
