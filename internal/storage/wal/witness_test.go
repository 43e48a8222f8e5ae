package wal

import (
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/testutil"
)

func openWitness(t *testing.T, witnessDirectory, dataDirectory string) Witness {
	t.Helper()
	witness, err := OpenWitness(witnessDirectory, dataDirectory)
	testutil.RequireNoError(t, err)
	return witness
}

func TestWitnessIsSharedByDataDirectoryPath(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "witness")
	absolutePath, err := filepath.Abs("data")
	testutil.RequireNoError(t, err)
	writer, reader := openWitness(t, directory, "./data/"), openWitness(t, directory, absolutePath)
	for sequence, diskID := range [][16]byte{{1}, {1}, {2}, {2}} {
		testutil.RequireNoError(t, writer.Store(diskID, uint64(sequence)))
		if actualID, actualSequence, ok := reader.Load(); !ok || actualID != diskID || actualSequence != uint64(sequence) {
			t.Fatalf("loaded (%x, %d, %v), expected (%x, %d)", actualID, actualSequence, ok, diskID, sequence)
		}
	}
	if _, _, ok := openWitness(t, directory, "other").Load(); ok {
		t.Fatal("another data directory has the same witness")
	}
	testutil.RequireNoError(t, writer.Remove())
	testutil.RequireNoError(t, writer.Remove())
	if _, _, ok := reader.Load(); ok {
		t.Fatal("removed witness was loaded")
	}
}

func TestWitnessOfEarlierBootIsVoid(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "witness")
	earlierBoot := &fileWitness{path: filepath.Join(directory, "w"), trailer: []byte(witnessMagic + "boot 1")}
	testutil.RequireNoError(t, earlierBoot.Store([16]byte{1}, 1))
	if _, _, ok := (&fileWitness{path: earlierBoot.path, trailer: []byte(witnessMagic + "boot 2")}).Load(); ok {
		t.Fatal("witness of another boot was loaded")
	}
}

func TestOpenWitnessRefusesSharedDirectory(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.Chmod(directory, 0o777))
	if _, err := OpenWitness(directory, "data"); err == nil {
		t.Fatal("OpenWitness accepted a world-writable directory")
	}
}
