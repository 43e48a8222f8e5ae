package snapshot

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
	"weak"

	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

func encodeInFormat(t *testing.T, s *Snapshot, format StreamFormat) []byte {
	t.Helper()
	var stream bytes.Buffer
	testutil.RequireNoError(t, NewOutgoing(s).WriteStream(&stream, format))
	return stream.Bytes()
}

func acceptAnySize(int64) bool { return true }

func countFiles(t *testing.T, store *Store) int {
	t.Helper()
	return len(testutil.RequireResult(store.fileSystem.ListDirectory(store.directory))(t))
}

// A save runs between the arrival of the blobs and their commit, and must not remove them.
func TestReceivedSnapshotIsAtomicAtEveryOperation(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory := memfs.New(random)
		store := openStore(t, memory, testDirectory)
		first := makeSnapshot(random, 1, 5000, 100)
		periodic := makeSnapshot(random, 2, 300)
		sent := makeSnapshot(random, 3, 9000, 0, 4096, 1)
		testutil.RequireNoError(t, store.Save(t.Context(), first))
		candidates := []*Snapshot{first, periodic, sent}
		checkCrashRecovery := func() {
			clone := memory.Clone()
			clone.Crash()
			reopened := openStore(t, clone, testDirectory)
			loaded := loadSnapshot(t, reopened)
			if !slices.ContainsFunc(candidates, func(s *Snapshot) bool { return areSnapshotsEqual(s, loaded) }) {
				t.Fatalf("seed %d: a crash left none of the %d candidates", seed, len(candidates))
			}
		}
		memory.SetFaultHook(func(memfs.Operation, string) error {
			if checkCrashRecovery(); random.IntN(60) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		stream := encodeInFormat(t, sent, []StreamFormat{FormatBackup, FormatPeer}[seed%2])
		fitsInMemory := seed%3 == 0
		incoming, err := store.Receive(bytes.NewReader(stream), func(int64) bool { return fitsInMemory })
		testutil.RequireNoError(t, err)
		if areSnapshotsEqual(incoming.Snapshot, sent) != fitsInMemory || incoming.IsOnDiskOnly == fitsInMemory {
			t.Fatalf("seed %d: expected the image in memory only if fitsInMemory, which is %v", seed, fitsInMemory)
		}
		if store.Save(t.Context(), periodic) == nil {
			candidates = candidates[1:]
		}
		if err := incoming.Commit(t.Context()); err == nil {
			candidates = []*Snapshot{sent}
		} else if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		checkCrashRecovery()
	}
}

func TestSaveReusesFilesOfReceivedSnapshot(t *testing.T) {
	sent := makeSnapshot(rand.New(rand.NewPCG(1, 0)), 1, slices.Repeat([]int{5000, 3 << 19}, 10)...)
	store := openStore(t, vfs.OS, t.TempDir())
	stream := bytes.NewReader(encodeInFormat(t, sent, FormatPeer))
	incoming := testutil.RequireResult(store.Receive(stream, acceptAnySize))(t)
	testutil.RequireNoError(t, incoming.Commit(t.Context()))
	lastFileNumber := store.lastFileNumber.Load()
	testutil.RequireNoError(t, store.Save(t.Context(), incoming.Snapshot))
	if fileCount := store.lastFileNumber.Load() - lastFileNumber; fileCount != 1 {
		t.Errorf("the save wrote %d files, expected only the metadata", fileCount)
	}
	if !areSnapshotsEqual(loadSnapshot(t, openStore(t, vfs.OS, store.directory)), sent) {
		t.Error("the loaded snapshot differs from the sent one")
	}
}

func TestUnusedTransfersLeaveNoFiles(t *testing.T) {
	store := openStore(t, vfs.OS, t.TempDir())
	stream := encodeInFormat(t, makeSnapshot(rand.New(rand.NewPCG(1, 0)), 1, 5000, 5000), FormatPeer)
	altered := slices.Clone(stream)
	altered[len(altered)/2]++
	for _, damaged := range [][]byte{stream[:len(stream)/2], stream[:len(stream)-1], altered} {
		if _, err := store.Receive(bytes.NewReader(damaged), acceptAnySize); !errors.Is(err, ErrDamaged) {
			t.Errorf("error is %v, expected %v", err, ErrDamaged)
		}
	}
	testutil.RequireResult(store.Receive(bytes.NewReader(stream), acceptAnySize))(t).Discard()
	store.Close()
	late := testutil.RequireResult(store.Receive(bytes.NewReader(stream), acceptAnySize))(t)
	if err := late.Commit(t.Context()); !errors.Is(err, errClosed) || countFiles(t, store) != 0 {
		t.Errorf("error is %v with %d files, expected %v and none", err, countFiles(t, store), errClosed)
	}
}

// newReleasedStream has chunkCount chunks, of which the store still holds every fourth. It may retain two others.
func newReleasedStream(t *testing.T, store *Store) (_ *Outgoing, expected []byte, countRetained func() int) {
	t.Helper()
	const chunkCount, chunkBytes = 40, 40_000
	sent := makeSnapshot(rand.New(rand.NewPCG(1, 0)), 1, slices.Repeat([]int{chunkBytes}, chunkCount)...)
	sent.Image.IsChunkReleased = func(index int) bool { return index%4 != 0 }
	var released []weak.Pointer[byte]
	for index, chunk := range sent.Image.Chunks {
		if sent.Image.IsChunkReleased(index) {
			released = append(released, weak.Make(&chunk[0]))
		}
	}
	countRetained = func() (count int) {
		runtime.GC()
		for _, chunk := range released {
			if chunk.Value() != nil {
				count++
			}
		}
		return count
	}
	getMaxRetainedBytes := func() int64 { return 2 * chunkBytes }
	return store.NewOutgoing(sent, "sending", getMaxRetainedBytes), encodeInFormat(t, sent, FormatBackup), countRetained
}

func TestStalledStreamMovesReleasedChunksToDisk(t *testing.T) {
	for _, isCompleted := range []bool{true, false} {
		store := openStore(t, vfs.OS, t.TempDir())
		outgoing, expected, countRetained := newReleasedStream(t, store)
		reader, writer := io.Pipe()
		results := make(chan error)
		go func() { results <- outgoing.WriteStream(writer, FormatBackup) }()
		for ctx := testutil.NewContext(t); countRetained() > 2; time.Sleep(spillInterval) {
			testutil.RequireNoError(t, ctx.Err())
		}
		testutil.RequireNoError(t, store.Save(t.Context(), &Snapshot{}))
		if isCompleted {
			actual := make([]byte, len(expected))
			testutil.RequireResult(io.ReadFull(reader, actual))(t)
			if !bytes.Equal(actual, expected) {
				t.Error("the stream differs from one that is written from memory")
			}
		}
		reader.Close()
		if err := <-results; (err == nil) != isCompleted || countFiles(t, store) != 1 {
			t.Errorf("error is %v with %d files, expected only the manifest", err, countFiles(t, store))
		}
	}
}

func TestFullDiskFailsStreamAndReleasesItsMemory(t *testing.T) {
	memory := memfs.New(rand.New(rand.NewPCG(1, 0)))
	store := openStore(t, memory, testDirectory)
	outgoing, _, countRetained := newReleasedStream(t, store)
	outgoing.spillChunks()
	memory.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	outgoing.spillChunks()
	if chunkCount, fileCount := countRetained(), countFiles(t, store); chunkCount != 0 || fileCount != 0 {
		t.Errorf("%d chunks and %d files remain, expected none", chunkCount, fileCount)
	}
	if err := outgoing.WriteStream(io.Discard, FormatBackup); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error is %v, expected %v", err, syscall.ENOSPC)
	}
}

