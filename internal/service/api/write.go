package api

import (
	"errors"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
)

// maxPooledBufferBytes is the capacity above which a request buffer is not reused.
const maxPooledBufferBytes = 16 << 10

// errWriteResponseDropped differs from a refusal, after which a client may repeat the write.
var errWriteResponseDropped = status.Error(codes.ResourceExhausted, "quorate: the request was applied, but too many large responses are waiting")

// pendingWrite is a unary call that waits for its proposal.
type pendingWrite struct {
	backend *Backend
	call    rpc.Call
}

var pendingWritePool = sync.Pool{New: func() any { return new(pendingWrite) }}

// startWrite proposes a validated request and answers call with the result.
func (b *Backend) startWrite(batch *rpc.Batch, call rpc.Call, kind fsm.Kind, request []byte) {
	if len(request) > MaxRequestBytes {
		call.Fail(batch, rpctypes.ErrGRPCRequestTooLarge)
		return
	}
	if err := b.admitCall(call); err != nil {
		call.Fail(batch, err)
		return
	}
	identity, err := b.identifyCaller(call)
	switch {
	case err == nil:
		b.proposeWrite(batch, call, kind, identity, request)
	case b.reserveRead(request):
		b.deferRead(batch, &unidentifiedWrite{backend: b, call: call, kind: kind, request: slices.Clone(request)})
	default:
		call.Fail(batch, rpctypes.ErrGRPCRequestTooManyRequests)
	}
}

func (b *Backend) proposeWrite(batch *rpc.Batch, call rpc.Call, kind fsm.Kind, identity auth.Identity, request []byte) {
	write := pendingWritePool.Get().(*pendingWrite)
	write.backend, write.call = b, call
	b.deferRequest(batch, getClientKey(call), write, kind, identity, request)
}

func (w *pendingWrite) isCanceled() bool { return w.call.IsAbandoned() }

func (w *pendingWrite) completeCommand(batch *rpc.Batch, result *fsm.Result) {
	if result.Deferred != nil {
		go w.sendDeferredResponse(result.Deferred)
		return
	}
	completeCall(batch, w.call, result.Response, convertError(result.Err))
	w.releaseWrite()
}

// sendDeferredResponse builds a large response like a large read, while apply goes on.
func (w *pendingWrite) sendDeferredResponse(deferred *fsm.DeferredResponse) {
	defer w.releaseWrite()
	defer deferred.Close()
	evaluate := func(query *fsm.Query, budget fsm.Budget) ([]byte, error) {
		return query.ReadDeferredResponse(deferred, budget)
	}
	w.backend.runInTiers(w.backend.largeReads, w.call, evaluate, func(batch *rpc.Batch, response []byte, err error) {
		if errors.Is(err, fsm.ErrOverBudget) {
			err = fsm.ErrWriteResponseTooLarge
		}
		completeCall(batch, w.call, response, err)
	}, errWriteResponseDropped)
}

func (w *pendingWrite) releaseWrite() {
	*w = pendingWrite{}
	pendingWritePool.Put(w)
}

func completeCall(batch *rpc.Batch, call rpc.Call, response []byte, err error) {
	if err != nil {
		call.Fail(batch, err)
	} else {
		call.Reply(batch, response)
	}
}

// unidentifiedWrite waits for a barrier, because the local auth state did not accept its caller.
// Unauthenticated requests therefore never reach the log.
type unidentifiedWrite struct {
	backend *Backend
	call    rpc.Call
	kind    fsm.Kind
	request []byte
}

func (w *unidentifiedWrite) runAfterBarrier(batch *rpc.Batch, err error) {
	w.backend.releaseRead(w.request)
	var identity auth.Identity
	if err == nil {
		identity, err = w.backend.confirmCaller(w.call)
	}
	if err != nil {
		w.call.Fail(batch, err)
		return
	}
	w.backend.proposeWrite(batch, w.call, w.kind, identity, w.request)
}
