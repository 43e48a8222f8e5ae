package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The files of an undoDirectory. The steps get their name when the first write is about to start.
const (
	undoDraftFileName   = "draft"
	undoStepsFileName   = "steps"
	undoChangesFileName = "changes"
)

// undoDirectory keeps the plan of one `undo` until it is complete, because the first writes can push the remaining values out of the history.
type undoDirectory struct {
	// lock is the open directory.
	lock *os.File
	// hasSteps means that the directory holds an incomplete plan, and so must outlive this process.
	hasSteps bool
}

// openUndoDirectory locks the directory that belongs to this user and to description, which identifies the cluster and the arguments.
func openUndoDirectory(description string) (*undoDirectory, error) {
	path := filepath.Join(os.TempDir(), fmt.Sprintf("quorate-undo-%d-%.12x", os.Geteuid(), sha256.Sum256([]byte(description))))
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("create a directory in TMPDIR for the values to restore: %w", err)
	}
	lock, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(lock.Fd()), &status); err != nil || int(status.Uid) != os.Geteuid() || status.Mode&0o077 != 0 {
		return nil, errors.Join(fmt.Errorf("%s is not private to this user: remove it, or set TMPDIR", path), err, lock.Close())
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("the same undo is already running, with %s: %w", path, err), lock.Close())
	}
	directory := &undoDirectory{lock: lock}
	_, err = os.Stat(directory.getPath(undoStepsFileName))
	if directory.hasSteps = err == nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(err, lock.Close())
	}
	return directory, nil
}

func (d *undoDirectory) getPath(name string) string { return filepath.Join(d.lock.Name(), name) }

// openFile discards the file's content unless it belongs to an incomplete plan.
func (d *undoDirectory) openFile(name string) (*os.File, error) {
	flags := os.O_RDWR | os.O_CREATE | os.O_APPEND
	if !d.hasSteps {
		flags |= os.O_TRUNC
	}
	return os.OpenFile(d.getPath(name), flags, 0o600)
}

// openSteps returns the steps of the incomplete plan, or else an empty draft.
func (d *undoDirectory) openSteps() (*os.File, error) {
	if d.hasSteps {
		return d.openFile(undoStepsFileName)
	}
	return d.openFile(undoDraftFileName)
}

// keepSteps makes the result of openSteps the incomplete plan.
func (d *undoDirectory) keepSteps(file *os.File) error {
	if d.hasSteps {
		return nil
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), d.getPath(undoStepsFileName)); err != nil {
		return err
	}
	d.hasSteps = true
	return d.lock.Sync()
}

// removeSteps marks the plan as complete.
func (d *undoDirectory) removeSteps() error {
	d.hasSteps = false
	return os.Remove(d.getPath(undoStepsFileName))
}

// Close removes the directory unless it holds an incomplete plan.
func (d *undoDirectory) Close() error {
	var err error
	if !d.hasSteps {
		err = os.RemoveAll(d.lock.Name())
	}
	return errors.Join(err, d.lock.Close())
}
