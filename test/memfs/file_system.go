// Package memfs simulates a disk with crashes and errors.
package memfs

import (
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"quorate/internal/storage/vfs"
)

// Operation is a kind of call that a FaultHook can intercept.
type Operation string

// The intercepted operations.
const (
	OperationCreate        Operation = "create"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationRename        Operation = "rename"
	OperationLink          Operation = "link"
	OperationRemove        Operation = "remove"
	OperationSyncDirectory Operation = "sync directory"
)

// FaultHook runs before each operation and may call the file system. An error fails the operation:
// a failed write stores a random prefix, and a failed sync loses data as a power loss does.
type FaultHook func(operation Operation, path string) error

// FS is a deterministic in-memory vfs.FS that tracks which changes are durable.
// It is safe for concurrent use.
type FS struct {
	mutex       sync.Mutex
	random      *rand.Rand
	faultHook   FaultHook
	directories map[string]*memoryDirectory
	// processNumber invalidates the files and locks of earlier processes.
	processNumber int
}

type memoryDirectory struct {
	files        map[string]*inode
	durableFiles map[string]*inode
	// unsyncedChanges turn durableFiles into files.
	unsyncedChanges []directoryChange
	isLocked        bool
}

// directoryChange is a creation (no oldName), a removal (no newName) or a rename.
type directoryChange struct {
	oldName, newName string
	inode            *inode
}

func (c directoryChange) applyTo(files map[string]*inode) {
	if files[c.oldName] == c.inode {
		delete(files, c.oldName)
	}
	if c.newName != "" {
		files[c.newName] = c.inode
	}
}

func (d *memoryDirectory) recordChange(change directoryChange) {
	change.applyTo(d.files)
	d.unsyncedChanges = append(d.unsyncedChanges, change)
}

// New returns an empty file system that draws all its choices from random.
func New(random *rand.Rand) *FS {
	return &FS{random: random, directories: map[string]*memoryDirectory{}}
}

// SetFaultHook installs hook, or removes the current one if hook is nil.
func (m *FS) SetFaultHook(hook FaultHook) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faultHook = hook
}

func (m *FS) runFaultHook(operation Operation, path string) error {
	m.mutex.Lock()
	hook := m.faultHook
	m.mutex.Unlock()
	if hook != nil {
		if err := hook(operation, path); err != nil {
			return &fs.PathError{Op: string(operation), Path: path, Err: err}
		}
	}
	return nil
}

// accessDirectory calls access with the mutex held. An empty operation skips the fault hook.
func (m *FS) accessDirectory(operation Operation, path, directoryPath string, access func(*memoryDirectory) error) error {
	if operation != "" {
		if err := m.runFaultHook(operation, path); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := fs.ErrNotExist
	if directory := m.directories[filepath.Clean(directoryPath)]; directory != nil {
		err = access(directory)
	}
	if err != nil {
		return &fs.PathError{Op: "access", Path: path, Err: err}
	}
	return nil
}

func (m *FS) accessFile(operation Operation, path string, access func(*memoryDirectory, *inode)) error {
	return m.accessDirectory(operation, path, filepath.Dir(path), func(directory *memoryDirectory) error {
		node := directory.files[filepath.Base(path)]
		if node == nil {
			return fs.ErrNotExist
		}
		access(directory, node)
		return nil
	})
}

// MakeDirectory implements vfs.FS.
func (m *FS) MakeDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path = filepath.Clean(path); m.directories[path] == nil; path = filepath.Dir(path) {
		m.directories[path] = &memoryDirectory{files: map[string]*inode{}, durableFiles: map[string]*inode{}}
	}
	return nil
}

// ListDirectory implements vfs.FS.
func (m *FS) ListDirectory(path string) (names []string, err error) {
	err = m.accessDirectory("", path, path, func(directory *memoryDirectory) error {
		names = slices.Sorted(maps.Keys(directory.files))
		return nil
	})
	return names, err
}

