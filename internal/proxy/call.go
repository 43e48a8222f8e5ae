package proxy

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/flow"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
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
	Fail(flushQueue *rpc.FlushQueue, err error)
}

// dedicatedStream carries a call that does not travel in batches.
type dedicatedStream interface {
	// sendAttempt leads to a response, or to retryCall or failAttempt.
	sendAttempt(flushQueue *rpc.FlushQueue)
	// releaseStream follows the last attempt.
	releaseStream(flushQueue *rpc.FlushQueue)
}

// forwardedCall is one request on its way through the proxy. Every request passes the same stages:
//
//	acceptCall → admitCall → startAttempt → startInOrder → sendAttempt → a response, or failAttempt → releaseCall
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
	// lane is set while the call waits for credit or holds it. responseBytes is that of lane.finishCall.
	lane          *lane
	queued        flow.Request[queuedCall]
	responseBytes int
	// suspendingLane replaces lane from suspendCredit until returnCredit.
	suspendingLane *lane
	// requiredRevision is the result of Session.GetWriteRevision before the latest attempt of a serializable read.
	requiredRevision int64
	// conflictCount is the result of Session.FindConflict for the latest attempt of a read.
	// dependency is the last of those writes while an upstream has to wait for it.
	conflictCount uint64
	dependency    wire.WriteNumber
	// indirectCount is the result of findIndirectConflict, until the read has followed those writes.
	indirectCount uint64
	// dedicatedCost is what dedicatedClient has reserved in Proxy.dedicatedCalls.
	dedicatedCost                        int
	dedicatedClient                      budget.ClientPath
	streamCount, tokenReplacementCount   int
	isInChangeQueue, hasTriedStaleRead   bool
	isWrite, isSerializable, isPointRead bool
	// skipsCanceledWrites starts as method.isIndependent. followsCanceledWrite means that the latest attempt skipped a write, which may be canceled.
	skipsCanceledWrites, followsCanceledWrite bool
}

func (p *Proxy) newUnaryHandler(m *method) rpc.UnaryHandler {
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
		p.acceptCall(flushQueue, call, m, request)
	}
}

// acceptCall copies request, and returns a call that starts once the rest of its socket's input has been parsed.
// By the flush, a busy TCP client has often sent more, and its write would hold all later calls for a further read
// (journal/rack-proxy-stages.md).
func (p *Proxy) acceptCall(flushQueue *rpc.FlushQueue, client callClient, m *method, request []byte) *forwardedCall {
	c := callPool.Get().(*forwardedCall)
	c.proxy, c.client, c.method, c.skipsCanceledWrites = p, client, m, m.isIndependent
	c.request = append(c.request, request...)
	flushQueue.DeferUntilQuantumEnd((*acceptedCall)(c))
	return c
}

// acceptedCall is a forwardedCall as the task that admits it.
type acceptedCall forwardedCall

func (a *acceptedCall) RunFlush(flushQueue *rpc.FlushQueue) {
	c := (*forwardedCall)(a)
	c.caller = batchrpc.Caller{Host: c.client.GetRemoteHost(), ClientID: c.client.GetConnectionID(), RequiresLeader: rpc.RequiresLeader(c.client)}
	if err := c.classifyRequest(); err != nil {
		c.failCall(flushQueue, err)
	} else {
		c.admitCall(flushQueue)
	}
}

