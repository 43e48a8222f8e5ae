package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/internal/kv"
	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

const testDirectory = "/data/snapshot"

func getZeroDueShare(float64) float64 { return 0 }

func makeChunk(random *rand.Rand, byteCount int) []byte {
	chunk := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}).Read(chunk)
	return chunk
}

func makeSnapshot(random *rand.Rand, index uint64, chunkLengths ...int) *Snapshot {
	s := &Snapshot{
		Position:   raft.Position{Index: index, Term: math.MaxUint64, LogTime: 5},
		Membership: raft.Membership{{ID: math.MaxUint64, Name: "n1", PeerAddress: "a:1", ClientAddress: "a:2", IsLearner: true}},
		Image:      kv.Image{Metadata: makeChunk(random, 40)},
	}
	for _, length := range chunkLengths {
		s.Image.Chunks = append(s.Image.Chunks, makeChunk(random, length))
	}
	return s
}

func areSnapshotsEqual(a, b *Snapshot) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Position == b.Position && slices.Equal(a.Membership, b.Membership) && slices.EqualFunc(a.listBlobs(), b.listBlobs(), bytes.Equal)
}

func openStore(t testing.TB, fileSystem vfs.FS, directory string) *Store {
	t.Helper()
	store, err := Open(fileSystem, directory, Options{})
	testutil.RequireNoError(t, err)
	return store
}

func loadSnapshot(t testing.TB, store *Store) *Snapshot {
	t.Helper()
	loaded, err := store.Load()
	testutil.RequireNoError(t, err)
	return loaded
}

func TestSaveIsAtomicAtEveryOperation(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory := memfs.New(random)
		store := openStore(t, memory, testDirectory)
		// candidates are the last saved snapshot and those whose Save failed or is running.
		candidates := []*Snapshot{nil}
		checkCrashRecovery := func() {
			clone := memory.Clone()
			clone.Crash()
			loaded := loadSnapshot(t, openStore(t, clone, testDirectory))
			if !slices.ContainsFunc(candidates, func(s *Snapshot) bool { return areSnapshotsEqual(s, loaded) }) {
				t.Fatalf("seed %d: crash left neither the old nor the new snapshot", seed)
			}
		}
		memory.SetFaultHook(func(memfs.Operation, string) error {
			if checkCrashRecovery(); random.IntN(40) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		var chunks [][]byte
		for index := range uint64(15) {
			next := makeSnapshot(random, index, random.IntN(10000), random.IntN(2))
			chunks = append(slices.Clone(chunks[random.IntN(len(chunks)+1):]), next.Image.Chunks...)
			next.Image.Chunks, candidates = chunks, append(candidates, next)
			if err := store.CompleteSave(t.Context(), NewPendingSave(next), getZeroDueShare); err == nil {
				candidates = []*Snapshot{next}
			} else if !errors.Is(err, syscall.ENOSPC) {
				t.Fatal(err)
			}
			checkCrashRecovery()
		}
	}
}

func TestSaveWritesOnlyNewChunksAndRemovesObsoleteFiles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	memory := memfs.New(random)
	testutil.RequireNoError(t, openStore(t, memory, testDirectory).Save(t.Context(), makeSnapshot(random, 1, 5000, 5000, 5000, 5000)))
	store := openStore(t, memory, testDirectory)
	next := loadSnapshot(t, store)
	next.Position.Index++
	next.Image.Chunks = [][]byte{next.Image.Chunks[3], next.Image.Chunks[0], next.Image.Chunks[1][:100], makeChunk(random, 5000)}
	runtime.GC()
	creationCount := 0
	memory.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationCreate && strings.HasSuffix(path, blobSuffix) {
			creationCount++
		}
		return nil
	})
	testutil.RequireNoError(t, store.Save(t.Context(), next))
	if fileCount := len(memory.ListAllFiles()); creationCount != 3 || fileCount != 6 {
		t.Fatalf("created %d blob files and left %d files, expected 3 and 6", creationCount, fileCount)
	}

	testutil.RequireNoError(t, store.Save(t.Context(), makeSnapshot(random, 1, 100)))
	if !areSnapshotsEqual(loadSnapshot(t, store), next) {
		t.Fatal("loaded snapshot differs from the newest saved one")
	}
}

func TestInterruptedSavesMakeProgress(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	memory := memfs.New(random)
	store, expected := openStore(t, memory, testDirectory), makeSnapshot(random, 1, 100, 100, 100)
	// Each attempt is canceled during its first sync, so it completes one of the four blobs.
	for _, expectedErr := range []error{context.Canceled, context.Canceled, context.Canceled, nil} {
		ctx, cancel := context.WithCancel(t.Context())
		memory.SetFaultHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				cancel()
			}
			return nil
		})
		if err := store.Save(ctx, expected); !errors.Is(err, expectedErr) {
			t.Fatalf("Save returned %v, expected %v", err, expectedErr)
		}
	}
	memory.Crash()
	if !areSnapshotsEqual(loadSnapshot(t, openStore(t, memory, testDirectory)), expected) {
		t.Fatal("resumed snapshot differs after loading")
	}
}

