package api

import (
	"bytes"
	"errors"
	"sync"
	"time"
	"unsafe"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/cacheline"
	"quorate/internal/replica"
	"quorate/internal/state/auth"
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

// heldCommands wait for a barrier, because the local state was stale, did not accept a caller, or did not know a session.
// Writes that arrive meanwhile wait too, so that they are proposed in order.
type heldCommands struct {
	mutex    sync.Mutex
	commands []heldCommand
	// coveredCount of them arrived before the one pending barrier.
	coveredCount int
}

// batchedCommand is a request of a batchStream that goes through the log.
type batchedCommand struct {
	batchedRequest
	owner     *batchStream
	startTime time.Duration
	// writer is the caller of a refusal.
	writer auth.Identity
	audit  commandAudit
}

type heldCommand struct {
	batchedCommand
	reservation readReservation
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

func (s *batchStream) startCommand(flushQueue *rpc.FlushQueue, request *batchedRequest, startTime time.Duration, current freshness) {
	c := batchedCommand{batchedRequest: *request, owner: s, startTime: startTime}
	s.held.mutex.Lock()
	defer s.held.mutex.Unlock()
	if (len(s.held.commands) == 0 || !c.isNumbered()) && c.tryPropose(flushQueue, current) {
		return
	}
	reservation, isReserved := s.backend.pendingReads.reserveRead(flushQueue, c.Caller, c.Body)
	if !isReserved {
		c.failCopy(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	c.Body = bytes.Clone(c.Body)
	if s.held.commands = append(s.held.commands, heldCommand{c, reservation}); len(s.held.commands) == 1 {
		s.requestBarrierLocked(flushQueue)
	}
}

func (s *batchStream) requestBarrierLocked(flushQueue *rpc.FlushQueue) {
	s.held.coveredCount = len(s.held.commands)
	s.backend.deferRead(flushQueue, s)
}

func (s *batchStream) runAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	held := &s.held
	held.mutex.Lock()
	defer held.mutex.Unlock()
	current := stateConfirmed
	for index, c := range held.commands {
		if index == held.coveredCount {
			current = s.backend.sampleFreshness()
		}
		if err != nil {
			c.failCopy(flushQueue, err)
		} else if !c.tryPropose(flushQueue, current) {
			held.commands = held.commands[index:]
			s.requestBarrierLocked(flushQueue)
			return
		}
		s.backend.pendingReads.releaseReservation(c.reservation)
	}
	held.commands = nil
}

func (c *batchedCommand) isNumbered() bool { return c.Number.SessionID != 0 }

// tryPropose returns false if the command needs a barrier first. It proposes the refusal of a numbered
// write under that number, because an earlier copy may have been executed: only apply knows the outcome.
func (c *batchedCommand) tryPropose(flushQueue *rpc.FlushQueue, current freshness) bool {
	b := c.owner.backend
	if !b.replica.IsVerified() {
		c.failCopy(flushQueue, ErrUnverified)
		return true
	}
	identity, write, err := c.checkRequest(current)
	if err == nil {
		c.audit = b.beginCommandAudit(c.Caller, c.owner.stream.Transport, write)
	}
	// A proposed refusal would be the write's final outcome. The proxy sends the same number again on its next connection.
	if err != nil && errors.Is(b.checkConnection(b.machine.GetAuthState(), c.Caller), batchrpc.ErrRevokedProxy) {
		c.failCopy(flushQueue, batchrpc.ErrRevokedProxy)
		return true
	}
	if resolution := c.Caller.GetResolution(); resolution != nil && identity.CredentialVersion != 0 {
		// Only a change after StateVersion can revoke the token, so apply decides alike for both versions.
		// That one is the same for all callers, and takes no space in a packed command.
		identity.CredentialVersion = max(identity.CredentialVersion, resolution.StateVersion)
	}
	c.writer = identity
	// Without a session or a valid caller, nothing reaches the log.
	isUnknown := err != nil && c.isNumbered() && !b.machine.GetSessions().HasSession(c.Number)
	switch client, waiter := replica.ClientKey(c.Caller.ClientID), (&groupedWaiter{batched: *c}); {
	case err == errAuthStateBehind || (isUnknown && current != stateConfirmed): //nolint:errorlint // It is never wrapped.
		return false
	case isUnknown:
		c.finishCommand(flushQueue, batchrpc.Response{Form: batchrpc.FormUnknownSession})
	case c.isNumbered() && err != nil:
		b.deferCommand(flushQueue, client, replica.PriorityNormal, waiter, 0, c.buildRefusal(err))
	case c.isNumbered():
		prefix := write.AppendPrefix(command.AppendWriteNumber(make([]byte, 0, 128), c.Number), identity)
		b.deferCommand(flushQueue, client, replica.PriorityNormal, waiter, write.Cost, prefix, write.Request)
	case err != nil:
		c.failCopy(flushQueue, err)
	default:
		if c.Kind == batchrpc.KindRenew {
			b.renewalCount.Add(1)
		}
		b.deferRequest(flushQueue, client, waiter, identity, write)
	}
	return true
}

func (c *batchedCommand) checkRequest(current freshness) (identity auth.Identity, write fsm.Write, err error) {
	b := c.owner.backend
	switch write = (fsm.Write{Kind: getCommandKind(c.Kind), Request: c.Body}); {
	case c.Kind == batchrpc.KindNoOp:
		err = rpctypes.ErrGRPCRequestTooManyRequests
	case c.IsUnnumberedWrite():
		err = batchrpc.ErrSessionTableFull
	case len(c.Body) > MaxRequestBytes:
		err = rpctypes.ErrGRPCRequestTooLarge
	case c.Kind != batchrpc.KindRegister:
		write, err = b.checkWrite(write.Kind, c.Body)
	}
	if isVersionRefusal(err) && current != stateConfirmed {
		return identity, write, errAuthStateBehind
	}
	if err == nil && c.Kind.IsWrite() {
		err = b.admitCall(c.Caller)
	}
	if err != nil && c.isNumbered() {
		// An earlier copy may have been executed, and only its user gets the stored response.
		switch writer, writerErr := b.identifyWriter(c.Caller, current); writerErr {
		case nil:
			identity = writer
		case errAuthStateBehind: //nolint:errorlint // It is never wrapped.
			err = writerErr
		}
	}
	if err != nil {
		return identity, write, err
	}
	if c.Kind == batchrpc.KindRenew && !current.needsBarrier(c.Caller) {
		if identity, isValid := b.verifyRenewalToken(c.Caller); isValid {
			return identity, write, nil
		}
	}
	if identity, err = b.identifyWriter(c.Caller, current); err != nil {
		return auth.Identity{}, write, err
	}
	return identity, write, nil
}

func (c *batchedCommand) buildRefusal(err error) []byte {
	if c.owner.backend.machine.GetVersion() < fsm.VersionCoordination {
		err = wire.RemoveStatusDetails(err)
	}
	return wire.AppendStatus(command.Append(command.AppendWriteNumber(nil, c.Number), command.KindRefusal, c.writer,
		nil), err)
}

func (c *batchedCommand) isCanceled() bool {
	return c.IsHarmfulWhenLate() && c.owner.stream.HasSenderMoved()
}

// failCopy answers with an error that is not apply's outcome, and so says nothing about a numbered write.
func (c *batchedCommand) failCopy(flushQueue *rpc.FlushQueue, err error) {
	if c.isNumbered() {
		c.finishCommand(flushQueue, batchrpc.Response{Form: batchrpc.FormRetry})
	} else {
		c.owner.failRequest(flushQueue, &c.batchedRequest, err)
	}
}

func (c *batchedCommand) completeCommand(flushQueue *rpc.FlushQueue, result *fsm.Result) {
	b := c.owner.backend
	c.audit.logResult(result)
	switch err := result.Err; err {
	case nil:
		b.observeBatched(flushQueue, c.Kind, max(flushQueue.GetPollTime()-c.startTime, 0), nil)
		if result.LargeDelete != nil {
			b.logLargeDelete(c.Caller, c.owner.stream.Transport.GetRemoteHost(), result)
		}
		c.finishCommand(flushQueue, c.buildResponse(result))
	case replica.ErrCanceled: //nolint:errorlint // These errors are never wrapped.
		c.finishCommand(flushQueue, batchrpc.Response{Form: batchrpc.FormRetry})
	case fsm.ErrUnknownSession:
		c.finishCommand(flushQueue, batchrpc.Response{Form: batchrpc.FormUnknownSession})
	case fsm.ErrSequenceGap, replica.ErrOverloaded, replica.ErrTimeout, replica.ErrOutcomeUnknown, replica.ErrStopped:
		c.failCopy(flushQueue, convertError(err))
	default:
		c.owner.observeFailure(flushQueue, &c.batchedRequest, err)
		c.finishCommand(flushQueue, batchrpc.NewErrorResponse(restoreStatusDetails(err)))
	}
}

func (c *batchedCommand) buildResponse(result *fsm.Result) batchrpc.Response {
	header := c.owner.backend.getHeader(result.Revision)
	if result.Deferred != nil || len(result.Response) > inlineBudget.ResponseBytes {
		return c.owner.parkResponse(c.Caller.ClientID, header, result)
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

func (c *batchedCommand) finishCommand(flushQueue *rpc.FlushQueue, response batchrpc.Response) {
	c.owner.stream.Respond(flushQueue, c.id, response)
}
