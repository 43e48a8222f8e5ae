package sim

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/storage/vfs"
	"quorate/test/memfs"
)

func (s *scenario) removeVoter(proposer, removed *node) {
	s.runFor(150 * time.Millisecond)
	removed.isRemovalRequested = true
	s.checker.minVoterCount = min(s.checker.minVoterCount, s.checker.membership.CountVoters()-1)
	s.requireChange(proposer, raft.ChangeRemove, describeMember(removed.id))
}

func (s *scenario) promoteLearner(leader, learner *node) {
	s.runFor(150 * time.Millisecond)
	s.requireChange(leader, raft.ChangePromote, describeMember(learner.id))
	s.runFor(10 * time.Millisecond)
}

// shrinkAndRegrow leaves the first voterCount of three nodes as the only voters, calls onShrunk,
// and adds voters until those are a minority. The last node then leads.
func (s *scenario) shrinkAndRegrow(voterCount int, onShrunk func()) (leader *node) {
	first := s.nodes[0]
	var learners []*node
	for range voterCount + 1 {
		learners = append(learners, s.addLearner(first))
	}
	for _, removed := range s.nodes[voterCount:3] {
		s.removeVoter(first, removed)
	}
	s.commitWrites(first, 3)
	onShrunk()
	s.commitWrites(first, 3)
	for _, learner := range learners {
		s.promoteLearner(first, learner)
	}
	s.deposeLeader()
	leader = learners[voterCount]
	s.electLeader(leader)
	s.commitWrites(leader, 1)
	return leader
}

func runWithEarlierMemberships(t *testing.T, script func(s *scenario, formerVoters []*node)) {
	for _, voterCount := range []int{1, 2} {
		runScenario(t, clusterConfig{replicaCount: 3, maxInflightBytes: 1}, func(s *scenario, nodes []*node) { script(s, nodes[:voterCount]) })
	}
}

func TestWipedVotersDoNotReviveEarlierMembership(t *testing.T) {
	t.Run("peers send a commit bound", func(t *testing.T) { checkWipedVoters(t, false) })
	t.Run("peers run release 0.1", func(t *testing.T) { checkWipedVoters(t, true) })
}

func checkWipedVoters(t *testing.T, omitsCommitBound bool) {
	runWithEarlierMemberships(t, func(s *scenario, formerVoters []*node) {
		s.network.omitsCommitBound = func(*raft.Message) bool { return omitsCommitBound }
		var prefixIndex uint64
		leader := s.shrinkAndRegrow(len(formerVoters), func() { prefixIndex = s.checker.appliedIndex })
		s.setFilter(actionDrop, func(m *raft.Message) bool { return len(m.Entries) > 0 && m.Index >= prefixIndex })
		for _, n := range formerVoters {
			n.restartWithDisk(s.newEmptyDisk())
			s.waitUntil("a saved prefix", func() bool { return n.replica.GetStatus().SavedIndex >= prefixIndex })
		}
		leader.killProcess()
		s.network.isolateNodes(actionDrop, formerVoters...)
		s.requireNoElection(formerVoters...)
		for _, n := range formerVoters {
			n.rebootMachine()
			n.startProcess()
		}
		s.requireNoElection(formerVoters...)
		if reason := formerVoters[0].replica.GetStatus().WaitReason; !strings.Contains(reason, "lacks committed entries") {
			reportViolation("schedule", "wait reason is %q, expected the missing entries", reason)
		}
	})
}

func TestDamagedLogsDoNotReviveEarlierMembership(t *testing.T) {
	runWithEarlierMemberships(t, func(s *scenario, formerVoters []*node) {
		var oldDisks []*memfs.FS
		s.shrinkAndRegrow(len(formerVoters), func() { oldDisks = cloneDisks(formerVoters) })
		s.network.isolateNodes(actionDrop, formerVoters...)
		s.runFor(10 * time.Millisecond)
		for index, n := range formerVoters {
			// The WAL loses everything after the earlier membership, and the other files stay current.
			for _, path := range n.disk.ListAllFiles() {
				if !strings.Contains(path, replica.WALDirectoryName) {
					copyFile(n.disk, oldDisks[index], path)
				}
			}
			n.restartWithDisk(oldDisks[index])
		}
		s.requireNoElection(formerVoters...)
	})
}

