package executor

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/wire"
)

// checkWrite validates the request of a command of the given kind, and returns the form to propose.
func (e *Executor) checkWrite(kind command.Kind, message []byte) (write fsm.Write, err error) {
	switch write = (fsm.Write{Kind: kind, Request: message}); kind {
	case command.KindPut:
		var request wire.PutRequest
		if err = request.Decode(message); err == nil {
			write, err = e.node.Machine.PreparePut(&request, message)
		}
	case command.KindDelete:
		var request wire.DeleteRequest
		if err = request.Decode(message); err == nil {
			write, err = e.node.Machine.PrepareDelete(&request, message)
		}
	case command.KindTxn:
		var summary wire.TxnSummary
		if write, summary, err = e.checkTxn(message); err == nil && summary.PutCount+summary.DeleteCount == 0 {
			err = wire.ErrMalformed
		}
	case command.KindLeaseGrant:
		write.Request, err = e.checkGrant(message)
	case command.KindLeaseRevoke:
		write, err = e.node.Machine.PrepareRevoke(message)
	case command.KindCompact:
		write, err = fsm.PrepareCompaction(message)
	case command.KindOpenClientSession:
		write, err = e.node.Machine.PrepareClientSession(message, rand.Uint32())
	case command.KindLeaseRenew:
		_, err = wire.DecodeInt(message, wire.LeaseIDField)
	default:
		// fsm.ErrUpgradeNotFinalized is final only after a barrier.
		write, err = e.node.Machine.PrepareCoordination(kind, message)
	}
	return write, cmp.Or(err, e.CheckRequestSize(message))
}

// checkTxn validates a transaction. If it has a put or delete, write has the same meaning at every cluster version.
func (e *Executor) checkTxn(message []byte) (write fsm.Write, summary wire.TxnSummary, err error) {
	request := txnPool.Get().(*wire.TxnRequest)
	defer txnPool.Put(request)
	if err := request.DecodeWithLimit(message, e.node.Options.RequestLimits.GetTxnOperationCount()); err != nil {
		return write, summary, err
	}
	summary = request.SummarizeOperations()
	hasWrites := summary.PutCount+summary.DeleteCount > 0
	if err := request.CheckCompares(hasWrites); err != nil || !hasWrites {
		return write, summary, err
	}
	if summary.PutCount > 0 && summary.PutCount+summary.DeleteCount > 1 {
		err = request.CheckDuplicateKeys()
	}
	err = cmp.Or(err, e.CheckRequestSize(message))
	if err == nil && request.ExceedsDefaultLimit() {
		err = e.checkRaisedLimit()
	}
	if err == nil {
		write, err = e.node.Machine.PrepareTxn(request, message)
	}
	return write, summary, err
}

// CheckRequestSize refuses a message that is too large for the log.
func (e *Executor) CheckRequestSize(message []byte) error {
	switch {
	case len(message) <= wire.MaxRequestBytes:
		return nil
	case len(message) > e.node.Options.RequestLimits.GetRequestBytes():
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return e.checkRaisedLimit()
}

// checkRaisedLimit keeps a write above the default limits out of a log that release 0.4 may still read.
func (e *Executor) checkRaisedLimit() error {
	if e.node.Machine.GetVersion() < fsm.VersionCoordination {
		return fsm.ErrUpgradeNotFinalized
	}
	return nil
}

// checkGrant decides the ID and the minimum TTL before proposing, because
// neither randomness nor a replica's own configuration may influence apply.
func (e *Executor) checkGrant(message []byte) ([]byte, error) {
	id, ttlSeconds, err := wire.DecodeGrant(message)
	if err != nil {
		return nil, err
	}
	if id == 0 {
		id = 1 + rand.Int64N(math.MaxInt64)
	}
	minTTLSeconds := int64(math.Ceil(1.5 * e.node.Options.ElectionTimeout.Seconds()))
	request := wire.AppendInt(make([]byte, 0, 32), wire.GrantTTLField, max(ttlSeconds, minTTLSeconds))
	return wire.AppendInt(request, wire.GrantIDField, id), nil
}

// isVersionRefusal reports whether err comes from the local cluster version, which may be out of date.
func isVersionRefusal(err error) bool {
	return err == fsm.ErrUpgradeNotFinalized //nolint:errorlint // It is never wrapped, and errors.Is uses reflection.
}

// errLoggedNotFinalized is the outcome of a numbered Command below fsm.VersionCoordination,
// whose log has no status details.
var errLoggedNotFinalized = wire.RemoveStatusDetails(fsm.ErrUpgradeNotFinalized)

// restoreStatusDetails adds the details that a logged refusal lacks.
func restoreStatusDetails(err error) error {
	if status.Code(err) == codes.FailedPrecondition && errors.Is(err, errLoggedNotFinalized) {
		return fsm.ErrUpgradeNotFinalized
	}
	return err
}
