package memfs

import (
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

// KillProcess simulates the death of the process: open files and locks end, and unsynced changes
// stay visible without becoming durable.
func (m *FS) KillProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.processNumber++
	for _, directory := range m.directories {
		directory.isLocked = false
	}
}

// Crash simulates a power loss: the process ends, and a random subset of the unsynced changes is lost.
func (m *FS) Crash() {
	m.KillProcess()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(m.directories)) {
		directory := m.directories[path]
		for _, change := range directory.unsyncedChanges {
			if m.random.IntN(2) == 0 {
				change.applyTo(directory.durableFiles)
			}
		}
		directory.files, directory.unsyncedChanges = maps.Clone(directory.durableFiles), nil
		for _, name := range slices.Sorted(maps.Keys(directory.files)) {
			directory.files[name].loseUnsyncedWrites(m.random)
		}
	}
}

// Clone returns an independent copy, unsynced changes included, without locks or a fault hook.
func (m *FS) Clone() *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := New(rand.New(rand.NewPCG(m.random.Uint64(), m.random.Uint64())))
	clonedInodes := map[*inode]*inode{}
	getClonedInode := func(node *inode) *inode {
		if clonedInodes[node] == nil {
			clonedInodes[node] = node.cloneInode()
		}
		return clonedInodes[node]
	}
	cloneFiles := func(files map[string]*inode) map[string]*inode {
		clonedFiles := make(map[string]*inode, len(files))
		for name, node := range files {
			clonedFiles[name] = getClonedInode(node)
		}
		return clonedFiles
	}
	for path, directory := range m.directories {
		changes := slices.Clone(directory.unsyncedChanges)
		for index := range changes {
			changes[index].inode = getClonedInode(changes[index].inode)
		}
		clone.directories[path] = &memoryDirectory{
			files: cloneFiles(directory.files), durableFiles: cloneFiles(directory.durableFiles), unsyncedChanges: changes,
		}
	}
	return clone
}

// ListAllFiles returns the sorted paths of all files.
func (m *FS) ListAllFiles() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var paths []string
	for path, directory := range m.directories {
		for name := range directory.files {
			paths = append(paths, filepath.Join(path, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// DamageFile durably replaces a file's content by the result of damage, which may modify its argument.
func (m *FS) DamageFile(path string, damage func(content []byte) []byte) error {
	return m.accessFile("", path, func(_ *memoryDirectory, node *inode) {
		content := make([]byte, node.sizeBytes)
		node.readAt(content, 0)
		*node = inode{}
		node.writeAt(damage(content), 0)
		node.markDurable()
	})
}
