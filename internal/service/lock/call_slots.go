package lock

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/state/lockcall"
)

// A process keeps the numbers of its calls that have not succeeded in a mapped file, and locks that file while it
// lives. After its death, its successor makes those calls leave, even from keys that have been granted since.
//
// An outdated file would delete the key of a holder. So the file must be on tmpfs, which neither outlives a reboot nor
// has snapshots, and must not be a copy. It is an array of 8-byte slots in native byte order. The first has the file's
// inode number, and each other one a call number or 0.

const (
	slotFileInfix = ".call-slots."
	slotBytes     = 8
	// slotChunkBytes is the unit in which the file grows. It is a multiple of every page size.
	slotChunkBytes = 64 << 10
	// maxUnlockWait covers the time in which the kernel closes the files of a process that has died.
	maxUnlockWait = time.Second
)

// callSlots is the file of this process. It is created for the first call.
type callSlots struct {
	// pathPrefix is empty if the process keeps no file.
	pathPrefix string
	logger     *slog.Logger

	mutex     sync.Mutex
	file      *os.File
	mappings  [][]byte
	freeSlots []*atomic.Uint64
	// isSealed means that the file does not grow any more.
	isSealed bool
}

// RecordUnansweredCalls must precede the first call. The successor of this process must pass the same basePath.
// It does nothing unless that is on tmpfs.
func (s *Service) RecordUnansweredCalls(basePath string, logger *slog.Logger) {
	var fileSystem unix.Statfs_t
	if unix.Statfs(filepath.Dir(basePath), &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC {
		s.process.slots.pathPrefix = basePath + slotFileInfix
		s.process.slots.logger = logger
	}
}

func (c *callSlots) formatPath(processID lockcall.ProcessID) string {
	return c.pathPrefix + hex.EncodeToString(processID[:])
}

// allocateSlot returns nil if the file has no free slot. The call's key then stays if it is granted after a kill.
func (p *process) allocateSlot() *atomic.Uint64 {
	c := &p.slots
	if c.pathPrefix == "" {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.freeSlots) == 0 && !c.isSealed {
		if err := c.growFileLocked(p.secret.DeriveProcessID()); err != nil {
			c.isSealed = true
			c.logger.Warn("cannot record further Lock calls, so a kill can leave their keys", "error", err)
		}
	}
	if len(c.freeSlots) == 0 {
		return nil
	}
	slot := c.freeSlots[len(c.freeSlots)-1]
	c.freeSlots = c.freeSlots[:len(c.freeSlots)-1]
	return slot
}

// freeSlot must precede the success of the call of slot.
func (c *callSlots) freeSlot(slot *atomic.Uint64) {
	slot.Store(0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.freeSlots = append(c.freeSlots, slot)
}

// growFileLocked writes a chunk before it maps it, so that a full tmpfs is an error and not a SIGBUS.
func (c *callSlots) growFileLocked(processID lockcall.ProcessID) (err error) {
	chunk := make([]byte, slotChunkBytes)
	firstOffset := 0
	if c.file == nil {
		if c.file, err = os.OpenFile(c.formatPath(processID), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		var status unix.Stat_t
		descriptor := int(c.file.Fd())
		if err := errors.Join(unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB), unix.Fstat(descriptor, &status)); err != nil {
			return err
		}
		binary.NativeEndian.PutUint64(chunk, status.Ino)
		firstOffset = slotBytes
	}
	fileBytes := int64(len(c.mappings)) * slotChunkBytes
	if _, err := c.file.WriteAt(chunk, fileBytes); err != nil {
		return err
	}
	mapping, err := unix.Mmap(int(c.file.Fd()), fileBytes, slotChunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	c.mappings = append(c.mappings, mapping)
	for offset := firstOffset; offset < slotChunkBytes; offset += slotBytes {
		c.freeSlots = append(c.freeSlots, (*atomic.Uint64)(unsafe.Pointer(&mapping[offset])))
	}
	return nil
}

// removeFile follows the end of all calls.
func (c *callSlots) removeFile() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isSealed = true
	if c.file != nil {
		_ = errors.Join(os.Remove(c.file.Name()), c.file.Close())
	}
	for _, mapping := range c.mappings {
		_ = unix.Munmap(mapping)
	}
	c.file, c.mappings, c.freeSlots = nil, nil, nil
}

// ListUnansweredCalls returns the numbers of the calls that a dead process has certainly not answered with a success,
// as the call numbers of several LeaveRequests. They must leave before the process is stopped.
func (s *Service) ListUnansweredCalls(processID lockcall.ProcessID) [][]uint64 {
	c := &s.process.slots
	if c.pathPrefix == "" {
		return nil
	}
	callNumbers, err := readSlotFile(c.formatPath(processID))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		c.logger.Warn("cannot read the Lock calls of an earlier process, whose granted keys stay", "error", err)
	}
	return slices.Collect(slices.Chunk(callNumbers, maxCallsPerLeave))
}

// RemoveFormerSlotFiles is for a replica that has stopped all its earlier processes.
func (s *Service) RemoveFormerSlotFiles() {
	c := &s.process.slots
	if c.pathPrefix == "" {
		return
	}
	directory, namePrefix := filepath.Split(c.pathPrefix)
	ownPath := c.formatPath(s.process.secret.DeriveProcessID())
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), namePrefix) && entry.Name() != filepath.Base(ownPath) {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}

// readSlotFile fails if the process of the file is alive.
func readSlotFile(path string) (callNumbers []uint64, err error) {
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
		return nil, fmt.Errorf("%s has owner %d, expected %d", path, status.Uid, os.Geteuid())
	}
	deadline := clock.ReadMonotonic() + maxUnlockWait
	for unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil {
		if clock.ReadMonotonic() > deadline {
			return nil, fmt.Errorf("%s is locked, so its process is alive", path)
		}
		time.Sleep(time.Millisecond)
	}
	content, err := io.ReadAll(file)
	if err != nil || len(content) < slotBytes {
		return nil, err
	}
	if inode := binary.NativeEndian.Uint64(content); inode != status.Ino {
		return nil, fmt.Errorf("%s is a copy: its inode is %d, expected %d", path, status.Ino, inode)
	}
	for offset := slotBytes; offset+slotBytes <= len(content); offset += slotBytes {
		if callNumber := binary.NativeEndian.Uint64(content[offset:]); callNumber != 0 {
			callNumbers = append(callNumbers, callNumber)
		}
	}
	return callNumbers, nil
}
