package vfs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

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
	// A parent that is unreadable or on a read-only file system cannot be synced, and an operator created path in it.
	err := o.SyncDirectory(parent)
	if errors.Is(err, fs.ErrPermission) || (err != nil && errors.Is(unix.Access(parent, unix.W_OK), unix.EROFS)) {
		return nil
	}
	return err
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

func (osFileSystem) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }

func (osFileSystem) CountLinks(path string) (int, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return int(info.Sys().(*syscall.Stat_t).Nlink), nil
}

func (osFileSystem) GetFreeBytes(path string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	// A file system without a size limit, such as ramfs, reports no blocks.
	if status.Blocks == 0 {
		return math.MaxInt64, nil
	}
	return int64(status.Bavail) * status.Frsize, nil
}

func (osFileSystem) GenerateID() (id [16]byte) {
	_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
	return id
}

func (osFileSystem) IsSimulated() bool { return false }

// openUncached uses O_DIRECT where the file system has it for blocks of BlockBytes. Otherwise it drops
// the file's clean pages, because after a failed fsync they can hold data that the disk does not.
func openUncached(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	descriptor := int(file.Fd())
	var status unix.Statx_t
	// The alignments stay 0 if the kernel does not report them.
	_ = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	isAligned := max(status.Dio_offset_align, status.Dio_mem_align) <= BlockBytes
	if isAligned {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
	if !isAligned || err != nil {
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) // Advice may be unsupported too.
	}
	return &osFile{File: file, descriptor: descriptor}, nil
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
