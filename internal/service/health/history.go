package health

import (
	"fmt"
	"math"
)

// RollbackAction is the remedy for a cluster whose disks were replaced by older copies.
const RollbackAction = "stop all replicas and run `quorate snapshot restore` on the newest data directory; " +
	"see Rollback in docs/operations.md"

// History is what a replica knows about breaks in the cluster's history.
type History struct {
	// RestoreDelaySeconds is the time for which a restored cluster still refuses new locks and leased keys.
	RestoreDelaySeconds float64 `json:"restore_delay_seconds,omitempty"`
	// MissingRevision, if not 0, is a revision that a client had seen, and that the replica lacked.
	MissingRevision      int64  `json:"missing_revision,omitempty"`
	RollbackRefusalCount uint64 `json:"rollback_refusals,omitempty"`
}

// listRestoreDelay takes the shortest delay among the serving members, because another may lag.
func listRestoreDelay(members []Member) []Problem {
	seconds := math.Inf(1)
	for _, member := range members {
		if member.isServing() {
			seconds = min(seconds, member.RestoreDelaySeconds)
		}
	}
	if seconds == 0 || math.IsInf(seconds, 1) {
		return nil
	}
	return []Problem{{
		fmt.Sprintf("the cluster was restored, and refuses new locks and leased keys for another %.0f s",
			math.Ceil(seconds)),
		"wait: lock holders of the former cluster may still run",
	}}
}
