package batchrpc

import (
	"errors"
	"iter"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	pb "quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/wire/bindingpb"
	"quorate/internal/wire/lockcallpb"
)

// Command describes a unary method whose request fsm.Machine.PrepareCoordination validates, and whose
// response apply builds.
// Replicas and proxies serve every element of commands. They need VersionCoordination and fsm.VersionCoordination.
type Command struct {
	Method string
	// AddsData subjects the command to the database quota, and lets an overloaded process refuse it first.
	// Any other command frees a lock or resolves an unknown outcome.
	AddsData bool
}

// commands is indexed by command.Kind, which is also a command's Kind.
// So that must be above KindNoOp and below KindLimit.
var commands = [KindLimit]*Command{
	command.KindAcquire:    {Method: pb.Coordination_Acquire_FullMethodName, AddsData: true},
	command.KindAcquireAll: {Method: pb.Coordination_AcquireAll_FullMethodName, AddsData: true},
	command.KindAcquireAny: {Method: pb.Coordination_AcquireAny_FullMethodName, AddsData: true},
	command.KindRelease:    {Method: pb.Coordination_Release_FullMethodName},
	command.KindProclaim:   {Method: pb.Coordination_Proclaim_FullMethodName, AddsData: true},
	command.KindTransfer:   {Method: pb.Coordination_Transfer_FullMethodName},
	command.KindBreak:      {Method: pb.Coordination_Break_FullMethodName},
	command.KindRaiseEpoch: {Method: pb.Coordination_RaiseEpoch_FullMethodName},

	command.KindSubmit:   {Method: pb.Coordination_Submit_FullMethodName, AddsData: true},
	command.KindClaim:    {Method: pb.Coordination_Claim_FullMethodName, AddsData: true},
	command.KindComplete: {Method: pb.Coordination_Complete_FullMethodName},
	command.KindArrive:   {Method: pb.Coordination_Arrive_FullMethodName, AddsData: true},
	command.KindAdd:      {Method: pb.Coordination_Add_FullMethodName, AddsData: true},

	command.KindJoinLockCall:  {Method: lockcallpb.LockCalls_Join_FullMethodName, AddsData: true},
	command.KindUpdateBinding: {Method: bindingpb.Bindings_Update_FullMethodName},
}

// ErrOldUpstream refuses a call of the Coordination service that would have to pass a process of release 0.4.
var ErrOldUpstream = (&pb.Failure{Reason: pb.Failure_REASON_UPGRADE_NOT_FINALIZED}).NewError(
	"quorate proxy: the upstream runs release 0.4: upgrade the replicas, run `quorate upgrade finalize`, " +
		"and then upgrade the rack proxies")

// GetCommand returns nil for the kinds up to KindNoOp, and for an unknown kind.
func (k Kind) GetCommand() *Command { return commands[k] }

// ListCommands iterates over all commands.
func ListCommands() iter.Seq2[Kind, *Command] {
	return func(yield func(Kind, *Command) bool) {
		for kind, command := range commands {
			if command != nil && !yield(Kind(kind), command) {
				return
			}
		}
	}
}

// explainUnsupportedCommand replaces the outcome of a KindNoOp that was sent instead of a Command, to an upstream
// below VersionCoordination. Any other response is the outcome of an earlier copy, or says nothing about the write.
func explainUnsupportedCommand(response *Response) {
	if response.Form == FormError && errors.Is(response.GetError(), rpctypes.ErrGRPCRequestTooManyRequests) {
		*response = NewErrorResponse(ErrOldUpstream)
	}
}
