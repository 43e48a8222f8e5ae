package admin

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
func (s *Service) GetHistory() health.History {
	return health.History{
		RestoreDelaySeconds:  s.node.Machine.GetRestoreDelay().Seconds(),
		MissingRevision:      s.rollback.firstMissingRevision.Load(),
		RollbackRefusalCount: s.rollback.refusalCount.Load(),
	}
}

// CheckHistoryClaim must follow a barrier, after which the store has every revision that any replica has reported.
func (s *Service) CheckHistoryClaim(info rpc.CallInfo, claim wire.HistoryClaim) error {
	revision := s.node.Store.GetRevision()
	if claim.ClusterID != s.node.ClusterID || claim.Revision <= revision {
		return nil
	}
	s.rollback.refusalCount.Add(1)
	if s.rollback.firstMissingRevision.CompareAndSwap(0, claim.Revision) {
		s.node.Options.Logger.Error("a client has seen a revision that the cluster lacks: its data was rolled back",
			"clientRevision", claim.Revision, "revision", revision, "host", wire.GetOriginHost(info),
			"action", health.RollbackAction)
	}
	failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_HISTORY_ROLLED_BACK}
	return failure.NewError("quorate: cluster %x is at revision %d, but the caller has seen revision %d: "+
		"its data was rolled back; %s", s.node.ClusterID, revision, claim.Revision, health.RollbackAction)
}
