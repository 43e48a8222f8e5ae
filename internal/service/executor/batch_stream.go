package executor

import (
	"cmp"
	"errors"
	"time"
	"unsafe"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/cacheline"
	"quorate/internal/replica"
	"quorate/internal/service/access"
	"quorate/internal/service/node"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

var commandKinds = [...]command.Kind{
	batchrpc.KindRenew:    command.KindLeaseRenew,
	batchrpc.KindRegister: command.KindRegisterSession,
	batchrpc.KindPut:      command.KindPut,
	batchrpc.KindDelete:   command.KindDelete,
	batchrpc.KindTxn:      command.KindTxn,
	batchrpc.KindCompact:  command.KindCompact,
	batchrpc.KindGrant:    command.KindLeaseGrant,
	batchrpc.KindRevoke:   command.KindLeaseRevoke,
	batchrpc.KindNoOp:     command.KindRefusal,
}

func getCommandKind(kind batchrpc.Kind) command.Kind {
	if kind > batchrpc.KindNoOp {
		return command.Kind(kind)
	}
	return commandKinds[kind]
}

// BatchObserver is told of the answered requests of batches, on their poller. requestCount is 1 if err is not nil.
type BatchObserver func(flushQueue *rpc.FlushQueue, kind batchrpc.Kind, requestCount int, latency time.Duration, err error)

// ObserveBatchedRequests must precede the first call.
func (e *Executor) ObserveBatchedRequests(observer BatchObserver) { e.observeBatched = observer }

// batchStream serves the batches of one proxy.
type batchStream struct {
	executor *Executor
	stream   *batchrpc.ServerStream
	held     heldCommands
	// The mutex of held guards secrets.
	secrets secretCache
}

// NewBatchHandler returns the handler of a proxy's stream.
func (e *Executor) NewBatchHandler(stream *batchrpc.ServerStream) batchrpc.Handler {
	return &batchStream{executor: e, stream: stream, held: heldCommands{executor: e}, secrets: secretCache{}}
}

// HandleRequests implements batchrpc.Handler.
func (s *batchStream) HandleRequests(flushQueue *rpc.FlushQueue, firstID uint64, requests []batchrpc.Request) {
	const prefetchedCount = 64
	e := s.executor
	reads := messageReads{stream: s, messageID: uint32(firstID)}
	hasCommand := false
	for index := range requests {
		r := &requests[index]
		hasCommand = hasCommand || !r.Kind.IsRead()
		reads.hasDependentRead = reads.hasDependentRead || r.IsDependentRead()
	}
	current := access.StateStale
	if hasCommand {
		current = e.access.SampleFreshness()
	}
	for index := range requests {
		r := &requests[index]
		e.SampleRequest(r.Caller, r.Kind, r.Body)
		if r.Kind.IsRead() {
			reads.startRead(flushQueue, r, firstID+uint64(index))
			continue
		}
		if index%prefetchedCount == 0 && len(requests) > 1 {
			prefetchWriters(requests[index:min(index+prefetchedCount, len(requests))])
		}
		c := pendingCommand{
			request: request{Request: *r, stream: s, id: firstID + uint64(index)},
			kind:    getCommandKind(r.Kind), arrivalTime: flushQueue.GetPollTime(),
		}
		s.startCommand(flushQueue, &c, current)
	}
	reads.finishMessage(flushQueue)
}

// prefetchWriters loads what tryPropose reads of each caller, one level of pointers at a time.
func prefetchWriters(requests []batchrpc.Request) {
	var burst cacheline.Burst
	for index := range requests {
		cacheline.AddValue(&burst, requests[index].Caller)
	}
	burst.Prefetch()
	for index := range requests {
		cacheline.AddValue(&burst, requests[index].Caller.GetResolution())
		if requests[index].Kind == batchrpc.KindRenew {
			cacheline.AddValue(&burst, unsafe.StringData(requests[index].Caller.Token))
		}
	}
	burst.Prefetch()
	for index := range requests {
		if resolution := requests[index].Caller.GetResolution(); resolution != nil {
			cacheline.AddValue(&burst, resolution.Identity.Certificate)
			cacheline.AddValue(&burst, unsafe.StringData(resolution.Identity.Name))
		}
	}
	burst.Prefetch()
}

// startCommand holds a numbered write behind the stream's held commands, so that all are proposed in order.
func (s *batchStream) startCommand(flushQueue *rpc.FlushQueue, c *pendingCommand, current access.Freshness) {
	e := s.executor
	s.held.mutex.Lock()
	defer s.held.mutex.Unlock()
	mustWait := len(s.held.commands) > 0 && c.isNumbered()
	if mustWait || !e.tryPropose(flushQueue, c, e.checkCommandRequest(c), current) {
		s.held.holdCommandLocked(flushQueue, c)
	}
}

// checkBatchedCommand returns the refusals that only a batch can cause.
func (e *Executor) checkBatchedCommand(r *batchrpc.Request) error {
	switch {
	case r.Kind == batchrpc.KindNoOp:
		return rpctypes.ErrGRPCRequestTooManyRequests
	case r.IsUnnumberedWrite():
		return batchrpc.ErrSessionTableFull
	}
	return e.CheckRequestSize(r.Body)
}

// respondToCommand answers c with apply's outcome, or with the replica's failure to obtain one.
func (s *batchStream) respondToCommand(flushQueue *rpc.FlushQueue, c *pendingCommand, result *fsm.Result) {
	switch err := result.Err; err {
	case nil:
		s.executor.observeBatched(flushQueue, c.Kind, 1, max(flushQueue.GetPollTime()-c.arrivalTime, 0), nil)
		s.sendResponse(flushQueue, &c.request, s.buildResponse(c, result))
	case replica.ErrCanceled: //nolint:errorlint // These errors are never wrapped.
		s.respondWithForm(flushQueue, &c.request, batchrpc.FormRetry)
	case fsm.ErrUnknownSession:
		s.reportEndedSession(flushQueue, &c.request)
	case fsm.ErrSequenceGap, replica.ErrOverloaded, replica.ErrTimeout, replica.ErrOutcomeUnknown, replica.ErrStopped:
		s.failRequest(flushQueue, &c.request, node.ConvertError(err))
	default:
		s.observeFailure(flushQueue, &c.request, err)
		s.sendResponse(flushQueue, &c.request, batchrpc.NewErrorResponse(restoreStatusDetails(err)))
	}
}

func (s *batchStream) buildResponse(c *pendingCommand, result *fsm.Result) batchrpc.Response {
	header := s.executor.node.GetHeader(result.Revision)
	if result.Deferred != nil || len(result.Response) > inlineBudget.ResponseBytes {
		return s.executor.parkResponse(c.Caller.ClientID, header, result)
	}
	body := result.Response
	if c.Kind == batchrpc.KindRenew {
		// The header is the first field. In other responses a second header is rare, and merges with the first.
		scanner := wire.Scanner{Remaining: body[1:]}
		scanner.ReadBytes()
		body = scanner.Remaining
	}
	return batchrpc.Response{Form: batchrpc.FormMessage, Header: header, Body: body}
}

// sendResponse and answerKeyReads are the only ways to answer r, so that no speculative response lacks its condition.
func (s *batchStream) sendResponse(flushQueue *rpc.FlushQueue, r *request, response batchrpc.Response) {
	s.stream.RespondWithQuorum(flushQueue, r.id, response, r.quorum)
}

// respondWithForm sends a response that has no body.
func (s *batchStream) respondWithForm(flushQueue *rpc.FlushQueue, r *request, form batchrpc.Form) {
	s.sendResponse(flushQueue, r, batchrpc.Response{Form: form})
}

// reportEndedSession also says whether the proxy can send the write in another session, although it has sent it twice.
func (s *batchStream) reportEndedSession(flushQueue *rpc.FlushQueue, r *request) {
	isNeverExecuted := s.executor.node.Machine.GetSessions().HasEndedBefore(r.Number)
	s.sendResponse(flushQueue, r, batchrpc.NewUnknownSessionResponse(isNeverExecuted))
}

func (s *batchStream) observeFailure(flushQueue *rpc.FlushQueue, r *request, err error) {
	s.executor.observeBatched(flushQueue, r.Kind, 1, 0, err)
	method := cmp.Or(r.Kind.GetMethod(), batchrpc.ExchangeMethod)
	s.executor.audit.LogRefusal(r.Caller, s.stream.Transport.GetRemoteHost(), method, err)
}

// failRequest answers with err, or with FormRetry if another attempt or another replica may succeed.
func (s *batchStream) failRequest(flushQueue *rpc.FlushQueue, r *request, err error) {
	if r.isNumbered() {
		s.respondWithForm(flushQueue, r, batchrpc.FormRetry)
		return
	}
	s.observeFailure(flushQueue, r, err)
	switch {
	case err == rpctypes.ErrGRPCRequestTooManyRequests: //nolint:errorlint // errors.Is would compare messages.
		s.sendResponse(flushQueue, r, batchrpc.NewOverloadedResponse())
	case errors.Is(err, node.ErrUnverified) || batchrpc.IsReplicaFailure(err):
		s.respondWithForm(flushQueue, r, batchrpc.FormRetry)
	default:
		s.sendResponse(flushQueue, r, batchrpc.NewErrorResponse(err))
	}
}
