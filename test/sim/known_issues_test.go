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
