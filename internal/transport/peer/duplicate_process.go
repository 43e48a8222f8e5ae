package peer

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/raft"
)

// Package raft lets at most one process of a member count. These checks decide which: the one at the member's peer address.

var errOtherProcess = errors.New("another process of the member has connected")

// listAllConnections includes the control connections.
func (l *link) listAllConnections() []*connection {
	return append(l.listConnections(), l.control.listConnections()...)
}

// queryProcessAt returns the hello of the process that runs as the member id of clusterID at address. A failed dial proves nothing.
func (t *Transport) queryProcessAt(address string, clusterID uint64, id raft.MemberID) (_ hello, isFound bool) {
	c, err := t.dialPeer(address, purposeDiscovery, 0)
	if err != nil {
		return hello{}, false
	}
	c.cancel(nil)
	return c.remote, c.remote.ClusterID == clusterID && c.remote.MemberID == id
}

// checkSoleProcess refuses remote if another process of its member is connected, and remote is not the one at the member's address.
func (t *Transport) checkSoleProcess(local, remote hello) error {
	l := (*t.links.Load())[remote.MemberID]
	if l == nil || !slices.ContainsFunc(l.listConnections(), func(c *connection) bool { return c.remote.ProcessID != remote.ProcessID }) {
		return nil
	}
	address := l.getAddress()
	// A replica that has missed the member's move may learn of it only from remote.
	if member, isMember := remote.Membership.FindMember(remote.MemberID); isMember && remote.AppliedIndex > local.AppliedIndex {
		address = member.PeerAddress
	}
	if owner, isFound := t.queryProcessAt(address, remote.ClusterID, remote.MemberID); isFound && owner.ProcessID != remote.ProcessID {
		return fmt.Errorf("another process runs as %q at that member's peer address %s: stop the one that is not there", remote.Name, address)
	}
	return nil
}

// disconnectOtherProcesses keeps the frames for a member from being divided among its processes.
func (t *Transport) disconnectOtherProcesses(id raft.MemberID, processID uint64) {
	if l := (*t.links.Load())[id]; l != nil {
		for _, c := range l.listAllConnections() {
			if c.remote.ProcessID != processID {
				c.cancel(errOtherProcess)
			}
		}
	}
}

// checkAddressUnused refuses the identity of a member that is running at the peer address which this replica was given.
func (t *Transport) checkAddressUnused(identity raft.Identity) error {
	if _, isFound := t.queryProcessAt(t.options.PeerAddress, identity.ClusterID, identity.MemberID); isFound {
		return fmt.Errorf("another replica already runs as member %x at %s, which --cluster gives as the peer address of this one",
			identity.MemberID, t.options.PeerAddress)
	}
	return nil
}
