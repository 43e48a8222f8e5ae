package vfs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system.
var OS FS = osFileSystem{}

type osFileSystem struct{}

func (o osFileSystem) MakeDirectory(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := o.MakeDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// The parent is synced even if path existed: its creator may have died before the sync.
	// An unreadable parent cannot be synced, and belongs to an operator who created path.
	if err := o.SyncDirectory(parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

func (osFileSystem) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (osFileSystem) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (osFileSystem) LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

func (osFileSystem) CreateFile(path string) (File, error) {
	return openUncached(path, os.O_CREATE|os.O_TRUNC)
}

func (osFileSystem) OpenFile(path string) (File, error) { return openUncached(path, 0) }

func (osFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFileSystem) Remove(path string) error { return os.Remove(path) }

func (osFileSystem) GenerateID() (id [16]byte) {
	_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
	return id
}

func (osFileSystem) IsSimulated() bool { return false }

// openUncached uses O_DIRECT where the file system has it. Otherwise it drops the file's clean
// pages, because after a failed fsync they can hold data that the disk does not.
func openUncached(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags|os.O_RDWR|unix.O_DIRECT, 0o600)
	if errors.Is(err, unix.EINVAL) {
		if file, err = os.OpenFile(path, flags|os.O_RDWR, 0o600); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // Advice may be unsupported too.
		}
	}
	if err != nil {
		return nil, err
	}
	return &osFile{File: file, descriptor: int(file.Fd())}, nil
}

type osFile struct {
	*os.File
	descriptor int
}

// ReadAt stops at a partial block: it is the end of the file, and O_DIRECT may refuse the next offset.
func (f *osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	totalBytes := 0
	for totalBytes < len(buffer) {
		byteCount, err := unix.Pread(f.descriptor, buffer[totalBytes:], offset+int64(totalBytes))
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return totalBytes, &fs.PathError{Op: "read", Path: f.Name(), Err: err}
		}
		totalBytes += byteCount
		if byteCount == 0 || byteCount%BlockBytes != 0 {
			return totalBytes, io.EOF
		}
	}
	return totalBytes, nil
}

func (f *osFile) Sync() error {
	for {
		err := unix.Fdatasync(f.descriptor)
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

func (f *osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
