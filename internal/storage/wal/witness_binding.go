package wal

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"quorate/internal/raft"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/vfs"
)

// A witness that missed a run of its member would accept the disk as it was before that run. So a member has
// one valid witness at a time, and two files bind it to one data directory (journal/witness-binding.md):
//
//   - The pointer file, in the data directory, holds the witness's path.
//   - The binding file, in the witness directory, is named after the member. It holds the witness's name and the
//     pointer file's inode number and birth time, which no copy of the pointer file has.
const pointerFileName = "witness-path"

// OpenWitness returns the witness of the member whose identity is in dataDirectory, which the caller has locked.
// An empty witnessDirectory selects the default. Unless the member's previous run had the same data
// directory, path and witness directory, the result is empty and the previous run's witness becomes invalid.
func OpenWitness(witnessDirectory, dataDirectory string) (*FileWitness, error) {
	path, err := PrepareWitnessPath(witnessDirectory, dataDirectory)
	if err != nil {
		return nil, err
	}
	return openWitnessAt(path, dataDirectory)
}

// PrepareWitnessPath creates the directory of the file that OpenWitness uses, and returns that file's path.
func PrepareWitnessPath(witnessDirectory, dataDirectory string) (string, error) {
	witnessDirectory, witnessErr := filepath.Abs(cmp.Or(witnessDirectory, getDefaultWitnessDirectory()))
	dataDirectory, dataErr := filepath.Abs(dataDirectory)
	if err := errors.Join(witnessErr, dataErr, makeWitnessDirectory(witnessDirectory)); err != nil {
		return "", fmt.Errorf("open witness: %w", err)
	}
	pathHash := sha256.Sum256([]byte(dataDirectory))
	return filepath.Join(witnessDirectory, fmt.Sprintf("%x.witness", pathHash[:16])), nil
}

// ReopenWitness is OpenWitness with the arguments of the last run on dataDirectory. Only that run's user may call it.
func ReopenWitness(dataDirectory string) (*FileWitness, error) {
	path, err := FindWitnessPath(dataDirectory)
	if err != nil {
		return nil, err
	}
	return openWitnessAt(path, dataDirectory)
}

// FindWitnessPath returns the witness path of the last run on dataDirectory. Only that run's user may call it.
func FindWitnessPath(dataDirectory string) (string, error) {
	pointer, err := readPointerFile(dataDirectory)
	switch {
	case err != nil:
		return "", err
	case pointer.witnessPath == "":
		return "", fmt.Errorf("data directory %s has no %s file: start the replica first", dataDirectory, pointerFileName)
	case int(pointer.status.Uid) != os.Geteuid():
		return "", fmt.Errorf("user ID is %d, expected that of the replica, %d", os.Geteuid(), pointer.status.Uid)
	}
	return pointer.witnessPath, nil
}

func getDefaultWitnessDirectory() string { return fmt.Sprintf("/dev/shm/quorate-%d", os.Geteuid()) }

// InspectWitness returns the witness of the last run on dataDirectory, which may have been renamed since, and changes nothing.
// The result is nil if no replica has run there. Only its FindHighestSequence may be used.
func InspectWitness(dataDirectory string) (Witness, error) {
	pointer, err := readPointerFile(dataDirectory)
	if err != nil || pointer.witnessPath == "" {
		return nil, err
	}
	// Without an identity, only the witness of the same log is evidence.
	identity, _ := (&datadir.Directory{Path: dataDirectory}).LoadIdentity()
	return newFileWitness(pointer.witnessPath, identity.MemberID)
}

func newFileWitness(path string, memberID raft.MemberID) (*FileWitness, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	return &FileWitness{path: path, memberID: memberID, trailer: append([]byte(witnessMagic), bootID...)}, nil
}

func openWitnessAt(path, dataDirectory string) (*FileWitness, error) {
	identity, err := (&datadir.Directory{Path: dataDirectory}).LoadIdentity()
	if err = errors.Join(err, makeWitnessDirectory(filepath.Dir(path))); err == nil {
		err = bindWitness(path, dataDirectory, identity.MemberID)
	}
	if err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	return newFileWitness(path, identity.MemberID)
}

// makeWitnessDirectory refuses a directory in which another user, or the rollback of a volume, could replace a witness.
func makeWitnessDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	var fileSystem unix.Statfs_t
	info, err := os.Lstat(path)
	if err := errors.Join(err, unix.Statfs(path, &fileSystem)); err != nil {
		return err
	}
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	if !hasStatus || !info.IsDir() || int(status.Uid) != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s has mode %v, expected a directory that user %d owns and no other user can write",
			path, info.Mode(), os.Geteuid())
	}
	if fileSystem.Type != unix.TMPFS_MAGIC && fileSystem.Type != unix.RAMFS_MAGIC {
		return fmt.Errorf("--witness-dir %s is not on tmpfs, so a volume snapshot could restore it together with the data", path)
	}
	return nil
}

// pointerFile is the zero value if the data directory has none.
type pointerFile struct {
	witnessPath string
	status      unix.Statx_t
}

func readPointerFile(dataDirectory string) (pointer pointerFile, err error) {
	path := filepath.Join(dataDirectory, pointerFileName)
	content, err := readOptionalFile(path)
	if content == nil {
		return pointer, err
	}
	pointer.witnessPath = string(bytes.TrimRight(content, "\x00"))
	return pointer, os.NewSyscallError("statx", unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_UID|unix.STATX_INO|unix.STATX_BTIME, &pointer.status))
}

func (p *pointerFile) encodeBinding() []byte {
	return fmt.Appendln(nil, filepath.Base(p.witnessPath), p.status.Ino, p.status.Btime.Sec, p.status.Btime.Nsec)
}

// bindWitness makes path the member's only valid witness. A crash at any step leaves no valid witness.
func bindWitness(path, dataDirectory string, memberID raft.MemberID) error {
	bindingName := fmt.Sprintf("%x.binding", memberID)
	bindingPath := filepath.Join(filepath.Dir(path), bindingName)
	pointer, pointerErr := readPointerFile(dataDirectory)
	binding, err := readOptionalFile(bindingPath)
	if err := errors.Join(pointerErr, err); err != nil || (pointer.witnessPath == path && bytes.Equal(binding, pointer.encodeBinding())) {
		return err
	}
	obsoletePaths := []string{filepath.Join(getDefaultWitnessDirectory(), bindingName)}
	// Release 0.1 writes neither file, and its witness stays valid across the upgrade.
	if pointer.witnessPath != "" || binding != nil {
		if err := os.Rename(path, path+invalidSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("invalidate the member's previous witness: %w", err)
		}
	}
	if filepath.IsAbs(pointer.witnessPath) {
		obsoletePaths = append(obsoletePaths, filepath.Join(filepath.Dir(pointer.witnessPath), bindingName))
	}
	for _, obsoletePath := range obsoletePaths {
		// Other errors mean that no such file exists, as when the pointer file is damaged.
		if err := os.Remove(obsoletePath); errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
			return fmt.Errorf("invalidate the member's previous witness (its owner must remove its directory): %w", err)
		}
	}
	if err := vfs.ReplaceFile(vfs.OS, filepath.Join(dataDirectory, pointerFileName), []byte(path)); err != nil {
		return err
	}
	if pointer, err = readPointerFile(dataDirectory); err != nil {
		return err
	}
	return os.WriteFile(bindingPath, pointer.encodeBinding(), 0o600)
}

// readOptionalFile returns nil if path does not exist.
func readOptionalFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return content, nil
}
