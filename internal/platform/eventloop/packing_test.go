package eventloop

import (
	"testing"
	"time"
)

func TestLoopsShareCoreOnlyUnderLightLoad(t *testing.T) {
	var policy packingPolicy
	var now time.Duration
	for index, step := range []struct {
		usage         float64
		intervalCount int
		isPacked      bool
	}{
		{0.5, 1, true},
		{0.85, 100, true},
		// A saturated core spreads the loops at once, and a short lull does not pack them.
		{0.95, 1, false},
		{0.5, 5, false},
		{1.3, 100, false},
		{0.7, 10, true},
	} {
		for range step.intervalCount {
			now += packingInterval
			policy.recordUsage(now, time.Duration(step.usage*float64(packingInterval)))
		}
		if policy.isPacked != step.isPacked {
			t.Fatalf("step %d: isPacked is %t, expected %+v", index, policy.isPacked, step)
		}
	}
}

func TestSpreadLoopsTakesEffectWithinInterval(t *testing.T) {
	threads := &Threads{cores: []int{0, 1}}
	if threads.recordUsage(packingInterval, 0); threads.sharedCore == noCore {
		t.Fatal("idle loops share no core")
	}
	threads.SpreadLoops(packingInterval + time.Millisecond)
	for index := range 3 {
		if threads.sharedCore != noCore {
			t.Fatalf("sharedCore is %d after %d intervals, expected noCore", threads.sharedCore, index)
		}
		threads.recordUsage(time.Duration(index+3)*packingInterval, 0)
	}
}
