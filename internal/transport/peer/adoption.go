package peer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
)

// adoptIdentity takes the ID of the member at this replica's peer address.
//
// An old membership may name a removed member there, and an adopted identity is permanent. So a peer must have
// confirmed the membership with a quorum, or need only this replica for a unanimous election. These are also the
// two ways in which an empty replica becomes verified, so waiting for them costs no availability.
func (d *Discovery) adoptIdentity(o *observations) (raft.Identity, error) {
	o.omitUnestablishedClusters()
	o.omitOtherClusters(d.options)
	members := o.listMembers()
	loaded := slices.DeleteFunc(slices.Clone(members), func(remote hello) bool { return remote.IsLoading })
	if len(loaded) == 0 {
		return raft.Identity{}, fmt.Errorf("%s is still loading its data", members[0].Name)
	}
	source := slices.MaxFunc(loaded, func(a, b hello) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) })
	for _, remote := range members {
		if remote.ClusterID != source.ClusterID {
			return raft.Identity{}, fmt.Errorf("%s is in cluster %x but %s is in cluster %x: stop the replicas of the wrong cluster",
				source.Name, source.ClusterID, remote.Name, remote.ClusterID)
		}
	}
	membership, isCurrent := source.Membership, true
	if index := slices.IndexFunc(loaded, func(remote hello) bool { return remote.IsConfirmed }); index >= 0 {
		source, membership = loaded[index], loaded[index].Membership
	} else if candidate, hasCandidate := o.findUnanimousCandidate(d.options.PeerAddress); hasCandidate {
		source, membership = candidate, candidate.Log.Membership
	} else {
		isCurrent = false
	}
	member, isMember := findMemberAt(membership, d.options.PeerAddress)
	commitBound := o.findCommitBound()
	reachesCommitBound := func(remote hello) bool { return !commitBound.IsAbove(remote.Log.LastIndex, remote.Log.LastTerm) }
	switch {
	// A matching name is not enough: the member may still run at its old address, behind
	// a partition, and two processes must never act as one member.
	case !isMember:
		return raft.Identity{}, d.buildNonMemberError(o, source.ClusterID)
	case slices.ContainsFunc(members, func(remote hello) bool { return remote.MemberID == member.ID }):
		return raft.Identity{}, fmt.Errorf("another replica already runs as member %x", member.ID)
	case !isCurrent && len(loaded) == len(members) && !slices.ContainsFunc(members, reachesCommitBound):
		return raft.Identity{}, fmt.Errorf("no member that answers has the committed entries of cluster %x; waiting for one that has them. If none has, %s",
			source.ClusterID, raft.LostEntriesAdvice)
	case !isCurrent:
		return raft.Identity{}, fmt.Errorf("no peer has a quorum that confirms the membership; waiting for %s",
			cmp.Or(strings.Join(o.listSilentVoters(membership, d.options.PeerAddress), ", "), "an election"))
	}
	if !o.hasEstablishedCluster() {
		// Joining takes part in forming this cluster.
		if err := d.checkSightings(o); err != nil {
			return raft.Identity{}, err
		}
	}
	return raft.Identity{ClusterID: source.ClusterID, MemberID: member.ID, Name: d.options.Name, Membership: source.Membership, CommitBound: commitBound}, nil
}

// buildNonMemberError explains how to join clusterID, and how to leave it aside.
func (d *Discovery) buildNonMemberError(o *observations, clusterID uint64) error {
	if names := o.listProbingMembers(d.options.PeerAddress); len(names) > 0 && !d.hasMemberAtSeed(o, clusterID) {
		return fmt.Errorf("cluster %x has no member with the peer address %s, but still runs: run `quorate member add` or `quorate member replace`. "+
			"To start an empty cluster beside it, restart %s without that address in --cluster, and remove these files while all their replicas are stopped: %s",
			clusterID, d.options.PeerAddress, strings.Join(names, ", "), strings.Join(d.listSightingFiles(o), ", "))
	}
	if !d.isContactedDirectly(o, clusterID) {
		return fmt.Errorf("cluster %x has no member with the peer address %s and none in --cluster, but was seen earlier and still runs. "+
			"To start an empty cluster beside it, remove these files while all their replicas are stopped: %s",
			clusterID, d.options.PeerAddress, strings.Join(d.listSightingFiles(o), ", "))
	}
	return fmt.Errorf("cluster %x has no member with the peer address %s: run `quorate member add` or `quorate member replace`. "+
		"To use this replica for another cluster, stop it, empty its data directory and change --cluster", clusterID, d.options.PeerAddress)
}

