package vfs

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const (
	writebackBytes = 8 << 20
	// maxCachedBytes of a file stay in the page cache, which is enough to keep the disk busy.
	maxCachedBytes = 8 * writebackBytes
)

type writebackWriter struct {
	file                                       *os.File
	writtenBytes, startedOffset, evictedOffset int64
}

// NewWritebackWriter makes the kernel write each part of a new file at once, so that the final sync has little left to do.
// It evicts the written parts, so the file reuses a few pages. A virtual machine is slow to touch new ones.
func NewWritebackWriter(file *os.File) io.Writer { return &writebackWriter{file: file} }

func (f *writebackWriter) Write(data []byte) (int, error) {
	byteCount, err := f.file.Write(data)
	f.writtenBytes += int64(byteCount)
	if length := f.writtenBytes - f.startedOffset; length >= writebackBytes {
		// The final sync writes whatever this call does not, and reports the errors.
		_ = unix.SyncFileRange(int(f.file.Fd()), f.startedOffset, length, unix.SYNC_FILE_RANGE_WRITE)
		f.startedOffset = f.writtenBytes
	}
	if length := f.startedOffset - maxCachedBytes - f.evictedOffset; err == nil && length > 0 {
		err = f.evictRange(length)
	}
	return byteCount, err
}

// evictRange waits until length bytes from evictedOffset on are written, and removes them from the page cache.
func (f *writebackWriter) evictRange(length int64) error {
	descriptor := int(f.file.Fd())
	err := unix.SyncFileRange(descriptor, f.evictedOffset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	// The wait consumes the error of a failed write, so the final sync would not report it.
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return &os.PathError{Op: "sync_file_range", Path: f.file.Name(), Err: err}
	}
	_ = unix.Fadvise(descriptor, f.evictedOffset, length, unix.FADV_DONTNEED)
	f.evictedOffset += length
	return nil
}
