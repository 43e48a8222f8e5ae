package peer

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"quorate/internal/raft"
)

// scriptedPeers maps each address that answers to its hello.
type scriptedPeers map[string]hello

func (p scriptedPeers) newDiscovery(name, seedList string) *Discovery {
	seeds, _ := ParseSeeds([]string{seedList})
	options := &Options{Name: name, PeerAddress: name + ":1", Seeds: seeds, SaveSightings: func([]raft.Sighting) error { return nil }}
	return NewDiscovery(options, func(addresses []string, _ bool) (map[string]hello, map[string]error) {
		responses, failures := map[string]hello{}, map[string]error{}
		for _, address := range addresses {
			if response, isFound := p[address]; isFound {
				responses[address] = response
			} else {
				failures[address] = errors.New("connection refused")
			}
		}
		return responses, failures
	})
}

// buildScriptedHello describes the member called name. Each member's ID is clusterID times ten, plus its index.
func buildScriptedHello(clusterID uint64, name string, lastIndex uint64, names ...string) hello {
	var membership raft.Membership
	for index, name := range names {
		membership = append(membership, raft.Member{ID: raft.MemberID(10*int(clusterID) + index), Name: name, PeerAddress: name + ":1"})
	}
	return hello{
		Identity: raft.Identity{ClusterID: clusterID, MemberID: membership[slices.Index(names, name)].ID, Name: name, Membership: membership},
		Log:      raft.LogSummary{LastIndex: lastIndex, Membership: membership},
	}
}

func runRounds(d *Discovery) (identity raft.Identity, err error) {
	for range 20 {
		if identity, err = d.RunRound(); err == nil {
			break
		}
	}
	return identity, err
}

func requireRoundsWait(t *testing.T, d *Discovery, expectedReason string) {
	t.Helper()
	if identity, err := runRounds(d); err == nil || !strings.Contains(err.Error(), expectedReason) {
		t.Fatalf("discovery gave %+v, %v; expected a wait reason with %q", identity, err, expectedReason)
	}
}

func TestSingleSeedWaitsForCallers(t *testing.T) {
	d := scriptedPeers{}.newDiscovery("n1", "n1=n1:1")
	if identity, err := d.RunRound(); err == nil {
		t.Fatalf("the first round formed the cluster %+v", identity)
	}
	d.RecordCaller(buildScriptedHello(1, "n2", 5, "n1", "n2", "n3"))
	requireRoundsWait(t, d, "n2 (n2:1) was a member of cluster 1")
}

func TestSightingEndsOnceEveryMemberIsEmpty(t *testing.T) {
	peers := scriptedPeers{"n2:1": buildScriptedHello(1, "n2", 5, "n2", "n3")}
	d := peers.newDiscovery("n1", "n1=n1:1,n2=n2:1")
	requireRoundsWait(t, d, "has no member with the peer address")
	peers["n2:1"] = peers.newDiscovery("n2", "n1=n1:1,n2=n2:1").BuildHello()
	requireRoundsWait(t, d, "n3 (n3:1) was a member")
	peers["n3:1"] = hello{HasData: true}
	requireRoundsWait(t, d, "n3 (n3:1) was a member")

	// n3 knows of a later member.
	third := peers.newDiscovery("n3", "n3=n3:1")
	third.RecordCaller(buildScriptedHello(1, "n4", 9, "n3", "n4"))
	peers["n3:1"] = third.BuildHello()
	requireRoundsWait(t, d, "n4 (n4:1) was a member of cluster 1, which n3 has seen")
	peers["n4:1"] = hello{}
	if identity, err := runRounds(d); err != nil || identity.ClusterID == 1 {
		t.Fatalf("discovery gave %+v, %v; expected a new cluster", identity, err)
	}
}

