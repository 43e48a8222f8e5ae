package proxy

import (
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// maxMergedRequestBytes admits every request and caller that a proxy sends. A message
// above the upstream's limit would end the stream that all clients share, at every attempt.
const maxMergedRequestBytes = wire.MaxRequestBytes + 2*maxMetadataBytes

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
	budget     *callBudget
	// route is set for a renewal on a readRoute, whose response needs a quorum.
	route *readRoute
}

var mergedRequestPool = sync.Pool{New: func() any { return new(mergedRequest) }}

func (p *Proxy) acceptDownstreamProxy(stream *batchrpc.ServerStream) batchrpc.Handler {
	return &downstreamProxy{proxy: p, stream: stream, clientID: stream.Transport.GetConnectionID()}
}

func (d *downstreamProxy) HandleRequests(batch *rpc.Batch, firstID uint64, requests []batchrpc.Request) {
	p := d.proxy
	reads, isAvailable := &p.selectReadRoute(batch).channel, p.isAvailable()
	for index, request := range requests {
		id := firstID + uint64(index)
		if !isAvailable {
			d.stream.Respond(batch, id, batchrpc.Response{Form: batchrpc.FormRetry})
			continue
		}
		budget := d.admitRequest(batch, id, &request)
		if budget == nil {
			continue
		}
		merged := mergedRequestPool.Get().(*mergedRequest)
		request.Body = append(merged.request.Body, request.Body...)
		*merged = mergedRequest{downstream: d, id: id, request: request, caller: *request.Caller, budget: budget}
		merged.caller.ClientID, merged.request.Caller = d.clientID, &merged.caller
		switch {
		case request.IsHarmfulWhenLate():
			batch.Defer(merged)
		case request.Kind.IsWrite() || request.Kind == batchrpc.KindRegister:
			p.writeRoute.channel.Send(batch, merged)
		default:
			reads.Send(batch, merged)
		}
	}
}

// FlushBatch sends a request that IsHarmfulWhenLate, once the input that arrived with it has been parsed.
func (m *mergedRequest) FlushBatch(batch *rpc.Batch) {
	switch p := m.downstream.proxy; {
	case m.downstream.stream.HasSenderMoved():
		m.HandleResponse(batch, new(batchrpc.NewDroppedResponse(m.request.Kind)))
	case m.request.Kind.IsWrite():
		p.writeRoute.channel.Send(batch, m)
	default:
		var channel *batchrpc.Channel
		channel, m.route = p.selectRenewalChannel(batch)
		channel.Send(batch, m)
	}
}

// admitRequest returns the budget in which it has reserved request, or answers it and returns nil. A refused write
// that has a number goes on as a no-op: an earlier copy may have been executed, and later writes wait for its number.
func (d *downstreamProxy) admitRequest(batch *rpc.Batch, id uint64, request *batchrpc.Request) *callBudget {
	if len(request.Body)+len(request.Caller.Token)+len(request.Caller.Host) > maxMergedRequestBytes {
		d.stream.Respond(batch, id, batchrpc.NewErrorResponse(rpctypes.ErrGRPCRequestTooLarge))
		return nil
	}
	p := d.proxy
	budget := &p.calls
	if request.Kind == batchrpc.KindRenew {
		budget = &p.renewalCalls
	}
	if budget.reserveCall(d.clientID, len(request.Body)) {
		return budget
	}
	refusal := batchrpc.NewErrorResponse(p.recordRefusal())
	if request.Number.SessionID != 0 {
		if p.noOpCalls.reserveCall(d.clientID, 0) {
			request.Kind, request.Body = batchrpc.KindNoOp, nil
			return &p.noOpCalls
		}
		refusal = batchrpc.Response{Form: batchrpc.FormRetry}
	}
	d.stream.Respond(batch, id, refusal)
	return nil
}

func (m *mergedRequest) GetRequest() batchrpc.Request { return m.request }

func (m *mergedRequest) HandleResponse(batch *rpc.Batch, response *batchrpc.Response) {
	if response.Form == batchrpc.FormMessage {
		m.downstream.proxy.recordProgress(batch, m.route)
	}
	if kind := m.request.Kind; kind == batchrpc.KindRange || kind == batchrpc.KindReadTxn {
		m.downstream.stream.RespondToRead(batch, m.id, *response)
	} else {
		m.downstream.stream.Respond(batch, m.id, *response)
	}
	m.budget.releaseCall(m.caller.ClientID, len(m.request.Body))
	if body := m.request.Body; cap(body) <= maxBatchedReadBytes {
		*m = mergedRequest{request: batchrpc.Request{Body: body[:0]}}
		mergedRequestPool.Put(m)
	}
}
