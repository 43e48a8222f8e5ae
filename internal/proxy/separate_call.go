package proxy

import (
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/platform/flow"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// separateCallBytes is the memory of a separate call whose client does not read.
	separateCallBytes = streamWindowBytes + (maxUnpausedChunks+2)*responseChunkBytes
	// smallCallBytes replaces it for a call whose response is a few numbers. Such calls have slots of their own, so that
	// they wait for no scan, and a long round trip does not limit them to maxSeparateCallsPerWorker.
	smallCallBytes                        = 4 << 10
	maxSmallCalls, maxSmallCallsPerWorker = 2048, 256
	// maxSeparateCallsPerWorker leaves slots for the other workers of its host. Further calls wait.
	maxSeparateCallsPerWorker = 48
)

// separateCall is the dedicatedStream of a unary call. Only a response of over one chunk needs a goroutine.
type separateCall struct {
	*forwardedCall
	// clientPath outlives the client's call.
	clientPath       budget.ClientPath
	hasMemory        bool
	hasSmallResponse bool
	attemptTime      time.Duration
	// changeMethod is the call's own method while changeProbeMethod replaces it.
	changeMethod *method
	// spareTicket replaces the ticket of a fetch that a spareTicketRequest has canceled.
	spareTicket []byte
	// listKey is set while identical lists wait for this one in the listMerger. mergedCalls receive its response.
	listKey         string
	mergedCalls     []*separateCall
	hasPassedMerger bool
	// listReceivers are the mergedCalls of the latest attempt, and listSender is the call with which this one was last
	// merged. Cancel uses them on any goroutine, so the slice is immutable.
	listReceivers atomic.Pointer[[]*separateCall]
	listSender    atomic.Pointer[separateCall]
	// timeoutAtHold is the time from holdTime, at which the call reached the listMerger, until its deadline, if any.
	holdTime      time.Duration
	timeoutAtHold time.Duration
	hasDeadline   bool

	// response is that of the latest attempt.
	response   atomic.Pointer[upstreamResponse]
	isCanceled atomic.Bool
}

// sendSeparately makes all further attempts separate calls, and starts one when the worker has a slot.
func (c *forwardedCall) sendSeparately(flushQueue *rpc.FlushQueue) {
	if c.returnCredit(flushQueue); c.dedicatedCost == 0 && !c.reserveDedicatedCall(flushQueue) {
		return
	}
	separate := &separateCall{forwardedCall: c, clientPath: rpc.GetClientPath(c.client), hasSmallResponse: c.expectsSmallResponse()}
	if c.stream = separate; !c.isInChangeQueue {
		c.NotifyAbandoned(separate)
	} else if !c.method.isRepeatable {
		separate.changeMethod, c.method = c.method, changeProbeMethod
	}
	separate.getSlots().requestSlot(flushQueue, separate.clientPath, c)
}

// expectsSmallResponse reports whether the request alone bounds the response to smallCallBytes.
func (c *forwardedCall) expectsSmallResponse() bool {
	if c.method.path == pb.Lease_LeaseTimeToLive_FullMethodName {
		includesKeys, err := wire.DecodeInt(c.request, wire.TimeToLiveKeysField)
		return err == nil && includesKeys == 0
	}
	return c.method.path == wire.RenewTokenMethod
}

func (c *separateCall) getSlots() *streamSlots {
	if c.hasSmallResponse {
		return c.proxy.smallCalls
	}
	return c.proxy.separateCalls
}

// Cancel implements rpc.Canceler.
func (c *separateCall) Cancel() {
	c.isCanceled.Store(true)
	c.cancelResponseIfAbandoned()
	if sender := c.listSender.Load(); sender != nil {
		sender.cancelResponseIfAbandoned()
	}
}

func (c *separateCall) cancelResponseIfAbandoned() {
	if response := c.response.Load(); response != nil && c.isResponseAbandoned() {
		response.executor.Post(rpc.FlusherFunc(response.stream.Cancel))
	}
}

// isResponseAbandoned reports whether the clients of c and of all calls that are merged with it have given up.
func (c *separateCall) isResponseAbandoned() bool {
	if !c.isCanceled.Load() {
		return false
	}
	receivers := c.listReceivers.Load()
	return receivers == nil || !slices.ContainsFunc(*receivers, func(call *separateCall) bool { return !call.isCanceled.Load() })
}

