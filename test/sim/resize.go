package sim

import (
	"slices"

	"quorate/internal/raft"
)

// resizeCluster changes the membership of a cluster without faults until it has voterCount voters, or no node can be added.
func (f *faultInjector) resizeCluster(voterCount int) {
	for deadline := f.now + livenessTimeout; ; f.runFor(f.config.electionTimeout / 2) {
		membership, leader := f.checker.membership, f.findLeader()
		learnerIndex := slices.IndexFunc(membership, func(member raft.Member) bool { return member.IsLearner })
		change := raft.MembershipChange{Kind: raft.ChangeRemove, Member: drawElement(f.random, membership...)}
		switch actualCount := membership.CountVoters(); {
		case actualCount == voterCount || len(membership) == 1:
			return
		case f.now > deadline:
			reportViolation(checkerLiveness, "the cluster has %d voters, expected %d\n%s", actualCount, voterCount, f.describeNodes())
		case leader == nil:
			continue
		// A sole voter needs a learner to grow again.
		case learnerIndex < 0 && (actualCount < voterCount || actualCount == 2):
			if len(f.nodes) == maxNodeCount {
				return
			}
			change = raft.MembershipChange{Kind: raft.ChangeAdd, Member: f.addJoiner()}
			change.Member.IsLearner = true
		case actualCount < voterCount:
			change = raft.MembershipChange{Kind: raft.ChangePromote, Member: membership[learnerIndex]}
		case change.Member.IsLearner:
			continue
		}
		for _, member := range membership {
			f.saveDiskImage(f.getNode(member.ID))
		}
		f.proposeChange(leader, change)
	}
}

// checkIdleMajority lets a recovered cluster change its size and fall idle, kills every process, and requires that any majority resumes.
func (f *faultInjector) checkIdleMajority() {
	f.resizeCluster(max(f.checker.membership.CountVoters()+drawElement(f.random, -1, 0, 1), 1))
	f.runFor(f.config.electionTimeout)
	membership := f.checker.membership
	voters := slices.DeleteFunc(slices.Clone(membership), func(member raft.Member) bool { return member.IsLearner })
	f.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	for _, n := range f.nodes {
		n.onStop = nil
		n.killProcess()
	}
	majority := voters[:membership.GetQuorumSize()]
	for _, member := range majority {
		f.getNode(member.ID).startProcess()
	}
	f.requireService(&majority)
	f.counters["restart of an idle majority"]++
}
