package vfs

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const writebackBytes = 8 << 20

type writebackWriter struct {
	file                        *os.File
	writtenBytes, startedOffset int64
}

// NewWritebackWriter makes the kernel write each part of a new file at once, so that the final sync has little left to do.
func NewWritebackWriter(file *os.File) io.Writer { return &writebackWriter{file: file} }

func (f *writebackWriter) Write(data []byte) (int, error) {
	byteCount, err := f.file.Write(data)
	f.writtenBytes += int64(byteCount)
	if length := f.writtenBytes - f.startedOffset; length >= writebackBytes {
		// The final sync writes whatever this call does not, and reports the errors.
		_ = unix.SyncFileRange(int(f.file.Fd()), f.startedOffset, length, unix.SYNC_FILE_RANGE_WRITE)
		f.startedOffset = f.writtenBytes
	}
	return byteCount, err
}
