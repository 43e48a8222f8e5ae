package executor

import (
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// The responses to one message may have maxListResponseBytes in all, and none while earlier ones are unsent. Beyond that,
// a response of over maxSmallResponseBytes travels separately. That bounds memory, and the delay of other responses.
const (
	maxListResponseBytes  = 1 << 20
	maxSmallResponseBytes = 2 << 10
	// keyValueOverheadBytes bounds what the response to the read of one key has besides the value.
	keyValueOverheadBytes = 64
)

// Likewise, once the reads of one message have cost maxListCost, about 2 ms, one above maxSmallReadCost travels
// separately. A proxy limits those calls per worker, so one worker's scans cannot fill the stream that all share.
const (
	maxListCost      = 16 << 10
	maxSmallReadCost = 32
)

// messageAllowance tracks those limits for the message of the latest read. The reads of a message are consecutive.
type messageAllowance struct {
	stream    *batchStream
	messageID uint32
	// responseLimitBytes is valid if hasResponseLimit. Most messages have only small responses, and never need it.
	hasResponseLimit                      bool
	responseLimitBytes, usedResponseBytes int
	usedCost                              fsm.Cost
}

func (a *messageAllowance) selectMessage(r *read) {
	if a.stream != r.stream || a.messageID != r.messageID {
		*a = messageAllowance{stream: r.stream, messageID: r.messageID}
	}
}

func (a *messageAllowance) resetResponseBytes() {
	a.hasResponseLimit = false
	a.usedResponseBytes = 0
}

// getResponseBytes returns the limit of the next response.
func (a *messageAllowance) getResponseBytes() int {
	if !a.hasResponseLimit {
		a.hasResponseLimit = true
		a.responseLimitBytes = 0
		if a.stream.stream.Transport.IsWritable() {
			a.responseLimitBytes = maxListResponseBytes
		}
	}
	return min(inlineBudget.ResponseBytes, max(a.responseLimitBytes-a.usedResponseBytes, maxSmallResponseBytes))
}

var readBatchPool = sync.Pool{New: func() any { return new(readBatch) }}

func (e *Executor) newReadBatch() *readBatch {
	batch := readBatchPool.Get().(*readBatch)
	batch.executor = e
	return batch
}

// messageReads starts the reads of one message.
type messageReads struct {
	stream           *batchStream
	messageID        uint32
	hasDependentRead bool
	// waiting has the message's reads that need a barrier, from firstIndex on. It is nil before the first read.
	waiting    *readBatch
	firstIndex int
	// isShared means that waiting belongs to a barrierGroup. Messages are often small, and there their cache misses overlap.
	isShared bool
	// immediate is nil, or answers the message's serializable reads.
	immediate *readBatch
}

// startRead answers an invalid or serializable read at once, and copies any other.
func (m *messageReads) startRead(flushQueue *rpc.FlushQueue, source *batchrpc.Request, id uint64) {
	e := m.stream.executor
	if m.waiting == nil {
		m.selectBatch(flushQueue, source.AllowsSpeculation)
	}
	b := m.waiting
	r := b.extendReads()
	r.Request, r.stream, r.id, r.messageID = *source, m.stream, id, m.messageID
	if r.Kind != batchrpc.KindRange {
		r.kind = ReadTxn
	}
	switch {
	case !e.admitRead(flushQueue, r, e.checkRead(r)):
	case r.IsDependentRead() || e.needsBarrier(r):
		b.copyBody(r)
		return
	default:
		if m.immediate == nil {
			m.immediate = e.newReadBatch()
			m.immediate.arrivalTime = flushQueue.GetPollTime()
		}
		m.immediate.answerReads(flushQueue, b.reads[len(b.reads)-1:])
	}
	b.truncateReads(len(b.reads) - 1)
}

func (m *messageReads) selectBatch(flushQueue *rpc.FlushQueue, allowsSpeculation bool) {
	e := m.stream.executor
	m.isShared = !m.hasDependentRead && (!allowsSpeculation || e.node.Replica.GetReadQuorum() == nil)
	if m.isShared {
		m.waiting = &e.openBarrierGroup(flushQueue).batchedReads
	} else {
		m.waiting = e.newReadBatch()
		m.waiting.hasDependentRead = m.hasDependentRead
	}
	if m.firstIndex = len(m.waiting.reads); m.firstIndex == 0 {
		m.waiting.arrivalTime = flushQueue.GetPollTime()
	}
}

// finishMessage lets the copied reads wait for a barrier, or refuses them.
func (m *messageReads) finishMessage(flushQueue *rpc.FlushQueue) {
	if m.immediate != nil {
		m.immediate.releaseBatch(flushQueue)
	}
	b := m.waiting
	if b == nil {
		return
	}
	added := b.reads[m.firstIndex:]
	bodyBytes := 0
	for index := range added {
		bodyBytes += len(added[index].Body)
	}
	e, byteCount := b.executor, int64(bodyBytes+len(added)*readOverheadBytes/4)
	if reservation, isReserved := e.pendingReads.reserveBytes(flushQueue, m.stream.stream.Transport, byteCount); isReserved {
		b.reservations = append(b.reservations, reservation)
	} else {
		failReads(flushQueue, added, rpctypes.ErrGRPCRequestTooManyRequests)
		// No reservation covers the bodies, so they must not wait for the barrier.
		b.bodies = b.bodies[:len(b.bodies)-bodyBytes]
		b.truncateReads(m.firstIndex)
	}
	switch {
	case m.isShared:
	case len(b.reads) == 0:
		b.releaseBatch(flushQueue)
	case !b.trySpeculation(flushQueue):
		e.DeferRead(flushQueue, b)
	}
}

// RunAfterBarrier implements BarrierWaiter for the batch of a message.
func (b *readBatch) RunAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	if err == nil && b.hasDependentRead {
		b.answerDependentBatch(flushQueue)
		return
	}
	b.finishBatch(flushQueue, err)
	readBatchPool.Put(b)
}

