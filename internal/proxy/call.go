package proxy

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/flow"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// retryDelay separates the attempts of a call that no upstream can serve at present.
	retryDelay = 20 * time.Millisecond
	// maxAttempts bounds the dedicated streams that a call opens without progress.
	maxAttempts = 5
	// maxTokenReplacements is 2 because the first replacement may have been requested before the token became invalid.
	maxTokenReplacements = 2
)

var (
	callPool = sync.Pool{New: func() any { return new(forwardedCall) }}
	txnPool  = sync.Pool{New: func() any { return new(wire.TxnRequest) }}
)

// callClient is the origin of a request: a unary call, a relayed stream, or one renewal of a keepalive stream.
// Its methods are those of rpc.Call.
type callClient interface {
	rpc.CallInfo
	IsAbandoned() bool
	Fail(batch *rpc.Batch, err error)
}

// dedicatedStream carries a call that does not travel in batches.
type dedicatedStream interface {
	// sendAttempt leads to a response, or to retryCall or failAttempt.
	sendAttempt(batch *rpc.Batch)
	// releaseStream follows the last attempt.
	releaseStream(batch *rpc.Batch)
}

// forwardedCall is one request on its way through the proxy. Every request passes the same stages:
//
//	acceptCall → admitCall → startAttempt → sendAttempt → a response, or failAttempt → releaseCall
//
// One goroutine at a time owns it.
type forwardedCall struct {
	proxy  *Proxy
	client callClient
	method *method
	// stream is nil while the call travels in batches.
	stream  dedicatedStream
	caller  batchrpc.Caller
	request []byte
	// key is that of a Range, and aliases request.
	key []byte
	// retainedOutcome is set while a numbered write fetches its response.
	retainedOutcome *batchrpc.RetainedOutcome
	// holdTime belongs to the pollerBarrier.
	holdTime time.Duration
	// lane is set while the call waits for credit or holds it. responseBytes is that of lane.finishCall.
	lane          *lane
	queued        flow.Request[queuedCall]
	responseBytes int
	// requiredRevision is the result of Session.GetWriteRevision before the latest attempt of a serializable read.
	requiredRevision int64
	// dedicatedCost is what dedicatedClient has reserved in Proxy.dedicatedCalls.
	dedicatedCost                      int
	dedicatedClient                    flow.Client
	streamCount, tokenReplacementCount int
	isWrite, isSerializable            bool
	// skipsCanceledWrites starts as method.isIndependent. followsCanceledWrite means that the latest attempt did skip one.
	skipsCanceledWrites, followsCanceledWrite bool
}

func (p *Proxy) newUnaryHandler(m *method) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, request []byte) { p.acceptCall(batch, call, m, request) }
}

// acceptCall copies request, and returns a call that starts no earlier than the flush of batch.
//
// A call that can change anything also waits until its connection's input has been read. After a pause of this
// process, that input can hold its cancellation, and another connection a write that its client sent later.
func (p *Proxy) acceptCall(batch *rpc.Batch, client callClient, m *method, request []byte) *forwardedCall {
	c := callPool.Get().(*forwardedCall)
	c.proxy, c.client, c.method, c.skipsCanceledWrites = p, client, m, m.isIndependent
	c.request = append(c.request, request...)
	if m.isRepeatable {
		batch.Defer((*acceptedCall)(c))
	} else {
		batch.DeferUntilDrained((*acceptedCall)(c))
	}
	return c
}

// acceptedCall is a forwardedCall as the task that admits it.
type acceptedCall forwardedCall

func (a *acceptedCall) FlushBatch(batch *rpc.Batch) {
	c := (*forwardedCall)(a)
	c.caller = batchrpc.Caller{Host: c.client.GetRemoteHost(), ClientID: c.client.GetConnectionID(), RequiresLeader: requiresLeader(c.client)}
	if err := c.classifyRequest(); err != nil {
		c.failCall(batch, err)
	} else if c.method.isIndependent || !c.proxy.barrier.holdCall(batch, c) {
		c.admitCall(batch)
	}
}