// n1 has formed cluster 2, as release 0.5 does whatever its peers have seen.
func TestMemberOfExistingClusterJoinsNoNewOne(t *testing.T) {
	peers := scriptedPeers{"n1:1": buildScriptedHello(2, "n1", 0, "n1", "n2")}
	d, existing := peers.newDiscovery("n2", "n1=n1:1,n2=n2:1"), buildScriptedHello(1, "n3", 5, "n2", "n3", "n4")
	d.RecordCaller(existing)
	requireRoundsWait(t, d, "n3 (n3:1) was a member of cluster 1")
	existing.IsConfirmed = true
	peers["n3:1"] = existing
	if identity, err := d.RunRound(); err != nil || identity.ClusterID != 1 {
		t.Fatalf("discovery gave %+v, %v; expected cluster 1", identity, err)
	}
}

// n1 runs release 0.5, and has formed cluster 2 before a member of cluster 1 has dialed n2.
func TestNewClusterIsJoinedOnlyAfterWaitForCallers(t *testing.T) {
	peers := scriptedPeers{"n1:1": buildScriptedHello(2, "n1", 0, "n1", "n2")}
	d := peers.newDiscovery("n2", "n1=n1:1,n2=n2:1")
	for range d.getCallerWait() / DiscoveryInterval {
		if identity, err := d.RunRound(); err == nil {
			t.Fatalf("discovery gave %+v before the end of the wait for callers", identity)
		}
	}
	d.RecordCaller(buildScriptedHello(1, "n3", 5, "n2", "n3", "n4"))
	requireRoundsWait(t, d, "n3 (n3:1) was a member of cluster 1")
}

func TestSeedsWaitForCallersConcurrently(t *testing.T) {
	const seedList = "n1=n1:1,n2=n2:1"
	peers := scriptedPeers{}
	peers["n1:1"] = peers.newDiscovery("n1", seedList).BuildHello()
	d := peers.newDiscovery("n2", seedList)
	requireRoundsWait(t, d, "n1 has not yet formed")
	peers["n1:1"] = buildScriptedHello(2, "n1", 0, "n1", "n2")
	if identity, err := d.RunRound(); err != nil || identity.ClusterID != 2 {
		t.Fatalf("discovery gave %+v, %v; expected cluster 2", identity, err)
	}
}

func TestPeerSightingIsCopiedOnlyUnderSameSeeds(t *testing.T) {
	const seedList = "n1=n1:1,n2=n2:1"
	existing := buildScriptedHello(1, "n3", 5, "n3")
	for sightingSeeds, isCopied := range map[string]bool{seedList: true, "n2=n2:1,n3=n3:1": false} {
		peers := scriptedPeers{"n3:1": existing}
		second := peers.newDiscovery("n2", seedList).BuildHello()
		second.Sightings = []announcedSighting{{raft.Sighting{ClusterID: 1, Members: existing.Membership, Seeds: sightingSeeds}, "/data/seen"}}
		peers["n2:1"] = second
		d := peers.newDiscovery("n1", seedList)
		requireRoundsWait(t, d, "/data/seen on n2")
		peers["n2:1"] = peers.newDiscovery("n2", seedList).BuildHello()
		if _, err := runRounds(d); (err != nil) != isCopied {
			t.Errorf("after the removal of a sighting with the seeds %s, discovery gave the error %v; expected a wait: %t", sightingSeeds, err, isCopied)
		}
	}
}

func TestSightingEndsOnlyWithUnrelatedSeeds(t *testing.T) {
	sighting := raft.Sighting{ClusterID: 1, Members: buildScriptedHello(1, "n4", 5, "n3", "n4").Membership, Seeds: "n1=n1:1,n2=n2:1,n3=n3:1"}
	for seedList, expectedCount := range map[string]int{
		sighting.Seeds: 2, "n1=n1:1": 2, "n1=n1:1,n2=n2:1": 2, "n1=n1:1,n4=n4:1,n5=n5:1": 2, "n1=n1:1,n2=other:1": 0,
	} {
		options := scriptedPeers{}.newDiscovery("n1", seedList).options
		options.Sightings, options.FormerCluster = []raft.Sighting{sighting}, sighting
		if actualCount := len(NewDiscovery(options, nil).BuildHello().Sightings); actualCount != expectedCount {
			t.Errorf("with --cluster %s the hello has %d sightings, expected %d", seedList, actualCount, expectedCount)
		}
	}
}
