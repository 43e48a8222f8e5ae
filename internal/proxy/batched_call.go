package proxy

import (
	"errors"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// maxBatchedReadBytes is the size above which a read's request travels in a call of its own.
const maxBatchedReadBytes = 16 << 10

// messageParts holds the prefix, the body and the suffix of a response.
type messageParts [3][]byte

var messagePool = sync.Pool{New: func() any { return new(messageParts) }}

// batchedClient is the callClient of a method that can travel in batches.
type batchedClient interface {
	ReplyVectored(flushQueue *rpc.FlushQueue, parts [][]byte)
}

func (c *forwardedCall) fitsBatch() bool {
	return c.method.isBatched() && len(c.request) <= maxBatchedReadBytes && c.client.GetMetadata(separateMetadataKey) == "" &&
		(c.isSerializable || !c.proxy.largeReads.expectsLargeResponse(c.caller.ClientID))
}

// sendInBatch sends a read or a renewal. The session sends the writes.
func (c *forwardedCall) sendInBatch(flushQueue *rpc.FlushQueue) {
	if c.method == renewMethod {
		c.proxy.writes.channel.SendRenewal(flushQueue, c)
		return
	}
	if c.isSerializable {
		c.requiredRevision = c.proxy.session.GetWriteRevision()
	}
	c.lane.selectChannel(flushQueue.GetPollTime()).Send(flushQueue, c)
}

// GetRequest implements batchrpc.Exchange.
func (c *forwardedCall) GetRequest() batchrpc.Request {
	return batchrpc.Request{
		Kind: c.method.kind, Caller: &c.caller, Number: c.dependency, Body: c.request, Deadline: c.queued.Deadline,
	}
}

// NotifyAbandoned implements batchrpc.WriteHandler.
func (c *forwardedCall) NotifyAbandoned(canceler rpc.Canceler) {
	c.client.(rpc.Call).NotifyAbandoned(canceler)
	// The write of a failed Lock or Campaign call still gets its outcome, which is that of an earlier copy if one was executed.
	rpc.NotifyOriginAbandoned(c.client, canceler)
}

// AwaitsOutcome implements batchrpc.WriteHandler.
func (c *forwardedCall) AwaitsOutcome() bool {
	return c.client.GetMetadata(wire.AwaitOutcomeMetadataKey) != ""
}

// CheckCluster implements batchrpc.WriteHandler.
func (c *forwardedCall) CheckCluster(clusterID uint64) error {
	return c.proxy.checkCluster(c.client, clusterID)
}

// CheckAfterTakeover implements batchrpc.WriteHandler. The waiting Lock and Campaign calls must still write and withdraw their keys.
func (c *forwardedCall) CheckAfterTakeover() error {
	if c.proxy.successorCount.Load() == 0 || rpc.IgnoresCancellation(c.client) {
		return nil
	}
	return errUnconfirmed
}

// HandleResponse implements batchrpc.Exchange and batchrpc.WriteHandler.
func (c *forwardedCall) HandleResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	if response.Form != batchrpc.FormRetry {
		c.responseBytes = len(response.Body)
	}
	if err := c.checkResponseCluster(response); err != nil {
		c.failCall(flushQueue, err)
		return
	}
	wasDependent := c.dependency.SessionID != 0
	c.dependency = wire.WriteNumber{}
	switch {
	case response.Form == batchrpc.FormRetry && wasDependent:
		// The write is slow or lost, or an upstream runs release 0.4.
		if !c.proxy.session.DeferRead(c, c.conflictCount) {
			c.RunFlush(flushQueue)
		}
	case response.Form == batchrpc.FormRetry, c.method == renewMethod && response.IsOverloaded():
		c.retryCall(flushQueue)
	case response.Form == batchrpc.FormSeparate && c.isWrite:
		c.startFetch(flushQueue, response.Body)
	case response.Form == batchrpc.FormSeparate:
		c.sendSeparately(flushQueue)
	case c.indirectCount != 0 && response.Form == batchrpc.FormMessage && batchrpc.ListsContender(response.Body):
		c.followIndirectConflict(flushQueue)
	case c.isSerializable && !c.caller.RequiresBarrier && c.precedesOwnWrite(response):
		// The client of a single replica can rely on a serializable read to see its own writes.
		c.caller.RequiresBarrier = true
		c.sendAttempt(flushQueue)
	case c.followsCanceledWrite && reportsMissingLease(response):
		c.skipsCanceledWrites, c.followsCanceledWrite = false, false
		c.startAttempt(flushQueue)
	case response.Form > batchrpc.FormKeyValue:
		c.failAttempt(flushQueue, response.GetError())
	default:
		if c.method.kind.IsRead() {
			c.proxy.largeReads.recordResponse(c.caller.ClientID, len(response.Body))
		}
		c.passResponse(flushQueue, response)
	}
}

// precedesOwnWrite reports whether response may come from a replica that lacks a settled write of this proxy.
func (c *forwardedCall) precedesOwnWrite(response *batchrpc.Response) bool {
	if response.Form == batchrpc.FormError {
		return errors.Is(response.GetError(), rpctypes.ErrGRPCFutureRev)
	}
	return response.Header.Revision < c.requiredRevision
}

func reportsMissingLease(renewal *batchrpc.Response) bool {
	const ttlField = 3
	ttl, err := wire.DecodeInt(renewal.Body, ttlField)
	return renewal.Form == batchrpc.FormMessage && err == nil && ttl <= 0
}

func (c *forwardedCall) passResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	if c.caller.RequiresBarrier {
		c.proxy.session.LowerWriteRevision(c.requiredRevision, response.Header.Revision)
	}
	if c.isWrite {
		c.proxy.readFences.recordWrite(&c.caller)
	}
	c.proxy.recordHeader(&response.Header)
	parts := messagePool.Get().(*messageParts)
	*parts = messageParts{response.AppendPrefix(parts[0][:0], c.key), response.Body, response.GetSuffix()}
	client := c.client.(batchedClient)
	c.releaseCall(flushQueue)
	client.ReplyVectored(flushQueue, parts[:])
	messagePool.Put(parts)
}

// PrefetchState implements batchrpc.ClientExchange.
func (c *forwardedCall) PrefetchState() { cacheline.PrefetchValue(c) }

// PrefetchClient implements batchrpc.ClientExchange.
func (c *forwardedCall) PrefetchClient() {
	cacheline.PrefetchBytes(c.key, cacheline.Bytes)
	rpc.Prefetch(c.client)
}
