package watch

import (
	"testing"
	"time"
)

func TestOverdueInputLimitsQueuesButNotLiveEvents(t *testing.T) {
	hub := newHarness(t, Options{}).hub
	const baseCost, waitCost = 100, 1000
	for hasOverdueInput, expectedCount := range map[bool]int{false: waitCost, true: baseCost} {
		s := &shard{hub: hub, limits: &Limits{QuantumCost: baseCost}, previousWaitCost: waitCost, yieldTime: time.Second}
		s.now = s.yieldTime + waitCost*timePerCostUnit
		s.planQuantum(hasOverdueInput)
		pending := make(queue[int], 2*waitCost)
		servedCount := 0
		serveQueue(s, &pending, func(int) { servedCount++ })
		if servedCount != expectedCount || s.quantumCost != waitCost {
			t.Errorf("hasOverdueInput %t: servedCount is %d and quantumCost %d, expected %d and %d",
				hasOverdueInput, servedCount, s.quantumCost, expectedCount, waitCost)
		}
	}
}
