package proxy

import (
	"bytes"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
)

// maxRelaysPerWorker keeps one worker from using all streams of a link.
const maxRelaysPerWorker = 256

var errRelayCount = status.Errorf(codes.ResourceExhausted, "quorate proxy: the limit of %d relayed streams per connection is reached", maxRelaysPerWorker)

// relay copies the messages of any call in both directions, with flow control and cancellation.
// It is the Receiver of the client's side; relayResponses is that of the replica's.
type relay struct {
	proxy      *Proxy
	path       string
	downstream rpc.ServerStream
	// openCount counts the relays of the same worker.
	openCount *atomic.Int32

	mutex sync.Mutex
	// upstream is nil between attempts.
	upstream rpc.ClientStream
	link     *link
	// requests holds the client's messages until they are sent, and afterwards while isRepeatable.
	requests [][]byte
	// isRepeatable is set while the call has at most one small request, and no response.
	isRepeatable           bool
	attemptCount           int
	isHalfClosed, isClosed bool
}

func (p *Proxy) newRelayHandler(path string) rpc.StreamHandler {
	return func(batch *rpc.Batch, downstream rpc.ServerStream) rpc.Receiver {
		r := &relay{proxy: p, path: path, downstream: downstream, openCount: &p.relayCounts[getWorkerBucket(downstream)], isRepeatable: isRepeatableByMethod[path]}
		if r.openCount.Add(1) > maxRelaysPerWorker {
			downstream.Finish(batch, errRelayCount)
		} else {
			go r.connectUpstream()
		}
		return r
	}
}

func (r *relay) connectUpstream() {
	var batch rpc.Batch
	defer batch.Flush()
	if err := r.openUpstream(&batch); err != nil {
		r.downstream.Finish(&batch, err)
	}
}

func (r *relay) openUpstream(batch *rpc.Batch) error {
	method, err := r.proxy.methods.getMethod(r.path, r.downstream, r.proxy.getToken(r.downstream))
	if err != nil {
		return err
	}
	l, err := r.proxy.waitForLink(r.downstream)
	if err != nil {
		return err
	}
	defer l.releaseReference()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	r.link, r.attemptCount = l, r.attemptCount+1
	r.upstream = l.openStream(batch, method, relayResponses{r})
	l.addMovableCall(r)
	for _, request := range r.requests {
		r.upstream.Send(batch, request)
	}
	r.downstream.SetReceivePaused(batch, !r.upstream.IsWritable())
	if !r.isRepeatable {
		r.requests = nil
	}
	if r.isHalfClosed {
		r.upstream.CloseSend(batch)
	}
	return nil
}

func (r *relay) leaveAbandonedLink() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRepeatable && r.upstream != nil && r.link.isAbandoned.Load() {
		cancelStream(r.upstream)
	}
}

func (r *relay) HandleMessage(batch *rpc.Batch, message []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRepeatable = r.isRepeatable && len(r.requests) == 0 && len(message) <= maxBatchedReadBytes
	if r.upstream == nil || r.isRepeatable {
		r.requests = append(r.requests, bytes.Clone(message))
	}
	if r.upstream != nil {
		r.upstream.Send(batch, message)
	}
	if r.upstream == nil || !r.upstream.IsWritable() {
		r.downstream.SetReceivePaused(batch, true)
	}
}

func (r *relay) HandleHalfClose(batch *rpc.Batch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isHalfClosed = true; r.upstream != nil {
		r.upstream.CloseSend(batch)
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
	r.openCount.Add(-1)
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
	r.isRepeatable = false
	if r.downstream.Send(batch, message); !r.downstream.IsWritable() {
		r.upstream.SetReceivePaused(batch, true)
	}
}

func (relayResponses) HandleHalfClose(*rpc.Batch) {}

func (s relayResponses) HandleWritable(batch *rpc.Batch) {
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	s.relay.downstream.SetReceivePaused(batch, false)
}

func (s relayResponses) HandleClose(batch *rpc.Batch, err error) {
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.link.removeMovableCall(r)
	if err = r.link.convertCallError(err); r.isRepeatable && canRepeatCall(r.path, r.attemptCount, err) {
		r.upstream = nil
		go r.connectUpstream()
	} else {
		r.downstream.Finish(batch, err)
	}
}
