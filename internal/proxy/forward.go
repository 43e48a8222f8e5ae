package proxy

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxBatchedReadBytes is the size above which a read's request travels in a call of its own.
	maxBatchedReadBytes = 16 << 10
	// retryDelay separates the copies of a request that an upstream cannot serve at present.
	retryDelay = 20 * time.Millisecond
)

var (
	txnPool     = sync.Pool{New: func() any { return new(wire.TxnRequest) }}
	readPool    = sync.Pool{New: func() any { return new(forwardedRead) }}
	messagePool = sync.Pool{New: func() any { return new(messageParts) }}
)

// messageParts holds the prefix, the body and the suffix of a response.
type messageParts [3][]byte

// buildMessageParts returns a value of messagePool. key is that of a Range.
func buildMessageParts(response *batchrpc.Response, key []byte) *messageParts {
	parts := messagePool.Get().(*messageParts)
	*parts = messageParts{response.AppendPrefix(parts[0][:0], key), response.Body, response.GetSuffix()}
	return parts
}

// runAfter calls task on another goroutine.
func runAfter(delay time.Duration, task func(*rpc.Batch)) {
	time.AfterFunc(delay, func() {
		var batch rpc.Batch
		task(&batch)
		batch.Flush()
	})
}

func (p *Proxy) newBatchedHandler(kind batchrpc.Kind) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, request []byte) {
		p.forwardCall(batch, forwardedCall{proxy: p, call: call, kind: kind, request: request})
	}
}

// forwardedCall is a client's unary call on its way through the proxy.
type forwardedCall struct {
	proxy   *Proxy
	call    rpc.Call
	caller  batchrpc.Caller
	request []byte
	kind    batchrpc.Kind
	// isRepeated marks the second attempt of a call whose lent token was refused.
	isRepeated bool
}

// forwardCall copies f.request and completes f.call.
func (p *Proxy) forwardCall(batch *rpc.Batch, f forwardedCall) {
	var err error
	if f.caller, err = p.admitCaller(f.call); err == nil && !p.calls.reserveCall(f.caller.ClientID, len(f.request)) {
		err = p.recordRefusal()
	}
	if err != nil {
		f.call.Fail(batch, err)
		return
	}
	isRead, isSerializable := f.kind == batchrpc.KindRange, false
	if f.kind == batchrpc.KindTxn {
		isRead, isSerializable, err = classifyTxn(f.request)
	}
	switch {
	case err != nil:
		f.failCall(batch, err)
	case isRead:
		f.startRead(batch, isSerializable)
	case len(f.request) > wire.MaxRequestBytes:
		f.failCall(batch, rpctypes.ErrGRPCRequestTooLarge)
	default:
		write := &forwardedWrite{f}
		write.request = bytes.Clone(f.request)
		p.session.StartWrite(batch, batchrpc.Request{Kind: f.kind, Caller: &write.caller, Body: write.request}, write, func(started *batchrpc.Write) {
			f.call.NotifyAbandoned(started)
		})
	}
}

func classifyTxn(message []byte) (isRead, isSerializable bool, err error) {
	request := txnPool.Get().(*wire.TxnRequest)
	defer txnPool.Put(request)
	if err := request.Decode(message); err != nil {
		return false, false, err
	}
	summary := request.SummarizeOperations()
	return summary.PutCount+summary.DeleteCount == 0, summary.IsSerializable, nil
}

func (f *forwardedCall) releaseCall() { f.proxy.calls.releaseCall(f.caller.ClientID, len(f.request)) }

func (f *forwardedCall) failCall(batch *rpc.Batch, err error) {
	f.releaseCall()
	if f.isRepeated || !f.proxy.identity.isRefused(f.call, err) {
		f.call.Fail(batch, err)
		return
	}
	repeated := *f
	repeated.request, repeated.isRepeated = bytes.Clone(f.request), true
	f.proxy.identity.replaceToken(batch, f.caller.Token, func(batch *rpc.Batch) { repeated.proxy.forwardCall(batch, repeated) })
}

// finishCall passes response to the client. key is that of a Range.
func (f *forwardedCall) finishCall(batch *rpc.Batch, response *batchrpc.Response, key []byte) {
	if response.Form > batchrpc.FormKeyValue {
		f.failCall(batch, response.GetError())
		return
	}
	f.releaseCall()
	parts := buildMessageParts(response, key)
	f.call.ReplyVectored(batch, parts[:])
	messagePool.Put(parts)
}

type forwardedWrite struct{ forwardedCall }

func (w *forwardedWrite) AwaitsOutcome() bool {
	return w.call.GetMetadata(wire.AwaitOutcomeMetadataKey) != ""
}