func (c *forwardedCall) classifyRequest() error {
	if c.method == rangeMethod {
		var request wire.RangeRequest
		err := request.Decode(c.request)
		c.key, c.isSerializable = request.Key, request.IsSerializable
		return err
	}
	if c.method.kind == batchrpc.KindTxn {
		request := txnPool.Get().(*wire.TxnRequest)
		defer txnPool.Put(request)
		if err := request.Decode(c.request); err != nil {
			return err
		}
		if summary := request.SummarizeOperations(); summary.PutCount+summary.DeleteCount == 0 {
			c.method, c.isSerializable = readTxnMethod, summary.IsSerializable
		} else if summary.PutCount == 0 {
			c.queued.Class = flow.ClassEssential
		}
	}
	// A refused release would leave its lock held, and a worker without a lease can do nothing.
	if kind := c.method.kind; kind == batchrpc.KindDelete || kind == batchrpc.KindRevoke || kind == batchrpc.KindGrant {
		c.queued.Class = flow.ClassEssential
	}
	if c.isWrite = c.method.kind.IsWrite(); c.isWrite && len(c.request) > wire.MaxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// admitCall starts the call, or queues it for credit. Nothing has been numbered or sent yet, so a refusal is definite.
func (c *forwardedCall) admitCall(batch *rpc.Batch) {
	switch {
	case c.method == renewMethod:
		// A keepalive stream limits its renewals itself, by flow control.
		c.startAttempt(batch)
	case c.isWrite:
		c.enterLane(batch, c.proxy.writes)
	case c.fitsBatch():
		c.queued.Class = flow.ClassUnordered
		c.enterLane(batch, c.proxy.getReadLane(batch))
	case c.reserveDedicatedCall(batch):
		c.startAttempt(batch)
	}
}

func (c *forwardedCall) enterLane(batch *rpc.Batch, l *lane) {
	c.lane, c.responseBytes = l, -1
	c.queued.Owner, c.queued.ClientID, c.queued.Cost = c, c.caller.ClientID, flow.ComputeCost(len(c.request))
	if remaining, hasDeadline := rpc.GetRemainingTime(c.client); hasDeadline {
		c.queued.Deadline = batch.ReadClock() + remaining
	}
	l.submitCall(batch, &c.queued)
}

func (c *forwardedCall) refuseCall(batch *rpc.Batch) {
	c.lane = nil
	c.failCall(batch, c.proxy.getRefusal(c.caller.RequiresLeader))
}

func (c *forwardedCall) returnCredit(batch *rpc.Batch) {
	if l := c.lane; l != nil {
		c.lane = nil
		l.finishCall(batch, &c.queued, c.responseBytes)
	}
}

// reserveDedicatedCall returns false if it has refused the call.
func (c *forwardedCall) reserveDedicatedCall(batch *rpc.Batch) bool {
	path, cost := rpc.GetClientPath(c.client), flow.ComputeCost(len(c.request))
	if c.dedicatedClient = (flow.Client{SenderID: path[0], WorkerID: path[1]}); !c.proxy.dedicatedCalls.reserveCost(c.dedicatedClient, cost) {
		c.refuseCall(batch)
		return false
	}
	c.dedicatedCost = cost
	return true
}

// startAttempt orders the call among the proxy's writes. A write gets the next number. Any other call
// waits for the canceled writes, so that a client that gave up on one learns its outcome from the next response.
func (c *forwardedCall) startAttempt(batch *rpc.Batch) {
	session := c.proxy.session
	c.caller.Token = c.proxy.getToken(c.client)
	switch err := c.checkAttempt(); {
	case err != nil:
		c.failCall(batch, err)
	case c.isWrite:
		session.StartWrite(batch, c.GetRequest(), c)
	case c.skipsCanceledWrites:
		c.followsCanceledWrite = session.HasCanceledWrite()
		c.sendAttempt(batch)
	case !session.DeferRead(c):
		c.sendAttempt(batch)
	}
}

// checkAttempt returns the reason not to send the call.
func (c *forwardedCall) checkAttempt() error {
	switch {
	case c.client.IsAbandoned():
		return context.Canceled
	case !c.method.isRepeatable && rpc.HasExpired(c.client):
		return context.DeadlineExceeded
	case len(c.caller.Token) > maxMetadataBytes:
		return errMetadataSize
	case !c.method.isBatched():
		// Status and similar calls are useful without a quorum.
		return nil
	}
	return c.proxy.checkAvailability(c.caller.RequiresLeader)
}

// FlushBatch implements batchrpc.DeferredRead.
func (c *forwardedCall) FlushBatch(batch *rpc.Batch) { c.sendAttempt(batch) }

func (c *forwardedCall) sendAttempt(batch *rpc.Batch) {
	switch {
	case c.stream != nil:
		c.stream.sendAttempt(batch)
	case c.lane != nil || c.method == renewMethod:
		c.sendInBatch(batch)
	default:
		c.sendSeparately(batch)
	}
}

// retryCall follows an attempt that no upstream could serve.
func (c *forwardedCall) retryCall(batch *rpc.Batch) {
	if err := c.proxy.checkAvailability(c.caller.RequiresLeader); err != nil {
		c.failCall(batch, err)
	} else {
		batch.RunAfter(retryDelay, c.startAttempt)
	}
}

// failAttempt ends an attempt that has passed nothing on to the client, and repeats the call if that is safe and can help.
func (c *forwardedCall) failAttempt(batch *rpc.Batch, err error) {
	switch {
	case c.proxy.renewToken(batch, c.client, c.caller.Token, err, &c.tokenReplacementCount, c.startAttempt):
	case c.stream != nil && errors.Is(err, rpc.ErrTooManyCalls):
		c.streamCount--
		c.retryCall(batch)
	case c.canReplaceTicket(err):
		(*ticketRequest)(c).sendRequest(batch)
	case c.stream != nil && c.canReopenStream(err):
		batch.Defer(rpc.FlusherFunc(c.startAttempt))
	default:
		c.failCall(batch, c.proxy.identity.convertRefusal(c.client, err))
	}
}

func (c *forwardedCall) canReopenStream(err error) bool {
	return err != nil && c.streamCount < maxAttempts && !c.client.IsAbandoned() &&
		(errors.Is(err, rpc.ErrNotProcessed) || (c.method.isRepeatable && isLinkFailure(err)))
}

// renewToken reports whether err refuses a lent token that it can replace. If so, it increments replacementCount,
// and retry runs in a later flush, once the proxy has asked for another token.
func (p *Proxy) renewToken(batch *rpc.Batch, info rpc.CallInfo, token string, err error, replacementCount *int, retry rpc.FlusherFunc) bool {
	if *replacementCount == maxTokenReplacements || !p.identity.isRefused(info, err) {
		return false
	}
	*replacementCount++
	p.identity.replaceToken(batch, token, func(batch *rpc.Batch) { batch.Defer(retry) })
	return true
}

func (c *forwardedCall) failCall(batch *rpc.Batch, err error) {
	if c.method.convertError != nil {
		err = c.method.convertError(err)
	}
	c.client.Fail(batch, err)
	c.releaseCall(batch)
}

// releaseCall is the last use of c.
func (c *forwardedCall) releaseCall(batch *rpc.Batch) {
	if c.returnCredit(batch); c.dedicatedCost != 0 {
		c.proxy.dedicatedCalls.releaseCost(c.dedicatedClient, c.dedicatedCost)
	}
	if c.stream != nil {
		c.retainedOutcome.Release()
		c.stream.releaseStream(batch)
	} else {
		c.recycleCall()
	}
}

func (c *forwardedCall) recycleCall() {
	// A channel can hold a copy of a write that has been answered.
	if c.isWrite || cap(c.request) > maxBatchedReadBytes {
		c.request = nil
	}
	*c = forwardedCall{request: c.request[:0]}
	callPool.Put(c)
}
