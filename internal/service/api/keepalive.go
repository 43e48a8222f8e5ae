package api

import (
	"sync"

	"quorate/internal/service/keepalive"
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
}

// renewal is one proposal of a keepAliveStream.
type renewal struct {
	owner    *keepAliveStream
	ordinal  uint64
	response [1][]byte
}

var renewalPool = sync.Pool{New: func() any { return new(renewal) }}

// GetRenewalCount returns the number of lease renewals that this replica has proposed.
func (b *Backend) GetRenewalCount() uint64 { return b.renewalCount.Load() }

func (m *keepAliveMonitor) acceptStream(flushQueue *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
	b := m.backend
	s := &keepAliveStream{backend: b, monitor: m}
	s.Transport, s.Renewer = stream, s
	defer m.addStream(s)
	if err := b.admitCall(stream); err != nil {
		s.FinishLocked(flushQueue, err)
	} else if s.identity, err = b.identifyWriter(stream); err != nil {
		b.deferRead(flushQueue, s)
	} else {
		s.isIdentified = true
	}
	return s
}

// runAfterBarrier identifies a caller that the local auth state did not accept at first.
func (s *keepAliveStream) runAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	if err == nil && !s.IsFinishedLocked() {
		s.identity, err = s.backend.confirmCaller(s.Transport)
	}
	if err != nil {
		s.FinishLocked(flushQueue, err)
		return
	}
	s.isIdentified = true
	s.AdvanceLocked(flushQueue)
}

// HandleMessage implements rpc.Receiver.
func (s *keepAliveStream) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	s.backend.sampleRequest(s.Transport, batchrpc.KindRenew, message)
	if s.backend.isImpaired() {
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
	if !s.isIdentified {
		return false
	}
	if state := s.backend.machine.GetAuthState(); state.Version != s.authVersion {
		s.authVersion = state.Version
		if _, err := state.ResolveUser(s.identity); err != nil {
			s.isIdentified = false
			s.backend.deferRead(flushQueue, s)
			return false
		}
	}
	proposed := renewalPool.Get().(*renewal)
	proposed.owner, proposed.ordinal = s, ordinal
	request := wire.AppendInt(make([]byte, 0, 16), wire.LeaseIDField, leaseID)
	s.backend.deferRequest(flushQueue, getClientKey(s.Transport), &groupedWaiter{other: proposed}, s.identity, fsm.Write{Kind: fsm.KindLeaseRenew, Request: request})
	s.backend.renewalCount.Add(1)
	return true
}

// isCanceled is false, because a renewal that outlives its stream ends no lease and takes no lock.
func (r *renewal) isCanceled() bool { return false }

func (r *renewal) completeCommand(flushQueue *rpc.FlushQueue, result *fsm.Result) {
	r.response[0] = result.Response
	r.owner.CompleteRenewal(flushQueue, r.ordinal, r.response[:], convertError(result.Err))
	*r = renewal{}
	renewalPool.Put(r)
}
