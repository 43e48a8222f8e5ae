package backup

import (
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// restoredRevisionAttribute is the extended attribute of a backup, data directory or directory archive that holds the
// highest revision at which a cluster was started from it or in it. It changes neither the content nor the modification time.
const restoredRevisionAttribute = "user.quorate.restored_revision"

// attributeTimeout ends the wait for a mount whose server is lost, as that of the archive can be at a promotion.
const attributeTimeout = 5 * time.Second

// runWithTimeout abandons call after attributeTimeout.
func runWithTimeout(call func() int64) (result int64, isFinished bool) {
	results := make(chan int64, 1)
	go func() { results <- call() }()
	select {
	case result = <-results:
		return result, true
	case <-time.After(attributeTimeout):
		return 0, false
	}
}

// readRestoredRevision returns 0 for a path without a record.
func readRestoredRevision(path string) int64 {
	value := make([]byte, len(strconv.Itoa(maxRevision)))
	size, err := unix.Getxattr(path, restoredRevisionAttribute, value)
	if err != nil {
		return 0
	}
	revision, _ := strconv.ParseInt(string(value[:size]), 10, 64)
	return revision
}

// RestoreRecord orders the restores of one source, or into one directory, where the clocks do not. A copy may lack the record.
type RestoreRecord struct {
	paths []string
	// revision is the highest of paths, and is that of highestPath.
	revision    int64
	highestPath string
}

// ReadRestoreRecord must precede the reading of the clock for ResolveRevision. A path may have no record, or be no file.
func ReadRestoreRecord(paths ...string) RestoreRecord {
	return collectRestoreRecord(paths, readRestoredRevision)
}

func collectRestoreRecord(paths []string, readRevision func(path string) int64) RestoreRecord {
	var record RestoreRecord
	for _, path := range paths {
		revision, isFinished := runWithTimeout(func() int64 { return readRevision(path) })
		if !isFinished {
			continue
		}
		if record.paths = append(record.paths, path); revision > record.revision {
			record.revision = revision
			record.highestPath = path
		}
	}
	return record
}

// checkRevision refuses a result of ChooseRevision that is not above an earlier restore's.
func (r RestoreRecord) checkRevision(revision int64) error {
	if revision > r.revision {
		return nil
	}
	return fmt.Errorf("the clock gives the revision %d, but a cluster was already started from or in %s at %d, so fencing tokens would repeat: "+
		"correct the clock, or pass a --revision above all that cluster has issued", revision, r.highestPath, r.revision)
}

// SaveRevision records revision at each path that is writable and has extended attributes. A restore must not depend on either.
func (r RestoreRecord) SaveRevision(revision int64) {
	for _, path := range r.paths {
		runWithTimeout(func() int64 {
			if revision > readRestoredRevision(path) {
				_ = unix.Setxattr(path, restoredRevisionAttribute, strconv.AppendInt(nil, revision, 10), 0)
			}
			return revision
		})
	}
}