func (c *forwardedCall) classifyRequest() error {
	if c.method == rangeMethod {
		var request wire.RangeRequest
		err := request.Decode(c.request)
		c.key, c.isSerializable, c.isPointRead = request.Key, request.IsSerializable, len(request.End) == 0
		return err
	}
	if c.method.kind == batchrpc.KindTxn {
		request := txnPool.Get().(*wire.TxnRequest)
		defer txnPool.Put(request)
		if err := request.DecodeWithLimit(c.request, wire.MaxRaisedTxnOperations); err != nil {
			return err
		}
		if summary := request.SummarizeOperations(); summary.PutCount+summary.DeleteCount == 0 {
			c.method, c.isSerializable = readTxnMethod, summary.IsSerializable
		} else if summary.PutCount == 0 {
			c.queued.Class = flow.ClassEssential
		}
	}
	// A delete may be the release of a lock.
	if c.method.kind == batchrpc.KindDelete || c.method.isEssential() {
		c.queued.Class = flow.ClassEssential
	}
	c.isWrite = c.method.kind.IsWrite()
	if c.isWrite && len(c.request) > c.proxy.options.RequestLimits.GetRequestBytes() {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// needsConfirmation reports whether the call may be sent only while its client is known to wait. See callOrder.
func (c *forwardedCall) needsConfirmation() bool { return !c.method.isRepeatable }

// admitCall starts the call, or queues it for credit. Nothing has been numbered or sent yet, so a refusal is definite.
func (c *forwardedCall) admitCall(flushQueue *rpc.FlushQueue) {
	switch {
	case c.method == renewMethod && c.proxy.history.current.Load() == nil:
		c.startFirstRenewal(flushQueue)
	case c.method == renewMethod:
		// A keepalive stream limits its renewals itself, by flow control.
		c.startAttempt(flushQueue)
	case c.isWrite:
		c.enterLane(flushQueue, c.proxy.writes)
	case c.tryStaleRead(flushQueue):
	case c.fitsBatch():
		c.queued.Class = flow.ClassUnordered
		c.enterLane(flushQueue, c.proxy.getReadLane(flushQueue))
	case c.reserveDedicatedCall(flushQueue):
		c.startAttempt(flushQueue)
	}
}

func (c *forwardedCall) enterLane(flushQueue *rpc.FlushQueue, l *lane) {
	c.lane, c.responseBytes = l, -1
	c.queued.Owner, c.queued.ClientID, c.queued.Cost = c, c.caller.ClientID, flow.ComputeCost(len(c.request))
	if remaining, hasDeadline := rpc.GetRemainingTime(c.client); hasDeadline {
		c.queued.Deadline = flushQueue.ReadClock() + remaining
	}
	l.submitCall(flushQueue, &c.queued)
}

func (c *forwardedCall) refuseCall(flushQueue *rpc.FlushQueue) {
	c.lane = nil
	c.failCall(flushQueue, c.proxy.getRefusal(c.caller.RequiresLeader))
}

func (c *forwardedCall) returnCredit(flushQueue *rpc.FlushQueue) {
	if l := c.lane; l != nil {
		c.lane = nil
		l.finishCall(flushQueue, &c.queued, c.responseBytes)
	}
	if l := c.suspendingLane; l != nil {
		c.suspendingLane = nil
		l.finishSuspendedCall(flushQueue, &c.queued)
	}
}

// suspendCredit passes the credit of c to other clients, but keeps c within the limit of its own. c.lane must be set.
func (c *forwardedCall) suspendCredit(flushQueue *rpc.FlushQueue) {
	c.suspendingLane = c.lane
	c.lane = nil
	c.suspendingLane.suspendCall(flushQueue, &c.queued)
}

// reserveDedicatedCall returns false if it has refused the call.
func (c *forwardedCall) reserveDedicatedCall(flushQueue *rpc.FlushQueue) bool {
	isReserved := c.tryReserveDedicatedCall()
	if !isReserved {
		c.refuseCall(flushQueue)
	}
	return isReserved
}

func (c *forwardedCall) tryReserveDedicatedCall() bool {
	cost := flow.ComputeCost(len(c.request))
	if c.dedicatedClient = rpc.GetClientPath(c.client); !c.proxy.dedicatedCalls.reserveCost(c.dedicatedClient, cost) {
		return false
	}
	c.dedicatedCost = cost
	return true
}

func (c *forwardedCall) releaseDedicatedCost() {
	if c.dedicatedCost != 0 {
		c.proxy.dedicatedCalls.releaseCost(c.dedicatedClient, c.dedicatedCost)
		c.dedicatedCost = 0
	}
}

// startAttempt orders the call among the proxy's writes, unless it skips them.
func (c *forwardedCall) startAttempt(flushQueue *rpc.FlushQueue) {
	p := c.proxy
	c.caller.Token = p.getToken(c.client)
	switch err := c.checkAttempt(); {
	case err != nil:
		c.failCall(flushQueue, err)
	case c.skipsCanceledWrites:
		c.followsCanceledWrite = p.order.hasCalls() || p.session.HasUnsettledWrite()
		c.sendAttempt(flushQueue)
	default:
		p.order.addCall(flushQueue, c)
	}
}

// startInOrder gives a write the next number. Any other call follows the earlier writes that can change its
// result, so that a client that gave up on one learns its outcome from the next response.
func (c *forwardedCall) startInOrder(flushQueue *rpc.FlushQueue) {
	var err error
	if !c.method.isRepeatable {
		err = c.checkAttempt()
	}
	switch session := c.proxy.session; {
	case err != nil:
		c.failCall(flushQueue, err)
	case c.isWrite:
		session.StartWrite(flushQueue, c.GetRequest(), c)
	case c.proxy.changes.holdCall(c), c.proxy.readFences.holdRead(flushQueue, c):
	default:
		c.startRead(flushQueue)
	}
}

// startRead sends a read in a batch at once, with the number of a conflicting write. Any other waits for that write.
func (c *forwardedCall) startRead(flushQueue *rpc.FlushQueue) {
	session := c.proxy.session
	c.conflictCount = session.FindConflict(c.GetRequest())
	c.indirectCount = c.findIndirectConflict()
	isNumbered := false
	if c.conflictCount != 0 && c.lane != nil && c.stream == nil {
		maxWriteAge := time.Duration(c.proxy.lateThreshold.Load()) + batchrpc.MaxDependencyWait
		c.dependency, isNumbered = session.GetWriteNumber(c.conflictCount, flushQueue.GetPollTime()-maxWriteAge)
	}
	if isNumbered || !session.DeferRead(c, c.conflictCount) {
		c.sendAttempt(flushQueue)
	}
}

// findIndirectConflict returns the number of writes that c must follow if its response lists a contender, or 0.
func (c *forwardedCall) findIndirectConflict() (writeCount uint64) {
	if c.method != rangeMethod || c.isPointRead {
		return 0
	}
	if writeCount = c.proxy.session.FindIndirectConflict(); writeCount <= c.conflictCount {
		return 0
	}
	return writeCount
}

// followIndirectConflict sends the read once those writes are settled.
func (c *forwardedCall) followIndirectConflict(flushQueue *rpc.FlushQueue) {
	c.conflictCount = c.indirectCount
	c.indirectCount = 0
	if !c.proxy.session.DeferRead(c, c.conflictCount) {
		c.RunFlush(flushQueue)
	}
}

// checkAttempt returns the reason not to send the call.
func (c *forwardedCall) checkAttempt() error {
	switch {
	case c.client.IsAbandoned() || (c.isWrite && rpc.IsOriginAbandoned(c.client)):
		return context.Canceled
	case !c.method.isRepeatable && rpc.HasExpired(c.client):
		return context.DeadlineExceeded
	case len(c.caller.Token) > maxMetadataBytes:
		return errMetadataSize
	case !c.method.isBatched() && c.method.path != wire.ProbeMethod:
		// Status and similar calls are useful without a quorum.
		return nil
	}
	return c.proxy.checkAvailability(c.caller.RequiresLeader)
}

// RunFlush implements batchrpc.DeferredRead. No reduction of the reads' window would shorten the wait for writes, so that is not part of their latency.
func (c *forwardedCall) RunFlush(flushQueue *rpc.FlushQueue) {
	c.queued.RestartLatency(flushQueue.GetPollTime())
	c.sendAttempt(flushQueue)
}

func (c *forwardedCall) sendAttempt(flushQueue *rpc.FlushQueue) {
	switch {
	case c.stream != nil:
		c.stream.sendAttempt(flushQueue)
	case c.lane != nil || c.method == renewMethod:
		c.sendInBatch(flushQueue)
	default:
		c.sendSeparately(flushQueue)
	}
}

// retryCall follows an attempt that no upstream could serve.
func (c *forwardedCall) retryCall(flushQueue *rpc.FlushQueue) {
	if c.tryStaleRead(flushQueue) {
		return
	}
	if err := c.proxy.checkAvailability(c.caller.RequiresLeader); err != nil {
		c.failCall(flushQueue, err)
	} else if c.method == renewMethod {
		c.proxy.renewalRetries.addCall(flushQueue, c)
	} else {
		flushQueue.RunAfter(retryDelay, c.startAttempt)
	}
}

// failAttempt ends an attempt that has passed nothing on to the client, and repeats the call if that is safe and can help.
func (c *forwardedCall) failAttempt(flushQueue *rpc.FlushQueue, err error) {
	switch {
	case c.proxy.renewToken(flushQueue, c.client, c.caller.Token, err, &c.tokenReplacementCount, c.startAttempt):
	case c.stream != nil && (errors.Is(err, rpc.ErrTooManyCalls) || (c.method.isRepeatable && batchrpc.IsReplicaFailure(err))):
		c.streamCount--
		c.retryCall(flushQueue)
	case c.canReplaceTicket(err):
		(*ticketRequest)(c).sendRequest(flushQueue)
	case c.stream != nil && c.canReopenStream(err):
		flushQueue.Defer(rpc.FlusherFunc(c.startAttempt))
	default:
		c.failCall(flushQueue, c.proxy.identity.convertRefusal(c.client, err))
	}
}

func (c *forwardedCall) canReopenStream(err error) bool {
	return err != nil && c.streamCount < maxAttempts && !c.client.IsAbandoned() &&
		(errors.Is(err, rpc.ErrNotProcessed) || (c.method.isRepeatable && isLinkFailure(err)))
}

// renewToken reports whether err refuses a lent token that it can replace. If so, it increments replacementCount,
// and retry runs in a later flush, once the proxy has asked for another token.
func (p *Proxy) renewToken(flushQueue *rpc.FlushQueue, info rpc.CallInfo, token string, err error, replacementCount *int, retry rpc.FlusherFunc) bool {
	if *replacementCount == maxTokenReplacements || !p.identity.isRefused(info, err) {
		return false
	}
	*replacementCount++
	p.identity.replaceToken(flushQueue, token, func(flushQueue *rpc.FlushQueue) { flushQueue.Defer(retry) })
	return true
}

func (c *forwardedCall) failCall(flushQueue *rpc.FlushQueue, err error) {
	if c.method.convertError != nil {
		err = c.method.convertError(err)
	}
	c.client.Fail(flushQueue, err)
	c.releaseCall(flushQueue)
}

// releaseCall is the last use of c.
func (c *forwardedCall) releaseCall(flushQueue *rpc.FlushQueue) {
	c.returnCredit(flushQueue)
	c.releaseDedicatedCost()
	if c.method == renewMethod {
		c.proxy.renewalRetries.restartCalls(flushQueue, restartsPerRenewal)
	}
	if c.isInChangeQueue {
		c.proxy.changes.finishCall(flushQueue)
	}
	if c.retainedOutcome.Release(); c.stream != nil {
		c.stream.releaseStream(flushQueue)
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
