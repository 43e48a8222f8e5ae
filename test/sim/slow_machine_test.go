package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
)

const (
	requestInterval = 20 * time.Millisecond
	// maxHealthyLatency covers three round trips and two syncs of runScenario.
	maxHealthyLatency = 10 * time.Millisecond
)

var slowdowns = map[string]slowdown{
	"delay":                         {sendDelay: 50 * time.Millisecond},
	"loss":                          {lossRatio: 0.03},
	"narrow link":                   {bytesPerSecond: 25_000},
	"narrow link with a fair queue": {bytesPerSecond: 25_000, hasFairQueue: true},
	"CPU quota":                     {throttledDuration: 90 * time.Millisecond, quotaPeriod: defaultQuotaPeriod},
	"CPU quota with a short period": {throttledDuration: 16 * time.Millisecond, quotaPeriod: 20 * time.Millisecond},
}

// runWithProbes is runScenario at the newest cluster version, in which every node may campaign.
func runWithProbes(t *testing.T, config clusterConfig, script func(s *scenario, nodes []*node)) {
	t.Parallel()
	config.initialVersion, config.timerResolution = fsm.NewestVersion, 10*time.Millisecond
	runScenario(t, config, func(s *scenario, nodes []*node) {
		s.candidates = nodes
		script(s, nodes)
	})
}

// runLoad sends writes and reads to replicas for duration. Each must succeed within maxLatency.
func (s *scenario) runLoad(replicas []*node, duration, maxLatency time.Duration) {
	for endTime := s.now + duration; s.now < endTime; s.runFor(requestInterval) {
		n := drawElement(s.random, replicas...)
		for _, o := range []*operation{n.submitWrite(&write{key: "key"}), n.submitRead("key")} {
			s.scheduleAfter(maxLatency, func() {
				if !o.hasSucceeded() {
					reportViolation("latency", "%s did not succeed within %v: %v", o.description, maxLatency, o.err)
				}
			})
		}
	}
}

func (s *scenario) requireLeaderChanges(minCount, maxCount int, run func()) {
	initialCount := len(s.checker.leaders)
	run()
	if count := len(s.checker.leaders) - initialCount; count < minCount || count > maxCount {
		reportViolation("stable leader", "the leader changed %d times, expected %d to %d", count, minCount, maxCount)
	}
}

// runSlowdowns calls script for each slowdown, with the running nodes of three clusters.
func runSlowdowns(t *testing.T, script func(s *scenario, nodes []*node, fault slowdown)) {
	t.Parallel()
	for name, fault := range slowdowns {
		for clusterName, counts := range map[string]struct{ replicaCount, runningCount int }{"5 of 5": {5, 5}, "4 of 5": {5, 4}, "3 of 3": {3, 3}} {
			t.Run(name+", "+clusterName, func(t *testing.T) {
				scaledFault := fault
				scaledFault.bytesPerSecond = fault.bytesPerSecond * (counts.replicaCount - 1) / 4
				runWithProbes(t, clusterConfig{replicaCount: counts.replicaCount}, func(s *scenario, nodes []*node) {
					for _, dead := range nodes[counts.runningCount:] {
						dead.killProcess()
					}
					script(s, nodes[:counts.runningCount], scaledFault)
					s.runFor(maxHealthyLatency)
				})
			})
		}
	}
}

func TestSlowLeaderIsReplacedOnce(t *testing.T) {
	runSlowdowns(t, func(s *scenario, nodes []*node, fault slowdown) {
		s.requireLeaderChanges(1, 1, func() {
			nodes[0].setSlowdown(fault)
			s.runLoad(nodes[1:], 3*time.Second, 3*time.Second)
			s.runLoad(nodes[1:], time.Second, maxHealthyLatency)
		})
	})
}

func TestSlowFollowerDelaysNoOtherReplica(t *testing.T) {
	runSlowdowns(t, func(s *scenario, nodes []*node, fault slowdown) {
		slow := nodes[1]
		slow.setSlowdown(fault)
		s.requireLeaderChanges(0, 0, func() { s.runLoad(slices.Delete(slices.Clone(nodes), 1, 2), 4*time.Second, maxHealthyLatency) })
		for _, n := range nodes {
			// A follower does not fill the narrow link.
			if isSlow := n.replica.GetStatus().IsSlow; isSlow != (n == slow) && fault.bytesPerSecond == 0 {
				reportViolation("status", "IsSlow of n%d is %t", n.id, isSlow)
			}
		}
	})
}

