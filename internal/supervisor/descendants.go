package supervisor

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"quorate/internal/platform/processtree"
)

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
	// hasInnerGuard means that the process belongs to the command of a nested `lock`.
	hasInnerGuard bool
	groupID       int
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
		} else if stat, err := processtree.ReadStat(entry.processID); err == nil {
			newStats[entry.processID], newInodes[entry.processID] = stat, entry.inode
		}
	}
	// The mount option hidepid hides a process that is not dumpable. It becomes a child of the root when its ancestors have ended.
	for _, childID := range processtree.ListChildren(d.rootID) {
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
					hasInnerGuard: parent.hasInnerGuard || parent.isDescendant && isGuard(stat.PPID),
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
	stat, err := processtree.ReadStat(processID)
	return err == nil && stat.Starttime == record.startTime && stat.PGRP == record.groupID
}

func isGroupEmpty(groupID int) bool { return errors.Is(syscall.Kill(-groupID, 0), syscall.ESRCH) }

// sendSignals sends each of signalNumbers once to every descendant, and reports whether there was one.
// A signal to a group is atomic with respect to fork. The command of a nested `lock` gets only SIGSTOP and SIGKILL.
// Its own guard terminates it once, and continues it only while the inner lock is held.
//
// Parents are stopped before their children, and get other signals after them. A shell thus does not see its job
// stopped, and the kernel does not continue a stopped group because the death of a parent has orphaned it.
func (d *descendantSet) sendSignals(signalNumbers ...syscall.Signal) (hasDescendants bool) {
	d.reapMutex.Lock()
	defer d.reapMutex.Unlock()
	d.scanProcesses()
	signaledGroupIDs := map[int]bool{}
	processIDs := d.listByStartTime()
	if signalNumbers[0] != syscall.SIGSTOP {
		slices.Reverse(processIDs)
	}
	for _, processID := range processIDs {
		record := d.processes[processID]
		hasDescendants = true
		if record.hasInnerGuard && signalNumbers[0] != syscall.SIGSTOP && signalNumbers[0] != syscall.SIGKILL {
			continue
		}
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

// listByStartTime returns the descendants of the latest scan that are outside the group of this process.
func (d *descendantSet) listByStartTime() (processIDs []int) {
	for processID, record := range d.processes {
		if record.isDescendant && record.groupID != syscall.Getpgrp() {
			processIDs = append(processIDs, processID)
		}
	}
	slices.SortFunc(processIDs, func(left, right int) int {
		return cmp.Or(cmp.Compare(d.processes[left].startTime, d.processes[right].startTime), cmp.Compare(left, right))
	})
	return processIDs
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

// canStopAll reports whether SIGSTOP reaches every descendant. It follows a scan.
// The children of a process that /proc hides are unknown until it has been killed.
func (d *descendantSet) canStopAll() bool {
	isHidden := func(processID int) bool {
		_, err := processtree.ReadStat(processID)
		return err != nil && !errors.Is(syscall.Kill(processID, 0), syscall.ESRCH)
	}
	for processID, record := range d.processes {
		if record.isDescendant && slices.ContainsFunc(append(processtree.ListChildren(processID), processID), isHidden) {
			return false
		}
	}
	return !d.isSignalDenied()
}
