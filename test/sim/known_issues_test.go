package sim

import (
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// The lagging node hears nothing of the trusted run, so it and the returning machine are in the state of an ordinary restart.
func TestKnownIssueOldDiskWithWitnessReturnsAfterUnheardTrustedRun(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, laggingNode, moved := nodes[0], nodes[1], nodes[2]
		s.network.isolateNodes(actionDrop, laggingNode)
		moved.moveToOtherMachine(moved.swapDisk)
		moved.trustDisk()
		moved.startProcess()
		s.commitWrites(leader, 20)
		s.network.isolateNodes(actionDrop, leader)
		s.runFor(10 * time.Millisecond)
		moved.moveToOtherMachine(moved.swapDisk)
		moved.startProcess()
		s.requireLaggingNodeNotElected(leader)
	})
}

// They are in the state of a power loss at the time of their disks.
func TestKnownIssueAllVotersOfEarlierMembershipReturnAlone(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	runWithEarlierMemberships(t, func(s *scenario, formerVoters []*node) {
		var oldDisks []*memfs.FS
		s.shrinkAndRegrow(len(formerVoters), func() { oldDisks = cloneDisks(formerVoters) })
		s.network.isolateNodes(actionDrop, formerVoters...)
		s.runFor(10 * time.Millisecond)
		for index, n := range formerVoters {
			n.rebootMachine()
			n.restartWithDisk(oldDisks[index])
		}
		s.requireNoElection(formerVoters...)
	})
}

// A new member catches up through a window of 1,000 bytes, with syncs of up to 200 ms. A replica's window is at least 1 MiB.
// A seed can pass after any change of timing. See journal/simulator.md.
func TestKnownIssueMemberWithSmallWindowCatchesUpLate(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	runSeeds(t, 200001201, 1)
	runSeeds(t, 200004624, 1)
}
