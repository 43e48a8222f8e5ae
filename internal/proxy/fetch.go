package proxy

import (
	"bytes"
	"cmp"
	"errors"
	"sync"
	"time"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// fetchMethod continues a write that has been applied, so no error of it may look like a refusal.
var fetchMethod = &method{path: batchrpc.FetchMethod, isIndependent: true, convertError: func(err error) error {
	if errors.Is(err, outcome.ErrResponseDropped) {
		return err
	}
	return outcome.ErrResponseLost
}}

// ticketLifetime is at least the time for which a replica keeps a response.
const ticketLifetime = 10 * time.Second

// ticketSources remembers the link on which each ticket arrived, because the writes may have moved before its fetch.
type ticketSources struct {
	mutex sync.Mutex
	// current becomes previous at rotationTime, which drops the tickets that nobody has fetched.
	current, previous map[string]*link
	rotationTime      time.Duration
}

func (s *ticketSources) recordTicket(flushQueue *rpc.FlushQueue, ticket []byte, source batchrpc.Upstream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := flushQueue.GetPollTime(); now >= s.rotationTime {
		s.current, s.previous, s.rotationTime = map[string]*link{}, s.current, now+ticketLifetime
	}
	s.current[string(ticket)] = source.(*link)
}

// takeLink returns a link that the caller must release, or nil.
func (s *ticketSources) takeLink(ticket []byte) *link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source := cmp.Or(s.current[string(ticket)], s.previous[string(ticket)])
	delete(s.current, string(ticket))
	return source.acquireReference()
}

// RetainOutcome implements batchrpc.WriteHandler.
func (c *forwardedCall) RetainOutcome(retained *batchrpc.RetainedOutcome) {
	c.retainedOutcome = retained
}

// startFetch turns a write into the call that fetches its response.
func (c *forwardedCall) startFetch(flushQueue *rpc.FlushQueue, ticket []byte) {
	c.method, c.request, c.isWrite, c.skipsCanceledWrites = fetchMethod, bytes.Clone(ticket), false, true
	c.sendSeparately(flushQueue)
}

// canReplaceTicket is false for a response that the client's share of a replica's memory cannot hold.
func (c *forwardedCall) canReplaceTicket(err error) bool {
	return c.retainedOutcome != nil && c.streamCount < maxAttempts && !errors.Is(err, outcome.ErrResponseDropped)
}

// ticketRequest is a forwardedCall whose fetch has failed. Only one replica knows a ticket, but
// any builds the response again for a copy of the write, which needs only the write's number.
type ticketRequest forwardedCall

func (r *ticketRequest) sendRequest(flushQueue *rpc.FlushQueue) {
	fetch := r.stream.(*separateCall)
	if fetch.spareTicket == nil {
		r.proxy.writes.channel.Send(flushQueue, r)
		return
	}
	r.request = fetch.spareTicket
	fetch.spareTicket = nil
	flushQueue.Defer(rpc.FlusherFunc(fetch.startAttempt))
}

func (r *ticketRequest) GetRequest() batchrpc.Request {
	return batchrpc.Request{Kind: batchrpc.KindNoOp, Caller: &r.caller, Number: r.retainedOutcome.Number}
}

func (r *ticketRequest) HandleResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	switch c := (*forwardedCall)(r); {
	case response.Form == batchrpc.FormSeparate:
		c.request = bytes.Clone(response.Body)
		c.startAttempt(flushQueue)
	case response.Form == batchrpc.FormRetry && c.proxy.isAvailable() && !c.client.IsAbandoned():
		flushQueue.RunAfter(retryDelay, r.sendRequest)
	default:
		c.failCall(flushQueue, response.GetError())
	}
}

// spareTicketRequest is a ticketRequest for a fetch on a link that the proxy leaves. That upstream may only be slow,
// and has the last copy of the response if the cluster has dropped the outcome. So the fetch continues meanwhile.
type spareTicketRequest struct {
	proxy  *Proxy
	fetch  *upstreamResponse
	caller batchrpc.Caller
	number wire.WriteNumber
}

// requestSpareTicket returns false unless r is the unanswered fetch of a numbered write.
func (r *upstreamResponse) requestSpareTicket(flushQueue *rpc.FlushQueue) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := r.owner
	if c == nil || r.isClosed || c.retainedOutcome == nil {
		return false
	}
	if !r.hasSpareTicketRequest {
		r.hasSpareTicketRequest = true
		request := &spareTicketRequest{proxy: c.proxy, fetch: r, caller: c.caller, number: c.retainedOutcome.Number}
		flushQueue.Defer(rpc.FlusherFunc(request.sendRequest))
	}
	return true
}

func (r *spareTicketRequest) sendRequest(flushQueue *rpc.FlushQueue) {
	r.proxy.writes.channel.Send(flushQueue, r)
}

func (r *spareTicketRequest) GetRequest() batchrpc.Request {
	return batchrpc.Request{Kind: batchrpc.KindNoOp, Caller: &r.caller, Number: r.number}
}

func (r *spareTicketRequest) HandleResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	fetch := r.fetch
	fetch.mutex.Lock()
	defer fetch.mutex.Unlock()
	switch {
	case fetch.owner == nil || fetch.isClosed || response.Form == batchrpc.FormError:
	case response.Form == batchrpc.FormRetry && r.proxy.isAvailable():
		flushQueue.RunAfter(retryDelay, r.sendRequest)
	case response.Form == batchrpc.FormSeparate:
		fetch.owner.spareTicket = bytes.Clone(response.Body)
		fetch.stream.Cancel(flushQueue)
	default:
		fetch.stream.Cancel(flushQueue)
	}
}