// sizedFileSystem reports freeBytes as its free space.
type sizedFileSystem struct {
	vfs.FS
	freeBytes int64
}

func (f *sizedFileSystem) GetFreeBytes(string) (int64, error) { return f.freeBytes, nil }

// The replica's own writes can use up the free space at any time, also after the stream has written its last file.
func TestStreamRemovesItsFilesBeforeDiskIsFull(t *testing.T) {
	for _, spillCount := range []int{0, 1, 100} {
		fileSystem := &sizedFileSystem{FS: memfs.New(rand.New(rand.NewPCG(1, 0))), freeBytes: minFreeDiskBytes}
		store := openStore(t, fileSystem, testDirectory)
		outgoing, _, countRetained := newReleasedStream(t, store)
		for range spillCount {
			outgoing.spillChunks()
		}
		if fileCount := countFiles(t, store); (fileCount > 0) != (spillCount > 0) {
			t.Fatalf("%d spills wrote %d files", spillCount, fileCount)
		}
		fileSystem.freeBytes--
		outgoing.spillChunks()
		if chunkCount, fileCount := countRetained(), countFiles(t, store); chunkCount != 0 || fileCount != 0 {
			t.Errorf("%d chunks and %d files remain after %d spills, expected none", chunkCount, fileCount, spillCount)
		}
		if err := outgoing.WriteStream(io.Discard, FormatBackup); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error after %d spills is %v, expected %v", spillCount, err, syscall.ENOSPC)
		}
	}
}

func TestStreamThatFitsInMemoryNeedsNoFreeSpace(t *testing.T) {
	store := openStore(t, &sizedFileSystem{FS: memfs.New(rand.New(rand.NewPCG(1, 0)))}, testDirectory)
	outgoing, _, _ := newReleasedStream(t, store)
	outgoing.getMaxRetainedBytes = func() int64 { return 1 << 30 }
	outgoing.spillChunks()
	testutil.RequireNoError(t, outgoing.WriteStream(io.Discard, FormatBackup))
}
