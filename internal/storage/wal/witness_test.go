package wal

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/datadir"
	"quorate/internal/testutil"
)

// witnessRun holds the directories with which a member starts.
type witnessRun struct {
	witnessDirectory, dataDirectory string
}

func newWitnessRun(t *testing.T) witnessRun {
	return witnessRun{testutil.MakeMemoryDirectory(t), makeDataDirectory(t, 1)}
}

func makeDataDirectory(t *testing.T, member raft.MemberID) string {
	directory := datadir.Directory{Path: t.TempDir()}
	testutil.RequireNoError(t, directory.SaveIdentity(raft.Identity{MemberID: member}))
	return directory.Path
}

func (r witnessRun) openWitness(t *testing.T) *FileWitness {
	t.Helper()
	return testutil.RequireResult(OpenWitness(r.witnessDirectory, r.dataDirectory))(t)
}

func TestWitnessSurvivesRestartWithSameDirectories(t *testing.T) {
	run := newWitnessRun(t)
	writer := run.openWitness(t)
	run.dataDirectory += "/./"
	for sequence, diskID := range [][16]byte{{1}, {1}, {2}, {2}} {
		testutil.RequireNoError(t, writer.Store(diskID, uint64(sequence)))
		testutil.RequireResult(OpenWitness(run.witnessDirectory, makeDataDirectory(t, 2)))(t)
		for _, reader := range []Witness{run.openWitness(t), testutil.RequireResult(ReopenWitness(run.dataDirectory))(t)} {
			if actualID, actualSequence, ok := reader.Load(); !ok || actualID != diskID || actualSequence != uint64(sequence) {
				t.Fatalf("loaded (%x, %d, %v), expected (%x, %d)", actualID, actualSequence, ok, diskID, sequence)
			}
		}
	}
	testutil.RequireNoError(t, errors.Join(writer.Remove(), writer.Remove()))
	if _, _, ok := run.openWitness(t).Load(); ok {
		t.Fatal("removed witness was loaded")
	}
}

func TestWitnessThatMissedARunIsInvalid(t *testing.T) {
	for name, changeRun := range map[string]func(t *testing.T, run *witnessRun){
		"symlink": func(t *testing.T, run *witnessRun) {
			link := filepath.Join(t.TempDir(), "link")
			testutil.RequireNoError(t, os.Symlink(run.dataDirectory, link))
			run.dataDirectory = link
		},
		"other witness directory": func(t *testing.T, run *witnessRun) { run.witnessDirectory = testutil.MakeMemoryDirectory(t) },
		"empty data directory":    func(t *testing.T, run *witnessRun) { run.dataDirectory = makeDataDirectory(t, 1) },
		"copy with other witness directory": func(t *testing.T, run *witnessRun) {
			original := os.DirFS(run.dataDirectory)
			*run = witnessRun{testutil.MakeMemoryDirectory(t), t.TempDir()}
			testutil.RequireNoError(t, os.CopyFS(run.dataDirectory, original))
		},
	} {
		t.Run(name, func(t *testing.T) {
			first := newWitnessRun(t)
			testutil.RequireNoError(t, first.openWitness(t).Store([16]byte{1}, 1))
			// A hard link keeps the inode, as a volume snapshot does.
			pointerPath, savedPath := filepath.Join(first.dataDirectory, pointerFileName), filepath.Join(t.TempDir(), "saved")
			testutil.RequireNoError(t, os.Link(pointerPath, savedPath))
			second := first
			changeRun(t, &second)
			testutil.RequireNoError(t, errors.Join(second.openWitness(t).Store([16]byte{2}, 2), os.Rename(savedPath, pointerPath)))
			if _, _, ok := first.openWitness(t).Load(); ok {
				t.Fatal("the first run's witness is valid after the second run")
			}
		})
	}
}

func TestWitnessRestoredWithItsDataIsInvalid(t *testing.T) {
	run := newWitnessRun(t)
	testutil.RequireNoError(t, run.openWitness(t).Store([16]byte{1}, 1))
	for _, directory := range []string{run.witnessDirectory, run.dataDirectory} {
		original := directory + ".original"
		t.Cleanup(func() { os.RemoveAll(original) })
		testutil.RequireNoError(t, errors.Join(os.Rename(directory, original), os.Mkdir(directory, 0o700), os.CopyFS(directory, os.DirFS(original))))
	}
	if _, _, ok := run.openWitness(t).Load(); ok {
		t.Fatal("a copy of the witness is valid for a copy of the data directory")
	}
}

func TestWitnessOfEarlierBootIsInvalid(t *testing.T) {
	earlierBoot := &FileWitness{path: filepath.Join(testutil.MakeMemoryDirectory(t), "w"), trailer: []byte(witnessMagic + "boot 1")}
	testutil.RequireNoError(t, earlierBoot.Store([16]byte{1}, 1))
	if _, _, ok := (&FileWitness{path: earlierBoot.path, trailer: []byte(witnessMagic + "boot 2")}).Load(); ok {
		t.Fatal("witness of another boot was loaded")
	}
}

func TestOpenWitnessRefusesUnsafeDirectory(t *testing.T) {
	shared := testutil.MakeMemoryDirectory(t)
	// Unlike /tmp, /var/tmp must survive a reboot.
	persistent, err := os.MkdirTemp("/var/tmp", "quorate-test-")
	testutil.RequireNoError(t, errors.Join(err, os.Chmod(shared, 0o777)))
	defer os.RemoveAll(persistent)
	for directory, expected := range map[string]string{shared: "no other user can write", persistent: "not on tmpfs"} {
		if _, err := OpenWitness(directory, t.TempDir()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected %q", directory, err, expected)
		}
	}
}
