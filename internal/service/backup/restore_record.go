package backup

import (
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// restoredRevisionAttribute is the extended attribute of a backup, data directory or directory archive that holds the
// highest revision at which a cluster was started from it or in it. It changes neither the content nor the modification time.
const restoredRevisionAttribute = "user.quorate.restored_revision"

// RestoreRecord orders the restores of one source, or into one directory, where the clocks do not. A copy may lack the record.
type RestoreRecord struct {
	paths []string
	// revision is the highest of paths, and is that of highestPath.
	revision    int64
	highestPath string
}

// ReadRestoreRecord must precede the reading of the clock for ResolveRevision. A path may have no record, or be no file.
func ReadRestoreRecord(paths ...string) RestoreRecord {
	record, value := RestoreRecord{paths: paths}, make([]byte, len(strconv.Itoa(maxRevision)))
	for _, path := range paths {
		size, err := unix.Getxattr(path, restoredRevisionAttribute, value)
		if err != nil {
			continue
		}
		if revision, _ := strconv.ParseInt(string(value[:size]), 10, 64); revision > record.revision {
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
		if revision > ReadRestoreRecord(path).revision {
			_ = unix.Setxattr(path, restoredRevisionAttribute, strconv.AppendInt(nil, revision, 10), 0)
		}
	}
}