// answerKeyReads answers the first reads that are of one message and have only a key, and returns their number. It stops
// at a read that fails, has expired or exceeds the allowance, which answerReads then evaluates like any other.
func (b *readBatch) answerKeyReads(flushQueue *rpc.FlushQueue, query *fsm.Query, options *fsm.QueryOptions, reads []read) int {
	e, first := b.executor, &reads[0]
	if first.keyOffset == 0 || e.sampler.IsActive() {
		return 0
	}
	b.allowance.selectMessage(first)
	results := b.keyResults[:0]
	for index := range reads {
		r := &reads[index]
		if r.keyOffset == 0 || r.stream != first.stream || r.messageID != first.messageID || r.HasExpired(b.responseTime) {
			break
		}
		caller, err := e.access.ResolveCaller(r.Caller)
		if err != nil {
			break
		}
		options.SetCaller(caller)
		results = append(results, batchrpc.KeyResult{})
		result := &results[index]
		result.RequestID, result.KeyHash = r.id, r.keyHash
		result.VersionID, err = query.ReadKey(options, r.Body[r.keyOffset:], r.keyHash, &result.KeyValue)
		byteCount := len(result.KeyValue.Value) + keyValueOverheadBytes
		if err != nil || byteCount > maxSmallResponseBytes && byteCount > b.allowance.getResponseBytes() {
			*result, results = batchrpc.KeyResult{}, results[:index]
			break
		}
		b.allowance.usedResponseBytes += byteCount
	}
	if len(results) > 0 {
		header := options.Header
		header.Revision = query.GetPinnedRevision()
		e.observeBatched(flushQueue, batchrpc.KindRange, len(results), b.responseTime-b.arrivalTime, nil)
		first.stream.stream.RespondWithKeys(flushQueue, &header, results, first.quorum)
	}
	clear(results)
	b.keyResults = results
	return len(results)
}

// beginBatchedRead limits budget to the message's allowance. It returns false if it has answered r, which has expired.
func (b *readBatch) beginBatchedRead(flushQueue *rpc.FlushQueue, r *read, budget *fsm.Budget) bool {
	if r.HasExpired(b.responseTime) {
		r.stream.respondWithForm(flushQueue, &r.request, batchrpc.FormRetry)
		return false
	}
	b.allowance.selectMessage(r)
	*budget = inlineBudget
	budget.ResponseBytes = b.allowance.getResponseBytes()
	if b.allowance.usedCost > maxListCost {
		budget.KeyCount = maxSmallReadCost
	}
	return true
}

// respondToBatchedRead sends the result of query, whose message lacks header.
func (b *readBatch) respondToBatchedRead(
	flushQueue *rpc.FlushQueue, r *read, query *fsm.Query, header wire.Header, message []byte, err error,
) {
	b.allowance.usedCost += query.GetUsedCost()
	switch err {
	case nil:
		header.Revision = query.GetRevision()
		response := batchrpc.Response{Form: batchrpc.FormMessage, Header: header, Body: message}
		if r.kind == ReadRange {
			response = batchrpc.NewRangeResponse(header, message, r.isPoint)
		}
		b.allowance.usedResponseBytes += len(response.Body)
		b.executor.SampleResponse(r.Caller, r.Kind, r.Body, response.Body)
		b.executor.observeBatched(flushQueue, r.Kind, 1, b.responseTime-b.arrivalTime, nil)
		r.stream.sendResponse(flushQueue, &r.request, response)
	case fsm.ErrOverBudget: //nolint:errorlint // errors.Is compares status messages by reflection.
		r.stream.respondWithForm(flushQueue, &r.request, batchrpc.FormSeparate)
	default:
		r.failRequest(flushQueue, err)
	}
}
