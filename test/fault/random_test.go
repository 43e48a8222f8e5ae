package fault

import (
	"testing"
	"time"

	"quorate/test/cluster"
)

type faultFunc func(h *harness, duration time.Duration, targets ...*cluster.Replica)

var minorityFaults = []faultFunc{
	(*harness).killAndRestart, (*harness).stopAndRestart, (*harness).pauseAndResume, (*harness).rebootHosts,
	(*harness).partitionBothWays, (*harness).cutIncomingLinks, (*harness).cutOutgoingLinks, (*harness).disconnectHosts, (*harness).losePackets,
	(*harness).stallDisks, (*harness).failDisks, (*harness).fillDisks,
	(*harness).wipeDisks, (*harness).rollBackDisks, (*harness).damageLogs, (*harness).damageSnapshots,
	(*harness).transferLeadership, (*harness).removeAndAddMembers, (*harness).slowReplicas,
}

// TestRandomFaults draws faults for -duration. A seed repeats the draws, but not the processes' timing.
func TestRandomFaults(t *testing.T) {
	runScenario(t, func(h *harness) {
		faultCount := 0
		for ; h.recorder.ReadClock() < *randomDuration && !h.t.Failed(); faultCount++ {
			h.injectRandomFault()
		}
		h.logStep("injected %d faults with -seed %d", faultCount, *randomSeed)
	})
}

func (h *harness) injectRandomFault() {
	durations := []time.Duration{0, 0, electionTimeout / 2, electionTimeout, 2 * electionTimeout, faultDuration, 12 * time.Second}
	duration := durations[h.random.IntN(len(durations))]
	// The leader is first in half of the draws.
	replicas := h.shuffleReplicas(max(0, h.random.IntN(2*replicaCount-2)-replicaCount+2))
	switch draw := h.random.IntN(31); draw {
	case 0:
		h.restartProxies()
	case 1:
		h.partitionWithBridge(duration, replicas)
	case 2:
		h.killMajority(duration, replicas[:3+h.random.IntN(3)]...)
	case 3:
		h.rebootMajority(duration, replicas[:3+h.random.IntN(3)]...)
	case 4:
		h.stallMajority(duration, replicas[h.random.IntN(3):]...)
	case 5, 6, 7, 8, 9, 10:
		h.injectOverlappingFaults(replicas[:2])
	default:
		minorityFaults[h.random.IntN(len(minorityFaults))](h, duration, replicas[:1+h.random.IntN(2)]...)
	}
}

// injectOverlappingFaults does not wait for recovery between faults, so they hit elections, start-up and catch-up.
// Any replica may crash, pause or be cut off. Only diskTargets lose their disks.
func (h *harness) injectOverlappingFaults(diskTargets []*cluster.Replica) {
	const stepCount, maxStepInterval = 10, 600 * time.Millisecond
	for range stepCount {
		replica := h.Replicas[h.random.IntN(replicaCount)]
		switch h.random.IntN(6) {
		case 0:
			h.logStep("overlapping: restart %s", replica.Name)
			replica.Kill()
			replica.Start()
		case 1:
			h.cutPower(replica)
			replica.Start()
		case 2:
			target := diskTargets[h.random.IntN(len(diskTargets))]
			h.logStep("overlapping: wipe %s", target.Name)
			target.Kill()
			target.WipeDisk()
			target.Start()
		case 3:
			h.logStep("overlapping: pause %s", replica.Name)
			replica.Pause()
		case 4:
			links := listLinks([]*cluster.Replica{replica}, h.ListReplicasExcept(replica))
			links = links[h.random.IntN(len(links)):]
			h.logStep("overlapping: cut %v", links)
			h.network.cutLinks(links...)
		case 5:
			h.logStep("overlapping: resume all")
			h.resumeReplicas()
		}
		time.Sleep(time.Duration(h.random.Int64N(int64(maxStepInterval))))
	}
	h.resumeReplicas()
	h.restoreCluster()
}

func (h *harness) resumeReplicas() {
	for _, replica := range h.Replicas {
		replica.Resume()
	}
}
