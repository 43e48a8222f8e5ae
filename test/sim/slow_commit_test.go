package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/replica"
)

func TestSlowNetworkElectsExpiresAndRepairs(t *testing.T) {
	for _, roundTripTime := range []time.Duration{520 * time.Millisecond, 800 * time.Millisecond} {
		runScenario(t, clusterConfig{replicaCount: 3, retainedLogBytes: 5000}, func(s *scenario, nodes []*node) {
			s.network.minDelay, s.candidates = roundTripTime/2, slices.Clone(nodes)
			nodes[2].killProcess()
			lease := s.grantLease(nodes[0], 2)
			s.requireExpiryWithin(lease, 2*lease.ttl)
			s.commitWrites(nodes[0], 20)
			nodes[2].startProcess()
			appliedIndex := s.checker.appliedIndex
			s.waitUntil("the repair", func() bool { return nodes[2].replica.GetStatus().AppliedIndex >= appliedIndex })
			nodes[0].killProcess()
			s.waitUntil("an election", func() bool { return s.findLeader() != nil })
			s.commitWrites(nodes[1], 1)
		})
	}
}

func TestCongestedLinksDoNotDeposeLeader(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		for ; s.network.minDelay < s.config.electionTimeout; s.runFor(time.Second) {
			s.network.minDelay += s.config.electionTimeout / 4
		}
		s.requireNever("the leader resigned", func() bool { return !nodes[0].isLeader() })
		s.requireExpiryWithin(s.grantLease(nodes[0], 2), 10*time.Second)
		s.network.minDelay = 0
	})
}

func TestLeaseExpiresThroughConstantTransfers(t *testing.T) {
	for _, interval := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond} {
		runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
			lease := s.grantLease(nodes[0], 5)
			s.candidates = slices.Clone(nodes)
			for deadline := s.now + lease.ttl*11/10; s.now < deadline; s.runFor(interval) {
				if leader := s.findLeader(); leader != nil {
					_ = leader.replica.StartTransfer(0) // A new leader refuses until a follower has responded.
					leader.scheduleSignaledStages()
				}
			}
			s.requireExpiryWithin(lease, 0)
		})
	}
}

func TestStalledApplyIsNotChargedToLeases(t *testing.T) {
	for _, stalledIndexes := range [][]int{{0, 1}, {1, 2}, {0, 1, 2}} {
		runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
			lease := s.grantLease(nodes[0], 2)
			for _, index := range stalledIndexes {
				nodes[index].stalledUntil[replica.StageApply] = s.now + 10*time.Second
			}
			if s.runFor(10*time.Second + 500*time.Millisecond); lease.endTime != 0 {
				reportViolation(checkerExpiry, "lease %d ended while no renewal could be answered", lease.id)
			}
			s.requireExpiryWithin(lease, lease.ttl)
		})
	}
}

func TestStalledApplyOfMinorityDelaysNoExpiry(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		lease := s.grantLease(nodes[0], 2)
		nodes[1].stalledUntil[replica.StageApply] = s.now + 10*time.Second
		s.requireExpiryWithin(lease, lease.ttl+100*time.Millisecond)
	})
}

func TestLeaderWithStalledApplyHandsOver(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		lease := s.grantLease(nodes[0], 2)
		nodes[0].stalledUntil[replica.StageApply] = s.now + 10*time.Second
		if s.runFor(lease.ttl + s.config.electionTimeout/2); lease.endTime != 0 {
			reportViolation(checkerExpiry, "lease %d was charged for the time in which the leader answered no renewal", lease.id)
		}
		s.requireExpiryWithin(lease, s.config.electionTimeout)
	})
}

func TestLeaseExpiresOnTimeWhileApplyLags(t *testing.T) {
	t.Parallel()
	const applyLag, ttlSeconds = 2 * time.Second, 10
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		lease := s.grantLease(nodes[0], ttlSeconds)
		grantTime := s.now
		for lease.endTime == 0 {
			for _, n := range nodes {
				n.stalledUntil[replica.StageApply] = s.now + applyLag
			}
			s.commitWrites(nodes[0], 1)
		}
		if lifetime := lease.endTime - grantTime; lifetime > lease.ttl+2*applyLag {
			reportViolation(checkerExpiry, "a lease with the TTL %v lasted %v, although a write succeeded every %v",
				lease.ttl, lifetime, applyLag)
		}
	})
}

func TestStallAfterLagOfApplyIsChargedOnlyUpToThatLag(t *testing.T) {
	t.Parallel()
	const applyLag, stallDuration = time.Second, 10 * time.Second
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		lease := s.grantLease(nodes[0], 4)
		for _, n := range nodes {
			n.stalledUntil[replica.StageApply] = s.now + applyLag
		}
		s.commitWrites(nodes[0], 1)
		for _, n := range nodes {
			n.stalledUntil[replica.StageApply] = s.now + stallDuration
		}
		if s.runFor(stallDuration + applyLag); lease.endTime != 0 {
			reportViolation(checkerExpiry, "lease %d ended while no renewal could be answered", lease.id)
		}
	})
}