func (c *separateCall) getReservedBytes() int {
	if c.hasSmallResponse {
		return smallCallBytes
	}
	return separateCallBytes
}

func (c *separateCall) sendAttempt(flushQueue *rpc.FlushQueue) {
	if c.indirectCount != 0 {
		// The response is passed on in chunks, so it cannot be checked first.
		c.followIndirectConflict(flushQueue)
		return
	}
	if c.proxy.lists.holdList(flushQueue, c) {
		return
	}
	if (c.method == rangeMethod || c.method == readTxnMethod) && c.lane == nil {
		// The credit follows the slot, for which a call can wait as long as a client likes.
		// The call has already waited for the earlier writes.
		c.queued.Class, c.skipsCanceledWrites = flow.ClassUnordered, true
		c.enterLane(flushQueue, c.proxy.separateReads.selectLane(c))
		return
	}
	c.attemptTime = flushQueue.GetPollTime()
	if c.hasMemory = c.hasMemory || c.proxy.options.OutputBudget.TryReserve(c.getReservedBytes()); !c.hasMemory {
		c.retryCall(flushQueue)
	} else if l, headers := c.prepareStream(flushQueue); l != nil {
		c.proxy.lists.mergeWaitingCalls(c)
		c.openResponse(flushQueue, l, headers, c.getUpstreamRequest(), c)
	}
}

// getUpstreamRequest returns the request of a dedicated stream.
func (c *forwardedCall) getUpstreamRequest() []byte {
	if c.method == changeProbeMethod {
		return nil
	}
	return c.request
}

// prepareStream returns the link for a dedicated stream, which the caller must release, and the stream's headers.
// If it returns nil, it has ended the attempt.
func (c *forwardedCall) prepareStream(flushQueue *rpc.FlushQueue) (l *link, headers *rpc.Method) {
	// The call may have waited since startAttempt.
	err := c.checkAttempt()
	if err == nil {
		headers, err = c.proxy.methods.getMethod(c.method.path, c.client, c.caller.Token)
	}
	switch {
	case err != nil:
		c.failCall(flushQueue, err)
		return nil, nil
	case c.method == fetchMethod:
		if l = c.proxy.tickets.takeLink(c.request); l == nil {
			c.streamCount++
			c.failAttempt(flushQueue, outcome.ErrResponseLost)
			return nil, nil
		}
	case c.method.kind.IsRead() || c.method.path == pb.KV_RangeStream_FullMethodName || c.method.path == pb.Maintenance_Snapshot_FullMethodName:
		l = c.proxy.acquireBulkLink(flushQueue.GetShardIndex())
	default:
		l = c.proxy.acquireActiveLink(flushQueue.GetShardIndex())
	}
	if l == nil {
		c.retryCall(flushQueue)
	} else {
		c.streamCount++
	}
	return l, headers
}

// handleResult ends an attempt that has passed nothing on to the client.
func (c *separateCall) handleResult(flushQueue *rpc.FlushQueue, message []byte, err error) {
	if err == nil && c.method == changeProbeMethod {
		c.method, c.streamCount = c.changeMethod, 0
		c.sendAttempt(flushQueue)
		return
	}
	if err == nil || (c.isCanceled.Load() && flushQueue.GetPollTime()-c.attemptTime >= minSlowLatency) {
		c.proxy.separateReads.recordResponse(c, flushQueue.GetPollTime(), len(message))
	}
	if err == nil && c.method.convertResponse != nil {
		message, err = c.method.convertResponse(c.client, message)
	}
	if err != nil {
		c.failAttempt(flushQueue, err)
		return
	}
	c.replyToAll(flushQueue, message)
}

func (c *separateCall) releaseStream(flushQueue *rpc.FlushQueue) {
	c.proxy.lists.startNextList(flushQueue, c)
	if c.hasMemory {
		c.proxy.options.OutputBudget.Release(c.getReservedBytes())
	}
	c.getSlots().releaseSlot(flushQueue, c.clientPath)
}
