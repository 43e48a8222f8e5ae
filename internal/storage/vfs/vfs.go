// Package vfs is the file system interface of the durable state. OS implements it with system
// calls, and test/memfs with simulated crashes and errors.
package vfs

import (
	"errors"
	"io"
	"unsafe"
)

// BlockBytes is the unit of all file I/O: offsets, lengths and buffer addresses are multiples of it.
// It is also the largest unit that an interrupted write is assumed to damage.
const BlockBytes = 4096

// ErrLocked means that another process holds the directory's lock.
var ErrLocked = errors.New("directory is locked by another process")

// FS is a file system. Files get mode 0600 and directories 0700. A missing path yields fs.ErrNotExist.
// CreateFile, Link, Rename and Remove are durable only after SyncDirectory, and reach the disk in any order.
type FS interface {
	// MakeDirectory durably creates path and its missing parents.
	MakeDirectory(path string) error
	// ListDirectory returns the sorted names of the files in path.
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
	// LockDirectory takes an exclusive lock on an existing directory, or returns ErrLocked.
	// The lock ends with Close or with the process.
	LockDirectory(path string) (io.Closer, error)
	// CreateFile creates or truncates a file and opens it.
	CreateFile(path string) (File, error)
	// OpenFile opens an existing file for reading and writing.
	OpenFile(path string) (File, error)
	// Rename atomically replaces newPath, which must be in the same directory as oldPath.
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// Link creates newPath as a hard link to oldPath. It fails if they are on different devices.
	Link(oldPath, newPath string) error
	// CountLinks returns the number of names of the file at path.
	CountLinks(path string) (int, error)
	// GetFreeBytes returns the space that this process may still use on the device of path.
	GetFreeBytes(path string) (int64, error)
	// GenerateID returns 128 random bits. A simulated file system derives them from its seed.
	GenerateID() [16]byte
	// IsSimulated reports that callers must be deterministic: no goroutines and no sleeps.
	IsSimulated() bool
}

// File is an open file that bypasses the page cache. Buffers must come from AllocateBlocks.
type File interface {
	// ReadAt returns io.EOF with the byte count if the file ends before the buffer does.
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content and the size durable. After an error, the content
	// written since the last Sync is undefined, even if a later Sync succeeds.
	Sync() error
	GetSize() (int64, error)
}

// Location is an offset in a file of FileBytes.
type Location struct {
	Path              string
	FileBytes, Offset int
}

// RoundUpToBlock returns the smallest multiple of BlockBytes that is at least byteCount.
func RoundUpToBlock(byteCount int) int {
	return (byteCount + BlockBytes - 1) &^ (BlockBytes - 1)
}

// AllocateBlocks returns a zeroed, block-aligned buffer of RoundUpToBlock(byteCount) bytes.
func AllocateBlocks(byteCount int) []byte {
	byteCount = RoundUpToBlock(byteCount)
	// The Go allocator aligns most such sizes already, and an extra block would cost a larger size class.
	if buffer := make([]byte, byteCount); byteCount == 0 || getMisalignment(buffer) == 0 {
		return buffer
	}
	buffer := make([]byte, byteCount+BlockBytes)
	start := (BlockBytes - getMisalignment(buffer)) % BlockBytes
	return buffer[start : start+byteCount : start+byteCount]
}

func getMisalignment(buffer []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % BlockBytes)
}
