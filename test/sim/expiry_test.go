package sim

import (
	"testing"
	"testing/synctest"
	"time"
)

// grantLease returns an acknowledged lease that has a key.
func (s *scenario) grantLease(n *node, ttlSeconds int64) (lease *leaseRecord) {
	n.submitGrant(ttlSeconds, func(granted *leaseRecord) { lease = granted })
	s.waitUntil("the grant", func() bool { return lease != nil })
	return lease
}

func (s *scenario) requireExpiryWithin(lease *leaseRecord, timeout time.Duration) {
	if !s.runUntil(timeout, func() bool { return lease.endTime != 0 }) {
		reportViolation(checkerExpiry, "lease %d with TTL %v has not ended within %v", lease.id, lease.ttl, timeout)
	}
}

// In a synctest bubble, time.Sleep moves the wall clock and no simulated clock.
func TestWallClockJumpChangesNoExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
			lease := s.grantLease(nodes[1], 2)
			time.Sleep(3 * time.Hour)
			s.requireExpiryWithin(lease, lease.ttl+100*time.Millisecond)
		})
	})
}

func TestDowntimeIsNotChargedAndDoesNotResetTTL(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		lease := s.grantLease(nodes[1], 10)
		s.runFor(7 * time.Second)
		for _, n := range nodes {
			n.rebootMachine()
		}
		s.runFor(time.Minute)
		s.startProcesses()
		s.electLeader(nodes[0])
		if s.runFor(2500 * time.Millisecond); lease.endTime != 0 {
			reportViolation(checkerExpiry, "lease %d ended with about 3 s of its TTL left before the power loss", lease.id)
		}
		s.requireExpiryWithin(lease, time.Second)
	})
}
