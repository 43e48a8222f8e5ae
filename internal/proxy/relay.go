package proxy

import (
	"bytes"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	authservice "quorate/internal/service/auth"
	"quorate/internal/transport/rpc"
)

// A relayed stream holds up to streamWindowBytes that its client has not read.
const maxRelays, maxRelaysPerWorker = 2048, 256

var errRelayCount = status.Errorf(codes.ResourceExhausted, "etcdserver: too many requests: the proxy's limit of %d relayed streams per connection, or its share of %d, is reached", maxRelaysPerWorker, maxRelays)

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
	return func(flushQueue *rpc.FlushQueue, downstream rpc.ServerStream) rpc.Receiver {
		r := &relay{ServerStream: downstream, proxy: p, method: m, hasSlot: p.relays.tryAcquireSlot(rpc.GetClientPath(downstream))}
		if !r.hasSlot {
			r.Finish(flushQueue, errRelayCount)
		}
		return r
	}
}

func (r *relay) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	if r.call != nil {
		r.Finish(flushQueue, rpc.ErrExtraRequest)
		return
	}
	if r.method.path == string(authservice.RevokeCertificateMethod) && namesOwnCertificate(r, message) {
		r.Finish(flushQueue, authservice.ErrSelfRevocation)
		return
	}
	r.call = r.proxy.acceptCall(flushQueue, r, r.method, message)
	r.call.stream = r
}

// namesOwnCertificate checks a request of authservice.RevokeCertificateMethod, because a replica sees only this proxy's certificate.
func namesOwnCertificate(info rpc.CallInfo, request []byte) bool {
	certificate := info.GetCertificate()
	return certificate != nil && bytes.Contains(request, []byte(certificate.Fingerprint))
}

func (r *relay) HandleHalfClose(flushQueue *rpc.FlushQueue) {
	if r.call == nil {
		r.Finish(flushQueue, rpc.ErrMissingRequest)
	}
}

// ConfirmClient implements rpc.Confirmer.
func (r *relay) ConfirmClient(flushQueue *rpc.FlushQueue, task rpc.Flusher) bool {
	return rpc.ConfirmClient(flushQueue, r.ServerStream, task)
}

func (r *relay) Fail(flushQueue *rpc.FlushQueue, err error) {
	r.Finish(flushQueue, rpc.ConvertCallFailure(err))
}

func (r *relay) sendAttempt(flushQueue *rpc.FlushQueue) {
	l, headers := r.call.prepareStream(flushQueue)
	if l == nil {
		return
	}
	defer l.releaseReference()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.link, r.upstream = l, l.openStream(flushQueue, headers, relayResponses{r})
	l.addMovableCall(r)
	r.upstream.Send(flushQueue, r.call.getUpstreamRequest())
	if r.upstream.CloseSend(flushQueue); r.isClosed {
		r.upstream.Cancel(flushQueue)
	}
}

func (r *relay) releaseStream(*rpc.FlushQueue) { r.call.request = nil }

func (r *relay) leaveLink(flushQueue *rpc.FlushQueue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.method.isRepeatable && !r.hasResponse && r.upstream != nil {
		r.upstream.Cancel(flushQueue)
	}
}

func (r *relay) HandleWritable(flushQueue *rpc.FlushQueue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.upstream != nil {
		r.upstream.SetReceivePaused(flushQueue, false)
	}
}

func (r *relay) HandleClose(flushQueue *rpc.FlushQueue, _ error) {
	if r.hasSlot {
		r.proxy.relays.releaseSlot(flushQueue, rpc.GetClientPath(r))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed = true; r.upstream != nil {
		r.upstream.Cancel(flushQueue)
	}
}

type relayResponses struct{ relay *relay }

func (s relayResponses) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasResponse {
		// No further attempt is possible, and an unread stream must not hold a share of the calls.
		r.hasResponse = true
		r.call.releaseCall(flushQueue)
	}
	if r.Send(flushQueue, message); !r.IsWritable() {
		r.upstream.SetReceivePaused(flushQueue, true)
	}
}

func (relayResponses) HandleHalfClose(*rpc.FlushQueue) {}

func (s relayResponses) HandleWritable(flushQueue *rpc.FlushQueue) {
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	s.relay.SetReceivePaused(flushQueue, false)
}

func (s relayResponses) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.link.removeMovableCall(r)
	if r.upstream, err = nil, convertCallError(err); r.hasResponse {
		r.Finish(flushQueue, err)
	} else {
		r.call.failAttempt(flushQueue, err)
	}
}
