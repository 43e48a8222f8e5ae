package executor

import (
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/service/largeread"
	"quorate/internal/service/node"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/state/session"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

var (
	errInvalidWriteNumber = status.Error(codes.InvalidArgument,
		"quorate: the metadata "+wire.WriteNumberMetadataKey+" is invalid, expected a client's session ID, secret and sequence")
	errVersionBehind = status.Error(codes.Unavailable,
		outcome.NotProposedText+": a numbered write needs cluster version 5, which this replica has not applied")
)

func newUnaryRequest(call rpc.Call, message []byte) request {
	return request{Request: batchrpc.Request{Body: message}, call: call}
}

// BuildReadHandler returns the handler of a method that only reads.
func (e *Executor) BuildReadHandler(kind ReadKind) rpc.UnaryHandler {
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
		r := read{request: newUnaryRequest(call, message), kind: kind}
		e.startUnaryRead(flushQueue, &r, e.checkRead(&r))
	}
}

// BuildWriteHandler returns the handler of a method whose request becomes a command of the given kind.
func (e *Executor) BuildWriteHandler(kind command.Kind) rpc.UnaryHandler {
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
		c := pendingCommand{request: newUnaryRequest(call, message), kind: kind}
		e.startUnaryCommand(flushQueue, &c, e.checkCommandRequest(&c))
	}
}

// HandleTxn serves a transaction as a command if it has a put or a delete, and otherwise as a read.
func (e *Executor) HandleTxn(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
	write, summary, err := e.checkTxn(message)
	if summary.PutCount+summary.DeleteCount == 0 {
		r := read{request: newUnaryRequest(call, message), kind: ReadTxn, isSerializable: summary.IsSerializable}
		e.startUnaryRead(flushQueue, &r, err)
	} else {
		c := pendingCommand{request: newUnaryRequest(call, message), kind: command.KindTxn}
		e.startUnaryCommand(flushQueue, &c, checkedWrite{write, err})
	}
}

// BuildBarrierHandler returns the handler of a method with an empty request, which respond answers after a barrier.
func (e *Executor) BuildBarrierHandler(respond func(rpc.CallInfo) ([]byte, error)) rpc.UnaryHandler {
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		if err := e.node.AdmitCall(call); err != nil {
			call.Fail(flushQueue, err)
			return
		}
		e.DeferRead(flushQueue, barrierFunc(func(flushQueue *rpc.FlushQueue, err error) {
			var response []byte
			if err == nil {
				response, err = respond(call)
			}
			completeCall(flushQueue, call, response, err)
		}))
	}
}

