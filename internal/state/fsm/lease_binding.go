package fsm

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/wire/bindingpb"
)

var errOtherBinding = newFailure(coordinationpb.Failure_REASON_DEFINITION_MISMATCH,
	"the lease is bound to other processes")

// applyBindingUpdate binds a lease to processes, or revokes it after their exit. Only apply knows whether the ID still
// names the lease that was bound, and whether the caller may still revoke it.
func (m *Machine) applyBindingUpdate(request *bindingpb.UpdateBindingRequest) (proto.Message, error) {
	target := m.leases.Find(request.Lease)
	if target == nil {
		return nil, errLeaseEnded
	}
	if !m.canWriteLease(target) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	state := m.leases.GetLockState(target)
	isFirstBinding := state.Binding == 0 && !request.HasExited
	if request.Binding == 0 || state.Binding != request.Binding && !isFirstBinding {
		return nil, errOtherBinding
	}
	response := &bindingpb.UpdateBindingResponse{TtlSeconds: target.TTLSeconds}
	if request.HasExited {
		m.revokeLease(target)
	} else {
		state.Binding = request.Binding
		m.leases.SetLockState(target, state)
	}
	return response, nil
}
