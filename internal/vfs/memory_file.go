package vfs

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit in which an unsynced write survives, disappears or is garbled.
const sectorBytes = 512

// inode holds a file's content, and the undo log that leads back to its durable content.
type inode struct {
	content      []byte
	durableBytes int
	undoRecords  []undoRecord
	// undoContent is the concatenation of the ranges that undoRecords overwrote.
	undoContent []byte
}

type undoRecord struct{ offset, byteCount int }

func (n *inode) writeAt(buffer []byte, offset int) {
	end := offset + len(buffer)
	if end > len(n.content) {
		n.content = append(n.content, make([]byte, end-len(n.content))...)
	}
	n.undoRecords = append(n.undoRecords, undoRecord{offset, len(buffer)})
	n.undoContent = append(n.undoContent, n.content[offset:end]...)
	copy(n.content[offset:], buffer)
}

func (n *inode) markDurable() {
	n.durableBytes, n.undoRecords, n.undoContent = len(n.content), n.undoRecords[:0], n.undoContent[:0]
}

// loseUnsyncedWrites keeps none, all or a random subset of the unsynced sectors, and may garble some.
func (n *inode) loseUnsyncedWrites(random *rand.Rand) {
	if len(n.undoRecords) == 0 {
		return
	}
	lossProbability := []float64{0, 0.1, 0.5, 1}[random.IntN(4)]
	undoEnd := len(n.undoContent)
	for _, record := range slices.Backward(n.undoRecords) {
		undoEnd -= record.byteCount
		for start := 0; start < record.byteCount; start += sectorBytes {
			if random.Float64() >= lossProbability {
				continue
			}
			sector := n.content[record.offset+start:][:sectorBytes]
			copy(sector, n.undoContent[undoEnd+start:])
			if random.IntN(8) == 0 {
				sector[random.IntN(sectorBytes)] ^= 0xff
			}
		}
	}
	if random.Float64() < lossProbability {
		n.content = n.content[:n.durableBytes+random.IntN(len(n.content)-n.durableBytes+1)&^(sectorBytes-1)]
	}
	n.markDurable()
}

func (n *inode) cloneInode() *inode {
	return &inode{bytes.Clone(n.content), n.durableBytes, slices.Clone(n.undoRecords), bytes.Clone(n.undoContent)}
}

type memoryFile struct {
	memory        *Memory
	path          string
	inode         *inode
	processNumber int
	isClosed      bool
}

// accessInode calls access with the mutex held, unless the file is closed or its process has ended.
func (f *memoryFile) accessInode(access func(*inode) error) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.isClosed || f.processNumber != f.memory.processNumber {
		return &fs.PathError{Op: "access", Path: f.path, Err: fs.ErrClosed}
	}
	return access(f.inode)
}

// assertAligned enforces the contract of O_DIRECT, so that simulated runs find violations.
func (f *memoryFile) assertAligned(buffer []byte, offset int64) {
	if offset%BlockBytes != 0 || len(buffer)%BlockBytes != 0 || len(buffer) > 0 && getMisalignment(buffer) != 0 {
		panic(fmt.Sprintf("unaligned I/O on %s: offset %d, length %d, address %p", f.path, offset, len(buffer), buffer))
	}
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	f.assertAligned(buffer, offset)
	if err := f.memory.runFaultHook(OperationRead, f.path); err != nil {
		return 0, err
	}
	err = f.accessInode(func(node *inode) error {
		if byteCount = copy(buffer, node.content[min(int(offset), len(node.content)):]); byteCount < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return byteCount, err
}

func (f *memoryFile) WriteAt(buffer []byte, offset int64) (byteCount int, err error) {
	f.assertAligned(buffer, offset)
	injectedErr := f.memory.runFaultHook(OperationWrite, f.path)
	err = f.accessInode(func(node *inode) error {
		byteCount = len(buffer)
		if injectedErr != nil {
			byteCount = f.memory.random.IntN(byteCount+1) &^ (sectorBytes - 1)
		}
		node.writeAt(buffer[:byteCount], int(offset))
		return injectedErr
	})
	return byteCount, err
}

func (f *memoryFile) Sync() error {
	injectedErr := f.memory.runFaultHook(OperationSync, f.path)
	return f.accessInode(func(node *inode) error {
		if injectedErr != nil {
			node.loseUnsyncedWrites(f.memory.random)
		}
		node.markDurable()
		return injectedErr
	})
}

func (f *memoryFile) GetSize() (size int64, err error) {
	err = f.accessInode(func(node *inode) error {
		size = int64(len(node.content))
		return nil
	})
	return size, err
}

func (f *memoryFile) Close() error {
	return f.accessInode(func(*inode) error {
		f.isClosed = true
		return nil
	})
}
