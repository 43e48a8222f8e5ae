package proxy

import (
	"bytes"
	"context"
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
	downstream rpc.ServerStream
	// openCount counts the relays of the same worker.
	openCount *atomic.Int32

	mutex sync.Mutex
	// upstream is nil until there is a link. Until then, requests holds the client's messages.
	upstream               rpc.ClientStream
	requests               [][]byte
	isHalfClosed, isClosed bool
}

func (p *Proxy) newRelayHandler(path string) rpc.StreamHandler {
	return func(batch *rpc.Batch, downstream rpc.ServerStream) rpc.Receiver {
		r := &relay{downstream: downstream, openCount: &p.relayCounts[getWorkerBucket(downstream)]}
		method, err := p.methods.getMethod(path, downstream, p.getToken(downstream))
		if r.openCount.Add(1) > maxRelaysPerWorker {
			err = errRelayCount
		}
		if err != nil {
			downstream.Finish(batch, err)
			return r
		}
		go func() {
			var batch rpc.Batch
			defer batch.Flush()
			l, err := p.waitForLink(context.Background(), downstream, path)
			if err != nil {
				downstream.Finish(&batch, err)
				return
			}
			defer l.releaseReference()
			r.openUpstream(&batch, l, method)
		}()
		return r
	}
}

func (r *relay) openUpstream(batch *rpc.Batch, l *link, method *rpc.Method) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return
	}
	r.upstream = l.openStream(batch, method, relayResponses{r})
	for _, request := range r.requests {
		r.upstream.Send(batch, request)
	}
	if r.requests != nil {
		r.requests = nil
		r.downstream.SetReceivePaused(batch, !r.upstream.IsWritable())
	}
	if r.isHalfClosed {
		r.upstream.CloseSend(batch)
	}
}

func (r *relay) HandleMessage(batch *rpc.Batch, message []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.upstream == nil {
		r.requests = append(r.requests, bytes.Clone(message))
	} else {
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
	s.relay.downstream.Finish(batch, err)
}
