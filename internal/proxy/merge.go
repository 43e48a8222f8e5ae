package proxy

import (
	"math"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/cacheline"
	"quorate/internal/platform/flow"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// maxMergedRequestBytes admits every request and caller that a proxy sends. A message
// above the upstream's limit would end the stream that all clients share, at every attempt.
const maxMergedRequestBytes = wire.MaxRaisedRequestBytes + 2*maxMetadataBytes

// unchargedCallerBytes exceeds the token and host of an ordinary caller.
const unchargedCallerBytes = 512

// downstreamWeight is the flow.Request.ClientWeight of a proxy. It is below the usual number of its
// workers, so that the queue of an overload forms here, where it is fair among the hosts, and not in a replica.
const downstreamWeight = 4

// downstreamProxy merges the batches of another proxy into this one's. It decodes no request or response.
type downstreamProxy struct {
	proxy  *Proxy
	stream *batchrpc.ServerStream
	// clientID makes all workers of that proxy one client.
	clientID uint64
}

// mergedRequest is never duplicated if it is a write: only the first proxy decides to send one again.
type mergedRequest struct {
	downstream *downstreamProxy
	id         uint64
	request    batchrpc.Request
	caller     batchrpc.Caller
	// lane is nil for a renewal.
	lane   *lane
	queued flow.Request[queuedCall]
}

var mergedRequestPool = sync.Pool{New: func() any { return new(mergedRequest) }}

func (p *Proxy) acceptDownstreamProxy(stream *batchrpc.ServerStream) batchrpc.Handler {
	return &downstreamProxy{proxy: p, stream: stream, clientID: stream.Transport.GetConnectionID()}
}

func (d *downstreamProxy) HandleRequests(flushQueue *rpc.FlushQueue, firstID uint64, requests []batchrpc.Request) {
	for index, request := range requests {
		id := firstID + uint64(index)
		if callerBytes := getCallerBytes(request.Caller); callerBytes > 2*maxMetadataBytes || len(request.Body)+callerBytes > maxMergedRequestBytes {
			d.stream.Respond(flushQueue, id, batchrpc.NewErrorResponse(rpctypes.ErrGRPCRequestTooLarge))
			continue
		}
		if request.IsUnnumberedWrite() {
			d.stream.Respond(flushQueue, id, batchrpc.NewErrorResponse(batchrpc.ErrSessionTableFull))
			continue
		}
		m := mergedRequestPool.Get().(*mergedRequest)
		request.Body = append(m.request.Body, request.Body...)
		m.downstream, m.id, m.request, m.caller = d, id, request, *request.Caller
		m.caller.ClientID, m.request.Caller = d.clientID, &m.caller
		if request.Kind.IsWrite() {
			// A replica refuses the writes of the heaviest worker, and uses 32 bits of its ID. Reads share one caller, whose token it then resolves once.
			m.caller.ClientID = d.clientID<<16 | request.Caller.ClientID&math.MaxUint16
		}
		m.admitRequest(flushQueue)
	}
}

func getCallerBytes(caller *batchrpc.Caller) int { return len(caller.Token) + len(caller.Host) }

func (m *mergedRequest) admitRequest(flushQueue *rpc.FlushQueue) {
	p, clientID := m.downstream.proxy, m.downstream.clientID
	// A sender defines a caller once, but the upstream's table of callers can overflow, and then each request carries its own.
	byteCount := len(m.request.Body) + max(getCallerBytes(&m.caller)-unchargedCallerBytes, 0)
	m.queued = flow.Request[queuedCall]{Owner: m, ClientID: clientID, ClientWeight: downstreamWeight, Cost: flow.ComputeCost(byteCount)}
	switch {
	case m.request.Kind.IsRead():
		m.lane, m.queued.Deadline = p.getReadLane(flushQueue), m.request.Deadline
		m.lane.submitCall(flushQueue, &m.queued)
	case m.request.Kind != batchrpc.KindRenew:
		// The first proxy has numbered the write, and would have to send it and all later ones again.
		m.lane, m.queued.Class = p.writes, flow.ClassEssential
		m.request.Deadline = 0
		m.lane.submitCall(flushQueue, &m.queued)
	case p.renewalCalls.reserveCost(budget.ClientPath{clientID}, m.queued.Cost):
		m.startAttempt(flushQueue)
	default:
		m.refuseCall(flushQueue)
	}
}

func (m *mergedRequest) startAttempt(flushQueue *rpc.FlushQueue) {
	switch {
	case !m.downstream.proxy.isAvailable(), m.request.HasExpired(flushQueue.GetPollTime()):
		m.HandleResponse(flushQueue, &batchrpc.Response{Form: batchrpc.FormRetry})
	case m.request.IsHarmfulWhenLate():
		flushQueue.Defer(m)
	default:
		m.lane.selectChannel(flushQueue.GetPollTime()).Send(flushQueue, m)
	}
}

// RunFlush sends a request that IsHarmfulWhenLate, once the input that arrived with it has been parsed.
func (m *mergedRequest) RunFlush(flushQueue *rpc.FlushQueue) {
	switch {
	case m.downstream.stream.HasSenderMoved():
		m.HandleResponse(flushQueue, &batchrpc.Response{Form: batchrpc.FormRetry})
	default:
		m.downstream.proxy.writes.channel.SendRenewal(flushQueue, m)
	}
}

// refuseCall gives a numbered write no outcome, because an earlier copy may have been executed.
func (m *mergedRequest) refuseCall(flushQueue *rpc.FlushQueue) {
	response := batchrpc.Response{Form: batchrpc.FormRetry}
	if p := m.downstream.proxy; p.isAvailable() && m.lane != nil && !m.request.Kind.IsWrite() {
		response = batchrpc.NewErrorResponse(p.recordRefusal())
	}
	m.passResponse(flushQueue, &response)
}

// PrefetchState implements rpc.Prefetcher.
func (m *mergedRequest) PrefetchState() { cacheline.PrefetchValue(m) }

func (m *mergedRequest) GetRequest() batchrpc.Request { return m.request }

func (m *mergedRequest) HandleResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	switch {
	case m.lane == nil:
		m.downstream.proxy.renewalCalls.releaseCost(budget.ClientPath{m.queued.ClientID}, m.queued.Cost)
	case response.Form == batchrpc.FormRetry || response.Form == batchrpc.FormUnknownSession:
		m.lane.finishCall(flushQueue, &m.queued, -1)
	default:
		m.lane.finishCall(flushQueue, &m.queued, len(response.Body))
	}
	m.passResponse(flushQueue, response)
}

func (m *mergedRequest) passResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	if m.request.Kind.IsRead() {
		m.downstream.stream.RespondToRead(flushQueue, m.id, *response)
	} else {
		m.downstream.stream.Respond(flushQueue, m.id, *response)
	}
	if body := m.request.Body; cap(body) <= maxBatchedReadBytes {
		*m = mergedRequest{request: batchrpc.Request{Body: body[:0]}}
		mergedRequestPool.Put(m)
	}
}
