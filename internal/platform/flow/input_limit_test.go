package flow

import (
	"testing"
	"time"
)

func TestOnlyLastingDelayRefusesCallsBeyondAllowance(t *testing.T) {
	const callCount, delay = 10, fullRefusalDelay
	var limit InputLimit
	now := origin
	for index, input := range []struct {
		elapsed, delay           time.Duration
		byteCount, expectedCount int
	}{
		{0, delay, 500, callCount},
		{minOutage / 2, delay, 500, callCount},
		{minOutage / 2, delay, 500, 1},
		{0, (maxInputDelay + fullRefusalDelay) / 2, 500, 1 + callCount/2},
		// An iteration that is longer than minOutage is no gap in the delay.
		{2 * minOutage, 2 * minOutage, 500, 1},
		{0, maxInputDelay, 500, callCount},
		{0, delay, 3 * bytesPerAllowance, 4},
		{2*minOutage + delay, delay, 500, callCount},
	} {
		now += input.elapsed
		limit.StartInput(now, input.delay, input.byteCount)
		admittedCount := 0
		for range callCount {
			if !limit.ShouldRefuseCall() {
				admittedCount++
			}
		}
		if admittedCount != input.expectedCount {
			t.Errorf("input %d has %d admitted calls, expected %d", index, admittedCount, input.expectedCount)
		}
	}
}
