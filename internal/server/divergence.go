package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"quorate/internal/replica"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/vfs"
)

// recordDivergence returns runErr, after it has written the marker if that is ErrDiverged.
func recordDivergence(dataDirectory string, runErr error) error {
	if !errors.Is(runErr, replica.ErrDiverged) {
		return runErr
	}
	return errors.Join(runErr, os.WriteFile(filepath.Join(dataDirectory, datadir.DivergenceMarkerName), nil, 0o600), vfs.OS.SyncDirectory(dataDirectory))
}

func checkDivergenceMarker(dataDirectory string) error {
	path := filepath.Join(dataDirectory, datadir.DivergenceMarkerName)
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s records the failure of an earlier run: %w, after you have removed that file", path, replica.ErrDiverged)
	}
	return nil
}