func TestSilentLeaderIsReplacedEarly(t *testing.T) {
	for name, test := range map[string]struct {
		inject func(s *scenario, leader *node)
		maxGap time.Duration
	}{
		"frozen":  {func(s *scenario, leader *node) { leader.pausedUntil = s.now + 2*time.Second }, 260 * time.Millisecond},
		"cut off": {func(s *scenario, leader *node) { s.network.isolateNodes(actionDrop, leader) }, 260 * time.Millisecond},
		"receives nothing": {
			func(s *scenario, leader *node) { s.network.cutLinks(s.nodes, []*node{leader}, actionDrop) }, 400 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithProbes(t, fiveReplicas, func(s *scenario, _ []*node) {
				maxGap := test.maxGap
				if s.config.useLeaderLease {
					maxGap += s.config.electionTimeout
				}
				// A change that helped raises no threshold.
				for range 3 {
					leader := s.findLeader()
					test.inject(s, leader)
					s.requireLeaderChanges(1, 1, func() {
						s.runLoad(s.listNodesExcept(leader), 2*time.Second, maxGap)
						s.network.healLinks()
						s.runFor(time.Second)
					})
				}
			})
		})
	}
}

func TestStallOfAllProcessesKeepsLeader(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		s.requireLeaderChanges(0, 0, func() {
			for _, stall := range []time.Duration{3 * time.Second, 600 * time.Millisecond, 450 * time.Millisecond, 250 * time.Millisecond} {
				for _, n := range nodes {
					n.pausedUntil = s.now + stall
				}
				nodes[0].pausedUntil += 30 * time.Millisecond
				// A pause reorders the proposals that wait for the leader, so some are retransmitted after 200 ms.
				s.runLoad(nodes, stall+time.Second, stall+300*time.Millisecond)
			}
		})
	})
}

func TestSlownessOfAllMachinesKeepsLeader(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"delay", "loss", "CPU quota"} {
		t.Run(name, func(t *testing.T) {
			runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
				s.requireLeaderChanges(0, 0, func() {
					for _, n := range nodes {
						n.setSlowdown(slowdowns[name])
						s.runFor(s.drawDuration(defaultQuotaPeriod / 2))
					}
					s.runLoad(nodes, 5*time.Second, 3*time.Second)
				})
			})
		})
	}
}

func TestBusyMachineKeepsLeaderThatStallsMost(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		s.requireLeaderChanges(0, 0, func() {
			for _, n := range nodes {
				n.setSlowdown(slowdown{throttledDuration: 15 * time.Millisecond, quotaPeriod: defaultQuotaPeriod})
			}
			s.runFor(5 * time.Second)
			nodes[0].setSlowdown(slowdown{throttledDuration: 60 * time.Millisecond, quotaPeriod: defaultQuotaPeriod})
			s.runFor(3 * time.Second)
			nodes[0].pausedUntil = s.now + 400*time.Millisecond
			s.runFor(time.Second)
		})
	})
}

func TestMinorityOfFollowersKeepsLeader(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		s.setFilter(actionDrop, func(m *raft.Message) bool {
			return m.Type == raft.MessageProbe && m.From == nodes[0].id && m.To <= nodes[2].id
		})
		s.requireLeaderChanges(0, 0, func() { s.runLoad(nodes, 3*time.Second, maxHealthyLatency) })
	})
}

// slowDownEachLeader moves fault with the leadership, as overload does.
func (s *scenario) slowDownEachLeader(fault slowdown, duration time.Duration) {
	for endTime := s.now + duration; s.now < endTime; s.runFor(50 * time.Millisecond) {
		leader := s.findLeader()
		for _, n := range s.nodes {
			if n.slowdown = (slowdown{}); n == leader {
				n.slowdown = fault
			}
		}
	}
}

func TestOverloadMovesLeadershipOnlyOnce(t *testing.T) {
	checkOverloadMovesLeadershipOnce(t, 3*time.Second)
}

func TestLeadershipStaysAfterOverload(t *testing.T) {
	checkOverloadMovesLeadershipOnce(t, 6*time.Second)
}