func TestPendingSaveReleasesSavedChunksAndResumes(t *testing.T) {
	newSnapshot := func() *Snapshot { return makeSnapshot(rand.New(rand.NewPCG(1, 0)), 2, 5000, 5000, 5000) }
	memory := memfs.New(rand.New(rand.NewPCG(1, 0)))
	store, source := openStore(t, memory, testDirectory), newSnapshot()
	previous := &Snapshot{Position: raft.Position{Index: 1}, Image: kv.Image{Chunks: source.Image.Chunks[2:]}}
	testutil.RequireNoError(t, store.Save(t.Context(), previous))
	pending := NewPendingSave(source)

	// The save is canceled during its second sync, after the metadata and the first chunk.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	syncCount := 0
	memory.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			if syncCount++; syncCount == 2 {
				cancel()
			}
		}
		return nil
	})
	if err := store.CompleteSave(ctx, pending, getZeroDueShare); !errors.Is(err, context.Canceled) {
		t.Fatalf("CompleteSave returned %v, expected %v", err, context.Canceled)
	}
	runtime.GC()
	for index, expected := range []bool{false, true, false} {
		if isAlive := pending.keys[1+index].firstByte.Value() != nil; isAlive != expected {
			t.Fatalf("chunk %d is alive: %t, expected %t", index, isAlive, expected)
		}
	}
	testutil.RequireNoError(t, store.CompleteSave(t.Context(), pending, getZeroDueShare))
	memory.Crash()
	if !areSnapshotsEqual(loadSnapshot(t, openStore(t, memory, testDirectory)), newSnapshot()) {
		t.Fatal("resumed snapshot differs after loading")
	}
}

func TestChunkAtReusedAddressIsWrittenAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	directory := t.TempDir()
	store := openStore(t, vfs.OS, directory)
	for index := range uint64(10) {
		runtime.GC()
		expected := makeSnapshot(random, index, 300_000, 0, 1, 2<<20-100)
		testutil.RequireNoError(t, store.Save(t.Context(), expected))
		if !areSnapshotsEqual(loadSnapshot(t, openStore(t, vfs.OS, directory)), expected) {
			t.Fatalf("snapshot %d differs after loading", index)
		}
	}
}

func TestLoadDetectsDamageAndDiscardEmptiesStore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	original := memfs.New(random)
	testutil.RequireNoError(t, openStore(t, original, testDirectory).Save(t.Context(), makeSnapshot(random, 9, 5000, 100)))
	for _, path := range original.ListAllFiles() {
		for name, damage := range map[string]func([]byte) []byte{
			"bit flip":   func(content []byte) []byte { content[9] ^= 1; return content },
			"truncation": func(content []byte) []byte { return content[:20] },
			"empty file": func([]byte) []byte { return nil },
		} {
			memory := original.Clone()
			testutil.RequireNoError(t, memory.DamageFile(path, damage))
			store := openStore(t, memory, testDirectory)
			if _, err := store.Load(); !errors.Is(err, ErrDamaged) {
				t.Fatalf("%s in %s: Load returned %v, expected ErrDamaged", name, path, err)
			}
			testutil.RequireNoError(t, store.Discard())
			memory.Crash()
			if loadSnapshot(t, openStore(t, memory, testDirectory)) != nil {
				t.Fatalf("%s in %s: store is not empty after Discard", name, path)
			}
		}
	}
}

func encodeStream(t testing.TB, s *Snapshot) []byte {
	var stream bytes.Buffer
	testutil.RequireNoError(t, Write(&stream, s))
	return stream.Bytes()
}

func TestStreamRoundTripsWithBackupTrailer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, expected := range []*Snapshot{{}, makeSnapshot(random, 1, 0, 511, 1), makeSnapshot(random, 2, maxUnbackedBytes+7)} {
		stream := encodeStream(t, expected)
		digest := sha256.Sum256(stream[:len(stream)-sha256.Size])
		if len(stream)%512 != 32 || !bytes.HasSuffix(stream, digest[:]) || NewOutgoing(expected).GetSize(FormatBackup) != int64(len(stream)) {
			t.Fatalf("stream has %d bytes, GetSize is %d, expected equal sizes and a SHA-256 trailer", len(stream), NewOutgoing(expected).GetSize(FormatBackup))
		}
		reader := bytes.NewReader(append(stream, 1))
		actual, err := Read(reader)
		if err != nil || !areSnapshotsEqual(actual, expected) || reader.Len() != 1 {
			t.Fatalf("Read returned error %v or another snapshot, and left %d bytes", err, reader.Len())
		}
	}
}

func TestReadRefusesEveryTruncationAndBitFlip(t *testing.T) {
	stream := encodeStream(t, makeSnapshot(rand.New(rand.NewPCG(1, 0)), 1, 300, 300))
	for offset := range stream {
		damaged := bytes.Clone(stream)
		damaged[offset] ^= 0x80
		for _, input := range [][]byte{damaged, stream[:offset]} {
			if _, err := Read(bytes.NewReader(input)); !errors.Is(err, ErrDamaged) {
				t.Fatalf("damage at offset %d of %d bytes: Read returned %v", offset, len(input), err)
			}
		}
	}
}

