package proxy

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"quorate/internal/state/lockcall"
)

// A proxy process keeps the secret of its Lock and Campaign calls in a file beside the session file, and holds a
// lock on that file while it lives. So the kernel tells a later process when those calls have ended, also if
// --replace let them continue.

const secretFileInfix = ".lock-calls."

// superviseLockCalls drops the calls of the earlier processes with this address once they die, and lets later ones drop
// those of this process. The caller calls removeFile once all its calls have ended.
func (p *Proxy) superviseLockCalls() (removeFile func()) {
	directory, prefix := filepath.Split(p.options.getRecordPath() + secretFileInfix)
	entries, listErr := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			go p.dropFormerCalls(filepath.Join(directory, entry.Name()))
		}
	}
	file, createErr := createSecretFile(directory, prefix, p.locks.GetProcessSecret())
	if err := errors.Join(listErr, createErr); err != nil {
		p.options.Logger.Warn("cannot use the file of lock calls, so a kill leaves the keys of waiting calls", "error", err)
	}
	return func() {
		if createErr == nil {
			_ = os.Remove(file.Name())
		}
	}
}

// createSecretFile returns a locked file, which must stay open.
func createSecretFile(directory, prefix string, secret lockcall.Secret) (*os.File, error) {
	file, err := os.CreateTemp(directory, prefix)
	if err != nil {
		return nil, err
	}
	// A process that finds the file before it is locked finds it empty.
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX); err == nil {
		_, err = file.Write(secret[:])
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return file, nil
}

func (p *Proxy) dropFormerCalls(path string) {
	content, err := readAbandonedFile(path)
	if secret, isValid := lockcall.ParseSecret(content); isValid {
		err = p.locks.DropCalls(secret)
	}
	if err == nil {
		err = os.Remove(path)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		p.options.Logger.Warn("cannot drop the lock calls of an earlier process", "path", path, "error", err)
	}
}

// readAbandonedFile blocks until the file's process has ended. It fails with os.ErrNotExist if that has removed it.
func readAbandonedFile(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, err
	}
	if int(status.Uid) != os.Geteuid() {
		return nil, fmt.Errorf("the file has owner %d, expected %d", status.Uid, os.Geteuid())
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(file.Fd()), unix.LOCK_SH)
	}
	if err == nil {
		_, err = os.Stat(path)
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}
