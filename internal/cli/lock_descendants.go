package cli

import (
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// reservedDescriptorCount is how many descriptors the pipes of groupBindings leave for scans and for the connections of lockRetainer.
const reservedDescriptorCount = 64

// descendantSet follows the descendants of a subreaper, and the process groups that hold no other process.
// Its methods ignore errors, because processes exit while they run.
type descendantSet struct {
	rootID int
	// minStartTime, in clock ticks, excludes the children that a shell started before its exec, as for `> >(gzip)`.
	minStartTime uint64
	// earlierChildIDs excludes such children if /proc hides their start time.
	earlierChildIDs []int
	// processes holds the result of the latest scan, so that the next one reads only new processes.
	processes map[int]processRecord
	// groupMemberIDs has a descendant from the latest scan for each group that holds no other process. A group is never remembered
	// beyond that: only a member keeps an unrelated group from taking its ID.
	groupMemberIDs map[int]int
	// reapMutex keeps the root's children from being reaped during a scan and its signals. A chain in which each process starts
	// the next and exits thus leaves a zombie in its group.
	reapMutex sync.Mutex
}

type processRecord struct {
	isDescendant bool
	groupID      int
	// startTime is in clock ticks.
	startTime uint64
	// inode is that of processEntry, or 0 for a process that /proc has not listed.
	inode uint64
}

func newDescendantSet(rootID int, minStartTime uint64) *descendantSet {
	return &descendantSet{rootID: rootID, minStartTime: minStartTime}
}

func (d *descendantSet) scanProcesses() {
	records, newStats, newInodes := map[int]processRecord{}, map[int]procfs.ProcStat{}, map[int]uint64{}
	// The newest processes come first, because they are the likeliest to exit.
	for _, entry := range slices.Backward(listProcesses()) {
		if record, isKnown := d.processes[entry.processID]; isKnown && record.inode == entry.inode {
			records[entry.processID] = record
		} else if stat, err := readProcessStat(entry.processID); err == nil {
			newStats[entry.processID], newInodes[entry.processID] = stat, entry.inode
		}
	}
	// The mount option hidepid hides a process that is not dumpable. It becomes a child of the root when its ancestors have ended.
	for _, childID := range listChildren(d.rootID) {
		if _, isKnown := records[childID]; !isKnown && newInodes[childID] == 0 && !slices.Contains(d.earlierChildIDs, childID) {
			records[childID] = processRecord{isDescendant: true}
		}
	}
	// A process whose parent has just exited stays without a record until the next scan.
	for previousCount := 0; len(newStats) != previousCount; {
		previousCount = len(newStats)
		for processID, stat := range newStats {
			if parent, isKnown := records[stat.PPID]; isKnown || stat.PPID == 0 || stat.PPID == d.rootID {
				isDescendant := (parent.isDescendant || stat.PPID == d.rootID) && stat.Starttime >= d.minStartTime
				records[processID] = processRecord{
					isDescendant: isDescendant, groupID: stat.PGRP, startTime: stat.Starttime, inode: newInodes[processID],
				}
				delete(newStats, processID)
			}
		}
	}
	d.processes = records
	d.updateGroups()
}

func (d *descendantSet) updateGroups() {
	d.groupMemberIDs = map[int]int{}
	for processID, record := range d.processes {
		if !record.isDescendant {
			continue
		}
		groupID, err := syscall.Getpgid(processID)
		if err != nil {
			continue
		}
		record.groupID = groupID
		d.processes[processID] = record
		// To kill, the group IDs 0 and 1 mean the caller's group and every process.
		if groupID > 1 {
			d.groupMemberIDs[groupID] = processID
		}
	}
	for _, record := range d.processes {
		if !record.isDescendant {
			delete(d.groupMemberIDs, record.groupID)
		}
	}
	delete(d.groupMemberIDs, syscall.Getpgrp())
}

// isInScannedGroup reports whether processID still names the process of the latest scan, in the same group.
func (d *descendantSet) isInScannedGroup(processID int) bool {
	record := d.processes[processID]
	if record.inode == 0 {
		// A hidden process is a child of the root, so its ID is not reused before it is reaped.
		groupID, err := syscall.Getpgid(processID)
		return err == nil && groupID == record.groupID
	}
	stat, err := readProcessStat(processID)
	return err == nil && stat.Starttime == record.startTime && stat.PGRP == record.groupID
}

func isGroupEmpty(groupID int) bool { return errors.Is(syscall.Kill(-groupID, 0), syscall.ESRCH) }

// sendSignals sends each of signalNumbers once to every descendant, and reports whether there was one.
// A signal to a group is atomic with respect to fork.
func (d *descendantSet) sendSignals(signalNumbers ...syscall.Signal) (hasDescendants bool) {
	d.reapMutex.Lock()
	defer d.reapMutex.Unlock()
	d.scanProcesses()
	signaledGroupIDs := map[int]bool{}
	for processID, record := range d.processes {
		if !record.isDescendant || record.groupID == syscall.Getpgrp() {
			continue
		}
		hasDescendants = true
		if signaledGroupIDs[record.groupID] || !d.isInScannedGroup(processID) {
			continue
		}
		targetID := processID
		if _, isOwnGroup := d.groupMemberIDs[record.groupID]; isOwnGroup {
			signaledGroupIDs[record.groupID] = true
			targetID = -record.groupID
		}
		for _, signalNumber := range signalNumbers {
			_ = syscall.Kill(targetID, signalNumber)
		}
	}
	return hasDescendants
}

// isSignalDenied reports whether a descendant in the latest scan belongs to another user.
func (d *descendantSet) isSignalDenied() bool {
	for processID, record := range d.processes {
		if record.isDescendant && errors.Is(syscall.Kill(processID, 0), syscall.EPERM) {
			return true
		}
	}
	return false
}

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

// adoptOrphans keeps every descendant of this process a descendant when its parent exits.
func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// reapChildren returns a channel that receives each stop and the end of childID, and is closed when this process has no descendant.
// Unless continuesAfterChild, it is closed at the end of childID, and no further child is reaped.
func (d *descendantSet) reapChildren(childID int, continuesAfterChild bool) <-chan syscall.WaitStatus {
	statuses := make(chan syscall.WaitStatus, 1)
	go func() {
		defer close(statuses)
		for childID != 0 || continuesAfterChild {
			// Wait4 reports the same error.
			_ = unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WSTOPPED|unix.WNOWAIT, nil)
			var waitStatus syscall.WaitStatus
			d.reapMutex.Lock()
			processID, err := syscall.Wait4(-1, &waitStatus, syscall.WUNTRACED|syscall.WNOHANG, nil)
			d.reapMutex.Unlock()
			switch {
			case errors.Is(err, syscall.ECHILD):
				return
			case processID > 0 && processID == childID:
				statuses <- waitStatus
				if !waitStatus.Stopped() {
					// A later process can have the same ID.
					childID = 0
				}
			}
		}
	}()
	return statuses
}

// hasChildren neither blocks nor reaps. A subreaper without children has no descendant.
func hasChildren() bool {
	return !errors.Is(unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil), unix.ECHILD)
}

// reapExitedChildren does not block.
func reapExitedChildren() {
	for processID := 1; processID > 0; {
		processID, _ = syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
	}
}

// getExitCode returns what a shell reports for a process that has ended with waitStatus.
func getExitCode(waitStatus syscall.WaitStatus) exitCodeError {
	if waitStatus.Signaled() {
		return exitCodeError(signalExitCodeBase + waitStatus.Signal())
	}
	return exitCodeError(waitStatus.ExitStatus())
}
