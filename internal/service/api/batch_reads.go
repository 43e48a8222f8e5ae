package api

import (
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/cacheline"
	"quorate/internal/platform/clock"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// The responses to one message may have maxListResponseBytes in all, and none while earlier ones are unsent. Beyond that,
// a response of over maxSmallResponseBytes travels separately. That bounds memory, and the delay of other responses.
const (
	maxListResponseBytes  = 1 << 20
	maxSmallResponseBytes = 2 << 10
)

// Likewise, once the reads of one message have cost maxListCost, about 2 ms, one above maxSmallReadCost travels
// separately. A proxy limits those calls per worker, so one worker's scans cannot fill the stream that all share.
const (
	maxListCost      = 16 << 10
	maxSmallReadCost = 32
)

// readList holds the reads of one batch message, which share a barrier.
type readList struct {
	owner       *batchStream
	startTime   time.Duration
	reads       []batchedRequest
	reservation readReservation
	// keyHashes has the hash of each read's key, for prefetching.
	keyHashes []mvcc.KeyHash
	// bodies backs the bodies of reads.
	bodies                 []byte
	remainingResponseBytes int
	usedCost               fsm.Cost
}

var readListPool = sync.Pool{New: func() any { return new(readList) }}

func (s *batchStream) newReadList(startTime time.Duration) *readList {
	l := readListPool.Get().(*readList)
	l.owner, l.startTime = s, startTime
	l.resetResponseLimit()
	return l
}

func (l *readList) resetResponseLimit() {
	if l.remainingResponseBytes = 0; l.owner.stream.Transport.IsWritable() {
		l.remainingResponseBytes = maxListResponseBytes
	}
}

// addRead answers an invalid or serializable read at once, and copies any other.
func (l *readList) addRead(flushQueue *rpc.FlushQueue, read *batchedRequest) {
	b := l.owner.backend
	var request wire.RangeRequest
	err := b.admitCall(read.Caller)
	switch {
	case err != nil:
	case read.Kind == batchrpc.KindRange:
		err = request.Decode(read.Body)
	default:
		var summary wire.TxnSummary
		if _, summary, err = b.checkTxn(read.Body); summary.PutCount+summary.DeleteCount > 0 {
			err = wire.ErrMalformed
		}
		request.IsSerializable = summary.IsSerializable
	}
	if err != nil {
		l.owner.failRequest(flushQueue, read, err)
		return
	}
	if request.IsSerializable && !read.Caller.RequiresBarrier {
		if _, err := b.identifyCaller(read.Caller); err == nil {
			l.answerReads(flushQueue, []batchedRequest{*read})
			return
		}
	}
	offset := len(l.bodies)
	l.bodies = append(l.bodies, read.Body...)
	read.Body = l.bodies[offset:]
	l.reads, l.keyHashes = append(l.reads, *read), append(l.keyHashes, mvcc.HashKey(request.Key))
}

func (l *readList) getMemoryBytes() int64 {
	return int64(len(l.bodies) + len(l.reads)*readOverheadBytes/4)
}

// requestBarrier answers the copied reads after a barrier, and then releases the list.
func (l *readList) requestBarrier(flushQueue *rpc.FlushQueue) {
	b := l.owner.backend
	var isReserved bool
	if l.reservation, isReserved = b.pendingReads.reserveBytes(flushQueue, l.owner.stream.Transport, l.getMemoryBytes()); !isReserved || len(l.reads) == 0 {
		l.runAfterBarrier(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
	} else {
		b.deferRead(flushQueue, l)
	}
}

func (l *readList) runAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	b := l.owner.backend
	if err != nil {
		for index := range l.reads {
			l.owner.failRequest(flushQueue, &l.reads[index], err)
		}
	} else {
		l.resetResponseLimit()
		keyHashes := l.keyHashes
		for reads := range slices.Chunk(l.reads, maxReadsPerGroup) {
			prefetchCallers(reads)
			b.store.PrefetchKeys(keyHashes[:len(reads)])
			keyHashes = keyHashes[len(reads):]
			l.answerReads(flushQueue, reads)
		}
	}
	b.pendingReads.releaseReservation(l.reservation)
	clear(l.reads)
	*l = readList{reads: l.reads[:0], keyHashes: l.keyHashes[:0], bodies: l.bodies[:0]}
	readListPool.Put(l)
}

// prefetchCallers follows the pointers from each caller to its permissions one level at a time, so that the cache misses overlap.
func prefetchCallers(reads []batchedRequest) {
	resolutions := make([]*auth.Resolution, 0, maxReadsPerGroup)
	for index := range reads {
		if resolution := reads[index].Caller.GetResolution(); resolution != nil {
			cacheline.PrefetchValue(resolution)
			resolutions = append(resolutions, resolution)
		}
	}
	for _, resolution := range resolutions {
		cacheline.PrefetchValue(&resolution.User.Access)
	}
	for _, resolution := range resolutions {
		resolution.User.PrefetchRanges()
	}
}

func (l *readList) answerReads(flushQueue *rpc.FlushQueue, reads []batchedRequest) {
	s, b := l.owner, l.owner.backend
	query := b.queries.Get().(*fsm.Query)
	defer b.releaseQuery(query)
	query.PinRevision()
	options := fsm.QueryOptions{Header: b.getQueryHeader(), Budget: inlineBudget, OmitsHeader: true}
	latency := clock.ReadMonotonic() - l.startTime
	for index := range reads {
		read := &reads[index]
		if read.HasExpired(l.startTime + latency) {
			s.stream.Respond(flushQueue, read.id, batchrpc.Response{Form: batchrpc.FormRetry})
			continue
		}
		var response batchrpc.Response
		caller, err := b.resolveCaller(read.Caller)
		if err == nil {
			options.SetCaller(caller)
			response, err = l.evaluateRead(query, &options, read)
			l.usedCost += query.GetUsedCost()
		}
		switch err {
		case nil:
			l.remainingResponseBytes -= len(response.Body)
			b.sampleResponse(read.Caller, read.Kind, read.Body, response.Body)
			b.observeBatched(flushQueue, read.Kind, latency, nil)
			s.stream.Respond(flushQueue, read.id, response)
		case fsm.ErrOverBudget: //nolint:errorlint // errors.Is compares status messages by reflection
			s.stream.Respond(flushQueue, read.id, batchrpc.Response{Form: batchrpc.FormSeparate})
		default:
			s.failRequest(flushQueue, read, err)
		}
	}
}

func (l *readList) evaluateRead(query *fsm.Query, options *fsm.QueryOptions, read *batchedRequest) (batchrpc.Response, error) {
	options.Budget.ResponseBytes = min(inlineBudget.ResponseBytes, max(l.remainingResponseBytes, maxSmallResponseBytes))
	if l.usedCost > maxListCost {
		options.Budget.KeyCount = maxSmallReadCost
	}
	header := options.Header
	if read.Kind == batchrpc.KindRange {
		var request wire.RangeRequest
		_ = request.Decode(read.Body) // addRead has validated it.
		message, err := query.ReadRange(options, &request)
		header.Revision = query.GetRevision()
		return batchrpc.NewRangeResponse(header, message, len(request.End) == 0), err
	}
	txn := txnPool.Get().(*wire.TxnRequest)
	defer txnPool.Put(txn)
	_ = txn.Decode(read.Body) // addRead has validated it.
	message, err := query.ReadTxn(options, txn)
	header.Revision = query.GetRevision()
	return batchrpc.Response{Form: batchrpc.FormMessage, Header: header, Body: message}, err
}
