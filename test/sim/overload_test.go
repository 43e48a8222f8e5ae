package sim

import (
	"testing"
	"time"

	"quorate/internal/state/fsm"
)

func TestSeedsWithOverload(t *testing.T) {
	const runCount = 60
	if counters := runSeeds(t, firstOverloadSeed, runCount); !t.Failed() && counters["overload report"] == 0 {
		t.Errorf("%d seeds produced no overload report", runCount)
	}
}

func TestDeadWorkerExpiresUnderEndlessOverloadAndRestarts(t *testing.T) {
	t.Parallel()
	config := threeReplicas
	config.initialVersion = fsm.NewestVersion
	runScenario(t, config, func(s *scenario, nodes []*node) {
		const extendedTTL, roundDuration = 30 * time.Second, time.Second
		lease := s.grantLease(nodes[0], 10)
		nodes[1].replica.ReportOverload()
		s.commitWrites(nodes[1], 1)
		nodes[1].submitRenewal(lease)
		s.waitUntil("an extension", func() bool { return lease.safeUntil > s.now+2*lease.ttl })
		var servingTime time.Duration
		for round := 1; lease.endTime == 0 && servingTime <= extendedTTL+fsm.MaxExpiryDeferral; round++ {
			for _, n := range nodes {
				n.replica.ReportOverload()
			}
			s.runFor(roundDuration)
			servingTime += roundDuration
			if round%3 != 0 {
				continue
			}
			for _, n := range nodes {
				n.restartProcess()
			}
			s.candidates = nodes
			s.waitUntil("an election", func() bool { return s.findLeader() != nil })
			s.commitWrites(nodes[0], 1)
		}
		// Each restart loses up to one interval between ticks.
		s.requireExpiryWithin(lease, roundDuration)
		if servingTime < extendedTTL+fsm.MaxExpiryDeferral/2 {
			reportViolation(checkerExpiry, "lease %d ended after %v of service, expected a deferral", lease.id, servingTime)
		}
	})
}