func (w *forwardedWrite) HandleResponse(batch *rpc.Batch, response *batchrpc.Response) {
	if response.Form != batchrpc.FormSeparate {
		if response.Form == batchrpc.FormMessage {
			w.proxy.raiseWriteRevision(response.Header.Revision)
		}
		w.finishCall(batch, response, nil)
		return
	}
	w.proxy.forwardSeparately(batch, w.call, batchrpc.FetchMethod, bytes.Clone(response.Body), len(w.request))
}

// raiseWriteRevision accepts responses in any order, because those of a former link can follow those of the next.
func (p *Proxy) raiseWriteRevision(revision int64) {
	for previous := p.writeRevision.Load(); previous < revision && !p.writeRevision.CompareAndSwap(previous, revision); {
		previous = p.writeRevision.Load()
	}
}

type forwardedRead struct {
	forwardedCall
	route     *readRoute
	startTime time.Duration
	// key aliases request.
	key            []byte
	isSerializable bool
}

func (f *forwardedCall) startRead(batch *rpc.Batch, isSerializable bool) {
	r := readPool.Get().(*forwardedRead)
	buffer := r.request
	*r = forwardedRead{forwardedCall: *f, route: f.proxy.selectReadRoute(batch), startTime: batch.GetPollTime(), isSerializable: isSerializable}
	r.request = append(buffer, f.request...) //nolint:gocritic // The pooled buffer is reused.
	if f.kind == batchrpc.KindRange {
		var request wire.RangeRequest
		if err := request.Decode(r.request); err != nil {
			f.failCall(batch, err)
			return
		}
		r.key, r.isSerializable = request.Key, request.IsSerializable
	}
	if r.isSerializable || !f.proxy.session.DeferRead(r) {
		r.FlushBatch(batch)
	}
}

// FlushBatch sends the read.
func (r *forwardedRead) FlushBatch(batch *rpc.Batch) {
	// Only a batch lets a serializable read see the proxy's own writes.
	isLarge := !r.isSerializable && !r.caller.RequiresBarrier && r.proxy.largeReads.expectsLargeResponse(r.caller.ClientID)
	if isLarge || len(r.request) > maxBatchedReadBytes || r.call.GetMetadata(separateMetadataKey) != "" {
		r.readSeparately(batch)
	} else {
		r.route.channel.Send(batch, r)
	}
}

func (r *forwardedRead) readSeparately(batch *rpc.Batch) {
	r.proxy.forwardSeparately(batch, r.call, r.kind.GetMethod(), bytes.Clone(r.request), len(r.request))
	r.recycleRead()
}

func (r *forwardedRead) recycleRead() {
	if cap(r.request) > maxBatchedReadBytes {
		r.request = nil
	}
	*r = forwardedRead{forwardedCall: forwardedCall{request: r.request[:0]}}
	readPool.Put(r)
}

func (r *forwardedRead) GetRequest() batchrpc.Request {
	request := batchrpc.Request{Kind: r.kind, Caller: &r.caller, Body: r.request}
	if r.kind == batchrpc.KindTxn {
		request.Kind = batchrpc.KindReadTxn
	}
	return request
}

// precedesOwnWrite reports whether response comes from a replica that lacks a write that this proxy has acknowledged.
func (r *forwardedRead) precedesOwnWrite(response *batchrpc.Response) bool {
	if response.Form == batchrpc.FormError {
		return errors.Is(response.GetError(), rpctypes.ErrGRPCFutureRev)
	}
	return response.Header.Revision < r.proxy.writeRevision.Load()
}

// repeatAsLinearizable keeps what the client of a single replica can rely on: a serializable read sees its own writes.
func (r *forwardedRead) repeatAsLinearizable(batch *rpc.Batch) {
	r.isSerializable, r.caller.RequiresBarrier = false, true
	r.FlushBatch(batch)
}

func (r *forwardedRead) HandleResponse(batch *rpc.Batch, response *batchrpc.Response) {
	batch.RecordUpstreamResponse(r.startTime)
	switch response.Form {
	case batchrpc.FormSeparate:
		r.readSeparately(batch)
	case batchrpc.FormRetry:
		if err := r.proxy.checkAvailability(requiresLeader(r.call)); err != nil {
			r.failCall(batch, err)
		} else if r.call.IsAbandoned() {
			r.failCall(batch, context.Canceled)
		} else {
			runAfter(retryDelay, r.FlushBatch)
		}
	default:
		if r.isSerializable && r.precedesOwnWrite(response) {
			r.repeatAsLinearizable(batch)
			return
		}
		if !r.isSerializable && response.Form != batchrpc.FormError {
			r.proxy.recordProgress(batch, r.route)
		}
		r.proxy.largeReads.recordResponse(r.caller.ClientID, len(response.Body))
		r.finishCall(batch, response, r.key)
		r.recycleRead()
	}
}
