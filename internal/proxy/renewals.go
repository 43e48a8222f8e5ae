package proxy

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/platform/budget"
	"quorate/internal/service/keepalive"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// renewalTokenDelay precedes each request for a renewal token. It exempts the streams of a single renewal.
const renewalTokenDelay = 250 * time.Millisecond

// keepAliveStreams holds the open LeaseKeepAlive calls.
type keepAliveStreams struct {
	mutex   sync.Mutex
	streams map[*keepAliveStream]struct{}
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
	if getOwnToken(transport) != "" {
		s.scheduleTokenRequest()
	}
	p.keepAlives.mutex.Lock()
	defer p.keepAlives.mutex.Unlock()
	p.keepAlives.streams[s] = struct{}{}
	return s
}

func (s *keepAliveStream) scheduleTokenRequest() {
	time.AfterFunc(renewalTokenDelay, func() {
		if s.Transport.IsAbandoned() {
			return
		}
		var token wrapperspb.StringValue
		err := s.proxy.localConn.Invoke(rpc.WithCallInfo(context.Background(), s.Transport), wire.IssueRenewalTokenMethod, &emptypb.Empty{}, &token)
		if code := status.Code(err); code == codes.Unavailable || code == codes.ResourceExhausted {
			s.scheduleTokenRequest()
		} else if token.Value != "" {
			s.renewalToken.Store(&token.Value)
		}
	})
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
