package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"quorate/internal/replica"
	"quorate/internal/storage/vfs"
)

// divergenceMarkerName is a file in the data directory of a diverged replica. Kubernetes restarts a process
// whatever its exit code, and the replica would then serve its wrong state until the next hash comparison.
const divergenceMarkerName = "diverged"

// recordDivergence returns runErr, after it has written the marker if that is ErrDiverged.
func recordDivergence(dataDirectory string, runErr error) error {
	if !errors.Is(runErr, replica.ErrDiverged) {
		return runErr
	}
	return errors.Join(runErr, os.WriteFile(filepath.Join(dataDirectory, divergenceMarkerName), nil, 0o600), vfs.OS.SyncDirectory(dataDirectory))
}

func checkDivergenceMarker(dataDirectory string) error {
	path := filepath.Join(dataDirectory, divergenceMarkerName)
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s records the failure of an earlier run: %w, after you have removed that file", path, replica.ErrDiverged)
	}
	return nil
}
