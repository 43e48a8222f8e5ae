package api

import (
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/service/access"
	"quorate/internal/service/keepalive"
	"quorate/internal/service/node"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// keepAliveStream proposes each renewal of a LeaseKeepAlive call.
type keepAliveStream struct {
	keepalive.Stream
	backend *Backend
	monitor *keepAliveMonitor

	// identity is kept, under Mutex, until the auth state refuses it, so an open stream outlives its token's expiry.
	identity     auth.Identity
	isIdentified bool
	// authVersion is that of the last check of identity.
	authVersion uint64
	// barrierTime is when the pending barrier was requested, or 0. Renewals wait for it.
	barrierTime time.Duration
	// The renewals below the ordinal confirmedCount arrived before the latest barrier.
	confirmedCount uint64
}

// renewal is one proposal of a keepAliveStream.
type renewal struct {
	owner    *keepAliveStream
	ordinal  uint64
	response [1][]byte
}

var renewalPool = sync.Pool{New: func() any { return new(renewal) }}

func (m *keepAliveMonitor) acceptStream(flushQueue *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
	b := m.backend
	s := &keepAliveStream{backend: b, monitor: m}
	s.Transport, s.Renewer = stream, s
	defer m.addStream(s)
	if err := b.Node.AdmitCall(stream); err != nil {
		s.FinishLocked(flushQueue, err)
	} else if s.identity, err = b.Access.IdentifyWriter(stream, b.Access.SampleFreshness()); err != nil {
		s.requestBarrierLocked(flushQueue, 0)
	} else {
		s.isIdentified = true
	}
	return s
}

// requestBarrierLocked starts a barrier for the first receivedCount renewals.
func (s *keepAliveStream) requestBarrierLocked(flushQueue *rpc.FlushQueue, receivedCount uint64) {
	s.barrierTime, s.confirmedCount = clock.ReadMonotonic(), receivedCount
	s.backend.Executor.DeferRead(flushQueue, s)
}

// RunAfterBarrier identifies the caller if the local auth state has not accepted it, and starts the renewals that have waited.
func (s *keepAliveStream) RunAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	if err == nil && !s.isIdentified && !s.IsFinishedLocked() {
		s.identity, err = s.backend.Access.IdentifyWriter(s.Transport, access.StateConfirmed)
	}
	if err != nil {
		s.FinishLocked(flushQueue, err)
		return
	}
	s.isIdentified, s.barrierTime = true, 0
	s.AdvanceLocked(flushQueue)
}

// HandleMessage implements rpc.Receiver.
func (s *keepAliveStream) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	s.backend.Executor.SampleRequest(s.Transport, batchrpc.KindRenew, message)
	if s.backend.Node.IsImpaired() {
		s.finishIfStalled(flushQueue, true)
	}
	s.Stream.HandleMessage(flushQueue, message)
}

// HandleClose implements rpc.Receiver.
func (s *keepAliveStream) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	s.monitor.removeStream(s)
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.FinishLocked(flushQueue, err)
}

// StartRenewalLocked implements keepalive.Renewer.
func (s *keepAliveStream) StartRenewalLocked(flushQueue *rpc.FlushQueue, leaseID int64, ordinal uint64) bool {
	if s.barrierTime != 0 {
		return false
	}
	// The state is read after its age.
	isStale := ordinal >= s.confirmedCount && s.backend.Access.SampleFreshness().NeedsBarrier(s.Transport)
	if state := s.backend.Node.Machine.GetAuthState(); state.Version != s.authVersion {
		_, err := state.ResolveUser(s.identity)
		s.authVersion, s.isIdentified = state.Version, err == nil && s.backend.Access.CheckConnection(state, s.Transport) == nil
	}
	if isStale || !s.isIdentified {
		s.requestBarrierLocked(flushQueue, max(ordinal+1, s.CountRequestsLocked()))
		return false
	}
	proposed := renewalPool.Get().(*renewal)
	proposed.owner, proposed.ordinal = s, ordinal
	request := wire.AppendInt(make([]byte, 0, 16), wire.LeaseIDField, leaseID)
	s.backend.Executor.DeferRenewal(flushQueue, s.Transport, s.identity, request, proposed)
	return true
}

// CompleteRenewal implements executor.RenewalWaiter.
func (r *renewal) CompleteRenewal(flushQueue *rpc.FlushQueue, result *fsm.Result) {
	r.response[0] = result.Response
	r.owner.CompleteRenewal(flushQueue, r.ordinal, r.response[:], node.ConvertError(result.Err))
	*r = renewal{}
	renewalPool.Put(r)
}
