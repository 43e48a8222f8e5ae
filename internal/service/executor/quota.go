package executor

import (
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/batchrpc"
)

// This file decides which commands pass a full quota. See journal/quota-exemption-bounds.md.

const (
	// Leases and workers may exceed the quota by a reserve, so that workers can start and empty a queue that has filled it.
	reserveDivisor  = 16
	minReserveBytes = 64 << 10
	// A write that adds nothing to the local state can add data after a concurrent one. Such writes pass until the
	// allocated memory exceeds the reserve by ceilingMarginBytes.
	ceilingMarginBytes = 16 << 20
	// maxPendingExemptBytes bounds the charges of one replica, except for a single command.
	maxPendingExemptBytes = 8 << 20
)

// quotaExemptions counts the possible growth by the commands that have passed a full quota and have no outcome yet.
type quotaExemptions struct {
	pendingBytes atomic.Int64
}

// tryCharge adds byteCount to the charge of c if that fits, and returns the charges of the other commands.
// The state that is read afterwards includes every command that they omit.
func (q *quotaExemptions) tryCharge(c *pendingCommand, byteCount int64) (otherBytes int64, isCharged bool) {
	for {
		pendingBytes := q.pendingBytes.Load()
		otherBytes = pendingBytes - c.exemptBytes
		if otherBytes > 0 && pendingBytes+byteCount > maxPendingExemptBytes {
			return otherBytes, false
		}
		if q.pendingBytes.CompareAndSwap(pendingBytes, pendingBytes+byteCount) {
			c.exemptBytes += byteCount
			return otherBytes, true
		}
	}
}

// releaseCharge follows the refusal or the outcome of c.
func (q *quotaExemptions) releaseCharge(c *pendingCommand) {
	if c.exemptBytes != 0 {
		q.pendingBytes.Add(-c.exemptBytes)
		c.exemptBytes = 0
	}
}

func (e *Executor) getReserveBytes() int64 {
	return min(max(e.node.Options.QuotaBytes/reserveDivisor, minReserveBytes), fsm.MaxReserveBytes)
}

// hasReserve is false if other data has taken the reserve too, as after a lowered quota or an upgrade.
func (e *Executor) hasReserve() bool {
	return e.node.Machine.GetDataBytes()-e.getReserveBytes() <= e.node.Options.QuotaBytes
}

// getAllocatedExcess returns the bytes by which the data without the reservations exceeds the quota and its reserve.
func (e *Executor) getAllocatedExcess() int64 {
	machine := e.node.Machine
	return machine.GetDataBytes() - machine.GetReservedBytes() - e.node.Options.QuotaBytes - e.getReserveBytes()
}

// checkQuota runs before write, the valid request of c, is proposed, so no alarm needs clearing: puts work again as
// soon as there is room. Proposals in flight when the quota fills may exceed it by the size of the proposal queues.
// releaseCharge must follow, also after an error.
func (e *Executor) checkQuota(c *pendingCommand, write *fsm.Write, identity auth.Identity) error {
	kind := c.kind
	if kind == command.KindLeaseRenew || !e.node.IsOverQuota() {
		return nil
	}
	machine := e.node.Machine
	var isRefused bool
	switch {
	case kind == command.KindPut || kind == command.KindTxn:
		return e.checkGrowth(c, machine.EstimateGrowth(kind, c.Body, identity))
	case kind == command.KindComplete:
		if err := e.checkGrowth(c, machine.EstimateGrowth(kind, c.Body, identity)); err != nil {
			return err
		}
		return e.checkNextClaim(c, write)
	case kind == command.KindSubmit:
		return e.checkGrowth(c, machine.EstimateSubmission(c.Body, identity))
	case kind == command.KindArrive:
		return e.checkArrival(c, *write)
	case kind == command.KindLeaseGrant:
		isRefused = !e.hasReserve() && machine.GetLeaseBytes() > e.getReserveBytes()
	case kind == command.KindClaim && !e.hasReserve():
		return e.checkClaim(c, machine.EstimateClaim(kind, c.Body))
	case kind >= command.KindAcquire && kind != command.KindClaim && kind != command.KindOpenClientSession:
		isRefused = batchrpc.Kind(kind).GetCommand().AddsData
	}
	if isRefused {
		return rpctypes.ErrGRPCNoSpace
	}
	return nil
}

// checkGrowth admits a write that frees more than it adds. Above the ceiling, that must be certain.
func (e *Executor) checkGrowth(c *pendingCommand, growth fsm.Growth) error {
	switch {
	case growth.MaxBytes+growth.WorkerBytes < 0:
		return nil
	case growth.LocalBytes >= 0 || e.getAllocatedExcess() > ceilingMarginBytes:
		return rpctypes.ErrGRPCNoSpace
	case growth.MaxBytes < 0:
		return nil
	}
	if _, isCharged := e.exemptions.tryCharge(c, growth.MaxBytes); !isCharged {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil
}

// checkArrival admits an arrival that adds no key to the local state. It can add one after a reset in flight, which
// apply refuses only from VersionTenures. So an earlier version admits one at a time above the ceiling.
func (e *Executor) checkArrival(c *pendingCommand, write fsm.Write) error {
	if e.node.Machine.AddsBarrierData(write) {
		return rpctypes.ErrGRPCNoSpace
	}
	if e.node.Machine.GetVersion() < fsm.VersionTenures && e.getAllocatedExcess() > ceilingMarginBytes {
		if _, isCharged := e.exemptions.tryCharge(c, maxPendingExemptBytes); !isCharged {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
	}
	return nil
}

// checkClaim decides on a Claim that does not fit the reserve.
func (e *Executor) checkClaim(c *pendingCommand, demand fsm.ClaimDemand) error {
	if !demand.HasItems && !demand.HasWorker {
		return rpctypes.ErrGRPCNoSpace
	}
	chargedBytes := demand.MaxBytes
	waitingBytes := fsm.MaxWorkerBytes * e.node.Machine.GetQueueCounts().WaitingWorkerCount
	if waitingBytes > e.getReserveBytes() && !demand.HasWorker && !demand.IsOnlyIfFree {
		if !demand.HasFreeItem {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		// Of two concurrent claims, one could become a further waiting worker.
		chargedBytes = max(chargedBytes, maxPendingExemptBytes)
	}
	if !e.tryChargeClaim(c, chargedBytes) {
		// The claim fits once another job has ended.
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil
}

// checkNextClaim removes claim_next from write, a Complete, if the next job may be larger and does not fit.
func (e *Executor) checkNextClaim(c *pendingCommand, write *fsm.Write) error {
	if e.hasReserve() || e.tryChargeClaim(c, e.node.Machine.EstimateClaim(c.kind, c.Body).MaxBytes) {
		return nil
	}
	var request coordinationpb.CompleteRequest
	err := proto.Unmarshal(c.Body, &request)
	if err == nil {
		request.ClaimNext = false
		write.Request, err = proto.Marshal(&request)
	}
	return err
}

// tryChargeClaim reports whether the claims that are delayed or in flight leave room for another one: in the memory
// that the quota has reserved for items, or else in a reserve for the claims alone.
func (e *Executor) tryChargeClaim(c *pendingCommand, byteCount int64) bool {
	if byteCount == 0 {
		return true
	}
	otherBytes, isCharged := e.exemptions.tryCharge(c, byteCount)
	otherBytes += e.node.Machine.GetDueGrantBytes()
	return isCharged &&
		(e.getAllocatedExcess()+otherBytes <= 0 || e.node.Machine.GetClaimBytes()+otherBytes <= e.getReserveBytes())
}
