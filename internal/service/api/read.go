package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/state/mvcc"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxPendingReadBytes admits about 120,000 small reads.
	maxPendingReadBytes = 128 << 20
	// readOverheadBytes estimates the memory of a pending read besides its request, transport included.
	readOverheadBytes = 1 << 10

	maxQueuedReadsPerTier = 4096
	tierQueueTimeout      = 30 * time.Second
)

// inlineBudget is the work that a read may do on a poller, about 100 µs.
var inlineBudget = fsm.Budget{KeyCount: 256, ResponseBytes: 128 << 10}

// readTier runs reads that exceeded a smaller budget. A read's size is not known in advance,
// so it starts inline and is evaluated again in each next tier until it fits. The abandoned
// attempts are much smaller than the last one, and a read never queues behind a far larger one.
type readTier struct {
	budget fsm.Budget
	// slots bounds the concurrency, and so the memory of the responses being built.
	slots       chan struct{}
	queuedCount atomic.Int64
}

func buildReadTiers(processorCount int) []*readTier {
	return []*readTier{
		{budget: fsm.Budget{KeyCount: 32 << 10, ResponseBytes: 8 << 20}, slots: make(chan struct{}, max(processorCount*3/4, 1))},
		{budget: fsm.UnlimitedBudget, slots: make(chan struct{}, min(max(processorCount/4, 1), 2))},
	}
}

// acquireSlot waits for a slot and reports whether it got one. The caller must then call releaseSlot.
func (t *readTier) acquireSlot() bool {
	defer t.queuedCount.Add(-1)
	if t.queuedCount.Add(1) > maxQueuedReadsPerTier {
		return false
	}
	select {
	case t.slots <- struct{}{}:
		return true
	case <-time.After(tierQueueTimeout):
		return false
	}
}

func (t *readTier) releaseSlot() {
	<-t.slots
}

// reserveRead counts request toward maxPendingReadBytes and reports whether it fits.
func (b *Backend) reserveRead(request []byte) bool {
	if b.pendingReadBytes.Add(int64(len(request))+readOverheadBytes) > maxPendingReadBytes {
		b.releaseRead(request)
		return false
	}
	return true
}

func (b *Backend) releaseRead(request []byte) {
	b.pendingReadBytes.Add(-int64(len(request)) - readOverheadBytes)
}

// pendingRead is a Range or a read-only Txn call.
type pendingRead struct {
	backend *Backend
	call    rpc.Call
	// request is a copy of the validated message. It is decoded again when it runs, which
	// costs less than keeping the decoded form of every pending transaction.
	request []byte
	isTxn   bool
	// keyHash is that of a point read's key, or 0. It serves only to prefetch.
	keyHash mvcc.KeyHash
	options fsm.QueryOptions
	// value is the part of the response that is sent from the store's memory.
	value fsm.ValueReference
}

var (
	pendingReadPool = sync.Pool{New: func() any { return new(pendingRead) }}
	txnPool         = sync.Pool{New: func() any { return new(wire.TxnRequest) }}
)

