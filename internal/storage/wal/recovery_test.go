package wal

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

func countDataBytes(entries []raft.Entry) (byteCount int64) {
	for index := range entries {
		byteCount += int64(len(entries[index].Data))
	}
	return byteCount
}

func readAllRecovered(t *testing.T, log *Log, recovered Recovered) (entries []raft.Entry) {
	for len(entries) < len(recovered.Entries) {
		entries = append(entries, testutil.RequireResult(log.ReadRecovered(recovered.Entries[len(entries):]))(t)...)
	}
	return entries
}

// The logs have replaced entries, empty batches, and batches that cross or exceed scanWindowBytes.
func TestReadRecoveredReturnsOmittedCommands(t *testing.T) {
	for seed := range uint64(8) {
		memory, random := newMemory(seed), rand.New(rand.NewPCG(seed, 1))
		options := Options{SegmentBytes: 3 * scanWindowBytes, MaxRecoveredBytes: 100_000}
		log, _, err := Open(memory, testDirectory, options, raft.Position{})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, log.Prepare())
		var expected []raft.Entry
		for term := uint64(1); term <= 40; term++ {
			entryCount, dataBytes := random.IntN(5), random.IntN(1<<random.IntN(19))
			if term%10 == 0 {
				entryCount, dataBytes = 4, scanWindowBytes/3
			}
			if entryCount > 0 {
				expected = expected[:max(len(expected)-random.IntN(2), 0)]
			}
			entries := makeEntries(uint64(len(expected)+1), entryCount, term, dataBytes)
			for index := range entries {
				entries[index].Type = raft.EntryCommands
			}
			testutil.RequireNoError(t, log.Append(raft.HardState{Term: term}, entries))
			expected = append(expected, entries...)
		}
		testutil.RequireNoError(t, log.Close())

		snapshot := expected[random.IntN(len(expected)/2)]
		log, recovered, err := Open(memory, testDirectory, options, raft.Position{Index: snapshot.Index, Term: snapshot.Term})
		testutil.RequireNoError(t, err)
		if dataBytes := countDataBytes(recovered.Entries); !recovered.OmitsCommands || dataBytes > options.MaxRecoveredBytes {
			t.Fatalf("seed %d: OmitsCommands is %t with %d bytes, expected true and at most %d", seed, recovered.OmitsCommands, dataBytes, options.MaxRecoveredBytes)
		}
		if actual := readAllRecovered(t, log, recovered); !areEntriesEqual(actual, expected[snapshot.Index:]) {
			t.Fatalf("seed %d: the %d entries after index %d differ from the appended ones", seed, len(actual), snapshot.Index)
		}
	}
}

func TestMaxRecoveredBytesKeepsMembershipsAndDamagedLog(t *testing.T) {
	memory, _, entries := writeLog(t)
	options := Options{SegmentBytes: testOptions.SegmentBytes, MaxRecoveredBytes: 1}
	selectMemberships := func(entries []raft.Entry) []raft.Entry {
		return slices.DeleteFunc(slices.Clone(entries), func(entry raft.Entry) bool {
			return entry.Type != raft.EntryTermStart && entry.Type != raft.EntryMembership
		})
	}
	_, recovered, err := Open(memory, testDirectory, options, raft.Position{})
	if err != nil || !recovered.OmitsCommands || !areEntriesEqual(selectMemberships(recovered.Entries), selectMemberships(entries)) {
		t.Fatalf("Open returned %+v and %v, expected OmitsCommands and all memberships", recovered, err)
	}
	damageBatch(t, memory, 20, batchHeaderBytes)
	log, recovered, err := Open(memory, testDirectory, options, raft.Position{})
	if err != nil || !recovered.OmitsCommands || !recovered.IsDamaged || !areEntriesEqual(readAllRecovered(t, log, recovered), entries[:19]) {
		t.Fatalf("Open returned %+v and %v, expected damage after 19 complete entries", recovered, err)
	}
}

