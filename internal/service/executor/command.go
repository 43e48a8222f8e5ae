package executor

import (
	"cmp"
	"errors"
	"time"

	"quorate/internal/service/access"
	"quorate/internal/service/audit"
	"quorate/internal/service/node"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// pendingCommand is a request that goes through the log.
type pendingCommand struct {
	request
	kind command.Kind
	// arrivalTime is set only in a batch.
	arrivalTime time.Duration
	// writer is the caller of a refusal.
	writer auth.Identity
	audit  audit.Command
	// storedSecret replaces Number.Secret in the log, once tryPropose has verified that. Apply verifies a client's.
	storedSecret uint64
	// exemptBytes is the charge of a command that has passed a full quota, until its outcome.
	exemptBytes int64
}

// getLoggedNumber returns the number under which the log holds c.
func (c *pendingCommand) getLoggedNumber() wire.WriteNumber {
	number := c.Number
	number.Secret = c.storedSecret
	return number
}

// checkedWrite is the result of a command's validation.
type checkedWrite struct {
	fsm.Write
	err error
}

func (e *Executor) checkCommandRequest(c *pendingCommand) (write checkedWrite) {
	write.Write = fsm.Write{Kind: c.kind, Request: c.Body}
	if c.stream != nil {
		write.err = e.checkBatchedCommand(&c.Request)
	}
	switch {
	case write.err != nil:
	case c.kind == command.KindRegisterSession:
		write.Write, write.err = e.node.Machine.PrepareRegistration(c.Body)
	default:
		write.Write, write.err = e.checkWrite(c.kind, c.Body)
	}
	return write
}

// tryPropose proposes or refuses c, unless it needs a barrier first. Without a session or a valid caller, nothing
// reaches the log. For a command of a stream, the caller holds the mutex of its heldCommands.
func (e *Executor) tryPropose(
	flushQueue *rpc.FlushQueue, c *pendingCommand, write checkedWrite, current access.Freshness,
) (isHandled bool) {
	if c.stream != nil && !e.node.Replica.IsVerified() {
		c.failRequest(flushQueue, node.ErrUnverified)
		return true
	}
	var err error
	c.writer, err = e.admitCommand(c, &write, current)
	hasValidSecret := false
	if c.isNumbered() {
		if c.storedSecret, hasValidSecret = c.stream.secrets.verifySecret(e.node.Machine, c.Number); !hasValidSecret {
			err = cmp.Or(err, fsm.ErrUnknownSession)
		}
	}
	if err != nil {
		e.exemptions.releaseCharge(c)
		return e.tryRefuse(flushQueue, c, err, hasValidSecret, current)
	}
	c.audit = e.audit.BeginCommand(c.getCaller(), c.getConnection(), write.Write)
	prefix := make([]byte, 0, 128)
	if c.isNumbered() || c.call != nil && c.Number.SessionID != 0 {
		prefix = command.AppendWriteNumber(prefix, c.getLoggedNumber())
	}
	e.deferCommand(flushQueue, c.getCaller(), &groupedWaiter{command: *c}, write.Write, write.AppendPrefix(prefix, c.writer))
	return true
}

// tryRefuse proposes the refusal of a numbered write under that number, because an earlier copy may have been
// executed: only apply knows the outcome.
func (e *Executor) tryRefuse(
	flushQueue *rpc.FlushQueue, c *pendingCommand, err error, hasValidSecret bool, current access.Freshness,
) (isHandled bool) {
	isRevoked := c.stream != nil &&
		errors.Is(e.access.CheckConnection(e.node.Machine.GetAuthState(), c.Caller), batchrpc.ErrRevokedProxy)
	switch {
	case isRevoked:
		// A proposed refusal would be final. The proxy sends the same number again on its next connection.
		c.failRequest(flushQueue, batchrpc.ErrRevokedProxy)
	case err == access.ErrStateBehind: //nolint:errorlint // It is never wrapped.
		return false
	case !c.isNumbered():
		c.failRequest(flushQueue, err)
	case hasValidSecret && e.node.Machine.GetSessions().HasSession(c.getLoggedNumber()):
		e.deferCommand(flushQueue, c.Caller, &groupedWaiter{command: *c}, fsm.Write{}, e.buildRefusal(c, err))
	case current == access.StateConfirmed:
		c.stream.reportEndedSession(flushQueue, &c.request)
	default:
		return false
	}
	return true
}

// admitCommand returns the identity under which c or its refusal is proposed, and the reason to refuse it, which
// may be write.err. access.ErrStateBehind means that only a barrier can decide. A full quota may change write.Request.
func (e *Executor) admitCommand(
	c *pendingCommand, write *checkedWrite, current access.Freshness,
) (auth.Identity, error) {
	err := write.err
	if isVersionRefusal(err) && current != access.StateConfirmed {
		if c.stream == nil {
			return auth.Identity{}, cmp.Or(e.node.AdmitCall(c.call), access.ErrStateBehind)
		}
		return auth.Identity{}, access.ErrStateBehind
	}
	if err == nil && (c.stream == nil || c.Kind.IsWrite()) {
		err = e.node.AdmitCall(c.getCaller())
	}
	if err != nil && !c.isNumbered() {
		return auth.Identity{}, err
	}
	// A refused write needs its identity too: only the user of an earlier copy gets the stored response.
	identity, identityErr := e.identifyWriter(c, current)
	if identityErr == access.ErrStateBehind { //nolint:errorlint // It is never wrapped.
		err = identityErr
	}
	if err == nil && identityErr == nil {
		err = e.checkQuota(c, &write.Write, identity)
		if err != nil && c.kind == command.KindComplete && current != access.StateConfirmed {
			// The local state may lack the job that the completion frees.
			err = access.ErrStateBehind
		}
	}
	return identity, cmp.Or(err, identityErr)
}

func (e *Executor) identifyWriter(c *pendingCommand, current access.Freshness) (identity auth.Identity, err error) {
	if c.stream == nil {
		return e.access.IdentifyWriter(c.call, current)
	}
	hasRenewalToken := false
	if c.Kind == batchrpc.KindRenew && !current.NeedsBarrier(c.Caller) {
		identity, hasRenewalToken = e.access.VerifyRenewalToken(c.Caller)
	}
	if !hasRenewalToken {
		if identity, err = e.access.IdentifyWriter(c.Caller, current); err != nil {
			return auth.Identity{}, err
		}
	}
	if resolution := c.Caller.GetResolution(); resolution != nil && identity.CredentialVersion != 0 {
		// Only a change after StateVersion can revoke the token, so apply decides alike for both versions.
		// That one is the same for all callers, and takes no space in a packed command.
		identity.CredentialVersion = max(identity.CredentialVersion, resolution.StateVersion)
	}
	return identity, nil
}

func (e *Executor) buildRefusal(c *pendingCommand, err error) []byte {
	if e.node.Machine.GetVersion() < fsm.VersionCoordination {
		err = wire.RemoveStatusDetails(err)
	}
	prefix := command.Append(command.AppendWriteNumber(nil, c.getLoggedNumber()), command.KindRefusal, c.writer, nil)
	return wire.AppendStatus(prefix, err)
}

// isCanceled reports whether c should no longer be proposed. Any goroutine may call it until completeCommand runs.
// It includes the write of a failed Lock or Campaign call, which still awaits the result: replica.ErrCanceled means
// that it has no effect.
func (c *pendingCommand) isCanceled() bool {
	if c.stream != nil {
		return c.IsHarmfulWhenLate() && c.stream.stream.HasSenderMoved()
	}
	return c.call.IsAbandoned() || rpc.IsOriginAbandoned(c.call)
}

// completeCommand answers c. It does not keep result, and closes result.Deferred.
func (e *Executor) completeCommand(flushQueue *rpc.FlushQueue, c *pendingCommand, result *fsm.Result) {
	e.exemptions.releaseCharge(c)
	c.audit.LogResult(result)
	if result.LargeDelete != nil {
		e.audit.LogLargeDelete(c.getCaller(), c.getConnection().GetRemoteHost(), result)
	}
	if c.stream != nil {
		c.stream.respondToCommand(flushQueue, c, result)
	} else {
		e.sendResult(flushQueue, c.call, result)
	}
}
