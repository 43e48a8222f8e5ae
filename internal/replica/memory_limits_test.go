package replica

import (
	"testing"

	"quorate/internal/state/fsm"
)

func TestLeaderReplicatesItsMemoryLimits(t *testing.T) {
	config := newTestConfig()
	config.InitialMembership[0].InitialVersion = uint32(fsm.VersionTenures)
	config.QuotaBytes = 8 << 20
	config.HistoryBytes = 4 << 20
	r := startReplica(t, config)
	r.stepUntilIdle()
	limits := fsm.MemoryLimits{QuotaBytes: config.QuotaBytes, HistoryBytes: config.HistoryBytes}
	if r.GetMachine().BuildLimitsCommand(limits) != nil {
		t.Errorf("the state machine lacks the limits %+v", limits)
	}
}
