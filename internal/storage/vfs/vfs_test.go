package vfs_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

func makeBlocks(value byte, byteCount int) []byte {
	blocks := vfs.AllocateBlocks(byteCount)
	copy(blocks, bytes.Repeat([]byte{value}, len(blocks)))
	return blocks
}

func TestImplementationsFollowContract(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FS{"os": vfs.OS, "memory": memfs.New(rand.New(rand.NewPCG(1, 1)))} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			if _, err := fileSystem.ListDirectory(directory); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("ListDirectory of a missing directory returned %v", err)
			}
			testutil.RequireNoError(t, fileSystem.MakeDirectory(directory))
			lock, err := fileSystem.LockDirectory(directory)
			testutil.RequireNoError(t, err)
			if _, err := fileSystem.LockDirectory(directory); !errors.Is(err, vfs.ErrLocked) {
				t.Fatalf("second LockDirectory returned %v, expected ErrLocked", err)
			}
			testutil.RequireNoError(t, lock.Close())
			lock, err = fileSystem.LockDirectory(directory)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, lock.Close())

			path := filepath.Join(directory, "file")
			for _, byteCount := range []int{0, vfs.BlockBytes, 5 << 20} {
				expected := makeBlocks(7, byteCount)
				testutil.RequireNoError(t, vfs.ReplaceFile(fileSystem, path, expected))
				if actual, err := vfs.ReadFile(fileSystem, path, nil); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("read %d bytes with error %v, expected %d", len(actual), err, byteCount)
				}
			}
			testutil.RequireNoError(t, vfs.QuarantineFiles(fileSystem, directory, []string{"file"}))
			testutil.RequireNoError(t, vfs.ReplaceFile(fileSystem, path, nil))
			testutil.RequireNoError(t, vfs.QuarantineFiles(fileSystem, directory, []string{"file"}))
			if names, _ := fileSystem.ListDirectory(directory); !slices.Equal(names, []string{"file.1.damaged", "file.2.damaged"}) {
				t.Fatalf("names are %v, expected both quarantines", names)
			}
			if _, err := fileSystem.OpenFile(path); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("OpenFile of a missing file returned %v", err)
			}
		})
	}
}

func TestOSCreatesPrivateFilesAndReadsPartialBlocks(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	path := filepath.Join(directory, "file")
	testutil.RequireNoError(t, vfs.OS.MakeDirectory(directory))
	testutil.RequireNoError(t, vfs.ReplaceFile(vfs.OS, path, []byte("content")))
	for path, expectedMode := range map[string]fs.FileMode{directory: 0o700, path: 0o600} {
		info, err := os.Stat(path)
		testutil.RequireNoError(t, err)
		if info.Mode().Perm() != expectedMode {
			t.Errorf("%s has mode %v, expected %v", path, info.Mode().Perm(), expectedMode)
		}
	}
	testutil.RequireNoError(t, os.Truncate(path, 4))
	if content, err := vfs.ReadFile(vfs.OS, path, nil); err != nil || string(content) != "cont" {
		t.Fatalf("read %q with error %v", content, err)
	}
}

func TestCrashRetainsSyncedDataAndTearsUnsyncedData(t *testing.T) {
	oldContent, newContent := makeBlocks(1, 2*vfs.BlockBytes), makeBlocks(2, vfs.BlockBytes)
	memory := memfs.New(rand.New(rand.NewPCG(1, 1)))
	testutil.RequireNoError(t, memory.MakeDirectory("/d"))
	testutil.RequireNoError(t, vfs.ReplaceFile(memory, "/d/synced", oldContent))
	file, err := memory.OpenFile("/d/synced")
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt(newContent, vfs.BlockBytes)
	testutil.RequireNoError(t, err)
	_, err = memory.CreateFile("/d/unsynced")
	testutil.RequireNoError(t, err)
	memory.KillProcess()
	if err := file.Sync(); !errors.Is(err, fs.ErrClosed) {
		t.Fatalf("Sync on a file of a killed process returned %v", err)
	}

	outcomes := map[string]bool{}
	for range 200 {
		clone := memory.Clone()
		clone.Crash()
		content, err := vfs.ReadFile(clone, "/d/synced", nil)
		testutil.RequireNoError(t, err)
		switch syncedBlock, unsyncedBlock := content[:vfs.BlockBytes], content[vfs.BlockBytes:]; {
		case !bytes.Equal(syncedBlock, oldContent[:vfs.BlockBytes]):
			t.Fatal("crash changed a synced block")
		case bytes.Equal(unsyncedBlock, newContent):
			outcomes["write retained"] = true
		case bytes.Equal(unsyncedBlock, syncedBlock):
			outcomes["write lost"] = true
		default:
			outcomes["write torn"] = true
		}
		if slices.Contains(clone.ListAllFiles(), "/d/unsynced") {
			outcomes["creation retained"] = true
		} else {
			outcomes["creation lost"] = true
		}
	}
	if len(outcomes) != 5 {
		t.Fatalf("outcomes are %v, expected all 5", outcomes)
	}
}

func TestPacerStopsWaitingWhenContextEnds(t *testing.T) {
	pacer := vfs.NewPacer(vfs.OS, 1)
	testutil.RequireNoError(t, pacer.WaitForBudget(t.Context(), 3600))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := pacer.WaitForBudget(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("WaitForBudget with an exhausted budget returned %v", err)
	}
}
