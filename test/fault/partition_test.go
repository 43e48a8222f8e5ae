package fault

import (
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLeaderIsolated(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.partitionBothWays(faultDuration, h.WaitForLeader())
		h.disconnectHosts(faultDuration, h.WaitForLeader())
	})
}

func TestSplitTwoFromThree(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.partitionBothWays(faultDuration, h.shuffleReplicas(0)[:2]...)
		h.partitionBothWays(faultDuration, h.shuffleReplicas(2)[:2]...)
	})
}

func TestOneWayPartitions(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.cutIncomingLinks(faultDuration, h.WaitForLeader())
		h.cutOutgoingLinks(faultDuration, h.WaitForLeader())
	})
}

func TestBridgePartition(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.partitionWithBridge(faultDuration, h.shuffleReplicas(0))

		// Only the hub reaches a majority. The old leader still reaches the hub, and must not keep it from winning.
		replicas := h.shuffleReplicas(1)
		h.logStep("star partition around %s", replicas[0].Name)
		var links []link
		for _, spoke := range replicas[1:] {
			links = append(links, listLinks([]*cluster.Replica{spoke}, h.ListReplicasExcept(replicas[0], spoke))...)
		}
		h.network.cutLinks(links...)
		h.holdFault(faultDuration)
	})
}

// The election timeout is long, so that a slow machine does not cause the election that this test forbids.
func TestFlappingFollowerDoesNotDisturbLeader(t *testing.T) {
	const longTimeout = 3 * time.Second
	runScenarioWithOptions(t, scenarioOptions{flags: []string{"--election-timeout", longTimeout.String()}}, func(h *harness) {
		replicas := h.shuffleReplicas(1)
		follower, leader, others := replicas[:1], replicas[1], replicas[1:]
		before, err := leader.GetStatus()
		testutil.RequireNoError(h.t, err)
		for _, links := range [][]link{listLinksBetween(follower, others), listLinks(others, follower), listLinksBetween(follower, others[:1])} {
			h.logStep("cut %v", links)
			h.network.cutLinks(links...)
			h.holdFault(longTimeout*3/2, follower...)
			h.restoreCluster()
		}
		h.killAndRestart(0, follower...)
		after, err := leader.GetStatus()
		testutil.RequireNoError(h.t, err)
		if after.RaftTerm != before.RaftTerm || after.Leader != before.Leader {
			h.t.Errorf("member %x leads term %d, expected member %x and term %d", after.Leader, after.RaftTerm, before.Leader, before.RaftTerm)
		}
	})
}
