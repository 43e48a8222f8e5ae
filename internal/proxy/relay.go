package proxy

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
)

// A relayed stream holds up to streamWindowBytes that its client has not read.
const maxRelays, maxRelaysPerWorker = 2048, 256

var errRelayCount = status.Errorf(codes.ResourceExhausted, "quorate proxy: the limit of %d relayed streams per connection, or its share of %d, is reached", maxRelaysPerWorker, maxRelays)

// relay is both the callClient and the dedicatedStream of a call with one request and any number of responses, which it
// copies with flow control and cancellation. It is the Receiver of the client's side; relayResponses is that of the replica's.
type relay struct {
	rpc.ServerStream
	proxy   *Proxy
	method  *method
	hasSlot bool
	// call is nil before the request.
	call *forwardedCall

	mutex sync.Mutex
	// upstream is nil between attempts.
	upstream              rpc.ClientStream
	link                  *link
	hasResponse, isClosed bool
}

func (p *Proxy) newRelayHandler(m *method) rpc.StreamHandler {
	return func(batch *rpc.Batch, downstream rpc.ServerStream) rpc.Receiver {
		r := &relay{ServerStream: downstream, proxy: p, method: m, hasSlot: p.relays.tryAcquireSlot(rpc.GetClientPath(downstream))}
		if !r.hasSlot {
			r.Finish(batch, errRelayCount)
		}
		return r
	}
}

func (r *relay) HandleMessage(batch *rpc.Batch, message []byte) {
	if r.call != nil {
		r.Finish(batch, rpc.ErrExtraRequest)
		return
	}
	r.call = r.proxy.acceptCall(batch, r, r.method, message)
	r.call.stream = r
}

func (r *relay) HandleHalfClose(batch *rpc.Batch) {
	if r.call == nil {
		r.Finish(batch, rpc.ErrMissingRequest)
	}
}

func (r *relay) Fail(batch *rpc.Batch, err error) { r.Finish(batch, rpc.ConvertCallFailure(err)) }

func (r *relay) sendAttempt(batch *rpc.Batch) {
	l, headers := r.call.prepareStream(batch)
	if l == nil {
		return
	}
	defer l.releaseReference()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.link, r.upstream = l, l.openStream(batch, headers, relayResponses{r})
	l.addMovableCall(r)
	r.upstream.Send(batch, r.call.request)
	if r.upstream.CloseSend(batch); r.isClosed {
		r.upstream.Cancel(batch)
	}
}

func (r *relay) releaseStream(*rpc.Batch) { r.call.request = nil }

func (r *relay) leaveAbandonedLink(batch *rpc.Batch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.method.isRepeatable && !r.hasResponse && r.upstream != nil && r.link.isAbandoned.Load() {
		r.upstream.Cancel(batch)
	}
}

func (r *relay) HandleWritable(batch *rpc.Batch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.upstream != nil {
		r.upstream.SetReceivePaused(batch, false)
	}
}

func (r *relay) HandleClose(batch *rpc.Batch, _ error) {
	if r.hasSlot {
		r.proxy.relays.releaseSlot(batch, rpc.GetClientPath(r))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed = true; r.upstream != nil {
		r.upstream.Cancel(batch)
	}
}

type relayResponses struct{ relay *relay }

func (s relayResponses) HandleMessage(batch *rpc.Batch, message []byte) {
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasResponse {
		// No further attempt is possible, and an unread stream must not hold a share of the calls.
		r.hasResponse = true
		r.call.releaseCall(batch)
	}
	if r.Send(batch, message); !r.IsWritable() {
		r.upstream.SetReceivePaused(batch, true)
	}
}

func (relayResponses) HandleHalfClose(*rpc.Batch) {}

func (s relayResponses) HandleWritable(batch *rpc.Batch) {
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	s.relay.SetReceivePaused(batch, false)
}

func (s relayResponses) HandleClose(batch *rpc.Batch, err error) {
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.link.removeMovableCall(r)
	if r.upstream, err = nil, r.link.convertCallError(err); r.hasResponse {
		r.Finish(batch, err)
	} else {
		r.call.failAttempt(batch, err)
	}
}
