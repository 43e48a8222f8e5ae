package wal

import (
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
)

// FuzzRecovery overwrites and truncates a segment. Recovery must return a prefix of the entries,
// make any loss visible to the witness, and leave a log that can be continued.
func FuzzRecovery(f *testing.F) {
	f.Add(uint16(0), []byte{}, uint16(1<<16-1))
	f.Add(uint16(vfs.BlockBytes+32), []byte{9}, uint16(1<<16-1))
	f.Add(uint16(3*vfs.BlockBytes+200), []byte("damage"), uint16(4*vfs.BlockBytes))
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte, length uint16) {
		memory, entries := newMemory(1), makeEntries(1, 6, 1, 2500)
		log, _ := openLog(t, memory, raft.Position{})
		for batchEntries := range slices.Chunk(entries, 2) {
			testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, batchEntries))
		}
		path := filepath.Join(testDirectory, formatName(log.index.segments[int(offset)%len(log.index.segments)].number, segmentSuffix))
		testutil.RequireNoError(t, log.Close())
		content := testutil.RequireResult(vfs.ReadFile(memory, path, nil))(t)
		copy(content[int(offset)%len(content):], damage)
		testutil.RequireNoError(t, vfs.ReplaceFile(memory, path, content[:min(int(length), len(content))]))

		reopened, recovered := openLog(t, memory, raft.Position{})
		entryCount := len(recovered.Entries)
		if entryCount > len(entries) || !areEntriesEqual(recovered.Entries, entries[:entryCount]) {
			t.Fatalf("%d recovered entries are not a prefix of the %d appended ones", entryCount, len(entries))
		}
		// Prepare has appended one batch.
		if entryCount < len(entries) && reopened.GetDiskID() == log.GetDiskID() && reopened.GetSequence()-1 >= log.GetSequence() {
			t.Fatalf("%d of %d entries remain, but neither the disk ID nor the sequence shows the loss", entryCount, len(entries))
		}
		testutil.RequireNoError(t, reopened.Append(raft.HardState{Term: 1}, entries[entryCount:]))
		testutil.RequireNoError(t, reopened.Close())
		if _, repaired := openLog(t, memory, raft.Position{}); repaired.IsDamaged || !areEntriesEqual(repaired.Entries, entries) {
			t.Fatalf("repaired log has %d entries and damage %q, expected %d and none", len(repaired.Entries), repaired.Damage, len(entries))
		}
	})
}
