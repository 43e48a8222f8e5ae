package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

const testDirectory = "/data/wal"

var testOptions = Options{SegmentBytes: 8 * vfs.BlockBytes}

func newMemory(seed uint64) *memfs.FS { return memfs.New(rand.New(rand.NewPCG(seed, 0))) }

func makeEntries(firstIndex uint64, entryCount int, term uint64, dataBytes int) []raft.Entry {
	entries := make([]raft.Entry, entryCount)
	for offset := range entries {
		index := firstIndex + uint64(offset)
		entries[offset] = raft.Entry{Index: index, Term: term, LogTime: time.Duration(index), Type: raft.EntryType(index % 5)}
		if dataBytes > 0 {
			entries[offset].Data = bytes.Repeat([]byte{byte(index + term)}, dataBytes)
		}
	}
	return entries
}

func areEntriesEqual(a, b []raft.Entry) bool {
	return slices.EqualFunc(a, b, func(x, y raft.Entry) bool { return reflect.DeepEqual(x, y) })
}

func openLog(t *testing.T, fileSystem vfs.FS, snapshot raft.Position) (*Log, Recovered) {
	t.Helper()
	log, recovered, err := Open(fileSystem, testDirectory, testOptions, snapshot)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Prepare())
	return log, recovered
}

// writeLog returns a closed log with 30 batches of one entry in term 1, each voting for its index.
func writeLog(t *testing.T) (*memfs.FS, *Log, []raft.Entry) {
	memory := newMemory(1)
	log, _ := openLog(t, memory, raft.Position{})
	entries := makeEntries(1, 30, 1, 100)
	for offset, entry := range entries {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1, Vote: raft.MemberID(entry.Index), Commit: entry.Index}, entries[offset:offset+1]))
	}
	testutil.RequireNoError(t, log.Close())
	return memory, log, entries
}

// getBatchLocation assumes the layout of writeLog: the first segment holds only the initial batch.
func getBatchLocation(index int) (path string, offset int) {
	return filepath.Join(testDirectory, formatName(uint64(2+(index-1)/8), segmentSuffix)), (index - 1) % 8 * vfs.BlockBytes
}

func damageBatch(t *testing.T, memory *memfs.FS, index, byteOffset int) {
	path, offset := getBatchLocation(index)
	testutil.RequireNoError(t, memory.DamageFile(path, func(content []byte) []byte {
		content[offset+byteOffset] ^= 1
		return content
	}))
}

func TestDamageBeforeLastBatchIsReportedAndRepaired(t *testing.T) {
	original, originalLog, entries := writeLog(t)
	for index := 1; index < len(entries); index++ {
		for _, byteOffset := range []int{0, 33, 90, batchHeaderBytes + 50} {
			memory := original.Clone()
			damageBatch(t, memory, index, byteOffset)
			memory.SetFaultHook(func(operation memfs.Operation, path string) error {
				if operation != memfs.OperationRead {
					t.Fatalf("Open performed a %s on %s", operation, path)
				}
				return nil
			})
			log, recovered, err := Open(memory, testDirectory, testOptions, raft.Position{})
			testutil.RequireNoError(t, err)
			expectedState := raft.HardState{Term: 1, Vote: 30, Commit: uint64(index - 1)}
			if !recovered.IsDamaged || recovered.HardState != expectedState || !areEntriesEqual(recovered.Entries, entries[:index-1]) {
				t.Fatalf("damage to batch %d: recovered %+v", index, recovered)
			}
			memory.SetFaultHook(func(memfs.Operation, string) error {
				clone := memory.Clone()
				clone.Crash()
				if _, repaired := openLog(t, clone, raft.Position{}); !areEntriesEqual(repaired.Entries, entries[:index-1]) {
					t.Fatalf("crash during repair of batch %d left %d entries", index, len(repaired.Entries))
				}
				return nil
			})
			testutil.RequireNoError(t, log.Prepare())
			memory.SetFaultHook(nil)
			log, repaired := openLog(t, memory, raft.Position{})
			isQuarantined := slices.ContainsFunc(memory.ListAllFiles(), func(path string) bool { return strings.HasSuffix(path, ".damaged") })
			if repaired.IsDamaged || !isQuarantined || log.GetDiskID() == originalLog.GetDiskID() {
				t.Fatalf("after repair: damage %q, quarantined %v, disk ID %x", repaired.Damage, isQuarantined, log.GetDiskID())
			}
		}
	}
}

func TestDamageToLastBatchLowersSequence(t *testing.T) {
	memory, originalLog, entries := writeLog(t)
	damageBatch(t, memory, 30, batchHeaderBytes)
	log, recovered, err := Open(memory, testDirectory, testOptions, raft.Position{})
	testutil.RequireNoError(t, err)
	if recovered.IsDamaged || !areEntriesEqual(recovered.Entries, entries[:29]) || log.GetSequence() != originalLog.GetSequence()-1 {
		t.Fatalf("damage %q, %d entries, sequence %d", recovered.Damage, len(recovered.Entries), log.GetSequence())
	}
}

func TestRenewedDiskIDIsDurable(t *testing.T) {
	memory, originalLog, entries := writeLog(t)
	renewedLog, _, err := Open(memory, testDirectory, testOptions, raft.Position{})
	testutil.RequireNoError(t, err)
	renewedLog.RenewDiskID()
	testutil.RequireNoError(t, renewedLog.Prepare())
	memory.Crash()
	log, recovered := openLog(t, memory, raft.Position{})
	if log.GetDiskID() != renewedLog.GetDiskID() || log.GetDiskID() == originalLog.GetDiskID() || !areEntriesEqual(recovered.Entries, entries) {
		t.Fatalf("disk ID %x and %d entries, expected the renewed ID and %d", log.GetDiskID(), len(recovered.Entries), len(entries))
	}
}

