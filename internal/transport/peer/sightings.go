package peer

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
)

// Silence does not prove that a cluster has ended. So a replica remembers each cluster that it sees, and names it
// in its hellos. A new cluster needs a response without data from every member of every cluster that a peer names.

// announcedSighting is a sighting in a hello.
type announcedSighting struct {
	raft.Sighting
	// Path is the sender's file that holds the sighting.
	Path string `json:"path"`
}

// isEstablished is false only for a member of a cluster that is not known to have had a leader, or a restored state.
func (h hello) isEstablished() bool {
	return h.ClusterID != 0 && (h.IsLoading || h.AppliedIndex > 0 || h.Log.LastIndex > 0 ||
		h.CommitBound.IsAbove(0, 0) || h.Log.CommitBound.IsAbove(0, 0))
}

// hasEstablishedCluster is true only on evidence, which a member that is loading does not give.
func (o *observations) hasEstablishedCluster() bool {
	return slices.ContainsFunc(o.listMembers(), func(remote hello) bool { return !remote.IsLoading && remote.isEstablished() })
}

// isReassignedSince reports whether the seeds name other machines, and none that was a seed or a member at sighting.
// Neither a missing --cluster nor an updated list of the same cluster does that.
func (d *Discovery) isReassignedSince(sighting raft.Sighting) bool {
	formerSeeds, _ := ParseSeeds([]string{sighting.Seeds})
	if len(formerSeeds) == 0 || len(d.options.Seeds) < 2 {
		return false
	}
	return !hasOtherMachine(d.options.Seeds, slices.Concat(formerSeeds, sighting.Members), d.options.PeerAddress)
}

// isContactedDirectly reports whether a member of clusterID has dialed in or answered at a seed.
func (d *Discovery) isContactedDirectly(o *observations, clusterID uint64) bool {
	return slices.ContainsFunc(o.callers, func(remote hello) bool { return remote.ClusterID == clusterID }) || d.hasMemberAtSeed(o, clusterID)
}

func (d *Discovery) hasMemberAtSeed(o *observations, clusterID uint64) bool {
	return slices.ContainsFunc(d.options.Seeds, func(seed raft.Member) bool { return o.responses[seed.PeerAddress].ClusterID == clusterID })
}

// listRecordableMembers omits the clusters that only a peer has seen, with another --cluster.
// Their copies would return to that peer after the removal of its file.
func (d *Discovery) listRecordableMembers(o *observations) []hello {
	isSighted, seedList := map[uint64]bool{}, FormatSeeds(d.options.Seeds)
	for _, sighting := range d.listOwnSightings() {
		isSighted[sighting.ClusterID] = true
	}
	for _, sender := range o.responses {
		for _, sighting := range sender.Sightings {
			if sighting.Seeds == seedList {
				isSighted[sighting.ClusterID] = true
			}
		}
	}
	return slices.DeleteFunc(o.listMembers(), func(remote hello) bool {
		return !isSighted[remote.ClusterID] && !d.isContactedDirectly(o, remote.ClusterID)
	})
}

// listSightingFiles names each file of this replica and of the responders that holds a sighting.
func (d *Discovery) listSightingFiles(o *observations) (files []string) {
	for _, sender := range slices.Insert(o.listResponses(), 0, d.BuildHello()) {
		for _, sighting := range sender.Sightings {
			files = append(files, sighting.Path+" on "+sender.Name)
		}
	}
	return slices.Compact(files)
}

