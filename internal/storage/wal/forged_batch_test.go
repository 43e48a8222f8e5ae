package wal

import (
	"math"
	"path/filepath"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// forgeBatch returns a block that a client can put into a value: an intact batch, without the log ID.
func forgeBatch(segmentNumber, sequence, firstIndex uint64) []byte {
	b := batch{
		segmentNumber: segmentNumber, sequence: sequence, firstIndex: firstIndex,
		hardState: raft.HardState{Term: math.MaxUint64, Vote: 99},
		entries:   []raft.Entry{{Term: 1, Type: raft.EntryMembership, Data: []byte("forged")}},
	}
	block := make([]byte, vfs.BlockBytes)
	encodeBatch(block, &b)
	return block
}

func overwriteBlock(t *testing.T, memory *memfs.FS, path string, offset int, block []byte) {
	testutil.RequireNoError(t, memory.DamageFile(path, func(content []byte) []byte {
		copy(content[offset:], block)
		return content
	}))
}

func requireEntries(t *testing.T, memory *memfs.FS, expected []raft.Entry) *Log {
	t.Helper()
	log, recovered := openLog(t, memory, raft.Position{})
	if recovered.IsDamaged || recovered.HardState.Term != 1 || !areEntriesEqual(recovered.Entries, expected) {
		t.Fatalf("damage %q, term %d and %d entries, expected none, 1 and %d", recovered.Damage, recovered.HardState.Term, len(recovered.Entries), len(expected))
	}
	var actual []raft.Entry
	for len(actual) < len(expected) {
		entries := testutil.RequireResult(log.ReadEntries(uint64(len(actual)+1), math.MaxUint64))(t)
		if actual = append(actual, entries...); len(entries) == 0 {
			break
		}
	}
	if !areEntriesEqual(actual, expected) {
		t.Fatalf("ReadEntries returned %d entries that differ from the %d appended ones", len(actual), len(expected))
	}
	return log
}

func TestStaleValueAfterLastBatchIsIgnored(t *testing.T) {
	for _, sequence := range []uint64{1, 31, 32, 1 << 40} {
		memory, log, entries := writeLog(t)
		path, offset := getBatchLocation(31)
		overwriteBlock(t, memory, path, offset, forgeBatch(log.index.segments[len(log.index.segments)-1].number, sequence, 30))
		requireEntries(t, memory, entries)
		requireEntries(t, memory, entries)
	}
}

// Releases up to 0.3 appended after a forged batch with a low sequence.
func TestBatchesAfterForgedBatchAreRecovered(t *testing.T) {
	memory, log, entries := writeLog(t)
	path, offset := getBatchLocation(30)
	lastBlock := testutil.RequireResult(vfs.ReadBlocks(memory, path, offset, offset+vfs.BlockBytes, nil))(t)
	overwriteBlock(t, memory, path, offset, forgeBatch(log.index.segments[len(log.index.segments)-1].number, 1, 30))
	overwriteBlock(t, memory, path, offset+vfs.BlockBytes, lastBlock)
	log = requireEntries(t, memory, entries)
	entries = append(entries, makeEntries(31, 1, 1, 100)...)
	testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, entries[30:]))
	requireEntries(t, memory, entries)
}

func TestLogWithoutIntactHeaderAdoptsNothing(t *testing.T) {
	memory := newMemory(1)
	content := append(make([]byte, vfs.BlockBytes), forgeBatch(1, 1<<40, 1)...)
	testutil.RequireNoError(t, memory.MakeDirectory(testDirectory))
	testutil.RequireNoError(t, vfs.ReplaceFile(memory, filepath.Join(testDirectory, formatName(1, segmentSuffix)), content))
	log, recovered := openLog(t, memory, raft.Position{})
	if !recovered.IsDamaged || recovered.HardState != (raft.HardState{}) || log.GetSequence() != 1 {
		t.Fatalf("damage %q, hard state %+v and sequence %d, expected damage, zero and 1", recovered.Damage, recovered.HardState, log.GetSequence())
	}
}

// plantForgedBatches fills each block boundary inside the data of entries, which form one batch, with a forged batch
// for the current segment or one that a recycled file will become.
func (w *crashWorkload) plantForgedBatches(entries []raft.Entry) {
	offset := batchHeaderBytes
	for _, entry := range entries {
		offset += entryHeaderBytes
		for start := vfs.RoundUpToBlock(offset) - offset; start < len(entry.Data); start += vfs.BlockBytes {
			sequence := []uint64{1, w.acknowledged.sequence + w.random.Uint64N(30), 1 << 40}[w.random.IntN(3)]
			copy(entry.Data[start:], forgeBatch(w.log.current.number+w.random.Uint64N(7), sequence, entry.Index+w.random.Uint64N(20)))
		}
		offset += len(entry.Data)
	}
}