// Each operation of the repair is preceded by a crash of a copy, and fails once.
func TestRepairWithOmittedCommandsIsAtomic(t *testing.T) {
	const snapshotIndex, intactCount = 3, 27
	original, _, entries := writeLog(t)
	damageBatch(t, original, intactCount+1, batchHeaderBytes)
	options, snapshot := Options{SegmentBytes: testOptions.SegmentBytes, MaxRecoveredBytes: 1}, raft.Position{Index: snapshotIndex, Term: 1}
	hardState := raft.HardState{Term: 1, Vote: 30, Commit: intactCount}
	requireEntriesAfterCrash := func(memory *memfs.FS, lastIndex int) Recovered {
		clone := memory.Clone()
		clone.Crash()
		_, recovered := openLog(t, clone, snapshot)
		if recovered.HardState != hardState || !areEntriesEqual(recovered.Entries, entries[snapshotIndex:lastIndex]) {
			t.Fatalf("recovered %+v with %d entries, expected %+v with %d", recovered.HardState, len(recovered.Entries), hardState, lastIndex-snapshotIndex)
		}
		return recovered
	}
	for failureIndex := 1; ; failureIndex++ {
		memory, operationCount := original.Clone(), 0
		log, _, err := Open(memory, testDirectory, options, snapshot)
		testutil.RequireNoError(t, err)
		memory.SetFaultHook(func(memfs.Operation, string) error {
			requireEntriesAfterCrash(memory, intactCount)
			if operationCount++; operationCount == failureIndex {
				return syscall.EIO
			}
			return nil
		})
		err = log.Prepare()
		memory.SetFaultHook(nil)
		if requireEntriesAfterCrash(memory, intactCount); errors.Is(err, syscall.EIO) {
			continue
		}
		testutil.RequireNoError(t, err)
		if actual := testutil.RequireResult(log.ReadEntries(snapshotIndex+1, intactCount))(t); !areEntriesEqual(actual, entries[snapshotIndex:intactCount]) {
			t.Fatalf("ReadEntries returned %d entries that differ from the intact ones", len(actual))
		}
		testutil.RequireNoError(t, log.Append(hardState, entries[intactCount:]))
		if recovered := requireEntriesAfterCrash(memory, len(entries)); recovered.IsDamaged {
			t.Fatalf("the repaired log is damaged: %s", recovered.Damage)
		}
		return
	}
}

func TestOpenDoesNotCopyEntriesBeforeSnapshot(t *testing.T) {
	const entryCount, dataBytes, maxAllocatedBytes = 200, 100_000, 2 * scanWindowBytes
	memory := newMemory(1)
	log, _, err := Open(memory, testDirectory, Options{}, raft.Position{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Prepare())
	for index := range uint64(entryCount) {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, makeEntries(index+1, 1, 1, dataBytes)))
	}
	testutil.RequireNoError(t, log.Close())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err = Open(memory, testDirectory, Options{}, raft.Position{Index: entryCount - 1, Term: 1})
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err != nil || allocatedBytes > maxAllocatedBytes {
		t.Fatalf("Open allocated %d bytes and returned %v, expected at most %d and no error", allocatedBytes, err, maxAllocatedBytes)
	}
}

func TestReadRecoveredAcceptsBatchWithTruncatedPadding(t *testing.T) {
	memory, _, entries := writeLog(t)
	path, offset := getBatchLocation(len(entries))
	testutil.RequireNoError(t, memory.DamageFile(path, func(content []byte) []byte { return content[:offset+1000] }))
	log, recovered, err := Open(memory, testDirectory, Options{MaxRecoveredBytes: 1}, raft.Position{})
	testutil.RequireNoError(t, err)
	if last, err := log.ReadRecovered(recovered.Entries[len(entries)-1:]); err != nil || !areEntriesEqual(last, entries[len(entries)-1:]) {
		t.Fatalf("ReadRecovered returned %+v and %v, expected the last entry", last, err)
	}
}

func TestOpenDoesNotCopyUnusableEntriesOfDamagedLog(t *testing.T) {
	const entryCount, dataBytes, maxAllocatedBytes = 200, 100_000, 4 * scanWindowBytes
	// The log that starts at index 10 lacks its snapshot. The other one has a damaged batch.
	for baseIndex, expectedCount := range map[uint64]int{10: 0, 0: 5} {
		memory, hardState := newMemory(1), raft.HardState{Term: 1}
		options := Options{MaxRecoveredBytes: dataBytes}
		log, _, err := Open(memory, testDirectory, options, raft.Position{Index: baseIndex})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, log.Prepare())
		entries := makeEntries(baseIndex+1, entryCount, 1, dataBytes)
		for index := range entries {
			entries[index].Type = raft.EntryCommands
			testutil.RequireNoError(t, log.Append(hardState, entries[index:index+1]))
			if baseIndex == 0 && index == expectedCount {
				testutil.RequireNoError(t, memory.DamageFile(log.pool.getPath(log.current.number, segmentSuffix), func(content []byte) []byte {
					content[log.offset-dataBytes/2] ^= 1
					return content
				}))
			}
		}
		testutil.RequireNoError(t, log.Close())
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		log, recovered, err := Open(memory, testDirectory, options, raft.Position{})
		runtime.ReadMemStats(&after)
		if err != nil || !recovered.IsDamaged || !areEntriesEqual(readAllRecovered(t, log, recovered), entries[:expectedCount]) {
			t.Fatalf("base index %d: Open returned %d entries, damage %q and %v, expected %d complete entries and damage",
				baseIndex, len(recovered.Entries), recovered.Damage, err, expectedCount)
		}
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
			t.Errorf("base index %d: Open allocated %d bytes, expected at most %d", baseIndex, allocatedBytes, maxAllocatedBytes)
		}
	}
}