func checkOverloadMovesLeadershipOnce(t *testing.T, healthyDuration time.Duration) {
	runWithProbes(t, fiveReplicas, func(s *scenario, _ []*node) {
		s.requireLeaderChanges(1, 1, func() {
			for range 8 {
				s.slowDownEachLeader(slowdowns["delay"], 6*time.Second)
				s.slowDownEachLeader(slowdown{}, 2*time.Second)
			}
			s.runFor(healthyDuration)
		})
		s.findLeader().setSlowdown(slowdowns["delay"])
		s.requireLeaderChanges(1, 1, func() { s.runFor(3 * time.Second) })
	})
}

func TestStallsOfFaultyLeaderDoNotDelayNextFailover(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ delayDuration, durationAsFollower time.Duration }{
		"delayed, and then silent": {delayDuration: 500 * time.Millisecond},
		"silent, and then slow":    {durationAsFollower: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
				nodes[0].setSlowdown(slowdowns["delay"])
				s.runFor(test.delayDuration)
				nodes[0].setSlowdown(slowdown{throttledDuration: 300 * time.Millisecond, quotaPeriod: 310 * time.Millisecond})
				s.waitUntil("an election", func() bool { return s.findLeader() != nodes[0] })
				s.runFor(test.durationAsFollower)
				nodes[0].setSlowdown(slowdown{})
				s.runFor(4 * time.Second)
				maxGap := 240 * time.Millisecond
				if s.config.useLeaderLease {
					maxGap += s.config.electionTimeout
				}
				s.findLeader().pausedUntil = s.now + maxGap
				s.requireLeaderChanges(1, 1, func() { s.runFor(maxGap) })
			})
		})
	}
}

func TestShortStallsMoveLeadershipOnlyOnce(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, _ []*node) {
		s.requireLeaderChanges(0, 1, func() {
			for range 10 {
				s.findLeader().pausedUntil = s.now + 300*time.Millisecond
				s.runFor(3 * time.Second)
			}
		})
	})
}

func TestLeadershipReturnsToPreferredZone(t *testing.T) {
	runWithProbes(t, clusterConfig{replicaCount: 5, leaderZone: "0"}, func(s *scenario, nodes []*node) {
		preferred := nodes[2]
		requireTransfer := func(timeout time.Duration) {
			if !s.runUntil(timeout, preferred.isLeader) {
				reportViolation("preferred zone", "n%d does not lead after %v", preferred.id, timeout)
			}
		}
		s.requireLeaderChanges(1, 1, func() { s.runLoad(nodes, 5*time.Second, 2*maxHealthyLatency) })
		requireTransfer(0)

		// The member is slow only while it leads, so each return fails.
		s.requireLeaderChanges(3, 3, func() {
			for endTime := s.now + 40*time.Second; s.now < endTime; s.runFor(50 * time.Millisecond) {
				if preferred.slowdown = (slowdown{}); preferred.isLeader() {
					preferred.slowdown = slowdowns["delay"]
				}
			}
		})
		requireTransfer(time.Minute)
	})
}

func TestReadsDoNotWaitForQueuedEntries(t *testing.T) {
	t.Parallel()
	for name, isQueued := range map[string]func(*raft.Message) bool{
		"appends":   func(m *raft.Message) bool { return m.Type == raft.MessageAppend },
		"proposals": func(m *raft.Message) bool { return m.Type == raft.MessageAppendResponse && !m.MayOvertake },
	} {
		t.Run(name, func(t *testing.T) {
			runWithProbes(t, clusterConfig{replicaCount: 5, maxInflightBytes: 500}, func(s *scenario, nodes []*node) {
				s.setFilter(actionHold, isQueued)
				for _, n := range nodes[1:] {
					n.submitWrite(&write{key: "key"})
				}
				s.runFor(maxHealthyLatency)
				for _, n := range nodes {
					if read := n.submitRead("key"); !s.runUntil(maxHealthyLatency, read.hasSucceeded) {
						reportViolation("latency", "%s waits for the queue", read.description)
					}
				}
			})
		})
	}
}

