package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

// sightingsFileName exists only while the replica has no identity. It holds a JSON array, padded with zeros.
const sightingsFileName = "seen-clusters.json"

// GetSightingsPath returns the file of SaveSightings.
func (d *Directory) GetSightingsPath() string { return filepath.Join(d.Path, sightingsFileName) }

// LoadSightings returns one sighting without members for a damaged file, which still proves that a cluster was seen.
func (d *Directory) LoadSightings() ([]raft.Sighting, error) {
	content, err := os.ReadFile(d.GetSightingsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var sightings []raft.Sighting
	if isIntact := json.Unmarshal(bytes.TrimRight(content, "\x00"), &sightings) == nil; !isIntact {
		return []raft.Sighting{{}}, nil
	}
	return sightings, nil
}

// SaveSightings is atomic and durable. SaveIdentity removes them.
func (d *Directory) SaveSightings(sightings []raft.Sighting) error {
	content, err := json.Marshal(sightings)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS, d.GetSightingsPath(), append(content, '\n'))
}

// removeSightings need not be durable, because a replica with an identity does not read the file.
func (d *Directory) removeSightings() error {
	if err := os.Remove(d.GetSightingsPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
