package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// registerCoordination adds the Coordination service, except for Wait, to router.
func registerCoordination(router *rpc.Router, backend *Backend) {
	for kind, encodedCommand := range batchrpc.ListCommands() {
		router.HandleUnary(encodedCommand.Method, backend.buildWriteHandler(command.Kind(kind)))
		if encodedCommand.AddsData {
			router.RefuseUnderOverload(encodedCommand.Method, backend.buildRefusalObserver(encodedCommand.Method))
		}
	}
	router.HandleUnary(coordinationpb.Coordination_Renew_FullMethodName,
		backend.buildWriteHandler(command.KindLeaseRenew))
	router.HandleUnary(coordinationpb.Coordination_ListContenders_FullMethodName, backend.handleListContenders)
}

// checkCommand validates the request of a batchrpc.Command. fsm.ErrUpgradeNotFinalized is final only after a barrier.
func (b *Backend) checkCommand(kind command.Kind, request []byte) (fsm.Write, error) {
	write, err := b.machine.PrepareCoordination(kind, request)
	if err == nil && batchrpc.Kind(kind).GetCommand().AddsData {
		err = b.checkQuota(request)
	}
	return write, err
}

// isVersionRefusal reports whether err comes from the local cluster version, which may be out of date.
func isVersionRefusal(err error) bool {
	return err == fsm.ErrUpgradeNotFinalized //nolint:errorlint // It is never wrapped, and errors.Is uses reflection.
}

// repeatCheckAfterBarrier answers a command that the local cluster version has refused.
func (b *Backend) repeatCheckAfterBarrier(
	flushQueue *rpc.FlushQueue, call rpc.Call, kind command.Kind, request []byte,
) {
	if err := b.admitCall(call); err != nil {
		call.Fail(flushQueue, err)
		return
	}
	reservation, isReserved := b.pendingReads.reserveRead(flushQueue, call, request)
	if !isReserved {
		call.Fail(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	request = slices.Clone(request)
	b.deferRead(flushQueue, barrierFunc(func(flushQueue *rpc.FlushQueue, barrierErr error) {
		b.pendingReads.releaseReservation(reservation)
		write, err := b.checkWrite(kind, request)
		if err = cmp.Or(barrierErr, err); err != nil {
			call.Fail(flushQueue, err)
		} else {
			b.startWrite(flushQueue, call, write)
		}
	}))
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

func (b *Backend) handleListContenders(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
	b.startRead(flushQueue, call, message, 0, readContenders, false)
}

func evaluateListing(query *fsm.Query, options *fsm.QueryOptions, message []byte) ([]byte, error) {
	var request coordinationpb.ListContendersRequest
	if proto.Unmarshal(message, &request) != nil {
		return nil, wire.ErrMalformed
	}
	return query.ReadContenders(options, &request)
}

const breakAction = "lock.break"

// commandAudit logs the outcome of a command. It is nil for the commands that are not audited.
type commandAudit func(result *fsm.Result)

func (a commandAudit) logResult(result *fsm.Result) {
	if a != nil {
		a(result)
	}
}

// beginCommandAudit precedes the proposal of write.
func (b *Backend) beginCommandAudit(info rpc.CallInfo, connection rpc.CallInfo, write fsm.Write) commandAudit {
	if write.Kind != command.KindBreak {
		return nil
	}
	var request coordinationpb.BreakRequest
	_ = proto.Unmarshal(write.Request, &request) // checkCommand has validated it.
	logOutcome := b.beginCallAudit(info, connection.GetRemoteHost(), breakAction, describeBreak(&request)...)
	return func(result *fsm.Result) {
		var response coordinationpb.BreakResponse
		err := cmp.Or(convertError(result.Err), proto.Unmarshal(result.Response, &response))
		logOutcome(err, describeBreakResult(response.Holder != nil, result.Revision)...)
	}
}

// logAppliedBreak is logAppliedDelete for a Break.
func (b *Backend) logAppliedBreak(userName string, revision int64, request *coordinationpb.BreakRequest) {
	details := append(describeBreak(request), describeBreakResult(true, revision)...)
	b.newApplyLogger(breakAction, userName).LogAttrs(context.Background(), slog.LevelInfo, "audit", details...)
}

func describeBreak(request *coordinationpb.BreakRequest) []slog.Attr {
	return []slog.Attr{
		slog.String("lock", truncateText(request.Name)), slog.Int64("token", request.Token),
		slog.Bool("immediately", request.Immediately), slog.Bool("force", request.Force),
	}
}

func describeBreakResult(wasHeld bool, revision int64) []slog.Attr {
	return []slog.Attr{slog.Bool("wasHeld", wasHeld), slog.Int64("revision", revision)}
}
