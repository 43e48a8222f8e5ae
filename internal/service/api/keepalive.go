package api

import (
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxProposedRenewals is the number of unanswered proposals per stream. Further requests
	// wait in the stream's queue, and the client gets no more flow-control credit.
	maxProposedRenewals = 1024
	// maxQueuedRenewals ends a stream whose queue grows although its credit is withheld.
	maxQueuedRenewals = 1 << 17
)

// keepAliveStream proposes each renewal and answers in request order.
type keepAliveStream struct {
	backend *Backend
	monitor *keepAliveMonitor
	stream  rpc.ServerStream

	mutex sync.Mutex
	// identity is determined once, so an open stream outlives its token's expiry. Apply still checks for revocation.
	identity     auth.Identity
	isIdentified bool
	// queuedIDs holds the requests that are not proposed yet.
	queuedIDs []int64
	// first and last delimit the list of proposed renewals that are not answered yet.
	first, last   *renewal
	proposedCount int

	isPaused, isHalfClosed, isFinished bool
}

// renewal is one proposal of a keepAliveStream. The stream's mutex guards next and isComplete.
type renewal struct {
	owner        *keepAliveStream
	next         *renewal
	proposalTime time.Duration
	isComplete   bool
	response     []byte
}

var renewalPool = sync.Pool{New: func() any { return new(renewal) }}

// GetRenewalCount returns the number of lease renewals that this replica has proposed.
func (b *Backend) GetRenewalCount() uint64 { return b.renewalCount.Load() }

func (m *keepAliveMonitor) acceptStream(batch *rpc.Batch, stream rpc.ServerStream) rpc.Receiver {
	b := m.backend
	s := &keepAliveStream{backend: b, monitor: m, stream: stream}
	defer m.addStream(s)
	if err := b.admitCall(stream); err != nil {
		s.finishStream(batch, err)
	} else if s.identity, err = b.identifyCaller(stream); err != nil {
		b.deferRead(batch, s)
	} else {
		s.isIdentified = true
	}
	return s
}

// runAfterBarrier identifies a caller that the local auth state did not accept at first.
func (s *keepAliveStream) runAfterBarrier(batch *rpc.Batch, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && !s.isFinished {
		s.identity, err = s.backend.confirmCaller(s.stream)
	}
	if err != nil {
		s.finishStream(batch, err)
		return
	}
	s.isIdentified = true
	s.advanceStream(batch)
}

// HandleMessage implements rpc.Receiver.
func (s *keepAliveStream) HandleMessage(batch *rpc.Batch, message []byte) {
	s.backend.sampleRequest(s.stream, batchrpc.KindRenew, message)
	id, err := wire.DecodeInt(message, wire.LeaseIDField)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isFinished:
	case err != nil:
		s.finishStream(batch, err)
	case len(s.queuedIDs) == maxQueuedRenewals:
		s.finishStream(batch, rpctypes.ErrGRPCRequestTooManyRequests)
	case s.finishIfStalled(batch, true):
	case len(s.queuedIDs) == 0 && s.canPropose():
		s.proposeRenewal(batch, id)
	default:
		s.queuedIDs = append(s.queuedIDs, id)
		s.advanceStream(batch)
	}
}

// HandleHalfClose implements rpc.Receiver.
func (s *keepAliveStream) HandleHalfClose(batch *rpc.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isHalfClosed = true
	s.advanceStream(batch)
}

// HandleWritable implements rpc.Receiver.
func (s *keepAliveStream) HandleWritable(batch *rpc.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceStream(batch)
}

// HandleClose implements rpc.Receiver.
func (s *keepAliveStream) HandleClose(*rpc.Batch, error) {
	s.monitor.removeStream(s)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFinished, s.queuedIDs = true, nil
}

// canPropose is false while the client does not read its responses, which bounds their memory.
func (s *keepAliveStream) canPropose() bool {
	return s.isIdentified && !s.isFinished && s.proposedCount < maxProposedRenewals && s.stream.IsWritable()
}

func (s *keepAliveStream) proposeRenewal(batch *rpc.Batch, id int64) {
	proposed := renewalPool.Get().(*renewal)
	proposed.owner, proposed.proposalTime = s, clock.ReadMonotonic()
	request := wire.AppendInt(make([]byte, 0, 16), wire.LeaseIDField, id)
	s.backend.deferRequest(batch, getClientKey(s.stream), proposed, s.identity, fsm.Write{Kind: fsm.KindLeaseRenew, Request: request})
	if s.first == nil {
		s.first = proposed
	} else {
		s.last.next = proposed
	}
	s.last = proposed
	s.proposedCount++
	s.backend.renewalCount.Add(1)
}

// advanceStream proposes queued requests, adjusts flow control, and ends a stream that is done.
func (s *keepAliveStream) advanceStream(batch *rpc.Batch) {
	for len(s.queuedIDs) > 0 && s.canPropose() {
		id := s.queuedIDs[0]
		s.queuedIDs = s.queuedIDs[1:]
		s.proposeRenewal(batch, id)
	}
	hasQueue := len(s.queuedIDs) > 0
	if hasQueue != s.isPaused {
		s.isPaused = hasQueue
		s.stream.SetReceivePaused(batch, hasQueue)
	}
	if s.isHalfClosed && !hasQueue && s.proposedCount == 0 {
		s.finishStream(batch, nil)
	}
}

func (s *keepAliveStream) finishStream(batch *rpc.Batch, err error) {
	s.isFinished, s.queuedIDs = true, nil
	s.stream.Finish(batch, err)
}

// isCanceled is false, because a renewal that outlives its stream ends no lease and takes no lock.
func (r *renewal) isCanceled() bool { return false }

// completeCommand sends the responses that are next in request order.
func (r *renewal) completeCommand(batch *rpc.Batch, result *fsm.Result) {
	s := r.owner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result.Err != nil {
		s.finishStream(batch, convertError(result.Err))
		return
	}
	r.isComplete, r.response = true, append(r.response, result.Response...)
	for s.first != nil && s.first.isComplete {
		answered := s.first
		s.stream.Send(batch, answered.response)
		s.first = answered.next
		s.proposedCount--
		*answered = renewal{response: answered.response[:0]}
		renewalPool.Put(answered)
	}
	s.advanceStream(batch)
}
