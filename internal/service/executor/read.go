package executor

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/platform/cacheline"
	"quorate/internal/platform/clock"
	"quorate/internal/service/access"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// inlineBudget is the work that a read may do on a poller, about 100 µs.
var inlineBudget = fsm.Budget{KeyCount: 512, ResponseBytes: 128 << 10}

// maxPooledBodyBytes is the capacity above which the request buffer of a readBatch is not reused.
const maxPooledBodyBytes = 256 << 10

// ReadKind is the method of a read.
type ReadKind uint8

// The kinds after ReadTxn may wait for apply, so they never run on a poller, and no batch carries them.
const (
	ReadRange ReadKind = iota
	ReadTxn
	ReadTimeToLive
	ReadLeases
	ReadLeasedKeys
	ReadContenders
	ReadQueues
)

// read is a request that changes nothing. Its Body is decoded again when it runs, which costs less than keeping the
// decoded form of every pending transaction.
type read struct {
	request
	// keyHash is that of a point read's key.
	keyHash mvcc.KeyHash
	// messageID tells the messages of a stream apart.
	messageID uint32
	// keyOffset is the result of wire.FindKeyOffset for a ReadRange, and otherwise 0.
	keyOffset      uint8
	kind           ReadKind
	isPoint        bool
	isSerializable bool
}

// readBatch holds reads that share a barrier: those of proxies' messages, or unary calls.
type readBatch struct {
	executor *Executor
	reads    []read
	// bodies backs the bodies of reads.
	bodies       []byte
	reservations []Reservation
	// keyResults is the scratch memory of answerKeyReads.
	keyResults []batchrpc.KeyResult
	// hasDependentRead, allowance and the times apply only to messages.
	hasDependentRead          bool
	allowance                 messageAllowance
	arrivalTime, responseTime time.Duration
	// value is the part of a unary call's response that is sent from the store's memory.
	value fsm.ValueReference
}

var txnPool = sync.Pool{New: func() any { return new(wire.TxnRequest) }}

// checkRead validates r.Body, and sets the fields that follow from it.
func (e *Executor) checkRead(r *read) error {
	switch r.kind {
	case ReadRange:
		if r.keyOffset = wire.FindKeyOffset(r.Body); r.keyOffset != 0 {
			r.isPoint = true
			r.keyHash = mvcc.HashKey(r.Body[r.keyOffset:])
			return nil
		}
		var request wire.RangeRequest
		err := request.Decode(r.Body)
		r.isSerializable = request.IsSerializable
		r.isPoint = len(request.End) == 0
		if r.isPoint {
			r.keyHash = mvcc.HashKey(request.Key)
		}
		return err
	case ReadTxn:
		_, summary, err := e.checkTxn(r.Body)
		if summary.PutCount+summary.DeleteCount > 0 {
			return wire.ErrMalformed
		}
		r.isSerializable = summary.IsSerializable
		return err
	case ReadContenders, ReadQueues:
		return nil
	default:
		_, err := wire.DecodeInt(r.Body, wire.LeaseIDField)
		return err
	}
}

// admitRead fails r if checkErr is not nil or the replica refuses it.
func (e *Executor) admitRead(flushQueue *rpc.FlushQueue, r *read, checkErr error) (isAdmitted bool) {
	err := checkErr
	if err == nil {
		err = e.node.AdmitCall(r.getCaller())
	}
	if err != nil {
		r.failRequest(flushQueue, err)
	}
	return err == nil
}

// needsBarrier is false for a serializable read whose caller the local auth state accepts.
func (e *Executor) needsBarrier(r *read) bool {
	if !r.isSerializable || r.stream != nil && r.Caller.RequiresBarrier ||
		!access.MaySkipBarrier(r.getCaller(), e.node.Store.GetRevision()) {
		return true
	}
	_, err := e.access.IdentifyCaller(r.getCaller())
	return err != nil
}

// extendReads appends a read that is zero. The caller must call copyBody for it, or remove it.
func (b *readBatch) extendReads() *read {
	// The spare capacity is zero.
	b.reads = slices.Grow(b.reads, 1)[:len(b.reads)+1]
	return &b.reads[len(b.reads)-1]
}

func (b *readBatch) truncateReads(readCount int) {
	clear(b.reads[readCount:])
	b.reads = b.reads[:readCount]
}

// copyBody lets r outlast the input that holds its Body.
func (b *readBatch) copyBody(r *read) {
	offset := len(b.bodies)
	b.bodies = append(b.bodies, r.Body...)
	r.Body = b.bodies[offset:]
}

func failReads(flushQueue *rpc.FlushQueue, reads []read, err error) {
	for index := range reads {
		reads[index].failRequest(flushQueue, err)
	}
}

// finishBatch answers the reads, or fails them if barrierErr is not nil, and empties the batch.
func (b *readBatch) finishBatch(flushQueue *rpc.FlushQueue, barrierErr error) {
	if barrierErr != nil {
		failReads(flushQueue, b.reads, barrierErr)
	} else {
		b.answerInGroups(flushQueue, b.reads)
	}
	for _, reservation := range b.reservations {
		b.executor.pendingReads.releaseReservation(reservation)
	}
	clear(b.reads)
	if cap(b.bodies) > maxPooledBodyBytes {
		b.bodies = nil
	}
	*b = readBatch{reads: b.reads[:0], bodies: b.bodies[:0], reservations: b.reservations[:0], keyResults: b.keyResults}
}

