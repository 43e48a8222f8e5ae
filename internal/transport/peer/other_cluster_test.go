package peer

import (
	"strings"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

func TestOnlySeedsClusterOfThisMemberOutweighsAnother(t *testing.T) {
	const ownAddress, knownAddress, otherAddress = "own:1", "known:1", "other:1"
	// The cluster at knownAddress has a member n2 at ownAddress, and that at otherAddress has none.
	known := hello{IsConfirmed: true, Identity: raft.Identity{ClusterID: 1, MemberID: 1, Name: "n1", Membership: raft.Membership{
		{ID: 1, Name: "n1", PeerAddress: knownAddress}, {ID: 2, Name: "n2", PeerAddress: ownAddress},
	}}}
	other := hello{IsConfirmed: true, Identity: raft.Identity{ClusterID: 2, MemberID: 3, Name: "n3", Membership: raft.Membership{
		{ID: 3, Name: "n3", PeerAddress: otherAddress},
	}}}
	for _, test := range []struct {
		ownName, seeds string
		isAdopted      bool
	}{
		{"n2", "n1=known:1,n2=own:1,n3=other:1", true},
		{"n2", "n2=own:1,n3=other:1", false},
		{"n2", "n5=known:1,n2=own:1,n3=other:1", false},
		{"n4", "n1=known:1,n4=own:1,n3=other:1", false},
	} {
		seeds, _ := ParseSeeds([]string{test.seeds})
		discovery := &Discovery{options: &Options{Name: test.ownName, PeerAddress: ownAddress, Seeds: seeds}}
		o := newObservations()
		o.responses[knownAddress], o.responses[otherAddress] = known, other
		identity, err := discovery.adoptIdentity(o)
		if isRefused := err != nil && strings.Contains(err.Error(), "wrong cluster"); isRefused == test.isAdopted || (identity.MemberID == 2) != test.isAdopted {
			t.Errorf("%s with --cluster %s got member ID %d and %v, expected adoption: %t", test.ownName, test.seeds, identity.MemberID, err, test.isAdopted)
		}
	}
}

func TestAddedMemberWithoutNameIgnoresOtherCluster(t *testing.T) {
	seeds, _ := ParseSeeds([]string{"n1=known:1,n2=own:1,n3=other:1"})
	discovery, o := &Discovery{options: &Options{Name: "n2", PeerAddress: "own:1", Seeds: seeds}}, newObservations()
	o.responses["known:1"] = hello{IsConfirmed: true, Identity: raft.Identity{ClusterID: 1, MemberID: 1, Name: "n1", Membership: raft.Membership{{ID: 2, PeerAddress: "own:1"}}}}
	o.responses["other:1"] = hello{IsConfirmed: true, Identity: raft.Identity{ClusterID: 2, MemberID: 3, Name: "n3"}}
	if identity, err := discovery.adoptIdentity(o); identity.MemberID != 2 {
		t.Errorf("member ID is %d with error %v, expected 2", identity.MemberID, err)
	}
}

// Both other seeds were replaced, and one of their addresses belongs to an unrelated cluster.
func TestUnrelatedClusterAtFormerSeedIsIgnored(t *testing.T) {
	own := buildScriptedHello(1, "n4", 5, "n3", "n4", "n5")
	own.IsConfirmed = true
	peers := scriptedPeers{"n1:1": buildScriptedHello(2, "staging", 5, "staging"), "n4:1": own}
	d := peers.newDiscovery("n3", "n1=n1:1,n2=n2:1,n3=n3:1")
	d.RecordCaller(own)
	if identity, err := d.RunRound(); err != nil || identity.ClusterID != 1 {
		t.Fatalf("discovery gave %+v, %v; expected cluster 1", identity, err)
	}
}

func TestMemberNoticesThatPeerHasJoinedOtherCluster(t *testing.T) {
	nodes, membership := newNodes(t, 3)
	nodes[0].startMember(t, testClusterID, membership)
	nodes[1].startMember(t, testClusterID, membership)
	nodes[2].openEmpty(t, membership)
	if nodes[0].HasMemberInOtherCluster() {
		t.Fatal("an own member or an empty replica counts as a member of another cluster")
	}
	testutil.RequireNoError(t, nodes[2].saveIdentity(raft.Identity{ClusterID: testClusterID + 1, MemberID: 9}))
	if !nodes[0].HasMemberInOtherCluster() {
		t.Error("the member of another cluster was not noticed")
	}
}

func TestUnrelatedClusterWithNameOfFormerSeedIsIgnored(t *testing.T) {
	own := buildScriptedHello(1, "n4", 5, "n3", "n4", "n5")
	own.IsConfirmed = true
	peers := scriptedPeers{"n1:1": buildScriptedHello(2, "n1", 5, "n1", "n6", "n7"), "n4:1": own}
	d := peers.newDiscovery("n3", "n1=n1:1,n2=n2:1,n3=n3:1")
	d.RecordCaller(own)
	if identity, err := d.RunRound(); err != nil || identity.ClusterID != 1 {
		t.Fatalf("discovery gave %+v, %v; expected cluster 1", identity, err)
	}
}
