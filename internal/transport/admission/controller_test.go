package admission

import (
	"testing"
	"time"
)

func TestRefusedShareFollowsDelay(t *testing.T) {
	const callCount = 1000
	for delay, expectedCount := range map[time.Duration]int{
		0: 0, minRefusalDelay: 0, (minRefusalDelay + maxRefusalDelay) / 2: callCount / 2, time.Minute: callCount * maxRefusedShare,
	} {
		var controller Controller
		for range minAdmittedCalls {
			if controller.ShouldRefuseCall(time.Hour, delay, 0, 1) {
				t.Fatalf("one of the first %d calls is refused after a delay of %v", minAdmittedCalls, delay)
			}
		}
		refusedCount := 0
		for range callCount {
			if controller.ShouldRefuseCall(time.Hour, delay, 0, 1) {
				refusedCount++
			}
		}
		if refusedCount > expectedCount || refusedCount < expectedCount-2 {
			t.Errorf("%d of %d calls are refused after a delay of %v, expected %d", refusedCount, callCount, delay, expectedCount)
		}
	}
}

func TestOnlyHeavyClientsAreRefused(t *testing.T) {
	const callCount, lightClientCount = 1_000_000, 200
	for _, heavyClientCount := range []uint64{1, 7, 61} {
		var controller Controller
		refusedCount := 0
		for index := range uint64(callCount) {
			now := time.Duration(index) * 10 * time.Microsecond
			if controller.ShouldRefuseCall(now, maxRefusalDelay, 0, lightClientCount+index%heavyClientCount) {
				refusedCount++
			}
			if index%20 == 0 && controller.ShouldRefuseCall(now, maxRefusalDelay, 0, index/20%lightClientCount) {
				t.Fatalf("a light client is refused beside %d heavy ones", heavyClientCount)
			}
		}
		if refusedCount < callCount*9/10 {
			t.Errorf("%d of %d calls of %d heavy clients are refused, expected at least 90%%", refusedCount, callCount, heavyClientCount)
		}
	}
}

func TestLighterClientsAreRefusedIfDelayKeepsGrowing(t *testing.T) {
	const callCount, lighterClientCount = 100_000, 20
	for delay, expectsRefusals := range map[time.Duration]bool{maxRefusalDelay: false, 2 * maxRefusalDelay: true} {
		var controller Controller
		refusedCount := 0
		for index := range uint64(callCount) {
			controller.ShouldRefuseCall(0, delay, 0, lighterClientCount)
			if controller.ShouldRefuseCall(0, delay, 0, index%lighterClientCount) {
				refusedCount++
			}
		}
		if (expectsRefusals && refusedCount < callCount*9/10) || (!expectsRefusals && refusedCount > 0) {
			t.Errorf("%d of %d calls of the lighter clients are refused after a delay of %v", refusedCount, callCount, delay)
		}
	}
}

func TestLowRateIsNotRefusedAtAnyDelay(t *testing.T) {
	const callInterval = time.Second / 400
	for _, delay := range []time.Duration{2 * minRefusalDelay, 2 * time.Second, 10 * time.Second} {
		var controller Controller
		for now := time.Duration(0); now < time.Minute; now += callInterval {
			if controller.ShouldRefuseCall(now, delay, 0, 1) {
				t.Fatalf("the call at %v was refused with a delay of %v, expected no refusal at one call per %v", now, delay, callInterval)
			}
		}
	}
}
