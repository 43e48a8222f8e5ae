package proxy

import (
	"maps"
	"slices"
	"sync"

	"quorate/internal/service/keepalive"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// keepAliveStreams holds the open LeaseKeepAlive calls.
type keepAliveStreams struct {
	mutex   sync.Mutex
	streams map[*keepAliveStream]struct{}
}

// keepAliveStream is a client's LeaseKeepAlive call. It answers only with the upstream's
// response to a renewal that was sent after the request arrived.
type keepAliveStream struct {
	keepalive.Stream
	proxy  *Proxy
	caller batchrpc.Caller
}

type renewal struct {
	stream  *keepAliveStream
	route   *readRoute
	caller  batchrpc.Caller
	request []byte
	ordinal uint64
	// isRepeated marks the second attempt of a renewal whose lent token was refused.
	isRepeated    bool
	requestBuffer [11]byte
}

func (p *Proxy) acceptKeepAlive(batch *rpc.Batch, transport rpc.ServerStream) rpc.Receiver {
	caller, err := p.admitCaller(transport)
	if err != nil {
		return rpc.NewRefusingHandler(err)(batch, transport)
	}
	s := &keepAliveStream{proxy: p, caller: caller}
	s.Transport, s.Renewer = transport, s
	p.keepAlives.mutex.Lock()
	defer p.keepAlives.mutex.Unlock()
	p.keepAlives.streams[s] = struct{}{}
	return s
}

// failAll ends every stream because no upstream is available.
func (k *keepAliveStreams) failAll(batch *rpc.Batch, getError func(requiresLeader bool) error) {
	k.mutex.Lock()
	streams := slices.Collect(maps.Keys(k.streams))
	k.mutex.Unlock()
	for _, s := range streams {
		s.HandleClose(batch, getError(requiresLeader(s.Transport)))
	}
}

func (s *keepAliveStream) HandleClose(batch *rpc.Batch, err error) {
	s.Mutex.Lock()
	s.FinishLocked(batch, err)
	s.Mutex.Unlock()
	s.proxy.keepAlives.mutex.Lock()
	defer s.proxy.keepAlives.mutex.Unlock()
	delete(s.proxy.keepAlives.streams, s)
}

func (s *keepAliveStream) StartRenewalLocked(batch *rpc.Batch, leaseID int64, ordinal uint64) bool {
	if !s.proxy.renewalCalls.reserveCall(s.caller.ClientID, 0) {
		// A stream with renewals in flight is only slowed down.
		if isWaiting, _ := s.GetProgressLocked(); !isWaiting {
			s.FinishLocked(batch, s.proxy.recordRefusal())
		}
		return false
	}
	r := &renewal{stream: s, caller: s.caller, ordinal: ordinal}
	r.request = wire.AppendInt(r.requestBuffer[:0], wire.LeaseIDField, leaseID)
	r.sendLocked(batch)
	return true
}

func (r *renewal) sendLocked(batch *rpc.Batch) {
	r.caller.Token = r.stream.proxy.getToken(r.stream.Transport)
	var channel *batchrpc.Channel
	channel, r.route = r.stream.proxy.selectRenewalChannel(batch)
	channel.Send(batch, r)
}

// sendAgain drops the renewal of a client that has gone, which must not extend its lease any further.
func (r *renewal) sendAgain(batch *rpc.Batch) {
	s := r.stream
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	if s.IsFinishedLocked() {
		s.proxy.renewalCalls.releaseCall(r.caller.ClientID, 0)
	} else {
		r.sendLocked(batch)
	}
}

func (r *renewal) GetRequest() batchrpc.Request {
	return batchrpc.Request{Kind: batchrpc.KindRenew, Caller: &r.caller, Body: r.request}
}

func (r *renewal) HandleResponse(batch *rpc.Batch, response *batchrpc.Response) {
	s := r.stream
	var err error
	switch response.Form {
	case batchrpc.FormMessage:
		s.proxy.recordProgress(batch, r.route)
	case batchrpc.FormRetry:
		runAfter(retryDelay, r.sendAgain)
		return
	default:
		if err = response.GetError(); !r.isRepeated && s.proxy.identity.isRefused(s.Transport, err) {
			r.isRepeated = true
			s.proxy.identity.replaceToken(batch, r.caller.Token, r.sendAgain)
			return
		}
	}
	s.proxy.renewalCalls.releaseCall(r.caller.ClientID, 0)
	parts := buildMessageParts(response, nil)
	s.CompleteRenewal(batch, r.ordinal, parts[:], err)
	messagePool.Put(parts)
}
