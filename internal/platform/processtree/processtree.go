// Package processtree reads the relations between processes from /proc.
package processtree

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// ReadStat returns the content of /proc/processID/stat.
func ReadStat(processID int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// ReadNamespaceIDs returns the IDs of a process, from this PID namespace down to its own.
func ReadNamespaceIDs(processID int) ([]uint64, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return nil, err
	}
	status, err := process.NewStatus()
	if err == nil && len(status.NSpids) == 0 {
		err = errors.New("the status of the process has no NSpid line")
	}
	return status.NSpids, err
}

// ListAncestors returns processID, its parent, and so on.
func ListAncestors(processID int) (ancestorIDs []int) {
	for processID != 0 && !slices.Contains(ancestorIDs, processID) {
		ancestorIDs = append(ancestorIDs, processID)
		// A process that has ended has no parent.
		stat, _ := ReadStat(processID)
		processID = stat.PPID
	}
	return ancestorIDs
}

// ListChildren includes the children that /proc hides. It finds none on a kernel without CONFIG_PROC_CHILDREN.
func ListChildren(parentID int) (childIDs []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parentID))
	for _, path := range paths {
		// The thread may have ended.
		content, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(content)) {
			if childID, err := strconv.Atoi(field); err == nil && childID > 0 {
				childIDs = append(childIDs, childID)
			}
		}
	}
	return childIDs
}
