package proxy

import (
	"testing"
	"time"
)

func TestPollersShareReadChannelOnlyBelowItsCapacity(t *testing.T) {
	const laneCount, pacedInterval = 4, 4 * time.Millisecond
	sharing, now := readSharing{laneCount: laneCount}, time.Hour
	for _, step := range []struct {
		readsPerSecond, cost int
		messageInterval      time.Duration
		isShared             bool
	}{
		{200_000, 1, pacedInterval, true},
		{280_000, 1, pacedInterval, false},
		{100_000, 1, pacedInterval, true},
		{60_000, 5, pacedInterval, false},
		{10_000, 1, 200 * time.Microsecond, false},
	} {
		for startTime := now; now-startTime < 10*costInterval; now += laneCount * time.Second / time.Duration(step.readsPerSecond) {
			sharing.recordResponse(now, step.cost)
			if actual := sharing.shouldShare(now, step.messageInterval); now-startTime > 3*costInterval && actual != step.isShared {
				t.Fatalf("shouldShare is %t after %v of %+v", actual, now-startTime, step)
			}
		}
	}
}