func TestOldDisksLearnCommitBoundFromAnyCurrentMember(t *testing.T) {
	t.Run("connections stay open", func(t *testing.T) { checkOldDisks(t, false) })
	t.Run("connections end before the periodic commit bound message", func(t *testing.T) { checkOldDisks(t, true) })
}

func checkOldDisks(t *testing.T, isolatesVoters bool) {
	runWithEarlierMemberships(t, func(s *scenario, formerVoters []*node) {
		var oldDisks []*memfs.FS
		leader := s.shrinkAndRegrow(len(formerVoters), func() { oldDisks = cloneDisks(formerVoters) })
		leader.killProcess()
		s.runFor(10 * time.Millisecond)
		for index, n := range formerVoters {
			n.restartWithDisk(oldDisks[index])
		}
		if isolatesVoters {
			s.runFor(50 * time.Millisecond)
			s.network.isolateNodes(actionDrop, formerVoters...)
		}
		s.requireNoElection(formerVoters...)
	})
}

func cloneDisks(nodes []*node) (disks []*memfs.FS) {
	for _, n := range nodes {
		disks = append(disks, n.disk.Clone())
	}
	return disks
}

func copyFile(source, destination *memfs.FS, path string) {
	content, err := vfs.ReadFile(source, path, nil)
	if err == nil {
		err = vfs.ReplaceFile(destination, path, content)
	}
	if err != nil {
		panic(err)
	}
}

// A leader that removes itself holds a lease from the other voters alone.
func TestRestartedVotersWaitForLeaseExpiryOfRemovedLeader(t *testing.T) {
	for _, stopNode := range []func(*node){(*node).killProcess, (*node).rebootMachine} {
		for _, voterCount := range []int{2, 3} {
			runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
				leader, others := nodes[0], nodes[1:voterCount]
				for _, removed := range nodes[voterCount:] {
					s.removeVoter(leader, removed)
				}
				s.network.cutLinks(others, nodes[:1], actionDrop)
				leader.isRemovalRequested, s.checker.minVoterCount = true, voterCount-1
				if err := leader.replica.ProposeChange(raft.MembershipChange{Kind: raft.ChangeRemove, Member: describeMember(leader.id)}, nil); err != nil {
					panic(err)
				}
				leader.scheduleSignaledStages()
				s.runFor(10 * time.Millisecond)
				s.network.isolateNodes(actionDrop, leader)
				s.runFor(5 * time.Millisecond)
				for _, n := range others {
					stopNode(n)
					n.startProcess()
				}
				s.electLeader(others[0])
				s.commitWrites(others[0], 1)
				if leader.isRunning() {
					s.requireNever("the removed leader served the read", leader.submitRead("key").hasSucceeded)
				}
			})
		}
	}
}

func TestPromotedVoterCountsAfterIdleClusterRestarts(t *testing.T) {
	for _, missesCommit := range []bool{false, true} {
		runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
			leader, candidate := nodes[0], nodes[1]
			s.promoteLearner(leader, s.addLearner(leader))
			promoted := s.addLearner(leader)
			commitIndex := leader.replica.GetStatus().CommitIndex
			s.setFilter(actionDrop, func(m *raft.Message) bool { return missesCommit && m.To == candidate.id && m.Commit > commitIndex })
			s.promoteLearner(leader, promoted)
			for _, n := range s.nodes {
				n.killProcess()
			}
			s.filter = nil
			for _, n := range []*node{candidate, nodes[2], promoted} {
				n.startProcess()
			}
			s.electLeader(candidate)
			s.commitWrites(candidate, 1)
		})
	}
}

// The candidate missed its removal, and the other two founders lose their disks.
func TestWipedVotersRefuseCandidateOfEarlierMembership(t *testing.T) {
	runScenario(t, clusterConfig{replicaCount: 3, maxInflightBytes: 1}, func(s *scenario, nodes []*node) {
		removed := nodes[2]
		removed.killProcess()
		leader := s.shrinkAndRegrow(2, func() {})
		s.setFilter(actionDrop, func(m *raft.Message) bool { return len(m.Entries) > 0 && m.Index > 0 })
		for _, n := range nodes[:2] {
			n.restartWithDisk(s.newEmptyDisk())
		}
		s.runFor(2 * time.Second)
		leader.killProcess()
		s.network.isolateNodes(actionDrop, nodes...)
		// A candidate of release 0.1 ignores the commit bound that the voters send.
		s.network.omitsCommitBound = func(m *raft.Message) bool { return m.To == removed.id }
		removed.startProcess()
		s.requireNoElection(removed)
	})
}
