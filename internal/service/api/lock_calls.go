package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"quorate/internal/service/node"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/state/lockcall"
	"quorate/internal/wire/lockcallpb"
)

// LeaveLockCalls implements lockcallpb.LockCallsServer.Leave. It needs no credentials, which a failed call may have
// lost. A request with an unknown secret never reaches the log, and succeeds: no Join of that process can still
// write a key.
func (b *Backend) LeaveLockCalls(
	ctx context.Context, request *lockcallpb.LeaveRequest,
) (*lockcallpb.LeaveResponse, error) {
	secret, isValid := lockcall.ParseSecret(request.ProcessSecret)
	if !isValid {
		return nil, fsm.ErrInvalidProcessSecret
	}
	return &lockcallpb.LeaveResponse{}, b.proposeLeave(ctx, secret.DeriveProcessID(), request.CallNumbers, request.StopsProcess)
}

func (b *Backend) proposeLeave(ctx context.Context, processID lockcall.ProcessID, callNumbers []uint64, stopsProcess bool) error {
	if !b.Node.Machine.HasLockProcess(processID) {
		if err := b.Node.WaitForBarrier(ctx); err != nil || !b.Node.Machine.HasLockProcess(processID) {
			return err
		}
	}
	message, _ := proto.Marshal(&lockcallpb.LeaveRequest{ProcessId: processID[:], CallNumbers: callNumbers, StopsProcess: stopsProcess})
	if err := b.Executor.CheckRequestSize(message); err != nil {
		return err
	}
	_, err := b.Node.Replica.ProposeAndWait(ctx, command.Append(nil, command.KindLeaveLockCalls, auth.Identity{}, message))
	return node.ConvertError(err)
}

// DropFormerLockCalls ends the Lock and Campaign calls of this member's earlier processes. It must follow a read
// barrier. Only one process of a member passes those at a time, and the command names only processes from before
// it, so even a delayed one stops no later process.
func (b *Backend) DropFormerLockCalls(ctx context.Context, ownSecret lockcall.Secret) error {
	if b.hasDroppedLockCalls.Load() {
		return nil
	}
	for _, processID := range b.Node.Machine.ListLockProcesses(uint64(b.Node.Replica.GetStatus().MemberID)) {
		if processID == ownSecret.DeriveProcessID() {
			continue
		}
		if err := b.proposeLeave(ctx, processID, nil, true); err != nil {
			return err
		}
	}
	b.hasDroppedLockCalls.Store(true)
	return nil
}
