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
)

// Likewise, once the reads of one message have cost maxListCost, about 2 ms, one above maxSmallReadCost travels
// separately. A proxy limits those calls per worker, so one worker's scans cannot fill the stream that all share.
const (
	maxListCost      = 16 << 10
	maxSmallReadCost = 32
)

// messageAllowance tracks those limits for one message.
type messageAllowance struct {
	remainingResponseBytes int
	usedCost               fsm.Cost
}

func (a *messageAllowance) resetResponseBytes(s *batchStream) {
	a.remainingResponseBytes = 0
	if s.stream.Transport.IsWritable() {
		a.remainingResponseBytes = maxListResponseBytes
	}
}

var readBatchPool = sync.Pool{New: func() any { return new(readBatch) }}

func (e *Executor) newReadBatch() *readBatch {
	batch := readBatchPool.Get().(*readBatch)
	batch.executor = e
	return batch
}

// startBatchedRead answers an invalid or serializable read at once, and copies any other.
func (b *readBatch) startBatchedRead(flushQueue *rpc.FlushQueue, r *read) {
	e := b.executor
	if r.Kind != batchrpc.KindRange {
		r.kind = ReadTxn
	}
	switch {
	case !e.admitRead(flushQueue, r, e.checkRead(r)):
	case r.IsDependentRead():
		b.hasDependentRead = true
		b.addRead(r)
	case e.needsBarrier(r):
		b.addRead(r)
	default:
		b.answerReads(flushQueue, []read{*r})
	}
}

// requestBarrier answers the copied reads of a message after a barrier, and then releases the batch.
func (b *readBatch) requestBarrier(flushQueue *rpc.FlushQueue, s *batchStream) {
	byteCount := int64(len(b.bodies) + len(b.reads)*readOverheadBytes/4)
	reservation, isReserved := b.executor.pendingReads.reserveBytes(flushQueue, s.stream.Transport, byteCount)
	b.reservations = append(b.reservations, reservation)
	if !isReserved || len(b.reads) == 0 {
		b.RunAfterBarrier(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
	} else if !b.trySpeculation(flushQueue) {
		b.executor.DeferRead(flushQueue, b)
	}
}

// RunAfterBarrier implements BarrierWaiter for the batch of a message.
func (b *readBatch) RunAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	if err == nil && b.hasDependentRead {
		b.answerDependentBatch(flushQueue)
		return
	}
	if err == nil {
		b.allowance.resetResponseBytes(b.reads[0].stream)
	}
	b.finishBatch(flushQueue, err)
	readBatchPool.Put(b)
}

// beginBatchedRead limits budget to the message's allowance. It returns false if it has answered r, which has expired.
func (b *readBatch) beginBatchedRead(flushQueue *rpc.FlushQueue, r *read, budget *fsm.Budget) bool {
	if r.HasExpired(b.responseTime) {
		r.stream.respondWithForm(flushQueue, &r.request, batchrpc.FormRetry)
		return false
	}
	budget.ResponseBytes = min(inlineBudget.ResponseBytes, max(b.allowance.remainingResponseBytes, maxSmallResponseBytes))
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
		b.allowance.remainingResponseBytes -= len(response.Body)
		b.executor.SampleResponse(r.Caller, r.Kind, r.Body, response.Body)
		b.executor.observeBatched(flushQueue, r.Kind, b.responseTime-b.arrivalTime, nil)
		r.stream.sendResponse(flushQueue, &r.request, response)
	case fsm.ErrOverBudget: //nolint:errorlint // errors.Is compares status messages by reflection.
		r.stream.respondWithForm(flushQueue, &r.request, batchrpc.FormSeparate)
	default:
		r.failRequest(flushQueue, err)
	}
}
