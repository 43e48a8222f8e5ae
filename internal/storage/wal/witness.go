package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/raft"
)

// Witness records how far a log has advanced, outside the data directory. It survives the
// process but not a reboot. A log that is not behind its witness has lost nothing.
// It is not safe for concurrent use.
type Witness interface {
	// Load returns the last stored values. ok is false if there are none.
	Load() (diskID [16]byte, sequence uint64, ok bool)
	// FindHighestSequence returns a sequence that the log of diskID has reached, or 0. Unlike Load, it also uses
	// a witness that missed a run: that cannot show that a disk is current, but still that one is behind.
	// hasOtherLog means that the member was last verified here with another log.
	FindHighestSequence(diskID [16]byte) (sequence uint64, hasOtherLog bool)
	// Store is atomic with respect to the death of the process.
	Store(diskID [16]byte, sequence uint64) error
	// Remove deletes the stored values, if there are any.
	Remove() error
}

// A witness file holds the sequence (8 bytes, native byte order), the disk ID (16), witnessMagic
// and the kernel's boot ID. The boot ID invalidates a file that outlived a reboot on a persistent
// file system, where its last updates may have been lost.
const (
	witnessMagic       = "quorate witness 1\n"
	witnessValuesBytes = 24
	bootIDPath         = "/proc/sys/kernel/random/boot_id"
	// invalidSuffix marks a witness that may have missed a run.
	invalidSuffix = ".invalid"
	// ownerSuffix marks the file that names the member and the log of the witness. Another cluster may have used the path before.
	ownerSuffix = ".owner"
)

// FileWitness maps its file, so that a Store with an unchanged disk ID is one atomic memory write.
type FileWitness struct {
	path     string
	memberID raft.MemberID
	trailer  []byte
	// mapping is nil until the first Store.
	mapping []byte
}

// Load implements Witness.
func (w *FileWitness) Load() (diskID [16]byte, sequence uint64, ok bool) { return w.loadFile(w.path) }

// FindHighestSequence implements Witness.
func (w *FileWitness) FindHighestSequence(diskID [16]byte) (highestSequence uint64, hasOtherLog bool) {
	for _, path := range []string{w.path + invalidSuffix, w.path} {
		storedID, sequence, ok := w.loadFile(path)
		if logID(storedID[:]) == logID(diskID[:]) {
			highestSequence, hasOtherLog = max(highestSequence, sequence), false
		} else if ok {
			owner, _ := os.ReadFile(w.path + ownerSuffix) // Releases up to 0.3 write none.
			hasOtherLog = bytes.Equal(owner, encodeOwner(w.memberID, storedID))
		}
	}
	return highestSequence, hasOtherLog
}

func encodeOwner(memberID raft.MemberID, diskID [16]byte) []byte {
	return fmt.Appendf(nil, "%x %x\n", memberID, logID(diskID[:]))
}

func (w *FileWitness) loadFile(path string) (diskID [16]byte, sequence uint64, ok bool) {
	content, err := os.ReadFile(path)
	if err != nil || len(content) < witnessValuesBytes || !bytes.Equal(content[witnessValuesBytes:], w.trailer) {
		return diskID, 0, false
	}
	return [16]byte(content[8:]), binary.NativeEndian.Uint64(content), true
}

// Store implements Witness.
func (w *FileWitness) Store(diskID [16]byte, sequence uint64) error {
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
func (w *FileWitness) replaceFile(diskID [16]byte, sequence uint64) (err error) {
	if err := errors.Join(w.unmapFile(), makeWitnessDirectory(filepath.Dir(w.path))); err != nil {
		return err
	}
	if err := os.WriteFile(w.path+ownerSuffix, encodeOwner(w.memberID, diskID), 0o600); err != nil {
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

func (w *FileWitness) unmapFile() error {
	mapping := w.mapping
	if w.mapping = nil; mapping == nil {
		return nil
	}
	return unix.Munmap(mapping)
}

// Remove implements Witness.
func (w *FileWitness) Remove() error {
	for _, path := range []string{w.path, w.path + invalidSuffix} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("remove witness: %w", err)
		}
	}
	return w.unmapFile()
}
