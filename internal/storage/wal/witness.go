package wal

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Witness records how far a log has advanced, outside the data directory. It survives the
// process but not a reboot. A log that is not behind its witness has lost nothing.
// It is not safe for concurrent use.
type Witness interface {
	// Load returns the last stored values. ok is false if there are none.
	Load() (diskID [16]byte, sequence uint64, ok bool)
	// Store is atomic with respect to the death of the process.
	Store(diskID [16]byte, sequence uint64) error
	// Remove deletes the stored values, if there are any.
	Remove() error
}

// MemoryWitness is a Witness for simulations. Its zero value is empty.
type MemoryWitness struct {
	diskID   [16]byte
	sequence uint64
	isStored bool
}

// Load implements Witness.
func (w *MemoryWitness) Load() ([16]byte, uint64, bool) { return w.diskID, w.sequence, w.isStored }

// Store implements Witness.
func (w *MemoryWitness) Store(diskID [16]byte, sequence uint64) error {
	*w = MemoryWitness{diskID: diskID, sequence: sequence, isStored: true}
	return nil
}

// Remove implements Witness.
func (w *MemoryWitness) Remove() error {
	*w = MemoryWitness{}
	return nil
}

// A witness file holds the sequence (8 bytes, native byte order), the disk ID (16), witnessMagic
// and the kernel's boot ID. The boot ID voids a file that outlived a reboot on a persistent
// file system, where its last updates may have been lost.
const (
	witnessMagic       = "quorate witness 1\n"
	witnessValuesBytes = 24
	bootIDPath         = "/proc/sys/kernel/random/boot_id"
)

// fileWitness maps its file, so that a Store with an unchanged disk ID is one atomic memory write.
type fileWitness struct {
	path    string
	trailer []byte
	// mapping is nil until the first Store.
	mapping []byte
}

// GetDefaultWitnessDirectory returns the current user's witness directory on tmpfs.
func GetDefaultWitnessDirectory() string {
	return fmt.Sprintf("/dev/shm/quorate-%d", os.Geteuid())
}

// OpenWitness returns the witness of dataDirectory, which is identified by its absolute path.
// An empty witnessDirectory selects the default. The caller must hold the data directory's lock
// from before its first call of a Witness method.
func OpenWitness(witnessDirectory, dataDirectory string) (Witness, error) {
	if witnessDirectory == "" {
		witnessDirectory = GetDefaultWitnessDirectory()
	}
	absolutePath, pathErr := filepath.Abs(dataDirectory)
	bootID, bootIDErr := os.ReadFile(bootIDPath)
	if err := errors.Join(pathErr, bootIDErr, makePrivateDirectory(witnessDirectory)); err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	pathHash := sha256.Sum256([]byte(absolutePath))
	return &fileWitness{
		path:    filepath.Join(witnessDirectory, hex.EncodeToString(pathHash[:16])+".witness"),
		trailer: append([]byte(witnessMagic), bootID...),
	}, nil
}

// makePrivateDirectory refuses a directory in which another user could replace a witness.
func makePrivateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	if !hasStatus || !info.IsDir() || int(status.Uid) != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s has mode %v, expected a directory that user %d owns and no other user can write",
			path, info.Mode(), os.Geteuid())
	}
	return nil
}

func (w *fileWitness) Load() (diskID [16]byte, sequence uint64, ok bool) {
	content, err := os.ReadFile(w.path)
	if err != nil || len(content) < witnessValuesBytes || !bytes.Equal(content[witnessValuesBytes:], w.trailer) {
		return diskID, 0, false
	}
	return [16]byte(content[8:]), binary.NativeEndian.Uint64(content), true
}

func (w *fileWitness) Store(diskID [16]byte, sequence uint64) error {
	if w.mapping != nil && [16]byte(w.mapping[8:]) == diskID {
		atomic.StoreUint64((*uint64)(unsafe.Pointer(&w.mapping[0])), sequence)
		return nil
	}
	if err := w.replaceFile(diskID, sequence); err != nil {
		return fmt.Errorf("store witness: %w", err)
	}
	return nil
}

// replaceFile writes the content before mapping it, so that a full tmpfs is an error and not a SIGBUS.
func (w *fileWitness) replaceFile(diskID [16]byte, sequence uint64) (err error) {
	if err := errors.Join(w.unmapFile(), makePrivateDirectory(filepath.Dir(w.path))); err != nil {
		return err
	}
	file, err := os.OpenFile(w.path+".tmp", os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	content := append(append(binary.NativeEndian.AppendUint64(nil, sequence), diskID[:]...), w.trailer...)
	if _, err := file.Write(content); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), w.path); err != nil {
		return err
	}
	w.mapping, err = unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func (w *fileWitness) unmapFile() error {
	mapping := w.mapping
	if w.mapping = nil; mapping == nil {
		return nil
	}
	return unix.Munmap(mapping)
}

func (w *fileWitness) Remove() error {
	if err := os.Remove(w.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove witness: %w", err)
	}
	return w.unmapFile()
}