func (b *readBatch) answerInGroups(flushQueue *rpc.FlushQueue, reads []read) {
	for group := range slices.Chunk(reads, maxReadsPerGroup) {
		b.prefetchReads(group)
		b.answerReads(flushQueue, group)
	}
}

// prefetchReads overlaps the cache misses of the reads' callers, keys and responses. It follows the pointers from
// each caller to its permissions one level at a time.
func (b *readBatch) prefetchReads(reads []read) {
	keyHashes := make([]mvcc.KeyHash, 0, maxReadsPerGroup)
	resolutions := make([]*auth.Resolution, 0, maxReadsPerGroup)
	var burst cacheline.Burst
	for index := range reads {
		r := &reads[index]
		if r.isPoint {
			keyHashes = append(keyHashes, r.keyHash)
		}
		var resolution *auth.Resolution
		if r.stream == nil {
			rpc.Prefetch(r.call)
			resolution = r.call.GetCertificate().GetResolution()
		} else {
			resolution = r.Caller.GetResolution()
			if r.keyOffset != 0 {
				r.stream.stream.AddKeyToBurst(&burst, r.keyHash)
			}
		}
		if resolution != nil {
			cacheline.AddValue(&burst, resolution)
			resolutions = append(resolutions, resolution)
		}
	}
	burst.Prefetch()
	for _, resolution := range resolutions {
		cacheline.PrefetchRange(unsafe.Pointer(resolution.User), unsafe.Offsetof(auth.User{}.Access), unsafe.Sizeof(auth.User{}))
		if certificate := resolution.Identity.Certificate; certificate != nil {
			cacheline.PrefetchValue(certificate)
		}
	}
	for _, resolution := range resolutions {
		resolution.User.PrefetchRanges()
	}
	b.executor.node.Store.PrefetchKeys(keyHashes)
}

// answerReads evaluates reads, which are all unary or all batched, on the poller. It passes on those that
// exceed their budget.
func (b *readBatch) answerReads(flushQueue *rpc.FlushQueue, reads []read) {
	e := b.executor
	query := e.queries.Get().(*fsm.Query)
	defer e.queries.Put(query)
	defer query.ReleaseResponse()
	query.PinRevision()
	options := fsm.QueryOptions{Header: e.node.GetQueryHeader(), Budget: inlineBudget}
	isBatched := reads[0].stream != nil
	if isBatched {
		options.OmitsHeader = true
		b.responseTime = clock.ReadMonotonic()
	} else {
		options.ValueReference = &b.value
	}
	for len(reads) > 0 {
		if isBatched {
			if answeredCount := b.answerKeyReads(flushQueue, query, &options, reads); answeredCount > 0 {
				reads = reads[answeredCount:]
				continue
			}
		}
		r := &reads[0]
		reads = reads[1:]
		if isBatched && !b.beginBatchedRead(flushQueue, r, &options.Budget) {
			continue
		}
		caller, err := e.access.ResolveCaller(r.getCaller())
		if err != nil {
			r.failRequest(flushQueue, err)
			continue
		}
		options.SetCaller(caller)
		response, err := []byte(nil), fsm.ErrOverBudget
		if r.kind <= ReadTxn {
			response, err = evaluateRead(query, &options, r.kind, r.Body)
		}
		if isBatched {
			b.respondToBatchedRead(flushQueue, r, query, options.Header, response, err)
		} else {
			b.respondToUnaryRead(flushQueue, r, &options, response, err)
		}
	}
}

func evaluateRead(query *fsm.Query, options *fsm.QueryOptions, kind ReadKind, body []byte) ([]byte, error) {
	switch kind {
	case ReadRange, ReadLeasedKeys:
		var request wire.RangeRequest
		if err := request.Decode(body); err != nil {
			return nil, err
		}
		if kind == ReadLeasedKeys {
			return query.ReadLeasedKeys(options, &request)
		}
		return query.ReadRange(options, &request)
	case ReadTxn:
		txn := txnPool.Get().(*wire.TxnRequest)
		defer txnPool.Put(txn)
		if err := txn.DecodeWithLimit(body, wire.MaxRaisedTxnOperations); err != nil {
			return nil, err
		}
		return query.ReadTxn(options, txn)
	case ReadTimeToLive:
		includesKeys, _ := wire.DecodeInt(body, wire.TimeToLiveKeysField)
		id, _ := wire.DecodeInt(body, wire.LeaseIDField)
		return query.ReadTimeToLive(options, id, includesKeys != 0)
	case ReadQueues:
		var request coordinationpb.ListQueuesRequest
		if proto.Unmarshal(body, &request) != nil {
			return nil, wire.ErrMalformed
		}
		return query.ReadQueues(options, &request)
	case ReadContenders:
		var request coordinationpb.ListContendersRequest
		if proto.Unmarshal(body, &request) != nil {
			return nil, wire.ErrMalformed
		}
		return query.ReadContenders(options, &request)
	default:
		return query.ReadLeases(options)
	}
}
