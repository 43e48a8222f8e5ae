package proxy

import (
	"maps"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxSentRenewals of one stream are unanswered at a time. Further ones wait, and withhold its flow-control credit.
	maxSentRenewals = 256
	// maxQueuedRenewals ends a stream whose queue grows although its credit is withheld.
	maxQueuedRenewals = 1 << 17
)

// keepAliveStreams holds the open LeaseKeepAlive calls.
type keepAliveStreams struct {
	mutex   sync.Mutex
	streams map[*keepAliveStream]struct{}
}

// keepAliveStream is a client's LeaseKeepAlive call. It answers in request order, and
// only with the upstream's response to a renewal that was sent after the request arrived.
type keepAliveStream struct {
	proxy     *Proxy
	transport rpc.ServerStream

	mutex  sync.Mutex
	caller batchrpc.Caller
	// sent holds the renewals that the client has no response to, and queuedIDs the requests that follow them.
	sent                             []*renewal
	queuedIDs                        []int64
	isPaused, isHalfClosed, isClosed bool
}

type renewal struct {
	stream  *keepAliveStream
	route   *readRoute
	caller  batchrpc.Caller
	request []byte
	// response is nil until the upstream has answered. The stream's mutex guards it.
	response []byte
	// isRepeated marks the second attempt of a renewal whose lent token was refused.
	isRepeated     bool
	requestBuffer  [11]byte
	responseBuffer [64]byte
}

func (p *Proxy) acceptKeepAlive(batch *rpc.Batch, transport rpc.ServerStream) rpc.Receiver {
	caller, err := p.admitCaller(transport)
	if err != nil {
		return rpc.NewRefusingHandler(err)(batch, transport)
	}
	s := &keepAliveStream{proxy: p, transport: transport, caller: caller}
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
		s.HandleClose(batch, getError(requiresLeader(s.transport)))
	}
}

func (s *keepAliveStream) HandleMessage(batch *rpc.Batch, message []byte) {
	leaseID, err := wire.DecodeInt(message, wire.LeaseIDField)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isClosed:
	case err != nil:
		s.finishLocked(batch, err)
	case len(s.queuedIDs) == maxQueuedRenewals:
		s.finishLocked(batch, rpctypes.ErrGRPCRequestTooManyRequests)
	default:
		s.queuedIDs = append(s.queuedIDs, leaseID)
		s.advanceLocked(batch)
	}
}

func (s *keepAliveStream) HandleHalfClose(batch *rpc.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isHalfClosed = true
	s.advanceLocked(batch)
}

func (s *keepAliveStream) HandleWritable(batch *rpc.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(batch)
}

func (s *keepAliveStream) HandleClose(batch *rpc.Batch, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishLocked(batch, err)
}

// advanceLocked passes on the responses that are next in order, sends queued requests, and adjusts flow control.
func (s *keepAliveStream) advanceLocked(batch *rpc.Batch) {
	answeredCount := 0
	for ; answeredCount < len(s.sent) && s.sent[answeredCount].response != nil; answeredCount++ {
		s.transport.Send(batch, s.sent[answeredCount].response)
	}
	s.sent = slices.Delete(s.sent, 0, answeredCount)
	for len(s.queuedIDs) > 0 && len(s.sent) < maxSentRenewals && s.transport.IsWritable() {
		if !s.proxy.renewalCalls.reserveCall(s.caller.ClientID, 0) {
			// A stream with renewals in flight is only slowed down.
			if len(s.sent) == 0 {
				s.finishLocked(batch, s.proxy.recordRefusal())
			}
			break
		}
		r := &renewal{stream: s, route: s.proxy.selectReadRoute(batch), caller: s.caller}
		r.request = wire.AppendInt(r.requestBuffer[:0], wire.LeaseIDField, s.queuedIDs[0])
		s.sent, s.queuedIDs = append(s.sent, r), s.queuedIDs[1:]
		r.sendLocked(batch)
	}
	if hasQueue := len(s.queuedIDs) > 0; hasQueue != s.isPaused {
		s.isPaused = hasQueue
		s.transport.SetReceivePaused(batch, hasQueue)
	}
	if s.isHalfClosed && len(s.sent)+len(s.queuedIDs) == 0 {
		s.finishLocked(batch, nil)
	}
}

func (s *keepAliveStream) finishLocked(batch *rpc.Batch, err error) {
	if s.isClosed {
		return
	}
	s.isClosed, s.queuedIDs = true, nil
	s.transport.Finish(batch, err)
	s.proxy.keepAlives.mutex.Lock()
	defer s.proxy.keepAlives.mutex.Unlock()
	delete(s.proxy.keepAlives.streams, s)
}

func (r *renewal) sendLocked(batch *rpc.Batch) {
	r.caller.Token = r.stream.proxy.getToken(r.stream.transport)
	r.route.channel.Send(batch, r)
}

// sendAgain drops the renewal of a client that has gone, which must not extend its lease any further.
func (r *renewal) sendAgain(batch *rpc.Batch) {
	s := r.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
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
		r.route.recordProgress()
	case batchrpc.FormRetry:
		runAfter(retryDelay, r.sendAgain)
		return
	default:
		if err = response.GetError(); !r.isRepeated && s.proxy.identity.isRefused(s.transport, err) {
			r.isRepeated = true
			s.proxy.identity.replaceToken(batch, r.caller.Token, r.sendAgain)
			return
		}
	}
	s.proxy.renewalCalls.releaseCall(r.caller.ClientID, 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.finishLocked(batch, err)
		return
	}
	r.response = response.AppendMessage(r.responseBuffer[:0], nil)
	s.advanceLocked(batch)
}
