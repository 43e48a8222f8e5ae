package proxy

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxAttempts bounds how often a separate or relayed call is sent without progress.
	maxAttempts = 5
	// separateCallBytes is the memory of a separate call whose client does not read.
	separateCallBytes = streamWindowBytes + (maxUnpausedChunks+2)*responseChunkBytes
)

// isRepeatableByMethod lists the separate and relayed calls that are sent again if their connection fails. Only a read-only Txn is separate.
var isRepeatableByMethod = map[string]bool{
	pb.KV_Range_FullMethodName:              true,
	pb.KV_RangeStream_FullMethodName:        true,
	pb.Maintenance_Snapshot_FullMethodName:  true,
	wire.RenewTokenMethod:                   true,
	wire.ListLeasedKeysMethod:               true,
	pb.KV_Txn_FullMethodName:                true,
	pb.Lease_LeaseTimeToLive_FullMethodName: true,
	pb.Lease_LeaseLeases_FullMethodName:     true,
	pb.Auth_Authenticate_FullMethodName:     true,
	pb.Cluster_MemberList_FullMethodName:    true,
	pb.Maintenance_Status_FullMethodName:    true,
}

// separateCall completes a client's unary call by an upstream call of its own. Only a response of over one chunk needs a goroutine.
type separateCall struct {
	proxy   *Proxy
	call    rpc.Call
	path    string
	request []byte
	// clientID and workerBucket outlive call.
	clientID, workerBucket uint64
	reservedBytes          int

	// Attempts do not overlap, and each owns these fields. token is that of the latest.
	token        string
	attemptCount int
	hasMemory    bool

	// response is that of the latest attempt.
	response   atomic.Pointer[upstreamResponse]
	isCanceled atomic.Bool
}

// newSeparateHandler returns the handler of a unary method that does not travel in batches.
func (p *Proxy) newSeparateHandler(path string) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, request []byte) {
		if p.calls.reserveCall(call.GetConnectionID(), len(request)) {
			p.forwardSeparately(batch, call, path, bytes.Clone(request), len(request))
		} else {
			call.Fail(batch, p.recordRefusal())
		}
	}
}

// forwardSeparately completes call, and then releases its reservation of reservedBytes in p.calls. It keeps request.
func (p *Proxy) forwardSeparately(batch *rpc.Batch, call rpc.Call, path string, request []byte, reservedBytes int) {
	c := &separateCall{
		proxy: p, call: call, path: path, request: request,
		clientID: call.GetConnectionID(), workerBucket: getWorkerBucket(call), reservedBytes: reservedBytes,
	}
	call.NotifyAbandoned(c)
	p.separateCalls.requestSlot(batch, c.workerBucket, c)
}

// Cancel implements rpc.Canceler.
func (c *separateCall) Cancel() {
	c.isCanceled.Store(true)
	if response := c.response.Load(); response != nil {
		go cancelStream(response.stream)
	}
}

// FlushBatch starts an attempt of a call that has a slot.
func (c *separateCall) FlushBatch(batch *rpc.Batch) {
	if err := c.startAttempt(batch); err != nil {
		c.failCall(batch, err)
	}
}

func (c *separateCall) startAttempt(batch *rpc.Batch) error {
	p := c.proxy
	if c.isCanceled.Load() {
		return context.Canceled
	}
	c.token = p.getToken(c.call)
	method, err := p.methods.getMethod(c.path, c.call, c.token)
	if err != nil {
		return err
	}
	if c.hasMemory = c.hasMemory || p.options.OutputBudget.TryReserve(separateCallBytes); c.hasMemory {
		if l := c.acquireLink(batch); l != nil {
			c.attemptCount++
			c.openResponse(batch, l, method, c.request, c)
			return nil
		}
	}
	if err = p.checkAvailability(requiresLeader(c.call)); err == nil {
		runAfter(retryDelay, c.FlushBatch)
	}
	return err
}

// acquireLink returns any open link, because Status and similar calls are useful without a quorum.
func (c *separateCall) acquireLink(batch *rpc.Batch) *link {
	if c.path == batchrpc.FetchMethod {
		return c.proxy.writeRoute.acquireLink()
	}
	return c.proxy.selectReadRoute(batch).acquireLink()
}

// isResumable reports whether a further attempt can be made to return the same response.
func (c *separateCall) isResumable() bool { return c.path == pb.KV_Range_FullMethodName }

func (c *separateCall) canRepeat(err error) bool {
	return !c.isCanceled.Load() && canRepeatCall(c.path, c.attemptCount, err)
}

func canRepeatCall(path string, attemptCount int, err error) bool {
	return err != nil && attemptCount < maxAttempts &&
		(errors.Is(err, rpc.ErrNotProcessed) || (isRepeatableByMethod[path] && isLinkFailure(err)))
}

// handleResult ends an attempt that has passed nothing on to the client.
func (c *separateCall) handleResult(batch *rpc.Batch, message []byte, err error) {
	switch identity := c.proxy.identity; {
	case err == nil:
		c.proxy.largeReads.recordResponse(c.clientID, len(message))
		c.call.Reply(batch, message)
		c.releaseCall(batch)
	case c.attemptCount < maxAttempts && identity.isRefused(c.call, err):
		identity.replaceToken(batch, c.token, c.FlushBatch)
	case errors.Is(err, rpc.ErrTooManyCalls):
		c.attemptCount--
		runAfter(retryDelay, c.FlushBatch)
	case c.canRepeat(err):
		batch.Defer(c)
	default:
		c.failCall(batch, err)
	}
}

func (c *separateCall) failCall(batch *rpc.Batch, err error) {
	if c.path == batchrpc.FetchMethod {
		err = outcome.ErrResponseLost
	}
	c.call.Fail(batch, err)
	c.releaseCall(batch)
}

func (c *separateCall) releaseCall(batch *rpc.Batch) {
	p := c.proxy
	if c.hasMemory {
		p.options.OutputBudget.Release(separateCallBytes)
	}
	p.calls.releaseCall(c.clientID, c.reservedBytes)
	p.separateCalls.releaseSlot(batch, c.workerBucket)
}
