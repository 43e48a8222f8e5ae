package api

import (
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
)

// maxPooledBufferBytes is the capacity above which a request buffer is not reused.
const maxPooledBufferBytes = 16 << 10

// pendingWrite is a unary call that waits for its proposal.
type pendingWrite struct {
	backend *Backend
	call    rpc.Call
	audit   commandAudit
}

var pendingWritePool = sync.Pool{New: func() any { return new(pendingWrite) }}

// startWrite proposes a validated request and answers call with the result.
func (b *Backend) startWrite(flushQueue *rpc.FlushQueue, call rpc.Call, write fsm.Write) {
	if err := b.admitCall(call); err != nil {
		call.Fail(flushQueue, err)
		return
	}
	identity, err := b.identifyWriter(call, b.sampleFreshness())
	if err == nil {
		b.proposeWrite(flushQueue, call, identity, write)
	} else if reservation, isReserved := b.pendingReads.reserveRead(flushQueue, call, write.Request); isReserved {
		write.Request = slices.Clone(write.Request)
		b.deferRead(flushQueue, &unidentifiedWrite{backend: b, call: call, write: write, reservation: reservation})
	} else {
		call.Fail(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
	}
}

func (b *Backend) proposeWrite(flushQueue *rpc.FlushQueue, call rpc.Call, identity auth.Identity, write fsm.Write) {
	pending := pendingWritePool.Get().(*pendingWrite)
	*pending = pendingWrite{backend: b, call: call, audit: b.beginCommandAudit(call, call, write)}
	if write.Kind == command.KindLeaseRenew {
		b.renewalCount.Add(1)
	}
	b.deferRequest(flushQueue, getClientKey(call), &groupedWaiter{other: pending}, identity, write)
}

// isCanceled includes the write of a failed Lock or Campaign call, which still awaits the result: replica.ErrCanceled means that it has no effect.
func (w *pendingWrite) isCanceled() bool {
	return w.call.IsAbandoned() || rpc.IsOriginAbandoned(w.call)
}

func (w *pendingWrite) completeCommand(flushQueue *rpc.FlushQueue, result *fsm.Result) {
	w.audit.logResult(result)
	if result.LargeDelete != nil {
		w.backend.logLargeDelete(w.call, w.call.GetRemoteHost(), result)
	}
	if result.Deferred != nil {
		w.sendDeferredResponse(flushQueue, result.Deferred)
		return
	}
	completeCall(flushQueue, w.call, result.Response, convertError(result.Err))
	w.releaseWrite()
}

// sendDeferredResponse builds a large response like a large read, while apply goes on.
func (w *pendingWrite) sendDeferredResponse(flushQueue *rpc.FlushQueue, deferred *fsm.DeferredResponse) {
	evaluate := func(query *fsm.Query, budget fsm.Budget) ([]byte, error) {
		return query.ReadDeferredResponse(deferred, budget)
	}
	read := w.backend.newLargeRead(w.call, w.call.IsAbandoned)
	read.followsWrite = true
	read.startEvaluation(flushQueue, w.call, deferred.GetMemoryBytes(), evaluate, func(flushQueue *rpc.FlushQueue, err error) {
		if err != nil {
			w.call.Fail(flushQueue, err)
		}
		deferred.Close()
		w.releaseWrite()
	})
}

func (w *pendingWrite) releaseWrite() {
	*w = pendingWrite{}
	pendingWritePool.Put(w)
}

func completeCall(flushQueue *rpc.FlushQueue, call rpc.Call, response []byte, err error) {
	if err != nil {
		call.Fail(flushQueue, err)
	} else {
		call.Reply(flushQueue, response)
	}
}

// unidentifiedWrite waits for a barrier, because the local auth state was stale or did not accept its caller.
// Unauthenticated requests therefore never reach the log.
type unidentifiedWrite struct {
	backend     *Backend
	call        rpc.Call
	write       fsm.Write
	reservation readReservation
}

func (w *unidentifiedWrite) runAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	w.backend.pendingReads.releaseReservation(w.reservation)
	var identity auth.Identity
	if err == nil {
		identity, err = w.backend.identifyWriter(w.call, stateConfirmed)
	}
	if err != nil {
		w.call.Fail(flushQueue, err)
		return
	}
	w.backend.proposeWrite(flushQueue, w.call, identity, w.write)
}
