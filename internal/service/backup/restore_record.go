package backup

import (
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// restoredRevisionAttribute is the extended attribute of a backup, data directory or directory archive that holds the
// highest revision at which a cluster was started from it. It changes neither the content nor the modification time.
const restoredRevisionAttribute = "user.quorate.restored_revision"

// RestoreRecord orders the restores of one source where the clocks do not. A copy of the source may lack the record.
type RestoreRecord struct {
	path     string
	revision int64
}

// ReadRestoreRecord must precede the reading of the clock for ResolveRevision. The record is empty if path has none, or is no file.
func ReadRestoreRecord(path string) RestoreRecord {
	record, value := RestoreRecord{path: path}, make([]byte, len(strconv.Itoa(maxRevision)))
	if size, err := unix.Getxattr(path, restoredRevisionAttribute, value); err == nil {
		record.revision, _ = strconv.ParseInt(string(value[:size]), 10, 64)
	}
	return record
}

// checkRevision refuses a result of ChooseRevision that is not above an earlier restore's.
func (r RestoreRecord) checkRevision(revision int64) error {
	if revision > r.revision {
		return nil
	}
	return fmt.Errorf("the clock gives the revision %d, but a cluster was already started from %s at %d, so fencing tokens would repeat: "+
		"correct the clock, or pass a --revision above all that cluster has issued", revision, r.path, r.revision)
}

// SaveRevision records revision if the source is writable and has extended attributes. A restore must not depend on either.
func (r RestoreRecord) SaveRevision(revision int64) {
	if revision > ReadRestoreRecord(r.path).revision {
		_ = unix.Setxattr(r.path, restoredRevisionAttribute, strconv.AppendInt(nil, revision, 10), 0)
	}
}
