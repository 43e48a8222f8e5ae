package api

import (
	"sync/atomic"

	"quorate/api/coordinationpb"
	"quorate/internal/service/health"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// rollbackAlarm records the clients that have seen a revision which this replica lacks. It only reports: a claim needs
// no credentials, so it must affect no other call. It lasts until the process ends, because a rollback never heals.
type rollbackAlarm struct {
	// firstMissingRevision is the claim of the first refused client, or 0.
	firstMissingRevision atomic.Int64
	refusalCount         atomic.Uint64
}

// GetHistory returns the restore delay and the rollback alarm.
func (b *Backend) GetHistory() health.History {
	return health.History{
		RestoreDelaySeconds:  b.machine.GetRestoreDelay().Seconds(),
		MissingRevision:      b.rollback.firstMissingRevision.Load(),
		RollbackRefusalCount: b.rollback.refusalCount.Load(),
	}
}

// handleProbe answers wire.ProbeMethod.
func (s *proxyService) handleProbe(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
	claim, err := wire.DecodeHistoryClaim(request)
	if err != nil {
		call.Fail(flushQueue, err)
		return
	}
	respondAfterBarrier := s.backend.buildBarrierHandler(func(info rpc.CallInfo) ([]byte, error) {
		if err := s.backend.checkHistoryClaim(info, claim); err != nil {
			return nil, err
		}
		return s.encodeStatus(info)
	})
	respondAfterBarrier(flushQueue, call, nil)
}

// checkHistoryClaim must follow a barrier, after which the store has every revision that any replica has reported.
func (b *Backend) checkHistoryClaim(info rpc.CallInfo, claim wire.HistoryClaim) error {
	revision := b.store.GetRevision()
	if claim.ClusterID != b.clusterID || claim.Revision <= revision {
		return nil
	}
	b.rollback.refusalCount.Add(1)
	if b.rollback.firstMissingRevision.CompareAndSwap(0, claim.Revision) {
		b.options.Logger.Error("a client has seen a revision that the cluster lacks: its data was rolled back",
			"clientRevision", claim.Revision, "revision", revision, "host", wire.GetOriginHost(info),
			"action", health.RollbackAction)
	}
	failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_HISTORY_ROLLED_BACK}
	return failure.NewError("quorate: cluster %x is at revision %d, but the caller has seen revision %d: "+
		"its data was rolled back; %s", b.clusterID, revision, claim.Revision, health.RollbackAction)
}
