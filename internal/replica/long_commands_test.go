package replica

import (
	"slices"
	"testing"
	"time"
)

func TestLongCommandsOfFiveReplicasLeaveApplyIdleTime(t *testing.T) {
	const commandCount, commandTime = 1000, 10 * time.Millisecond
	for replicaCount := 1; replicaCount <= 5; replicaCount++ {
		// Each replica proposes its next command when the previous one completes.
		proposalTimes := make([]time.Duration, replicaCount)
		var dutyCycle applyDutyCycle
		var now time.Duration
		for range commandCount {
			slices.Sort(proposalTimes)
			startTime := max(now, proposalTimes[0])
			now = startTime + commandTime
			proposalTimes[0] = now + dutyCycle.recordStep(startTime, now)
		}
		if busyPercent := int(100 * commandCount * commandTime / now); busyPercent < 45 || busyPercent > 55 {
			t.Errorf("apply is %d%% busy with %d proposers, expected about 50%%", busyPercent, replicaCount)
		}
	}
}
