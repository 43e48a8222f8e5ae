package sim

import (
	"quorate/internal/raft"
	"quorate/test/memfs"
)

// startReplacement gives the member of former a second machine with disk, while the first one goes on running.
// The result takes the member's position in cluster.nodes, and at first gets all of its messages.
func (c *cluster) startReplacement(former *node, disk *memfs.FS) *node {
	c.tracef("n%d gets a second machine", former.id)
	replacement := &node{
		cluster: c, id: former.id, initialMembership: former.initialMembership, clock: newNodeClock(c), former: former,
		hasLostData: true, mayHaveDamage: former.mayHaveDamage, isRemovalRequested: former.isRemovalRequested, hasTwoMachines: true,
	}
	replacement.replaceDisk(disk)
	former.hasTwoMachines, c.nodes[former.id-1] = true, replacement
	return replacement
}

// findRecipient returns the machine of the member to that sender is connected to.
func (c *cluster) findRecipient(sender *node, to raft.MemberID) *node {
	n := c.getNode(to)
	if n.former != nil && c.drawChance(n.formerShares[sender.id-1]) {
		return n.former
	}
	return n
}

// drawMachine returns one of the machines of the member of n.
func (n *node) drawMachine() *node {
	if n.former != nil && n.cluster.drawChance(0.5) {
		return n.former
	}
	return n
}

// retireFormerMachines leaves each member one machine.
func (c *cluster) retireFormerMachines() {
	for _, n := range c.nodes {
		if n.former != nil {
			n.former.isRetired = true
			n.former.killProcess()
			n.former = nil
		}
	}
}

// duplicateMember starts a second process of a member that has one, and draws which of them each peer reaches.
// The member counts as a lost disk until the faults end, because one of its two disks is always old.
func (f *faultInjector) duplicateMember(target *node) {
	target = f.getNode(target.id)
	if target.former == nil && target.hasSavedLog && f.isWithinFaultModel(target, 0) {
		disk := memfs.New(f.deriveRandom())
		if f.drawChance(0.3) {
			disk = target.disk.Clone()
		}
		target = f.startReplacement(target, disk)
		f.loseDisk(target, disk)
		target.former.hasLostData, target.former.reachesCurrentMember = true, target.reachesCurrentMember
		f.superviseProcess(target)
		target.startProcess()
		f.counters["replacement beside a running process"]++
		return
	}
	for _, n := range f.nodes {
		for index := range n.formerShares {
			n.formerShares[index] = drawElement(f.random, 0, 0, 0.5, 1, 1)
		}
	}
}
