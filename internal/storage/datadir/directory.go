package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

// DivergenceMarkerName is a file in the data directory of a diverged replica. Kubernetes restarts a process
// whatever its exit code, and the replica would then serve its wrong state until the next hash comparison.
const DivergenceMarkerName = "diverged"

const (
	identityFileName = "identity.json"
	// restoreMarkerName exists while a restore writes to the directory.
	restoreMarkerName = "restore-incomplete"
)

// ErrIdentityDamaged means that the identity file fails its checksum.
var ErrIdentityDamaged = errors.New("identity file is damaged")

// identityFile is padded with zeros to a whole block.
type identityFile struct {
	// Version is the promised cluster version. Releases that support only version 1 refuse any other.
	Version uint32 `json:"version"`
	// Checksum is the CRC-32 of Identity.
	Checksum uint32          `json:"checksum"`
	Identity json.RawMessage `json:"identity"`
}

// Directory is a locked data directory. Close releases the lock.
type Directory struct {
	io.Closer
	Path string
}

// Create is Open for a directory that may not exist yet.
func Create(path string) (*Directory, error) {
	if err := vfs.OS.MakeDirectory(path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	return Open(path)
}

// Open locks an existing data directory.
func Open(path string) (*Directory, error) {
	lock, err := vfs.OS.LockDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	if _, err := os.Stat(filepath.Join(path, restoreMarkerName)); err == nil {
		lock.Close()
		return nil, fmt.Errorf("data directory %s holds an interrupted restore: restore again into an empty directory", path)
	}
	return &Directory{Closer: lock, Path: path}, nil
}

// LoadIdentity returns the zero value if the directory has no identity.
func (d *Directory) LoadIdentity() (raft.Identity, error) {
	var identity raft.Identity
	content, err := os.ReadFile(filepath.Join(d.Path, identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return identity, nil
	}
	if err != nil {
		return identity, err
	}
	var file identityFile
	if json.Unmarshal(bytes.TrimRight(content, "\x00"), &file) != nil || file.Checksum != crc32.ChecksumIEEE(file.Identity) {
		return identity, ErrIdentityDamaged
	}
	if json.Unmarshal(file.Identity, &identity) != nil || file.Version != max(identity.PromisedVersion, 1) {
		return raft.Identity{}, ErrIdentityDamaged
	}
	return identity, nil
}

// SaveIdentity is atomic and durable.
func (d *Directory) SaveIdentity(identity raft.Identity) error {
	encoded, err := json.Marshal(identity)
	if err != nil {
		return err
	}
	content, err := json.Marshal(identityFile{Version: max(identity.PromisedVersion, 1), Checksum: crc32.ChecksumIEEE(encoded), Identity: encoded})
	if err != nil {
		return err
	}
	if err := vfs.ReplaceFile(vfs.OS, filepath.Join(d.Path, identityFileName), append(content, '\n')); err != nil {
		return err
	}
	return d.removeSightings()
}

// RemoveIdentity is durable.
func (d *Directory) RemoveIdentity() error {
	return errors.Join(vfs.OS.Remove(filepath.Join(d.Path, identityFileName)), vfs.OS.SyncDirectory(d.Path))
}

// Populate calls write to fill the directory, which must be empty. If write
// fails or the process dies, Open refuses the directory from then on.
func (d *Directory) Populate(write func() error) error {
	if err := CheckEmpty(d.Path); err != nil {
		return err
	}
	marker := filepath.Join(d.Path, restoreMarkerName)
	if err := vfs.ReplaceFile(vfs.OS, marker, nil); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	return errors.Join(vfs.OS.Remove(marker), vfs.OS.SyncDirectory(d.Path))
}

// CheckEmpty fails if path holds anything but a mount point's lost+found, the sightings of a waiting replica, and ownNames.
// It need not exist.
func CheckEmpty(path string, ownNames ...string) error {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ignoredNames := append([]string{"lost+found", sightingsFileName, sightingsFileName + vfs.TemporarySuffix}, ownNames...)
	for _, entry := range entries {
		if !slices.Contains(ignoredNames, entry.Name()) {
			return fmt.Errorf("data directory %s is not empty: it holds %q", path, entry.Name())
		}
	}
	return nil
}
