package local

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestFreezeBlocksWritesAndNeedsMountPoint(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting needs root")
	}
	mountPath := filepath.Join(t.TempDir(), "disk")
	testutil.RequireNoError(t, mountLoopDisk(mountPath))
	defer func() { testutil.RequireNoError(t, syscall.Unmount(mountPath, syscall.MNT_DETACH)) }()
	subdirectory := filepath.Join(mountPath, "data")
	testutil.RequireNoError(t, os.Mkdir(subdirectory, 0o700))
	if thaw, err := FreezeFileSystem(subdirectory); err == nil {
		t.Errorf("%s was frozen, although it is not a mount point; thaw returned %v", subdirectory, thaw())
	}

	thaw := testutil.RequireResult(FreezeFileSystem(mountPath))(t)
	writeResult := make(chan error, 1)
	go func() { writeResult <- os.WriteFile(filepath.Join(subdirectory, "file"), nil, 0o600) }()
	time.Sleep(200 * time.Millisecond)
	if len(writeResult) > 0 {
		t.Error("a write ended while the file system was frozen")
	}
	testutil.RequireNoError(t, thaw())
	testutil.RequireNoError(t, <-writeResult)
}
