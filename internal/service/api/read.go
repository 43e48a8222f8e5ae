package api

import (
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// inlineBudget is the work that a read may do on a poller, about 100 µs.
var inlineBudget = fsm.Budget{KeyCount: 512, ResponseBytes: 128 << 10}

// readKind is the method of a pendingRead.
type readKind uint8

const (
	readRange readKind = iota
	readTxn
	// The lease queries may wait for apply, so they never run on a poller.
	readTimeToLive
	readLeases
	readLeasedKeys
	readContenders
)

// pendingRead is a unary call that only reads.
type pendingRead struct {
	backend *Backend
	call    rpc.Call
	// request is a copy of the validated message. It is decoded again when it runs, which
	// costs less than keeping the decoded form of every pending transaction.
	request     []byte
	kind        readKind
	reservation readReservation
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

// maySkipBarrier is false for a serializable read that a proxy sends outside a batch. It must see that proxy's
// writes, and the proxy passes a large response on before it could compare the revision.
func maySkipBarrier(info rpc.CallInfo) bool { return !info.HasMetadata(wire.ProxiedMetadataKey) }

// startRead answers a validated read, after a barrier unless it is serializable.
func (b *Backend) startRead(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte, keyHash mvcc.KeyHash, kind readKind, isSerializable bool) {
	if err := b.admitCall(call); err != nil {
		call.Fail(flushQueue, err)
		return
	}
	reservation, isReserved := b.pendingReads.reserveRead(flushQueue, call, request)
	if !isReserved {
		call.Fail(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	read := pendingReadPool.Get().(*pendingRead)
	read.backend, read.call, read.kind, read.request = b, call, kind, append(read.request, request...)
	read.keyHash, read.reservation = keyHash, reservation
	if isSerializable && maySkipBarrier(call) {
		if _, err := b.identifyCaller(call); err == nil {
			read.runAfterBarrier(flushQueue, nil)
			return
		}
	}
	b.deferRead(flushQueue, read)
}

func (r *pendingRead) runAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	if err == nil {
		var caller auth.Resolution
		caller, err = r.backend.resolveCaller(r.call)
		r.options.SetCaller(caller)
	}
	r.options.Header = r.backend.getQueryHeader()
	if err != nil {
		r.finishRead(flushQueue, nil, err)
	} else if r.kind > readTxn || !r.tryInlineRead(flushQueue) {
		r.options.ValueReference, r.options.MinLogTime = nil, r.backend.replica.GetEstimatedLogTime()
		r.backend.pendingReads.releaseReservation(r.reservation)
		r.backend.newLargeRead(r.call, r.call.IsAbandoned).startEvaluation(flushQueue, r.call, len(r.request), r.evaluateRequest, r.finishLargeRead)
	}
}

// tryInlineRead answers the call and returns true, unless the read exceeds inlineBudget.
func (r *pendingRead) tryInlineRead(flushQueue *rpc.FlushQueue) (isFinished bool) {
	query := r.backend.queries.Get().(*fsm.Query)
	defer r.backend.releaseQuery(query)
	r.options.ValueReference = &r.value
	response, err := r.evaluateRequest(query, inlineBudget)
	if isFinished = err != fsm.ErrOverBudget; isFinished { //nolint:errorlint // errors.Is compares status messages by reflection
		r.finishRead(flushQueue, response, err)
	}
	return isFinished
}

func (r *pendingRead) evaluateRequest(query *fsm.Query, budget fsm.Budget) ([]byte, error) {
	r.options.Budget = budget
	switch r.kind {
	case readRange, readLeasedKeys:
		var request wire.RangeRequest
		if err := request.Decode(r.request); err != nil {
			return nil, err
		}
		if r.kind == readLeasedKeys {
			return query.ReadLeasedKeys(&r.options, &request)
		}
		return query.ReadRange(&r.options, &request)
	case readTxn:
		txn := txnPool.Get().(*wire.TxnRequest)
		defer txnPool.Put(txn)
		if err := txn.Decode(r.request); err != nil {
			return nil, err
		}
		return query.ReadTxn(&r.options, txn)
	case readTimeToLive:
		includesKeys, _ := wire.DecodeInt(r.request, wire.TimeToLiveKeysField)
		id, _ := wire.DecodeInt(r.request, wire.LeaseIDField)
		return query.ReadTimeToLive(&r.options, id, includesKeys != 0)
	case readContenders:
		return evaluateListing(query, &r.options, r.request)
	default:
		return query.ReadLeases(&r.options)
	}
}

func (r *pendingRead) finishLargeRead(flushQueue *rpc.FlushQueue, err error) {
	if err != nil {
		r.call.Fail(flushQueue, err)
	}
	r.recycleRead()
}

func (r *pendingRead) finishRead(flushQueue *rpc.FlushQueue, response []byte, err error) {
	if value := r.value; err == nil && value.Value != nil {
		r.call.ReplyVectored(flushQueue, [][]byte{response[:value.Offset], value.Value, response[value.Offset:]})
	} else {
		completeCall(flushQueue, r.call, response, err)
	}
	r.backend.pendingReads.releaseReservation(r.reservation)
	r.recycleRead()
}

func (r *pendingRead) recycleRead() {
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