// omitOtherClusters keeps only the clusters that match the flags, if there is one: they answer at a seed under that seed's name, and have
// a member with this replica's name and address. The address of a seed that was removed long ago may belong to another cluster by now.
// The address alone would also match a cluster that this machine has left, while the intended one has not added it yet.
// Without such a cluster, it omits those that neither answer under a seed's name nor have a member at this replica's address.
func (o *observations) omitOtherClusters(options *Options) {
	matchesFlags, isRelated := map[uint64]bool{}, map[uint64]bool{}
	findOwnMember := func(remote hello) (raft.Member, bool) {
		return findMemberAt(slices.Concat(remote.Log.Membership, remote.Membership), options.PeerAddress)
	}
	for _, seed := range options.Seeds {
		remote := o.responses[seed.PeerAddress]
		if remote.ClusterID == 0 || remote.Name != seed.Name {
			continue
		}
		isRelated[remote.ClusterID] = true
		// An added member has no name until it has joined.
		if own, isMember := findOwnMember(remote); isMember && (own.Name == options.Name || own.Name == "") {
			matchesFlags[remote.ClusterID] = true
		}
	}
	for _, remote := range o.listMembers() {
		if _, isMember := findOwnMember(remote); isMember {
			isRelated[remote.ClusterID] = true
		}
	}
	o.keepClusters(isRelated)
	o.keepClusters(matchesFlags)
	o.omitClustersAtReusedSeeds(options)
}

// omitClustersAtReusedSeeds prefers a cluster that has a member with this replica's name and address to one that lacks some other seed.
// A cluster with every other seed may be the intended one, which has not added this replica yet.
func (o *observations) omitClustersAtReusedSeeds(options *Options) {
	isKept, hasOwnCluster := map[uint64]bool{}, false
	for _, remote := range o.listMembers() {
		membership := slices.Concat(remote.Log.Membership, remote.Membership)
		isMissing := func(seed raft.Member) bool {
			_, isMember := findMemberAt(membership, seed.PeerAddress)
			return !isMember && seed.PeerAddress != options.PeerAddress
		}
		isMisnamed := func(seed raft.Member) bool {
			member, isMember := findMemberAt(membership, seed.PeerAddress)
			return isMember && member.Name != "" && member.Name != seed.Name
		}
		own, isMember := findMemberAt(membership, options.PeerAddress)
		isOwn := isMember && own.Name == options.Name && !slices.ContainsFunc(options.Seeds, isMisnamed)
		hasOwnCluster = hasOwnCluster || isOwn
		if isMember || !slices.ContainsFunc(options.Seeds, isMissing) {
			isKept[remote.ClusterID] = true
		}
	}
	if hasOwnCluster {
		o.keepClusters(isKept)
	}
}

// keepClusters omits the hellos of all other clusters, unless isKept is empty.
func (o *observations) keepClusters(isKept map[uint64]bool) {
	isOther := func(remote hello) bool {
		return len(isKept) > 0 && remote.ClusterID != 0 && !isKept[remote.ClusterID]
	}
	o.callers = slices.DeleteFunc(o.callers, isOther)
	maps.DeleteFunc(o.responses, func(_ string, remote hello) bool { return isOther(remote) })
}

// findCommitBound returns a lower bound of what the peers know to be committed.
func (o *observations) findCommitBound() (commitBound raft.CommitBound) {
	for _, remote := range o.listMembers() {
		commitBound = commitBound.MergeWith(remote.CommitBound).MergeWith(remote.Log.CommitBound).MergeWith(raft.CommitBound{CommitIndex: remote.AppliedIndex})
	}
	return commitBound
}

// findUnanimousCandidate returns a peer that every voter would vote for, if one of them is the empty replica at ownAddress.
// A voter was added by an earlier change than the one that promoted it, so its addition has committed.
func (o *observations) findUnanimousCandidate(ownAddress string) (hello, bool) {
	members, commitBound := o.listMembers(), o.findCommitBound()
	for _, candidate := range members {
		membership := candidate.Log.Membership
		own, isMember := findMemberAt(membership, ownAddress)
		isRefusing := func(remote hello) bool {
			return membership.IsVoter(remote.MemberID) && candidate.Log.IsBehind(remote.Log)
		}
		if isMember && !own.IsLearner && !candidate.IsLoading && !slices.ContainsFunc(members, isRefusing) &&
			!commitBound.IsAbove(candidate.Log.LastIndex, candidate.Log.LastTerm) && len(o.listSilentVoters(membership, ownAddress)) == 0 {
			return candidate, true
		}
	}
	return hello{}, false
}

// listSilentVoters names the other voters that have neither described their log nor answered as an empty replica.
func (o *observations) listSilentVoters(membership raft.Membership, ownAddress string) (names []string) {
	members := o.listMembers()
	for _, member := range membership {
		address := netaddr.StripScheme(member.PeerAddress)
		response, hasResponse := o.responses[address]
		isEmpty := address == ownAddress || (hasResponse && response.ClusterID == 0)
		hasLog := slices.ContainsFunc(members, func(remote hello) bool { return remote.MemberID == member.ID && !remote.IsLoading })
		if !member.IsLearner && !isEmpty && !hasLog {
			names = append(names, fmt.Sprintf("%s (%s)", member.Name, address))
		}
	}
	return names
}

func findMemberAt(membership raft.Membership, peerAddress string) (raft.Member, bool) {
	for _, member := range membership {
		if netaddr.StripScheme(member.PeerAddress) == peerAddress {
			return member, true
		}
	}
	return raft.Member{}, false
}
