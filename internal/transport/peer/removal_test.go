package peer

import (
	"testing"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

func TestRemovalIsBelievedOnlyOnNewerEvidence(t *testing.T) {
	for name, makeEvidenceStale := range map[string]func(state *nodeState){
		"the member has applied more":              func(state *nodeState) { state.appliedIndex = 50 },
		"the commit bound has a higher index":      func(state *nodeState) { state.log.CommitBound = raft.CommitBound{Index: 50, Term: 1} },
		"the commit bound belongs to a later term": func(state *nodeState) { state.log.CommitBound = raft.CommitBound{Index: 5, Term: 3} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stale, current := startPair(t, false, nil)
			current.updateState(makeEvidenceStale)
			remaining := raft.Membership{stale.member}
			stale.updateState(func(state *nodeState) {
				state.hasQuorum, state.membership = true, remaining
				state.appliedIndex, state.log = 10, raft.LogSummary{LastIndex: 10, LastTerm: 2}
			})
			stale.SetMembership(remaining)
			testutil.WaitUntil(t, "the stale peer refuses the member", func() bool {
				c, err := current.dialPeer(stale.member.PeerAddress, purposeSnapshot, stale.member.ID)
				if err == nil {
					c.cancel(nil)
				}
				return err != nil && !current.IsConnected(stale.member.ID)
			})
			if current.getState().isRemoved {
				t.Fatal("the member believed a removal that is older than its own membership")
			}
		})
	}
}

func TestEmptyReplicaIgnoresCandidateBelowCommitBound(t *testing.T) {
	nodes, membership := newNodes(t, 4)
	removed, empty, current := nodes[0], nodes[1], nodes[2]
	commitBound := raft.CommitBound{Index: 9, Term: 2}
	removed.state.log = raft.LogSummary{LastTerm: 1, LastIndex: 5}
	removed.startMember(t, testClusterID, membership[:2])
	current.state.appliedIndex, current.state.log = 9, raft.LogSummary{LastTerm: 2, LastIndex: 9, CommitBound: commitBound}
	current.startMember(t, testClusterID, membership[1:])
	nodes[3].listener.Close()
	empty.openEmpty(t, membership)
	empty.requireWaitReason(t, "waiting for n4")
	current.updateState(func(state *nodeState) { state.hasQuorum = true })
	if identity, err := empty.discoverIdentity(t); err != nil || identity.CommitBound.Index != commitBound.Index {
		t.Fatalf("identity is %+v, %v; expected the commit bound %+v", identity, err, commitBound)
	}
}
