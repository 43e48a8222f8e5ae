package peer

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

func (n *testNode) openEmpty(t *testing.T, seeds raft.Membership) {
	n.options.Seeds, n.options.ClientAddress = seeds, n.member.Name+":1"
	n.openTransport(t)
}

func (n *testNode) discoverIdentity(t *testing.T) (raft.Identity, error) {
	return n.Discover(t.Context(), func(error) {})
}

func (n *testNode) requireWaitReason(t *testing.T, expected string) {
	t.Helper()
	if identity, err := n.discovery.RunRound(); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("discovery gave %+v, %v; expected a wait reason with %q", identity, err, expected)
	}
}

func TestEmptySeedsFormOneCluster(t *testing.T) {
	nodes, seeds := newNodes(t, 3)
	identities := make([]raft.Identity, len(nodes))
	var group errgroup.Group
	for index, node := range nodes {
		node.openEmpty(t, seeds)
		group.Go(func() (err error) {
			identities[index], err = node.discoverIdentity(t)
			return err
		})
	}
	testutil.RequireNoError(t, group.Wait())
	for index, identity := range identities {
		member := identities[0].Membership[index]
		if identity.ClusterID != identities[0].ClusterID || !slices.Equal(identity.Membership, identities[0].Membership) ||
			identity.MemberID != member.ID || member.ClientAddress != member.Name+":1" {
			t.Errorf("identity %d is %+v, which disagrees with %+v", index, identity, identities[0])
		}
	}
}

func TestNewClusterNeedsEverySeedWithTheSameList(t *testing.T) {
	nodes, seeds := newNodes(t, 3)
	nodes[0].openEmpty(t, seeds)
	nodes[1].openEmpty(t, seeds)
	nodes[2].openEmpty(t, seeds[1:])
	nodes[0].requireWaitReason(t, "n3 has --cluster")
	nodes[2].Close()
	nodes[0].requireWaitReason(t, "n3 does not answer")
}

func TestSeedWithDataPreventsNewCluster(t *testing.T) {
	nodes, seeds := newNodes(t, 2)
	nodes[1].options.HasData = true
	for _, node := range nodes {
		node.openEmpty(t, seeds)
	}
	for _, node := range nodes {
		node.requireWaitReason(t, "n2 has data but has lost its identity")
	}
}

func TestEmptyReplicaAdoptsNewestMembership(t *testing.T) {
	nodes, old := newNodes(t, 3)
	current := slices.Clone(old)
	current[2].ID, current[2].Name = 9, ""
	nodes[0].startMember(t, testClusterID, old)
	nodes[1].state.appliedIndex, nodes[1].state.log.LastIndex = 5, 5
	nodes[1].startMember(t, testClusterID, current)
	// The only other seed is the stale member.
	nodes[2].openEmpty(t, raft.Membership{old[0], old[2]})
	identity, err := nodes[2].discoverIdentity(t)
	if err != nil || identity.ClusterID != testClusterID || identity.MemberID != 9 {
		t.Fatalf("identity is %+v, %v; expected member 9 of cluster %d", identity, err, testClusterID)
	}
}

func TestEmptyReplicaWaitsForCurrentMembership(t *testing.T) {
	cases := map[string]func(state *nodeState, current raft.Membership){
		"a peer has a quorum": func(state *nodeState, current raft.Membership) { state.membership, state.hasQuorum = current, true },
		"every voter answers, and none knows that the change has committed": func(state *nodeState, current raft.Membership) {
			// The fourth member never answers, but it was removed.
			state.log = raft.LogSummary{LastTerm: 2, LastIndex: 1, Membership: current[:3]}
		},
	}
	for name, learnChange := range cases {
		t.Run(name, func(t *testing.T) {
			nodes, old := newNodes(t, 4)
			current := slices.Clone(old)
			current[2].ID = 9
			for _, node := range nodes[:2] {
				node.state.log = raft.LogSummary{LastTerm: 1, LastIndex: 5}
				node.startMember(t, testClusterID, old)
			}
			nodes[3].listener.Close()
			nodes[2].openEmpty(t, old)
			nodes[2].requireWaitReason(t, "no peer has a quorum that confirms the membership; waiting for n4")
			nodes[1].updateState(func(state *nodeState) { learnChange(state, current) })
			if identity, err := nodes[2].discoverIdentity(t); err != nil || identity.MemberID != 9 {
				t.Fatalf("identity is %+v, %v; expected member 9", identity, err)
			}
		})
	}
}