// recordSighting requires mutex. Only a confirmed membership removes members, because any other may be obsolete.
func (d *Discovery) recordSighting(remote hello) {
	index := slices.IndexFunc(d.sightings, func(known raft.Sighting) bool { return known.ClusterID == remote.ClusterID })
	if index < 0 {
		index = len(d.sightings)
		seedList := FormatSeeds(d.options.Seeds)
		if remote.ClusterID == d.formerCluster.ClusterID {
			seedList = d.formerCluster.Seeds
		}
		d.sightings = append(d.sightings, raft.Sighting{ClusterID: remote.ClusterID, Seeds: seedList})
	}
	var members raft.Membership
	for _, member := range slices.Concat(remote.Log.Membership, remote.Membership) {
		members = append(members, raft.Member{Name: member.Name, PeerAddress: netaddr.StripScheme(member.PeerAddress)})
	}
	if !remote.IsConfirmed {
		members = slices.Concat(d.sightings[index].Members, members)
	}
	slices.SortStableFunc(members, func(a, b raft.Member) int { return cmp.Compare(a.PeerAddress, b.PeerAddress) })
	d.sightings[index].Members = slices.CompactFunc(members, func(a, b raft.Member) bool { return a.PeerAddress == b.PeerAddress })
}

// saveSightings records the clusters of a round, and saves them with those of the callers.
func (d *Discovery) saveSightings(o *observations) error {
	members := d.listRecordableMembers(o)
	d.mutex.Lock()
	for _, isConfirmed := range []bool{false, true} {
		for _, remote := range members {
			if remote.IsConfirmed == isConfirmed {
				d.recordSighting(remote)
			}
		}
	}
	sightings := slices.Clone(d.sightings)
	d.mutex.Unlock()
	isSame := func(a, b raft.Sighting) bool { return a.ClusterID == b.ClusterID && slices.Equal(a.Members, b.Members) }
	if slices.EqualFunc(sightings, d.savedSightings, isSame) {
		return nil
	}
	if err := d.options.SaveSightings(sightings); err != nil {
		return fmt.Errorf("save %s: %w", d.options.SightingsPath, err)
	}
	d.savedSightings = sightings
	return nil
}

func (d *Discovery) listOwnSightings() (announced []announcedSighting) {
	if former := d.formerCluster; len(former.Members) > 0 {
		announced = append(announced, announcedSighting{former, d.options.FormerClusterPath})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, sighting := range d.sightings {
		announced = append(announced, announcedSighting{sighting, d.options.SightingsPath})
	}
	return announced
}

// querySightedMembers follows the sightings of this replica and of each responder, until it finds an established cluster.
func (d *Discovery) querySightedMembers(o *observations) {
	for !slices.ContainsFunc(o.listMembers(), hello.isEstablished) {
		var members raft.Membership
		for _, sender := range append(o.listResponses(), d.BuildHello()) {
			for _, sighting := range sender.Sightings {
				members = append(members, sighting.Members...)
			}
		}
		addresses := o.listUnqueriedAddresses(members, d.options.PeerAddress)
		if len(addresses) == 0 {
			return
		}
		d.queryAddresses(o, addresses, false)
	}
}

// checkSightings returns an error while a cluster that this replica or a responder has seen may exist.
// No cluster in o may be established.
func (d *Discovery) checkSightings(o *observations) error {
	for _, sender := range slices.Insert(o.listResponses(), 0, d.BuildHello()) {
		for _, sighting := range sender.Sightings {
			advice := fmt.Sprintf("To start an empty cluster instead, stop %s and remove its file %s", sender.Name, sighting.Path)
			if len(sighting.Members) == 0 {
				return fmt.Errorf("%s has seen a cluster whose members are unknown: start them. %s", sender.Name, advice)
			}
			for _, member := range sighting.Members {
				address := netaddr.StripScheme(member.PeerAddress)
				response, hasResponse := o.responses[address]
				if address != d.options.PeerAddress && (!hasResponse || (response.ClusterID == 0 && response.HasData)) {
					return fmt.Errorf("%s (%s) was a member of cluster %x, which %s has seen, and may hold its data: start it. %s",
						member.Name, address, sighting.ClusterID, sender.Name, advice)
				}
			}
		}
	}
	return nil
}

// omitUnestablishedClusters prefers an established cluster to one that formed while it was unreachable.
// The first election of a cluster needs every member, so one that this replica does not join never serves.
func (o *observations) omitUnestablishedClusters() {
	isEstablished := map[uint64]bool{}
	for _, remote := range o.listMembers() {
		if remote.isEstablished() {
			isEstablished[remote.ClusterID] = true
		}
	}
	o.keepClusters(isEstablished)
}
