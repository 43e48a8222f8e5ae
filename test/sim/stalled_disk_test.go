package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
)

func (n *node) stallDisk(duration time.Duration) {
	n.stalledUntil[replica.StageStorage] = n.cluster.now + duration
}

// The leader reaches one healthy follower and one with a stalled disk. The other three followers are healthy and connected.
func TestLeaderThatNeedsStalledDiskResigns(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		nodes[1].stallDisk(10 * time.Second)
		s.commitWrites(nodes[0], 1)
		s.network.cutLinks(nodes[:1], nodes[3:], actionDrop)
		s.network.cutLinks(nodes[3:], nodes[:1], actionDrop)
		s.runLoad(nodes[2:3], 4*time.Second, 3*time.Second)
		s.requireLeaderChanges(0, 0, func() { s.runLoad(nodes[2:3], 3*time.Second, maxHealthyLatency) })
	})
}

func TestLeaderWithoutOtherMajorityOutlastsSlowDisk(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		nodes[3].killProcess()
		nodes[4].killProcess()
		nodes[2].minSyncDelay = 1500 * time.Millisecond
		s.requireLeaderChanges(0, 0, func() { s.commitWrites(nodes[1], 5) })
		nodes[2].minSyncDelay = 0
	})
}

func TestStalledDisksAreReportedAndKeepOnlyPossibleLeader(t *testing.T) {
	runWithProbes(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, followers := nodes[0], nodes[1:]
		for _, follower := range followers {
			follower.stallDisk(3 * time.Second)
		}
		isHealthy := func(peer raft.PeerStatus) bool { return peer.IsHealthy }
		s.requireLeaderChanges(0, 0, func() {
			submitted := leader.submitWrite(&write{key: "key"})
			s.runFor(2 * time.Second)
			if !followers[0].replica.GetStatus().IsDiskStalled || slices.ContainsFunc(leader.replica.GetStatus().Peers, isHealthy) {
				reportViolation("status", "the stalled disks are not reported\n%s", s.describeNodes())
			}
			s.waitUntil("a read", leader.submitRead("other").hasSucceeded)
			s.waitUntil("the write", submitted.hasSucceeded)
		})
	})
}

func TestElectionWithSlowSyncsEndsAfterFewSyncs(t *testing.T) {
	t.Parallel()
	for _, syncDelay := range []time.Duration{225 * time.Millisecond, 450 * time.Millisecond, 800 * time.Millisecond} {
		for _, isReboot := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v, isReboot %t", syncDelay, isReboot), func(t *testing.T) {
				runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
					for _, n := range nodes[1:] {
						n.minSyncDelay = syncDelay
					}
					s.commitWrites(nodes[1], 2)
					s.runFor(2 * syncDelay)
					firstTerm, faultTime := nodes[1].replica.GetTerm(), s.now
					if nodes[0].closeProcess(); isReboot {
						for _, n := range nodes {
							n.rebootMachine()
							n.startProcess()
						}
					}
					s.waitUntil("a leader", func() bool { return nodes[1].replica.HasLeader() && nodes[1].replica.GetTerm() > firstTerm })
					s.commitWrites(nodes[1], 1)
					// The restart hold or the promises take a second. One split vote and the commits fit in the rest.
					if duration, maxDuration := s.now-faultTime, 2*time.Second+8*syncDelay; duration > maxDuration {
						reportViolation("election", "the first commit took %v and %d terms, expected at most %v", duration, nodes[1].replica.GetTerm()-firstTerm, maxDuration)
					}
					for _, n := range nodes {
						n.minSyncDelay = 0
					}
				})
			})
		}
	}
}

// The random runs end such syncs with their faults. Here they last through the final check of the recovery.
func TestClusterRecoversWhileSyncsTakeUpToElectionTimeout(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]clusterConfig{"3 replicas": threeReplicas, "5 replicas": fiveReplicas} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, config, func(s *scenario, nodes []*node) {
				s.candidates, s.config.maxSyncDelay = nodes, s.config.electionTimeout
				for _, injectFault := range []func(){
					func() {},
					func() { s.findLeader().restartProcess() },
					func() { s.findLeader().restartWithDisk(s.newEmptyDisk()) },
					func() {
						for _, n := range nodes {
							n.rebootMachine()
							n.startProcess()
						}
					},
				} {
					s.waitUntil("a leader", func() bool { return s.findLeader() != nil })
					injectFault()
					s.requireService(&s.checker.membership)
				}
			})
		})
	}
}