func (e *Executor) startUnaryRead(flushQueue *rpc.FlushQueue, r *read, checkErr error) {
	if !e.admitRead(flushQueue, r, checkErr) {
		return
	}
	if !e.needsBarrier(r) {
		batch := e.newReadBatch()
		batch.answerReads(flushQueue, []read{*r})
		readBatchPool.Put(batch)
		return
	}
	reservation, isReserved := e.pendingReads.reserveRead(flushQueue, r.call, r.Body)
	if !isReserved {
		r.call.Fail(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	batch := &e.openBarrierGroup(flushQueue).unaryReads
	batch.copyBody(r)
	batch.reads = append(batch.reads, *r)
	batch.reservations = append(batch.reservations, reservation)
}

func (b *readBatch) respondToUnaryRead(
	flushQueue *rpc.FlushQueue, r *read, options *fsm.QueryOptions, response []byte, err error,
) {
	value := b.value
	b.value = fsm.ValueReference{}
	responseBytes, largeReads := len(response)+len(value.Value), b.executor.largeReads
	isMemoryScarce := responseBytes > largeread.MinWaitingResponseBytes && largeReads.IsMemoryScarce()
	switch {
	case err == fsm.ErrOverBudget, //nolint:errorlint // errors.Is compares status messages by reflection.
		responseBytes > largeread.MaxCopiedResponseBytes && isMemoryScarce:
		b.executor.startLargeRead(flushQueue, r.call, *options, r.kind, slices.Clone(r.Body))
	case isMemoryScarce && b.executor.tryPostponeRead(r, *options, responseBytes):
	case err == nil && value.Value != nil:
		r.call.ReplyVectored(flushQueue, [][]byte{response[:value.Offset], value.Value, response[value.Offset:]})
	default:
		completeCall(flushQueue, r.call, response, err)
	}
}

// tryPostponeRead makes r wait if its connection has a backlog of responses. A proxy paces its reads itself, and its
// backlog may be that of one paused worker, which must not hold up the others.
func (e *Executor) tryPostponeRead(r *read, options fsm.QueryOptions, responseBytes int) bool {
	backlog := rpc.FindResponseBacklog(r.call)
	if backlog == nil || r.call.HasMetadata(wire.ProxiedMetadataKey) {
		return false
	}
	evaluate := e.buildEvaluation(&options, r.kind, slices.Clone(r.Body))
	return e.largeReads.NewRead(r.call, r.call.IsAbandoned).TryStartAfterBacklog(r.call, backlog, len(r.Body), responseBytes, evaluate)
}

// buildEvaluation returns a read that can run beside the pollers. It keeps options and body.
func (e *Executor) buildEvaluation(options *fsm.QueryOptions, kind ReadKind, body []byte) fsm.Evaluation {
	options.ValueReference = nil
	options.MinLogTime = e.node.Replica.GetEstimatedLogTime()
	return func(query *fsm.Query, budget fsm.Budget) ([]byte, error) {
		options.Budget = budget
		return evaluateRead(query, options, kind, body)
	}
}

// startLargeRead evaluates a read beside the pollers. It keeps body.
func (e *Executor) startLargeRead(
	flushQueue *rpc.FlushQueue, call rpc.Call, options fsm.QueryOptions, kind ReadKind, body []byte,
) {
	evaluate := e.buildEvaluation(&options, kind, body)
	finish := func(flushQueue *rpc.FlushQueue, err error) {
		if err != nil {
			call.Fail(flushQueue, err)
		}
	}
	largeRead := e.largeReads.NewRead(call, call.IsAbandoned)
	if kind != ReadRange {
		largeRead.StartEvaluation(flushQueue, call, len(body), evaluate, finish)
		return
	}
	largeRead.StartRange(flushQueue, &largeread.RangeCall{Call: call, Request: body, Options: &options,
		Evaluate: evaluate, Finish: finish})
}

func (e *Executor) startUnaryCommand(flushQueue *rpc.FlushQueue, c *pendingCommand, write checkedWrite) {
	if text := c.call.GetMetadata(wire.WriteNumberMetadataKey); text != "" {
		c.Number = wire.ParseWriteNumber(text)
		c.storedSecret = session.HashClientSecret(session.GetSalt(c.Number.SessionID), c.Number.Secret)
		if !session.IsClientID(c.Number.SessionID) {
			c.call.Fail(flushQueue, errInvalidWriteNumber)
			return
		}
		if e.node.Machine.GetVersion() < fsm.VersionCoordination {
			// The client has opened its session at that version, so this replica is behind.
			c.call.Fail(flushQueue, errVersionBehind)
			return
		}
	}
	if write.err != nil || !e.queueLargeWrite(flushQueue, c) {
		e.proposeUnaryCommand(flushQueue, c, write)
	}
}

func (e *Executor) proposeUnaryCommand(flushQueue *rpc.FlushQueue, c *pendingCommand, write checkedWrite) {
	if !e.tryPropose(flushQueue, c, write, e.access.SampleFreshness()) {
		held := &heldCommands{executor: e}
		held.mutex.Lock()
		defer held.mutex.Unlock()
		held.holdCommandLocked(flushQueue, c)
	}
}

// sendResult answers call with the outcome of a command. It builds a deferred response like a large read, while
// apply goes on.
func (e *Executor) sendResult(flushQueue *rpc.FlushQueue, call rpc.Call, result *fsm.Result) {
	deferred := result.Deferred
	if deferred == nil {
		completeCall(flushQueue, call, result.Response, node.ConvertError(result.Err))
		return
	}
	evaluate := func(query *fsm.Query, budget fsm.Budget) ([]byte, error) {
		return query.ReadDeferredResponse(deferred, budget)
	}
	finish := func(flushQueue *rpc.FlushQueue, err error) {
		if err != nil {
			call.Fail(flushQueue, err)
		}
		deferred.Close()
	}
	largeRead := e.largeReads.NewRead(call, call.IsAbandoned)
	largeRead.FollowsWrite = true
	largeRead.StartEvaluation(flushQueue, call, deferred.GetMemoryBytes(), evaluate, finish)
}

func completeCall(flushQueue *rpc.FlushQueue, call rpc.Call, response []byte, err error) {
	if err != nil {
		call.Fail(flushQueue, err)
	} else {
		call.Reply(flushQueue, response)
	}
}