func TestMissingDataIsDamage(t *testing.T) {
	middlePath, _ := getBatchLocation(9)
	for name, testCase := range map[string]struct {
		damage             func(*memfs.FS) error
		expectedEntryCount int
	}{
		"first segment removed":  {func(m *memfs.FS) error { return m.Remove(m.ListAllFiles()[0]) }, 0},
		"middle segment removed": {func(m *memfs.FS) error { return m.Remove(middlePath) }, 8},
		"middle segment zeroed": {func(m *memfs.FS) error {
			return m.DamageFile(middlePath, func(content []byte) []byte { return make([]byte, len(content)) })
		}, 8},
		"middle segment truncated": {func(m *memfs.FS) error {
			return m.DamageFile(middlePath, func(content []byte) []byte { return content[:vfs.BlockBytes+100] })
		}, 9},
	} {
		memory, _, entries := writeLog(t)
		testutil.RequireNoError(t, testCase.damage(memory))
		_, recovered := openLog(t, memory, raft.Position{})
		if !recovered.IsDamaged || !areEntriesEqual(recovered.Entries, entries[:testCase.expectedEntryCount]) {
			t.Errorf("%s: damage %q, %d entries", name, recovered.Damage, len(recovered.Entries))
		}
	}
}

func TestDamageInObsoleteSegmentIsIgnored(t *testing.T) {
	memory, _, entries := writeLog(t)
	damageBatch(t, memory, 3, 0)
	if _, recovered := openLog(t, memory, raft.Position{Index: 20, Term: 1}); recovered.IsDamaged || !areEntriesEqual(recovered.Entries, entries[20:]) {
		t.Fatalf("damage %q, %d entries", recovered.Damage, len(recovered.Entries))
	}
}

func TestOpenRefusesUnknownVersion(t *testing.T) {
	memory, _, _ := writeLog(t)
	path, _ := getBatchLocation(25)
	testutil.RequireNoError(t, memory.DamageFile(path, func(content []byte) []byte {
		content[4]++
		binary.LittleEndian.PutUint64(content[88:], xxh3.Hash(content[:88]))
		return content
	}))
	if _, _, err := Open(memory, testDirectory, testOptions, raft.Position{}); !errors.Is(err, ErrUnsupportedVersion) {
		t.Fatalf("Open returned %v, expected ErrUnsupportedVersion", err)
	}
}

func TestReleasedSegmentsAreRecycled(t *testing.T) {
	memory := newMemory(1)
	log, _ := openLog(t, memory, raft.Position{})
	log.retainedBytes = 3 * int(testOptions.SegmentBytes)
	creationCount := 0
	memory.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationCreate {
			creationCount++
		}
		return nil
	})
	for _, entry := range makeEntries(1, 1000, 1, 10) {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{entry}))
		if entry.Index%20 == 0 {
			log.Release(entry.Index)
		}
	}
	if creationCount > 5 {
		t.Fatalf("created %d files for a log that never exceeds 5 segments", creationCount)
	}
}

func TestBulkLoadSuspendsZeroFill(t *testing.T) {
	memory := newMemory(1)
	log, _ := openLog(t, memory, raft.Position{})
	var entries []raft.Entry
	for _, phase := range []struct{ dataBytes, expectedSpareBytes int }{{7 * vfs.BlockBytes, 0}, {10, int(testOptions.SegmentBytes)}} {
		for _, entry := range makeEntries(uint64(len(entries)+1), 50, 1, phase.dataBytes) {
			testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{entry}))
			entries = append(entries, entry)
		}
		if actual := log.pool.spare.sizeBytes; actual != phase.expectedSpareBytes {
			t.Fatalf("spare has %d bytes after entries of %d bytes, expected %d", actual, phase.dataBytes, phase.expectedSpareBytes)
		}
	}
	memory.Crash()
	if _, recovered := openLog(t, memory, raft.Position{}); recovered.IsDamaged || !areEntriesEqual(recovered.Entries, entries) {
		t.Fatalf("recovered %d entries with damage %q, expected %d", len(recovered.Entries), recovered.Damage, len(entries))
	}
}

func TestAppendAndReleaseOnRealDisk(t *testing.T) {
	directory, snapshot := filepath.Join(t.TempDir(), "wal"), raft.Position{}
	entries := makeEntries(1, 600, 1, 3000)
	for start := 0; start <= len(entries); start += 200 {
		log, recovered, err := Open(vfs.OS, directory, testOptions, snapshot)
		testutil.RequireNoError(t, err)
		if recovered.IsDamaged || !areEntriesEqual(recovered.Entries, entries[snapshot.Index:start]) {
			t.Fatalf("damage %q, %d entries after index %d, expected last index %d", recovered.Damage, len(recovered.Entries), snapshot.Index, start)
		}
		testutil.RequireNoError(t, log.Prepare())
		for offset := start; offset < min(start+200, len(entries)); offset += 2 {
			testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, entries[offset:offset+2]))
			if offset%50 == 10 {
				snapshot = raft.Position{Index: uint64(offset), Term: 1}
				log.Release(snapshot.Index)
			}
		}
		testutil.RequireNoError(t, log.Close())
	}
}