// The smallest window would need over 100 round trips for this backlog.
func TestDistantFollowerCatchesUpInFewRoundTrips(t *testing.T) {
	config := clusterConfig{replicaCount: 3, maxInflightBytes: 2000, retainedLogBytes: 4000, snapshotLogBytes: 64 << 20}
	runWithProbes(t, config, func(s *scenario, nodes []*node) {
		const roundTripTime = 520 * time.Millisecond
		distant := nodes[2]
		distant.setSlowdown(slowdown{sendDelay: roundTripTime})
		distant.killProcess()
		s.commitWrites(nodes[0], 400)
		distant.startProcess()
		s.runLoad(nodes[2:], requestInterval, 13*roundTripTime)
		s.runFor(13 * roundTripTime)
	})
}

// The followers' first proposals after an election are a burst, which can stall a connection that has carried only short messages.
func TestStalledProposalsKeepLeaderAndCommits(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		nodes[4].killProcess()
		s.setFilter(actionHold, func(m *raft.Message) bool { return m.From >= nodes[2].id && !m.MayOvertake })
		for _, n := range nodes[2:4] {
			n.submitWrite(&write{key: "key"})
		}
		s.requireLeaderChanges(0, 0, func() { s.runLoad(nodes[:2], 2*time.Second, 60*time.Millisecond) })
	})
}

func TestLeaderThatStallsAQuarterOfTheTimeIsReplaced(t *testing.T) {
	runWithProbes(t, threeReplicas, func(s *scenario, nodes []*node) {
		nodes[0].setSlowdown(slowdown{throttledDuration: defaultQuotaPeriod / 4, quotaPeriod: defaultQuotaPeriod})
		s.requireLeaderChanges(1, 1, func() { s.runFor(10 * time.Second) })
	})
}

func TestSlowSuccessorOfSlowLeaderIsReplaced(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		nodes[0].setSlowdown(slowdowns["delay"])
		s.waitUntil("an election", func() bool { return s.findLeader() != nil && s.findLeader() != nodes[0] })
		s.findLeader().setSlowdown(slowdowns["delay"])
		s.requireLeaderChanges(1, 1, func() { s.runFor(10 * time.Second) })
	})
}

func TestSlightlyBusyMachineKeepsLeaderWithSustainedStalls(t *testing.T) {
	runWithProbes(t, threeReplicas, func(s *scenario, nodes []*node) {
		for _, n := range nodes[1:] {
			n.setSlowdown(slowdown{throttledDuration: 6 * time.Millisecond, quotaPeriod: defaultQuotaPeriod})
		}
		nodes[0].setSlowdown(slowdown{throttledDuration: 30 * time.Millisecond, quotaPeriod: defaultQuotaPeriod})
		s.requireLeaderChanges(0, 0, func() { s.runFor(20 * time.Second) })
	})
}

func TestChangesThatHelpedDoNotDelayTheNext(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		config clusterConfig
		fault  slowdown
	}{
		"delay":     {threeReplicas, slowdowns["delay"]},
		"CPU quota": {fiveReplicas, slowdown{throttledDuration: 140 * time.Millisecond, quotaPeriod: 150 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithProbes(t, test.config, func(s *scenario, _ []*node) {
				for range 5 {
					leader := s.findLeader()
					leader.setSlowdown(test.fault)
					s.requireLeaderChanges(1, 1, func() { s.runFor(3 * time.Second) })
					leader.setSlowdown(slowdown{})
					s.runFor(3 * time.Second)
				}
			})
		})
	}
}

func (s *scenario) requireSuccessorInNextTerm(leader *node) {
	expectedTerm := leader.replica.GetTerm() + 1
	leader.closeProcess()
	s.waitUntil("an election", func() bool { return s.findLeader() != nil })
	if term := s.findLeader().replica.GetTerm(); term != expectedTerm {
		reportViolation("election", "term is %d, expected %d", term, expectedTerm)
	}
}

func TestSlowSyncsDoNotSplitVotes(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		for _, n := range nodes[1:] {
			n.stalledUntil[replica.StageStorage] = s.now + 40*time.Millisecond
		}
		s.requireSuccessorInNextTerm(nodes[0])
	})
}

func TestRandomSyncDelaysDoNotSplitVotes(t *testing.T) {
	runWithProbes(t, threeReplicas, func(s *scenario, nodes []*node) {
		s.config.maxSyncDelay = 40 * time.Millisecond
		s.requireSuccessorInNextTerm(nodes[0])
	})
}
