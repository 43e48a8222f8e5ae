package flow

import (
	"testing"
	"time"

	"quorate/internal/testutil"
)

// requireBurstsAreServed sends two bursts of 2,000 reads from one worker, from the time at which the round trip becomes roundTrip.
func requireBurstsAreServed(t *testing.T, roundTrip time.Duration) {
	const startTime, burstDuration, burstInterval = 2 * time.Second, 600 * time.Millisecond, 1300 * time.Millisecond
	const endTime = startTime + burstInterval + burstDuration
	m := newModel(1, 1e6)
	m.getRoundTrip = buildStep(5*time.Millisecond, roundTrip, startTime, time.Hour)
	m.addWorkers(3, worker{getRate: buildConstant(16.0), class: ClassUnordered}, 0, 0)
	getBurstRate := func(now time.Duration) float64 {
		if now < startTime || (now-startTime)%burstInterval >= burstDuration {
			return 0
		}
		return 2000 / burstDuration.Seconds()
	}
	bursts := m.addWorkers(1, worker{getRate: getBurstRate, class: ClassUnordered}, startTime, endTime)
	m.runModel(t, endTime)
	requireService(t, "bursts", bursts, 2000, deadline, false)
}

func TestBurstOnFastPathIsServed(t *testing.T) { requireBurstsAreServed(t, 5*time.Millisecond) }

// The window takes the longer round trip for the queue of other senders. See journal/burst-on-slower-path.md.
func TestKnownIssueBurstAfterRiseOfRoundTripIsRefused(t *testing.T) {
	testutil.ExpectFailure(t)
	requireBurstsAreServed(t, 100*time.Millisecond)
}
