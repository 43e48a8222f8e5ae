package memfs

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"unsafe"

	"quorate/internal/storage/vfs"
)

// sectorBytes is the unit in which an unsynced write survives, disappears or is garbled.
const sectorBytes = 512

type sector [sectorBytes]byte

var zeroSector sector

// inode holds a file's content, and the undo log that leads back to its durable content.
type inode struct {
	// sectors are immutable, so clones share them. nil stands for zeros, as do the bytes past sizeBytes.
	sectors                 []*sector
	sizeBytes, durableBytes int
	undoRecords             []undoRecord
}

type undoRecord struct {
	sectorIndex int
	previous    *sector
}

// writeAt writes whole sectors: it pads buffer with zeros.
func (n *inode) writeAt(buffer []byte, offset int) {
	n.sizeBytes = max(n.sizeBytes, offset+len(buffer))
	for len(n.sectors)*sectorBytes < n.sizeBytes {
		n.sectors = append(n.sectors, nil)
	}
	sectorIndex := offset / sectorBytes
	for content := range slices.Chunk(buffer, sectorBytes) {
		n.undoRecords = append(n.undoRecords, undoRecord{sectorIndex, n.sectors[sectorIndex]})
		n.sectors[sectorIndex] = nil
		if !bytes.Equal(content, zeroSector[:]) {
			n.sectors[sectorIndex] = new(sector)
			copy(n.sectors[sectorIndex][:], content)
		}
		sectorIndex++
	}
}

func (n *inode) readAt(buffer []byte, offset int) int {
	byteCount := max(min(len(buffer), n.sizeBytes-offset), 0)
	for start := 0; start < byteCount; start += sectorBytes {
		copy(buffer[start:byteCount], cmp.Or(n.sectors[(offset+start)/sectorBytes], &zeroSector)[:])
	}
	return byteCount
}

func (n *inode) markDurable() { n.durableBytes, n.undoRecords = n.sizeBytes, n.undoRecords[:0] }

// loseUnsyncedWrites keeps none, all or a random subset of the unsynced sectors, and may garble some.
func (n *inode) loseUnsyncedWrites(random *rand.Rand) {
	if len(n.undoRecords) == 0 {
		return
	}
	lossProbability := []float64{0, 0.1, 0.5, 1}[random.IntN(4)]
	for _, record := range slices.Backward(n.undoRecords) {
		if random.Float64() >= lossProbability {
			continue
		}
		n.sectors[record.sectorIndex] = record.previous
		if random.IntN(8) == 0 {
			garbled := *cmp.Or(record.previous, &zeroSector)
			garbled[random.IntN(sectorBytes)] ^= 0xff
			n.sectors[record.sectorIndex] = &garbled
		}
	}
	if random.Float64() < lossProbability {
		n.sizeBytes = n.durableBytes + random.IntN(n.sizeBytes-n.durableBytes+1)&^(sectorBytes-1)
		n.sectors = n.sectors[:(n.sizeBytes+sectorBytes-1)/sectorBytes]
	}
	n.markDurable()
}

func (n *inode) cloneInode() *inode {
	return &inode{slices.Clone(n.sectors), n.sizeBytes, n.durableBytes, slices.Clone(n.undoRecords)}
}

type memoryFile struct {
	memory        *FS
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
	if offset%vfs.BlockBytes != 0 || len(buffer)%vfs.BlockBytes != 0 || len(buffer) > 0 && uintptr(unsafe.Pointer(&buffer[0]))%vfs.BlockBytes != 0 {
		panic(fmt.Sprintf("unaligned I/O on %s: offset %d, length %d, address %p", f.path, offset, len(buffer), buffer))
	}
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	f.assertAligned(buffer, offset)
	if err := f.memory.runFaultHook(OperationRead, f.path); err != nil {
		return 0, err
	}
	err = f.accessInode(func(node *inode) error {
		if byteCount = node.readAt(buffer, int(offset)); byteCount < len(buffer) {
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
		size = int64(node.sizeBytes)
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
