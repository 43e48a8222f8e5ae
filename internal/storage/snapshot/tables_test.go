package snapshot

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"quorate/internal/kv"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
)

// makeTableSnapshots returns one snapshot with and without kv.Tables, and the number of their completed iterations.
func makeTableSnapshots(tableBytes int) (generated, joined *Snapshot, iterationCount *atomic.Int64) {
	random := rand.New(rand.NewPCG(1, 0))
	generated = makeSnapshot(random, 1, 5000)
	content := makeChunk(random, tableBytes)
	iterationCount = new(atomic.Int64)
	generated.Image.Tables = kv.Tables{Length: tableBytes, Parts: func(visit func([]byte) bool) {
		var buffer []byte
		for part := range slices.Chunk(content, 700_001) {
			buffer = append(buffer[:0], part...)
			if !visit(buffer) {
				return
			}
		}
		iterationCount.Add(1)
	}}
	joined = new(*generated)
	joined.Image = kv.Image{Metadata: slices.Concat(content, generated.Image.Metadata), Chunks: generated.Image.Chunks}
	return generated, joined, iterationCount
}

func TestTablesAreSavedAndSentAsStartOfMetadata(t *testing.T) {
	for _, tableBytes := range []int{1, vfs.BlockBytes, maxBufferedBlobBytes + 1} {
		generated, joined, _ := makeTableSnapshots(tableBytes)
		stream := encodeInFormat(t, generated, FormatPeer)
		if !bytes.Equal(stream, encodeInFormat(t, joined, FormatPeer)) {
			t.Errorf("the stream with %d bytes of tables differs from that of the joined metadata", tableBytes)
		}
		saving := openStore(t, vfs.OS, t.TempDir())
		testutil.RequireNoError(t, saving.Save(t.Context(), generated))
		receiving := openStore(t, vfs.OS, t.TempDir())
		incoming := testutil.RequireResult(receiving.Receive(bytes.NewReader(stream), func(int64) bool { return false }))(t)
		testutil.RequireNoError(t, incoming.Commit(t.Context()))
		if !areSnapshotsEqual(loadSnapshot(t, saving), joined) || !areSnapshotsEqual(loadSnapshot(t, receiving), joined) {
			t.Errorf("a loaded snapshot with %d bytes of tables differs from the joined one", tableBytes)
		}
	}
}

func TestStalledStreamEncodesItsTablesToDisk(t *testing.T) {
	for _, isCompleted := range []bool{true, false} {
		generated, joined, iterationCount := makeTableSnapshots(3 << 20)
		generated.Image.IsChunkReleased = func(int) bool { return false }
		expected := encodeInFormat(t, joined, FormatBackup)
		store := openStore(t, vfs.OS, t.TempDir())
		outgoing := store.NewOutgoing(generated, "sending", func() int64 { return 0 })
		reader, writer := io.Pipe()
		results := make(chan error)
		go func() { results <- outgoing.WriteStream(writer, FormatBackup) }()
		actual := make([]byte, len(expected))
		const stallOffset = 100_000
		testutil.RequireResult(io.ReadFull(reader, actual[:stallOffset]))(t)
		testutil.WaitUntil(t, "the encoding has ended", func() bool { return iterationCount.Load() == 1 })
		if isCompleted {
			testutil.RequireResult(io.ReadFull(reader, actual[stallOffset:]))(t)
			if !bytes.Equal(actual, expected) {
				t.Error("the stream differs from one that is written from memory")
			}
		}
		reader.Close()
		if err := <-results; (err == nil) != isCompleted || countFiles(t, store) != 0 {
			t.Errorf("error is %v with %d files, expected no file", err, countFiles(t, store))
		}
	}
}

func TestReceiverDecidesByAccountedBytes(t *testing.T) {
	sent := makeSnapshot(rand.New(rand.NewPCG(1, 0)), 1, 5000)
	sent.AccountedBytes = 1 << 20
	stream := bytes.NewReader(encodeInFormat(t, sent, FormatPeer))
	fitsInMemory := func(byteCount int64) bool { return byteCount < sent.AccountedBytes }
	incoming := testutil.RequireResult(openStore(t, vfs.OS, t.TempDir()).Receive(stream, fitsInMemory))(t)
	defer incoming.Discard()
	if !incoming.IsOnDiskOnly {
		t.Error("the snapshot is in memory, expected it only on the disk")
	}
}
