package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"quorate/internal/storage/vfs"
)

// removalMarkerName holds the ID of the removed member. It is apart from the commit bound, which every release rewrites.
const removalMarkerName = "removed"

// saveRemoval records that the cluster commits without this member from now on, so that a restore knows the disk to be old.
func saveRemoval(config *Config) error {
	return vfs.ReplaceFile(config.FS, filepath.Join(config.DataDirectory, removalMarkerName), []byte(formatRemovalMarker(config)))
}

func formatRemovalMarker(config *Config) string { return formatID(config.MemberID) + "\n" }

// loadRemovalMarker returns "" if the file is missing.
func loadRemovalMarker(config *Config) (string, error) {
	content, err := vfs.ReadFile(config.FS, filepath.Join(config.DataDirectory, removalMarkerName), nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("read removal marker: %w", err)
	}
	return string(bytes.TrimRight(content, "\x00")), nil
}

// dropFormerRemovalMarker deletes the marker of a member that used the directory before this one.
func (d *diskState) dropFormerRemovalMarker(config *Config) error {
	if d.removalMarker == "" || d.removalMarker == formatRemovalMarker(config) {
		return nil
	}
	return errors.Join(config.FS.Remove(filepath.Join(config.DataDirectory, removalMarkerName)), config.FS.SyncDirectory(config.DataDirectory))
}
