package wal

import (
	"bytes"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

func TestObsoleteSegmentsStayReadableWithinRetainedBytes(t *testing.T) {
	memory := newMemory(1)
	log, _ := openLog(t, memory, raft.Position{})
	log.retainedBytes = 3 * int(testOptions.SegmentBytes)
	for _, entry := range makeEntries(1, 100, 1, 100) {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{entry}))
		if entry.Index%10 == 0 && entry.Index <= 80 {
			log.Release(entry.Index)
		}
	}
	// A segment holds 8 entries, and the last one starts at index 97.
	for index, expectedCount := range map[uint64]int{72: 0, 73: 8, 79: 2, 97: 3, 101: 0} {
		if entries := testutil.RequireResult(log.ReadEntries(index, 99))(t); !areEntriesEqual(entries, makeEntries(index, expectedCount, 1, 100)) {
			t.Errorf("ReadEntries(%d) returned %d entries, expected %d", index, len(entries), expectedCount)
		}
	}
	damageBatch(t, memory, 75, 100)
	if entries, err := log.ReadEntries(73, 99); err == nil || entries != nil {
		t.Errorf("ReadEntries of a damaged extent returned %d entries and error %v", len(entries), err)
	}
}

func TestReadEntriesOmitsPlaceholderOfReset(t *testing.T) {
	log, _ := openLog(t, newMemory(1), raft.Position{})
	testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, makeEntries(1, 9, 1, 100)))
	testutil.RequireNoError(t, log.Reset(raft.HardState{Term: 2}, raft.Position{Index: 5, Term: 2}))
	testutil.RequireNoError(t, log.Append(raft.HardState{Term: 2}, makeEntries(6, 1, 2, 100)))
	for index, expectedCount := range map[uint64]int{4: 0, 5: 0, 6: 1, 7: 0} {
		if entries := testutil.RequireResult(log.ReadEntries(index, 99))(t); !areEntriesEqual(entries, makeEntries(index, expectedCount, 2, 100)) {
			t.Errorf("ReadEntries(%d) returned %d entries, expected %d", index, len(entries), expectedCount)
		}
	}
}

func TestLinkedSegmentIsNeverOverwritten(t *testing.T) {
	const linkPath = "/data/link"
	memory := newMemory(1)
	log, _ := openLog(t, memory, raft.Position{})
	var expected []byte
	for _, entry := range makeEntries(1, 100, 1, MinLocatedBytes) {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{entry}))
		if expected != nil {
			log.Release(entry.Index)
		} else if location, isFound := log.LocateData(1, 1); isFound {
			testutil.RequireNoError(t, memory.Link(location.Path, linkPath))
			expected = testutil.RequireResult(vfs.ReadFile(memory, linkPath, nil))(t)
		}
	}
	if !bytes.Equal(testutil.RequireResult(vfs.ReadFile(memory, linkPath, nil))(t), expected) {
		t.Fatal("the linked segment changed")
	}
}

func TestReleaseOfManySegmentsKeepsOneFreeFile(t *testing.T) {
	memory := newMemory(1)
	log, _ := openLog(t, memory, raft.Position{})
	for _, entry := range makeEntries(1, 100, 1, 100) {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{entry}))
	}
	if log.Release(100); len(memory.ListAllFiles()) != 3 {
		t.Fatalf("the files are %v, expected the current, a spare and a free segment", memory.ListAllFiles())
	}
}

func TestReadEntriesOmitsBatchThatNoPeerConnectionCouldQueue(t *testing.T) {
	log, _ := openLog(t, newMemory(1), raft.Position{})
	testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, makeEntries(1, 33, 1, 1<<20)))
	if entries := testutil.RequireResult(log.ReadEntries(1, 99))(t); len(entries) > 0 {
		t.Errorf("ReadEntries returned %d entries of 1 MiB, expected none", len(entries))
	}
}

// writePinnedLog returns a log that retains 3 segments of 8 entries, with index 20 pinned and a snapshot at entryCount.
func writePinnedLog(t *testing.T, entryCount int) (*memfs.FS, *Log) {
	memory := newMemory(1)
	log, _ := openLog(t, memory, raft.Position{})
	log.retainedBytes = 3 * int(testOptions.SegmentBytes)
	log.pinnedBytes = 12 * int(testOptions.SegmentBytes)
	log.SetPinnedIndex(20)
	for _, entry := range makeEntries(1, entryCount, 1, 100) {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{entry}))
		log.Release(entry.Index)
	}
	return memory, log
}

func requireFirstReadableIndex(t *testing.T, log *Log, firstIndex uint64) {
	t.Helper()
	for index, expectedCount := range map[uint64]int{firstIndex - 1: 0, firstIndex: 1} {
		if entries := testutil.RequireResult(log.ReadEntries(index, index))(t); len(entries) != expectedCount {
			t.Errorf("ReadEntries(%d) returned %d entries, expected %d", index, len(entries), expectedCount)
		}
	}
}

func TestPinnedSegmentsAreDroppedAsPinnedIndexAdvances(t *testing.T) {
	_, log := writePinnedLog(t, 100)
	requireFirstReadableIndex(t, log, 17)
	log.SetPinnedIndex(40)
	requireFirstReadableIndex(t, log, 33)
	log.SetPinnedIndex(41)
	requireFirstReadableIndex(t, log, 41)
	log.SetPinnedIndex(0)
	requireFirstReadableIndex(t, log, 73)
}

func TestPinnedSegmentsStayWithinTheirLimit(t *testing.T) {
	_, log := writePinnedLog(t, 201)
	requireFirstReadableIndex(t, log, 201-12*8)
}

func TestRecoveryRemovesPinnedSegmentsWithoutReadingThem(t *testing.T) {
	memory, log := writePinnedLog(t, 100)
	testutil.RequireNoError(t, log.Close())
	log, _ = openLog(t, memory, raft.Position{Index: 100, Term: 1})
	if log.GetAppendedBytes() > testOptions.SegmentBytes || len(memory.ListAllFiles()) > 3 {
		t.Fatalf("recovery read %d bytes and left the files %v, expected at most one segment and 3 files", log.GetAppendedBytes(), memory.ListAllFiles())
	}
}