// SyncDirectory implements vfs.FS.
func (m *FS) SyncDirectory(path string) error {
	return m.accessDirectory(OperationSyncDirectory, path, path, func(directory *memoryDirectory) error {
		for _, change := range directory.unsyncedChanges {
			change.applyTo(directory.durableFiles)
		}
		directory.unsyncedChanges = nil
		return nil
	})
}

// LockDirectory implements vfs.FS.
func (m *FS) LockDirectory(path string) (lock io.Closer, err error) {
	err = m.accessDirectory("", path, path, func(directory *memoryDirectory) error {
		if directory.isLocked {
			return vfs.ErrLocked
		}
		directory.isLocked = true
		lock = memoryLock{memory: m, directory: directory, processNumber: m.processNumber}
		return nil
	})
	return lock, err
}

type memoryLock struct {
	memory        *FS
	directory     *memoryDirectory
	processNumber int
}

func (l memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	if l.processNumber == l.memory.processNumber {
		l.directory.isLocked = false
	}
	return nil
}

// CreateFile implements vfs.FS.
func (m *FS) CreateFile(path string) (file vfs.File, err error) {
	err = m.accessDirectory(OperationCreate, path, filepath.Dir(path), func(directory *memoryDirectory) error {
		node := &inode{}
		directory.recordChange(directoryChange{newName: filepath.Base(path), inode: node})
		file = &memoryFile{memory: m, path: path, inode: node, processNumber: m.processNumber}
		return nil
	})
	return file, err
}

// OpenFile implements vfs.FS.
func (m *FS) OpenFile(path string) (file vfs.File, err error) {
	err = m.accessFile("", path, func(_ *memoryDirectory, node *inode) {
		file = &memoryFile{memory: m, path: path, inode: node, processNumber: m.processNumber}
	})
	return file, err
}

// Rename implements vfs.FS.
func (m *FS) Rename(oldPath, newPath string) error {
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		panic(fmt.Sprintf("rename %s to %s: directories differ", oldPath, newPath))
	}
	return m.accessFile(OperationRename, oldPath, func(directory *memoryDirectory, node *inode) {
		directory.recordChange(directoryChange{oldName: filepath.Base(oldPath), newName: filepath.Base(newPath), inode: node})
	})
}

// Remove implements vfs.FS.
func (m *FS) Remove(path string) error {
	return m.accessFile(OperationRemove, path, func(directory *memoryDirectory, node *inode) {
		directory.recordChange(directoryChange{oldName: filepath.Base(path), inode: node})
	})
}

// Link implements vfs.FS.
func (m *FS) Link(oldPath, newPath string) error {
	var linked *inode
	if err := m.accessFile(OperationLink, oldPath, func(_ *memoryDirectory, node *inode) { linked = node }); err != nil {
		return err
	}
	return m.accessDirectory("", newPath, filepath.Dir(newPath), func(directory *memoryDirectory) error {
		directory.recordChange(directoryChange{newName: filepath.Base(newPath), inode: linked})
		return nil
	})
}

// CountLinks implements vfs.FS.
func (m *FS) CountLinks(path string) (linkCount int, err error) {
	err = m.accessFile("", path, func(_ *memoryDirectory, node *inode) {
		for _, directory := range m.directories {
			for _, other := range directory.files {
				if other == node {
					linkCount++
				}
			}
		}
	})
	return linkCount, err
}

// GetFreeBytes implements vfs.FS. Only a FaultHook makes the disk full.
func (m *FS) GetFreeBytes(string) (int64, error) { return math.MaxInt64, nil }

// GenerateID implements vfs.FS.
func (m *FS) GenerateID() (id [16]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	binary.LittleEndian.PutUint64(id[:], m.random.Uint64())
	binary.LittleEndian.PutUint64(id[8:], m.random.Uint64())
	return id
}

// IsSimulated implements vfs.FS.
func (*FS) IsSimulated() bool { return true }
