package replica

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/state/fsm"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
)

func TestOpenRemovesFilesOfInterruptedSaves(t *testing.T) {
	w := startValueWriter(t, fsm.VersionSessions)
	for index := range 20 {
		w.putValue(fmt.Sprint(index), 300_000)
	}
	w.disk.KillProcess()
	orphanPath := filepath.Join(w.config.DataDirectory, SnapshotDirectoryName, "00000000000fffff.chunk")
	testutil.RequireNoError(t, vfs.ReplaceFile(w.disk, orphanPath, []byte("part of a snapshot")))
	testutil.RequireResult(Open(w.config))(t)
	if slices.Contains(w.disk.ListAllFiles(), orphanPath) {
		t.Errorf("%s remains after Open", orphanPath)
	}
	w.checkValuesAfterPowerLoss()
}
