package rpc

import (
	"testing"
	"time"
)

func countRefusals(a *admissionController) (refusedCount int) {
	for range 1000 {
		if a.shouldRefuseCall() {
			refusedCount++
		}
	}
	return refusedCount
}

func TestRefusedShareFollowsTurnTime(t *testing.T) {
	const middleDelay = (minRefusalDelay + maxRefusalDelay) / 2
	var a admissionController
	now := time.Second
	for index, step := range []struct {
		elapsed                                 time.Duration
		isSaturated, isInterrupted, needsMarker bool
		expectedCount                           int
	}{
		{time.Hour, false, false, false, 0},
		// The idle time before saturation is no delay.
		{time.Hour, true, true, true, 0},
		{minRefusalDelay, true, true, true, 0},
		// A turn counts before it has ended, and until the next one has.
		{middleDelay, true, false, false, 500},
		{0, true, true, true, 500},
		{time.Millisecond, true, false, false, 500},
		{time.Millisecond, true, true, true, 0},
		{time.Minute, true, false, false, 1000 * maxRefusedShare},
		{time.Millisecond, false, false, false, 0},
	} {
		now += step.elapsed
		needsMarker := a.recordPoll(now, step.isSaturated, step.isInterrupted)
		if count := countRefusals(&a); needsMarker != step.needsMarker || count > step.expectedCount || count < step.expectedCount-1 {
			t.Fatalf("step %d: needsMarker is %t and %d of 1000 calls are refused, expected %+v", index, needsMarker, count, step)
		}
	}
}