func TestReadDoesNotAllocateDeclaredLengths(t *testing.T) {
	for _, blobs := range [][]blobInfo{nil, {{Length: -1}}, {{Length: math.MaxInt}}, {{Length: 1 << 36}}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Read(bytes.NewReader(encodeHeader(streamMagic, &description{Blobs: blobs})))
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrDamaged) || allocatedBytes > 2*maxUnbackedBytes {
			t.Fatalf("blobs %v: Read returned %v and allocated %d bytes", blobs, err, allocatedBytes)
		}
	}
}

func TestScheduleFollowsDueShare(t *testing.T) {
	const totalBytes = 1 << 30
	var dueShare float64
	schedule := openStore(t, vfs.OS, t.TempDir()).newSchedule(totalBytes, func(float64) float64 { return dueShare })
	for _, phase := range []struct {
		dueShare           float64
		expectedWriteBytes int
		expectedDueBytes   int64
	}{
		{0, vfs.PacedWriteBytes, 0},
		{1.0 / 512, vfs.PacedWriteBytes, totalBytes / 512},
		{0.5, largeWriteBytes, totalBytes / 2},
		{0.5, vfs.PacedWriteBytes, totalBytes / 2},
		{1, largeWriteBytes, totalBytes},
	} {
		dueShare = phase.dueShare
		if writeBytes := schedule.selectWriteBytes(); writeBytes != phase.expectedWriteBytes {
			t.Errorf("at due share %v, writeBytes is %d, expected %d", dueShare, writeBytes, phase.expectedWriteBytes)
		}
		for schedule.getLagBytes() > 0 {
			testutil.RequireNoError(t, schedule.waitForBudget(t.Context(), schedule.selectWriteBytes()))
		}
		if completedBytes := schedule.completedBytes.Load(); completedBytes != phase.expectedDueBytes {
			t.Errorf("at due share %v, completedBytes is %d, expected %d", dueShare, completedBytes, phase.expectedDueBytes)
		}
	}
}

func TestScheduleWaitsWhileAheadOfDueShare(t *testing.T) {
	schedule := openStore(t, vfs.OS, t.TempDir()).newSchedule(1<<20, getZeroDueShare)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	// The first write uses the budget of a minute.
	_ = schedule.waitForBudget(ctx, 60*defaultBytesPerSecond)
	if err := schedule.waitForBudget(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("waitForBudget returned %v, expected %v", err, context.DeadlineExceeded)
	}
}

func TestScheduleRunsFileTasksInParallelOnlyFarBehind(t *testing.T) {
	const taskCount = parallelFileCount + 3
	for dueShare, expectedWorkerCount := range map[float64]int{0.125: 1, 1: parallelFileCount} {
		schedule := openStore(t, vfs.OS, t.TempDir()).newSchedule(4*maxSerialLagBytes, func(float64) float64 { return dueShare })
		workers := slices.Repeat([]int{-1}, taskCount)
		testutil.RequireNoError(t, schedule.runFileTasks(taskCount, func(worker, task int) error { workers[task] = worker; return nil }))
		if slices.Min(workers) != 0 || slices.Max(workers) != expectedWorkerCount-1 {
			t.Errorf("with dueShare %v, the tasks ran on workers %v, expected %d workers", dueShare, workers, expectedWorkerCount)
		}
	}
}

func TestSaveFarBehindScheduleWritesAndRemovesAllFiles(t *testing.T) {
	const chunkCount = 3*parallelFileCount + 1
	random, directory := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	store := openStore(t, vfs.OS, directory)
	for index := range uint64(2) {
		expected := makeSnapshot(random, index, slices.Repeat([]int{1 << 20}, chunkCount)...)
		testutil.RequireNoError(t, store.CompleteSave(t.Context(), NewPendingSave(expected), func(float64) float64 { return 1 }))
		if !areSnapshotsEqual(loadSnapshot(t, openStore(t, vfs.OS, directory)), expected) {
			t.Fatalf("snapshot %d differs after loading", index)
		}
	}
	names, err := vfs.OS.ListDirectory(directory)
	testutil.RequireNoError(t, err)
	if expectedCount := chunkCount + 2; len(names) != expectedCount {
		t.Fatalf("directory has %d files, expected %d: the chunks, the metadata and the manifest", len(names), expectedCount)
	}
}

func TestLoadReportsSnapshotSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var observedBytes int64
	store, err := Open(memfs.New(random), testDirectory, Options{ObserveLoad: func(totalBytes int64) { observedBytes = totalBytes }})
	testutil.RequireNoError(t, err)
	saved := makeSnapshot(random, 1, 5000, 0, 300)
	testutil.RequireNoError(t, store.Save(t.Context(), saved))
	loadSnapshot(t, store)
	if expectedBytes := int64(len(saved.Image.Metadata) + 5300); observedBytes != expectedBytes {
		t.Fatalf("ObserveLoad received %d, expected %d", observedBytes, expectedBytes)
	}
}
