package flow

import (
	"testing"
	"time"
)

func TestOnlyLastingDelayRefusesCallsBeyondAllowance(t *testing.T) {
	const callCount, byteCount, delay = 10, 10 * tailBytes, fullRefusalDelay
	var limit InputLimit
	now := origin
	for index, input := range []struct {
		elapsed, delay           time.Duration
		byteCount, expectedCount int
	}{
		{0, 2 * maxInputDelay, byteCount, callCount},
		{minOutage / 2, 2 * maxInputDelay, byteCount, callCount},
		{minOutage, delay, byteCount, 2},
		{0, delay, tailBytes, 1 + tailAllowance},
		{0, (maxInputDelay + delay) / 2, byteCount, 1 + callCount/2},
		// A quantum that is longer than minOutage is no gap in the delay.
		{2 * minOutage, delay, byteCount, 2},
		{0, maxInputDelay, byteCount, callCount},
		{0, delay, 3 * bytesPerAllowance, 4},
		{4 * minOutage, 2 * maxInputDelay, byteCount, callCount},
	} {
		now += input.elapsed
		limit.StartInput(now, input.delay, input.byteCount)
		admittedCount := 0
		for callIndex := range callCount {
			if !limit.ShouldRefuseCall(input.byteCount * (callCount - callIndex) / callCount) {
				admittedCount++
			}
		}
		if admittedCount != input.expectedCount {
			t.Errorf("input %d has %d admitted calls, expected %d", index, admittedCount, input.expectedCount)
		}
	}
}
