package peer

import (
	"slices"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
)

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
		// Another cluster's answer delays no probe, because its replicas can be erased and restarted at any time.
		if remote.ClusterID == 0 && hasOtherMachine(remote.Seeds, slices.Concat(t.options.Seeds, identity.Membership), address) {
			// The replica refuses this connection, and records its caller.
			if c, err := t.dialPeer(address, purposeFrames, 0); err == nil {
				c.cancel(nil)
			}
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
