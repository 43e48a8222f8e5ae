package wal

import (
	"bytes"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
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
