package proxy

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/service/keepalive"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// keepAliveStreams holds the open LeaseKeepAlive calls.
type keepAliveStreams struct {
	mutex   sync.Mutex
	streams map[*keepAliveStream]struct{}
	// tokenWaiters holds the streams whose request for a renewal token is not yet sent.
	tokenWaiters map[renewalCaller][]*keepAliveStream
}

// keepAliveStream is a client's LeaseKeepAlive call. It answers only with the upstream's
// response to a renewal that was sent after the request arrived.
type keepAliveStream struct {
	keepalive.Stream
	proxy *Proxy
	// renewalToken, if not nil, replaces the client's own token, whose expiry an open stream outlives.
	renewalToken atomic.Pointer[string]
}

// renewal is the callClient of one request of a keepAliveStream.
type renewal struct {
	rpc.CallInfo
	stream  *keepAliveStream
	ordinal uint64
}

func (p *Proxy) acceptKeepAlive(flushQueue *rpc.FlushQueue, transport rpc.ServerStream) rpc.Receiver {
	if err := p.checkAvailability(rpc.RequiresLeader(transport)); err != nil {
		return rpc.NewRefusingHandler(err)(flushQueue, transport)
	}
	s := &keepAliveStream{proxy: p}
	s.Transport, s.Renewer = transport, s
	if token := getOwnToken(transport); token != "" {
		p.scheduleTokenRequest(renewalCaller{connectionID: transport.GetConnectionID(), token: token}, s)
	}
	p.keepAlives.mutex.Lock()
	defer p.keepAlives.mutex.Unlock()
	p.keepAlives.streams[s] = struct{}{}
	return s
}

func (k *keepAliveStreams) listStreams() []*keepAliveStream {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Collect(maps.Keys(k.streams))
}

// failAll ends every stream because no upstream is available.
func (k *keepAliveStreams) failAll(flushQueue *rpc.FlushQueue, getError func(requiresLeader bool) error) {
	for _, s := range k.listStreams() {
		s.HandleClose(flushQueue, getError(rpc.RequiresLeader(s.Transport)))
	}
}

func (s *keepAliveStream) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	s.Mutex.Lock()
	s.FinishLocked(flushQueue, err)
	s.Mutex.Unlock()
	s.proxy.keepAlives.mutex.Lock()
	defer s.proxy.keepAlives.mutex.Unlock()
	delete(s.proxy.keepAlives.streams, s)
}

func (s *keepAliveStream) StartRenewalLocked(flushQueue *rpc.FlushQueue, leaseID int64, ordinal uint64) bool {
	if !s.proxy.renewalCalls.reserveCost(budget.ClientPath{s.Transport.GetConnectionID()}, 1) {
		// A stream with renewals in flight is only slowed down.
		if isWaiting, _ := s.GetProgressLocked(); !isWaiting {
			s.FinishLocked(flushQueue, s.proxy.recordRefusal())
		}
		return false
	}
	s.proxy.acceptCall(flushQueue, &renewal{s.Transport, s, ordinal}, renewMethod, wire.AppendInt(make([]byte, 0, 16), wire.LeaseIDField, leaseID))
	return true
}

func (r *renewal) GetMetadata(key string) string {
	if token := r.stream.renewalToken.Load(); token != nil && key == rpctypes.TokenFieldNameGRPC {
		return *token
	}
	return r.CallInfo.GetMetadata(key)
}

// IsAbandoned drops the renewal of a client that has gone, which must not extend its lease any further.
func (r *renewal) IsAbandoned() bool { return r.stream.Transport.IsAbandoned() }

func (r *renewal) ReplyVectored(flushQueue *rpc.FlushQueue, parts [][]byte) {
	r.completeRenewal(flushQueue, parts, nil)
}

func (r *renewal) Fail(flushQueue *rpc.FlushQueue, err error) {
	r.completeRenewal(flushQueue, nil, err)
}

func (r *renewal) completeRenewal(flushQueue *rpc.FlushQueue, parts [][]byte, err error) {
	r.stream.proxy.renewalCalls.releaseCost(budget.ClientPath{r.GetConnectionID()}, 1)
	r.stream.CompleteRenewal(flushQueue, r.ordinal, parts, err)
}