// startRead answers a validated read, after a barrier unless it is serializable.
func (b *Backend) startRead(batch *rpc.Batch, call rpc.Call, request []byte, keyHash mvcc.KeyHash, isTxn, isSerializable bool) {
	if err := b.admitCall(call); err != nil {
		call.Fail(batch, err)
		return
	}
	if !b.reserveRead(request) {
		call.Fail(batch, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	read := pendingReadPool.Get().(*pendingRead)
	read.backend, read.call, read.isTxn, read.request = b, call, isTxn, append(read.request, request...)
	read.keyHash = keyHash
	if isSerializable {
		if _, err := b.identifyCaller(call); err == nil {
			read.runAfterBarrier(batch, nil)
			return
		}
	}
	b.deferRead(batch, read)
}

func (r *pendingRead) runAfterBarrier(batch *rpc.Batch, err error) {
	if err == nil {
		r.options.Identity, err = r.backend.confirmCaller(r.call)
	}
	if err != nil {
		r.finishRead(batch, nil, err)
	} else if !r.backend.tryRead(batch, inlineBudget, r.evaluateRequest, r.finishRead) {
		go r.runLargeRead()
	}
}

func (r *pendingRead) runLargeRead() {
	tiers := r.backend.largeReads
	var request wire.RangeRequest
	canUseParts := !r.isTxn && request.Decode(r.request) == nil && request.IsKeyOrder() && !request.HasRevisionFilters()
	if canUseParts {
		tiers = tiers[:1]
	}
	if !r.backend.runInTiers(tiers, r.call, r.evaluateRequest, r.finishRead, rpctypes.ErrGRPCRequestTooManyRequests) {
		r.replyInParts(request)
	}
}

// evaluateFunc builds a response, or returns fsm.ErrOverBudget.
type evaluateFunc func(*fsm.Query, fsm.Budget) ([]byte, error)

// finishFunc answers a call, and must not keep response.
type finishFunc func(batch *rpc.Batch, response []byte, err error)

// runInTiers reports whether it called finish, which it always does if tiers includes the last one.
func (b *Backend) runInTiers(tiers []*readTier, call rpc.Call, evaluate evaluateFunc, finish finishFunc, errQueueFull error) bool {
	var batch rpc.Batch
	defer batch.Flush()
	for _, tier := range tiers {
		if !tier.acquireSlot() {
			finish(&batch, nil, errQueueFull)
			return true
		}
		isFinished := call.IsAbandoned()
		if isFinished {
			finish(&batch, nil, context.Canceled)
		} else {
			isFinished = b.tryRead(&batch, tier.budget, evaluate, finish)
		}
		tier.releaseSlot()
		if isFinished {
			return true
		}
	}
	return false
}

// tryRead answers the call and returns true, unless the read needs a larger budget that exists.
func (b *Backend) tryRead(batch *rpc.Batch, budget fsm.Budget, evaluate evaluateFunc, finish finishFunc) (isFinished bool) {
	query := b.queries.Get().(*fsm.Query)
	response, err := evaluate(query, budget)
	if isFinished = err != fsm.ErrOverBudget || budget == fsm.UnlimitedBudget; isFinished { //nolint:errorlint // errors.Is compares status messages by reflection
		finish(batch, response, err)
	}
	b.releaseQuery(query)
	return isFinished
}

func (r *pendingRead) evaluateRequest(query *fsm.Query, budget fsm.Budget) ([]byte, error) {
	r.options.Budget, r.options.Header = budget, r.backend.getQueryHeader()
	if r.isTxn {
		txn := txnPool.Get().(*wire.TxnRequest)
		defer txnPool.Put(txn)
		if err := txn.Decode(r.request); err != nil {
			return nil, err
		}
		return query.ReadTxn(&r.options, txn)
	}
	var request wire.RangeRequest
	if err := request.Decode(r.request); err != nil {
		return nil, err
	}
	r.options.ValueReference = &r.value
	return query.ReadRange(&r.options, &request)
}

func (r *pendingRead) finishRead(batch *rpc.Batch, response []byte, err error) {
	if value := r.value; err == nil && value.Value != nil {
		r.call.ReplyVectored(batch, [][]byte{response[:value.Offset], value.Value, response[value.Offset:]})
	} else {
		completeCall(batch, r.call, response, err)
	}
	r.releaseRead()
}

func (r *pendingRead) releaseRead() {
	r.backend.releaseRead(r.request)
	if cap(r.request) <= maxPooledBufferBytes {
		*r = pendingRead{request: r.request[:0]}
		pendingReadPool.Put(r)
	}
}

// getQueryHeader returns a header whose revision the query fills in.
func (b *Backend) getQueryHeader() wire.Header {
	return wire.Header{ClusterID: b.clusterID, MemberID: b.memberID, Term: b.replica.GetTerm()}
}

func (b *Backend) releaseQuery(query *fsm.Query) {
	query.ReleaseResponse()
	b.queries.Put(query)
}
