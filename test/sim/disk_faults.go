package sim

import (
	"slices"
	"strings"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/test/memfs"
)

const maxDiskImages = 4

// isWithinFaultModel reports whether the nodes that have lost data, with target if it is not nil,
// are a minority even after removalCount more voters have left. Together with the members that
// never received a log they must also be no majority: that looks like a majority of lost
// disks, for which the cluster deliberately waits for the operator.
func (f *faultInjector) isWithinFaultModel(target *node, removalCount int) bool {
	lossCount, emptyCount := 0, 0
	for _, n := range f.nodes {
		if n.hasLostData || (target != nil && n.id == target.id) {
			lossCount++
		} else if n.initialMembership != nil && !n.isRetired && !n.hasSavedLog && len(f.checker.leaders) > 0 {
			emptyCount++
		}
	}
	voterCount := f.checker.membership.CountVoters() - f.pendingRemovalCount - removalCount
	return 2*lossCount < voterCount && 2*(lossCount+emptyCount) <= voterCount
}

// loseDisk keeps one case out of the run, which no protocol survives: every voter of an earlier membership
// has lost what it knew of later ones, and none can reach a current member. They cannot tell that from a past partition.
func (f *faultInjector) loseDisk(target *node, disk *memfs.FS) {
	target.swapDisk(disk)
	isCurrent := func(id raft.MemberID) bool { return !f.getNode(id).hasLostData && f.checker.membership.IsVoter(id) }
	for _, voterIDs := range f.checker.voterSets {
		if slices.Contains(voterIDs, target.id) && !slices.ContainsFunc(voterIDs, isCurrent) {
			target.reachesCurrentMember = true
			f.counters["loss of an earlier membership"]++
			return
		}
	}
}

func (f *faultInjector) saveDiskImage(target *node) {
	images := &f.diskImages[target.id-1]
	if len(*images) < maxDiskImages {
		*images = append(*images, target.disk.Clone())
	} else {
		(*images)[f.random.IntN(maxDiskImages)] = target.disk.Clone()
	}
}

func (f *faultInjector) wipeDisk(target *node) {
	if f.isWithinFaultModel(target, 0) {
		f.loseDisk(target, memfs.New(f.deriveRandom()))
	}
}

// restoreDisk also saves the current disk, so a later restore can return to an abandoned line of history.
func (f *faultInjector) restoreDisk(target *node) {
	var image *memfs.FS
	if images := f.diskImages[target.id-1]; len(images) > 0 && f.isWithinFaultModel(target, 0) {
		image = drawElement(f.random, images...).Clone()
	}
	for _, n := range f.nodes {
		if n == target || len(f.diskImages[n.id-1]) == 0 {
			f.saveDiskImage(n)
		}
	}
	if image != nil {
		f.loseDisk(target, image)
	}
}

func (f *faultInjector) moveMember(target *node) {
	if f.isWithinFaultModel(target, 0) {
		target.moveToOtherMachine(func(disk *memfs.FS) { f.loseDisk(target, disk) })
	}
}

func (f *faultInjector) damageDisk(target *node) {
	paths := target.disk.ListAllFiles()
	if len(paths) == 0 || !f.isWithinFaultModel(target, 0) {
		return
	}
	disk, path := target.disk.Clone(), drawElement(f.random, paths...)
	f.tracef("damaging %s", path)
	var err error
	if f.drawChance(0.2) {
		err = disk.Remove(path)
	} else {
		err = disk.DamageFile(path, f.damageContent)
	}
	if err != nil {
		panic(err)
	}
	f.getNode(target.id).mayHaveDamage = true
	f.loseDisk(target, disk)
}

// checkDamagedFiles finds damage that the replica caused itself, which a repair by its peers would hide.
func (n *node) checkDamagedFiles() {
	for _, path := range n.disk.ListAllFiles() {
		if !n.cluster.getNode(n.id).mayHaveDamage && strings.HasSuffix(path, ".damaged") {
			reportViolation(checkerDurability, "n%d has %s, although no fault damaged its disk", n.id, path)
		}
	}
}

func (f *faultInjector) damageContent(content []byte) []byte {
	if len(content) == 0 {
		return content
	}
	// Most of a block is padding, so the damage aims at its start.
	blockStart := f.random.IntN(len(content)) &^ (vfs.BlockBytes - 1)
	offset := min(blockStart+f.random.IntN(160), len(content)-1)
	switch f.random.IntN(3) {
	case 0:
		content[offset] ^= 1 << f.random.IntN(8)
	case 1:
		clear(content[blockStart:min(blockStart+vfs.BlockBytes, len(content))])
	default:
		content = content[:offset]
	}
	return content
}
