package binding

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"quorate/api/coordinationpb"
	"quorate/internal/platform/processtree"
)

// computeBinding returns the nonzero number that stands for processes in the log. It is the same at every proxy.
func computeBinding(processes []*coordinationpb.Process) uint64 {
	var encoded []byte
	for _, process := range slices.SortedFunc(slices.Values(processes), compareProcesses) {
		encoded = binary.AppendVarint(encoded, int64(process.Id))
		encoded = binary.AppendUvarint(encoded, process.StartTicks)
	}
	return max(xxh3.Hash(encoded), 1)
}

func compareProcesses(left, right *coordinationpb.Process) int {
	return cmp.Or(cmp.Compare(left.Id, right.Id), cmp.Compare(left.StartTicks, right.StartTicks))
}

// processSet holds a pidfd for each process of a binding. A pidfd never refers to a later process with the same ID.
type processSet []*os.File

// localProcess is a process with its ID in the PID namespace of this one.
type localProcess struct {
	ID         int    `json:"id"`
	StartTicks uint64 `json:"start_ticks"`
}

// reopenProcesses omits the processes whose IDs are unused, and so have exited. Another start time is an error and
// no exit, because a time namespace shifts it.
func reopenProcesses(processes []localProcess) (set processSet, err error) {
	for _, process := range processes {
		if errors.Is(unix.Kill(process.ID, 0), unix.ESRCH) {
			continue
		}
		file, err := openProcess(process.ID, process.StartTicks)
		if err != nil {
			set.closeFiles()
			return nil, fmt.Errorf("process %d: %w", process.ID, err)
		}
		set = append(set, file)
	}
	return set, nil
}

// openProcesses finds each of processes, whose IDs are those of the caller's PID namespace, among the relatives of
// the caller. Their start times keep a relay of the socket from passing for its client.
func openProcesses(callerID int, processes []*coordinationpb.Process) (set processSet, found []localProcess, err error) {
	callerIDs, err := processtree.ReadNamespaceIDs(callerID)
	if err != nil {
		return nil, nil, fmt.Errorf("read the status of the calling process: %w", err)
	}
	level := len(callerIDs) - 1
	relativeIDs := map[uint64]int{}
	for _, relativeID := range slices.Concat(processtree.ListAncestors(callerID), processtree.ListChildren(callerID)) {
		if ids, err := processtree.ReadNamespaceIDs(relativeID); err == nil && len(ids) > level {
			relativeIDs[ids[level]] = relativeID
		}
	}
	for _, process := range processes {
		file, err := openProcess(relativeIDs[uint64(process.Id)], process.StartTicks)
		if err != nil {
			set.closeFiles()
			return nil, nil, fmt.Errorf("process %d: %w", process.Id, err)
		}
		set = append(set, file)
		found = append(found, localProcess{relativeIDs[uint64(process.Id)], process.StartTicks})
	}
	return set, found, nil
}

// openProcess returns a pidfd that the runtime's poller watches. processID is 0 for a process that was not found.
func openProcess(processID int, startTicks uint64) (*os.File, error) {
	if processID == 0 {
		return nil, errors.New("it is not the calling process, an ancestor of it or a child of it")
	}
	descriptor, err := unix.PidfdOpen(processID, unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("open a pidfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "pidfd")
	stat, err := processtree.ReadStat(processID)
	if err == nil && stat.Starttime != startTicks {
		err = fmt.Errorf("start_ticks is %d, but it has started at %d", startTicks, stat.Starttime)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// waitForExit reports whether the kernel has reported the end of all threads of all processes.
// It returns false after closeFiles.
func (s processSet) waitForExit() bool {
	for _, file := range s {
		connection, err := file.SyscallConn()
		if err != nil || connection.Read(hasExited) != nil {
			return false
		}
	}
	return true
}

func hasExited(descriptor uintptr) bool {
	for {
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
		if _, err := unix.Poll(polled, 0); !errors.Is(err, unix.EINTR) {
			return polled[0].Revents&unix.POLLIN != 0
		}
	}
}

func (s processSet) closeFiles() {
	for _, file := range s {
		_ = file.Close()
	}
}