func TestEmptyReplicaIgnoresMembershipOfLoadingPeer(t *testing.T) {
	nodes, old := newNodes(t, 2)
	current := slices.Clone(old)
	current[1].ID = 9
	nodes[0].options.Identity = raft.Identity{ClusterID: testClusterID, MemberID: old[0].ID, Name: old[0].Name, Membership: old}
	nodes[0].openTransport(t)
	nodes[1].openEmpty(t, old)
	nodes[1].requireWaitReason(t, "still loading")
	nodes[0].updateState(func(state *nodeState) { state.membership = current })
	nodes[0].Start(nodes[0])
	if identity, err := nodes[1].discoverIdentity(t); err != nil || identity.MemberID != 9 {
		t.Fatalf("identity is %+v, %v; expected member 9", identity, err)
	}
}

func TestEmptySeedsJoinMemberThatDialsIn(t *testing.T) {
	nodes, membership := newNodes(t, 3)
	nodes[0].openEmpty(t, membership[:2])
	nodes[1].openEmpty(t, membership[:2])
	nodes[2].startMember(t, testClusterID, membership)
	testutil.WaitUntil(t, "the member has dialed in", func() bool {
		nodes[0].discovery.mutex.Lock()
		defer nodes[0].discovery.mutex.Unlock()
		return len(nodes[0].discovery.callers) > 0
	})
	if identity, err := nodes[0].discoverIdentity(t); err != nil || identity.ClusterID != testClusterID {
		t.Fatalf("identity is %+v, %v; expected cluster %d", identity, err, testClusterID)
	}
}

func TestEmptyReplicaWaitsUnlessItIsAnAbsentMember(t *testing.T) {
	nodes, membership := newNodes(t, 4)
	nodes[0].startMember(t, testClusterID, membership[:2])
	nodes[1].startMember(t, testClusterID, membership[:2])
	nodes[2].openEmpty(t, raft.Membership{membership[0], membership[2]})
	nodes[2].requireWaitReason(t, "quorate member add")
	nodes[3].options.Name = "n2"
	nodes[3].openEmpty(t, raft.Membership{membership[0], {Name: "n2", PeerAddress: membership[3].PeerAddress}})
	nodes[3].requireWaitReason(t, "quorate member replace")

	// The address of a running member was updated to that of an empty replica.
	moved := slices.Clone(membership[:2])
	moved[1].PeerAddress = membership[2].PeerAddress
	moved = append(moved, raft.Member{ID: 9, PeerAddress: membership[1].PeerAddress})
	nodes[0].updateState(func(state *nodeState) { state.membership, state.appliedIndex = moved, 5 })
	nodes[2].requireWaitReason(t, "already runs")
}

func TestParseSeeds(t *testing.T) {
	seeds, err := ParseSeeds([]string{"b=https://b.example:2/", " a=[::1]:1\r\n", ""})
	if actual := FormatSeeds(seeds); err != nil || actual != "a=[::1]:1,b=b.example:2" {
		t.Errorf("seeds are %q, %v", actual, err)
	}
	for _, list := range []string{"a", "=h:1", "a=h", "a=h:0", "a=h:x", "a=:1", "a=0.0.0.0:1", "a=h:1,a=h:2", "a=h:1,b=h:1"} {
		if _, err := ParseSeeds(strings.Split(list, ",")); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}
