package fault

import (
	"testing"
	"time"

	"quorate/test/fault/audit"
)

func TestKillAnyTwo(t *testing.T) {
	runScenario(t, func(h *harness) {
		for first := range replicaCount {
			for second := range first {
				h.killAndRestart(0, h.Replicas[first], h.Replicas[second])
			}
		}
	})
}

func TestKillAllFive(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.killMajority(faultDuration, h.Replicas...)

		// Witnesses survive a crash, so any three resume without the other two.
		replicas := h.shuffleReplicas(0)
		killReplicas(replicas...)
		for _, replica := range replicas[2:] {
			replica.Start()
		}
		h.waitForWrites(replicas[2:]...)
		h.restartProxies()
	})
}

func TestPowerLoss(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.rebootHosts(0, h.shuffleReplicas(0)[:2]...)
		h.rebootMajority(electionTimeout, h.shuffleReplicas(0)[:3]...)
		h.rebootMajority(electionTimeout, h.Replicas...)
	})
}

func TestLeaderFrozenFor12Seconds(t *testing.T) {
	runScenario(t, func(h *harness) {
		leader := h.WaitForLeader()
		followers := h.ListReplicasExcept(leader)
		h.logStep("pause the leader %s", leader.Name)
		leader.Pause()
		pauseEnd := time.After(12 * time.Second)
		h.waitForWrites(followers...)
		successorTime := h.recorder.ReadClock()
		<-pauseEnd
		h.waitForWrites(followers...)

		// It wakes cut off, so nothing tells it of its successor before it handles the reads.
		h.network.cutLinks(listLinksBetween(h.ListReplicasExcept(followers...), followers)...)
		resumeTime := h.recorder.ReadClock()
		leader.Resume()
		endIsolation := h.beginIsolation(leader)
		h.holdFault(2*electionTimeout, leader)
		endIsolation()

		h.checkScenario = func(history *audit.History) {
			queuedCount := 0
			for _, operation := range history.Operations {
				if operation.Kind == audit.Get && operation.Endpoint == leader.ClientAddress &&
					operation.Start > successorTime && operation.Start < resumeTime && operation.End > resumeTime {
					queuedCount++
				}
			}
			if h.logStep("%d reads waited for the paused leader", queuedCount); queuedCount == 0 {
				h.t.Error("no read was waiting when the leader resumed")
			}
		}
	})
}

// A short pause ends while the followers' promises or the election are still in progress.
func TestLeaderFrozenBriefly(t *testing.T) {
	runScenario(t, func(h *harness) {
		for _, duration := range []time.Duration{700 * time.Millisecond, 1000 * time.Millisecond, 1200 * time.Millisecond, 1500 * time.Millisecond} {
			leader := h.WaitForLeader()
			h.logStep("pause the leader %s for %v", leader.Name, duration)
			leader.Pause()
			time.Sleep(duration)
			leader.Resume()
			h.waitForWrites(h.Replicas...)
		}
	})
}

func TestFaultsOverTLS(t *testing.T) {
	runScenarioWithOptions(t, scenarioOptions{useTLS: true}, func(h *harness) {
		for _, injectFault := range []faultFunc{(*harness).pauseAndResume, (*harness).disconnectHosts, (*harness).losePackets, (*harness).wipeDisks} {
			injectFault(h, electionTimeout, h.shuffleReplicas(0)[:2]...)
		}
	})
}

func TestMembershipChangesAndLeaderTransfer(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.transferLeadership(0, h.Replicas...)
		replicas := h.shuffleReplicas(0)
		h.removeAndAddMembers(0, replicas[:2]...)
		// The new members count: the cluster survives the loss of two others.
		h.stopAndRestart(0, replicas[2:4]...)

		// An empty replica asks peers that are still starting, and must not adopt the ID of its removed predecessor.
		h.cutPower(h.Replicas...)
		replicas[0].WipeDisk()
		replicas[0].Start()
	})
}
