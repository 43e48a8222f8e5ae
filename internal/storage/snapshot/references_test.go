package snapshot

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// saveWithReferences returns a snapshot whose one chunk takes three values from a file, and needs a file for its recipe.
func saveWithReferences(t *testing.T) (*memfs.FS, *Snapshot, *description) {
	const sourcePath, valueBytes = "/data/segment", 3000
	random := rand.New(rand.NewPCG(1, 0))
	memory, saved := memfs.New(random), makeSnapshot(random, 1, 3*(valueBytes+10))
	store, chunk := openStore(t, memory, testDirectory), saved.Image.Chunks[0]
	source := slices.Concat(make([]byte, 5000), chunk)
	testutil.RequireNoError(t, vfs.ReplaceFile(memory, sourcePath, source))
	var values []DurableValue
	for offset := 10; offset < len(chunk); offset += valueBytes + 10 {
		values = append(values, DurableValue{chunk[offset:][:valueBytes], vfs.Location{Path: sourcePath, FileBytes: vfs.RoundUpToBlock(len(source)), Offset: 5000 + offset}})
	}
	pending := NewPendingSave(saved)
	// A copy of a value is in no chunk.
	pending.AddReferences(append(values, DurableValue{slices.Clone(values[0].Content), values[1].Location}))
	testutil.RequireNoError(t, store.CompleteSave(t.Context(), pending, nil))
	return memory, saved, pending.manifest
}

func TestLoadDetectsEveryAlteredByteOfRecipe(t *testing.T) {
	original, expected, manifest := saveWithReferences(t)
	store := openStore(t, original, testDirectory)
	if !areSnapshotsEqual(loadSnapshot(t, store), expected) || manifest.getFormatVersion() != sourcesFormatVersion {
		t.Fatalf("the snapshot differs after loading, or its manifest %+v has no sources", manifest)
	}
	// Each value has a literal of 11 bytes and a reference of 5.
	for offset := range 3 * 16 {
		for _, mask := range []byte{1, 0x80} {
			memory := original.Clone()
			testutil.RequireNoError(t, memory.DamageFile(store.getBlobPath(manifest.Blobs[1].FileNumber), func(content []byte) []byte {
				content[offset] ^= mask
				return content
			}))
			if loaded, err := openStore(t, memory, testDirectory).Load(); !errors.Is(err, ErrDamaged) && !areSnapshotsEqual(loaded, expected) {
				t.Errorf("mask %#x at offset %d: Load returned %v, expected ErrDamaged", mask, offset, err)
			}
		}
	}
}

func TestManifestWithInvalidSourceIsDamaged(t *testing.T) {
	for _, offsets := range [][2]int{{-vfs.BlockBytes, 0}, {1, vfs.BlockBytes}, {vfs.BlockBytes, 0}, {0, 1 << 40}} {
		_, _, manifest := saveWithReferences(t)
		source := &manifest.Blobs[1].Sources[0]
		source.StartOffset, source.EndOffset = offsets[0], offsets[1]
		if _, err := decodeHeader(manifestMagic, encodeHeader(manifestMagic, manifest)); !errors.Is(err, ErrDamaged) {
			t.Errorf("offsets %v: decodeHeader returned %v, expected ErrDamaged", offsets, err)
		}
	}
}
