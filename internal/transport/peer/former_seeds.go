package peer

import (
	"slices"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
)

// otherClusterProbeDelay separates the probes of a seed's address while a member of another cluster answers there.
const otherClusterProbeDelay = time.Second

// probeFormerSeed dials address whenever it is no member's, until the transport closes. Machines that members have left
// may all return empty with their former --cluster. No link dials them, so they would form a second cluster.
func (t *Transport) probeFormerSeed(address string) {
	const probesPerCallerWait = 3
	for clock.SleepUntilTick(t.ctx, t.discovery.getCallerWait()/probesPerCallerWait) {
		t.mutex.Lock()
		_, isMember := findMemberAt(t.membership, address)
		identity := t.identity
		t.mutex.Unlock()
		if isMember || !t.buildHello().isEstablished() {
			continue
		}
		remote := t.queryMembers(raft.Membership{{PeerAddress: address}}, purposeDiscovery).responses[address]
		switch {
		case remote.ClusterID == 0 && hasOtherMachine(remote.Seeds, slices.Concat(t.options.Seeds, identity.Membership), address):
			// The replica refuses this connection, and records its caller.
			if c, err := t.dialPeer(address, purposeFrames, 0); err == nil {
				c.cancel(nil)
			}
		case remote.ClusterID != 0 && remote.ClusterID != identity.ClusterID:
			clock.SleepUnlessDone(t.ctx, otherClusterProbeDelay)
		}
	}
}

// hasOtherMachine reports whether seeds names one of machines, apart from the one at ownAddress.
func hasOtherMachine(seeds, machines raft.Membership, ownAddress string) bool {
	return slices.ContainsFunc(seeds, func(seed raft.Member) bool {
		_, isListed := findMemberAt(machines, seed.PeerAddress)
		return isListed && seed.PeerAddress != ownAddress
	})
}

// listProbingMembers names the members that have address in their --cluster.
func (o *observations) listProbingMembers(address string) (names []string) {
	for _, remote := range o.listMembers() {
		if _, isSeed := findMemberAt(remote.Seeds, address); isSeed {
			names = append(names, remote.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
