package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

// Between the promotion and the removal there are six voters, of which three are then dead.
func TestKnownIssueSpareThatDiesBesideTwoDeadVotersEndsQuorum(t *testing.T) {
	testutil.ExpectFailure(t)
	runSpareScenario(t, 5, func(s *scenario, nodes []*node) {
		spare := s.addSpare()
		isPromoted := func() bool { return slices.ContainsFunc(nodes[0].replica.SummarizeLog().Membership, isReplacing) }
		nodes[3].killProcess()
		nodes[4].killProcess()
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.From == spare.id && isPromoted() })
		s.waitUntil("the promotion", isPromoted)
		spare.killProcess()
		s.candidates = nodes[:3]
		s.commitWrites(nodes[0], 1)
	})
}

// In the first seed a backlog drains through the smallest window. In the second, the appends of a leader that was a slow
// machine do not arrive. A seed can pass after any change of timing. See journal/spares.md.
func TestKnownIssueClusterWithSparesRecoversLate(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	runSeeds(t, 1000000000805, 1)
	runSeeds(t, 1000500000670, 1)
}

// Log time stops while the uncommitted entries span half an election timeout, although renewals succeed.
func TestKnownIssueLeaseExpiresLateWhileCommitsAreSlow(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	const roundTripTime = 800 * time.Millisecond
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		s.network.minDelay = roundTripTime / 2
		lease := s.grantLease(nodes[0], 30)
		s.requireExpiryWithin(lease, lease.ttl+2*roundTripTime)
	})
}
