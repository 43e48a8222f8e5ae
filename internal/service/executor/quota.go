package executor

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
)

// Leases and workers may exceed the quota by a reserve, so that workers can start and empty a queue that has filled it.
const (
	reserveDivisor  = 16
	minReserveBytes = 64 << 10
	maxReserveBytes = 32 << 20
)

// checkQuota runs before a valid request of identity is proposed, so no alarm needs clearing: puts work again as soon
// as there is room. Proposals in flight may exceed the quota by the size of the proposal queues.
func (e *Executor) checkQuota(kind command.Kind, request []byte, identity auth.Identity) error {
	if kind == command.KindLeaseRenew || !e.node.IsOverQuota() {
		return nil
	}
	machine := e.node.Machine
	reserveBytes := min(max(e.node.Options.QuotaBytes/reserveDivisor, minReserveBytes), maxReserveBytes)
	// Other data can exceed the reserve too, as after a lowered quota. Then only the leases or the claims count.
	hasReserve := machine.GetDataBytes()-reserveBytes <= e.node.Options.QuotaBytes
	var isRefused bool
	switch {
	case kind == command.KindPut || kind == command.KindTxn || kind == command.KindComplete:
		isRefused = machine.AddsData(kind, request, identity)
	case kind == command.KindSubmit:
		isRefused = machine.AddsItems(request, identity)
	case kind == command.KindArrive:
		isRefused = machine.AddsBarrierData(fsm.Write{Kind: kind, Request: request})
	case kind == command.KindLeaseGrant:
		isRefused = !hasReserve && machine.GetLeaseBytes() > reserveBytes
	case kind == command.KindClaim && !hasReserve:
		isRefused = !machine.HasItemsForClaim(request)
		if !isRefused && machine.GetClaimBytes() > reserveBytes {
			// The claim fits once another job has ended.
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
	case kind >= command.KindAcquire && kind != command.KindClaim && kind != command.KindOpenClientSession:
		isRefused = batchrpc.Kind(kind).GetCommand().AddsData
	}
	if isRefused {
		return rpctypes.ErrGRPCNoSpace
	}
	return nil
}
