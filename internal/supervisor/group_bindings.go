package supervisor

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// reservedDescriptorCount is how many descriptors the pipes of groupBindings leave for scans and for the connections of lockRetainer.
const reservedDescriptorCount = 64

// groupBindings holds a pipe for each process group that gets SIGKILL from the kernel when this process ends,
// for the case that `lock` and its guard are killed together. Closing one end of a pipe signals the owner of the other.
type groupBindings map[int][2]int

func (b groupBindings) bindGroup(groupID int) error {
	pipeEnds, isBound := b[groupID]
	if !isBound {
		var limit unix.Rlimit
		if err := errors.Join(unix.Getrlimit(unix.RLIMIT_NOFILE, &limit), unix.Pipe2(pipeEnds[:], unix.O_CLOEXEC)); err != nil {
			return err
		}
		// The kernel assigns the lowest free descriptors.
		if len(b) > 0 && uint64(pipeEnds[1])+reservedDescriptorCount >= limit.Cur {
			return errors.Join(unix.EMFILE, unix.Close(pipeEnds[0]), unix.Close(pipeEnds[1]))
		}
		b[groupID] = pipeEnds
	}
	// The owner is the group that has the ID now, and never a later one. That of an existing pipe can be an earlier one.
	for _, pipeEnd := range pipeEnds {
		for _, call := range [][2]int{{unix.F_SETOWN, -groupID}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(pipeEnd), call[0], call[1]); err != nil {
				return err
			}
		}
	}
	return nil
}

// unbindGroup closes the pipe of groupID without a signal.
func (b groupBindings) unbindGroup(groupID int) {
	for _, pipeEnd := range b[groupID] {
		_, _ = unix.FcntlInt(uintptr(pipeEnd), unix.F_SETFL, 0)
	}
	_, _ = syscall.Close(b[groupID][0]), syscall.Close(b[groupID][1])
	delete(b, groupID)
}

// bindDescendants binds the groups that descendants have created, as `timeout` and `setsid` do.
// A group stays bound until it is empty, because its pipe cannot signal another group with its ID.
func (b groupBindings) bindDescendants(descendants *descendantSet) {
	descendants.reapMutex.Lock()
	defer descendants.reapMutex.Unlock()
	descendants.scanProcesses()
	for groupID := range b {
		if isGroupEmpty(groupID) {
			b.unbindGroup(groupID)
		}
	}
	b.bindScannedGroups(descendants)
}

// bindScannedGroups checks each group's member after the binding, because the group may have ended since the scan, and its ID be reused.
func (b groupBindings) bindScannedGroups(descendants *descendantSet) {
	for groupID, memberID := range descendants.groupMemberIDs {
		if !descendants.isInScannedGroup(memberID) {
			continue
		}
		// The group may have ended.
		_ = b.bindGroup(groupID)
		if _, isBound := b[groupID]; isBound && !descendants.isInScannedGroup(memberID) {
			b.unbindGroup(groupID)
		}
	}
}
