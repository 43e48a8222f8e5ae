package snapshot

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/progress"
	"quorate/internal/storage/vfs"
)

// Incoming is a snapshot from a peer. Its blobs are written to the disk as they arrive.
// Exactly one of Commit and Discard must be called.
type Incoming struct {
	*Snapshot
	// IsOnDiskOnly means that Snapshot has no Image. After Commit, Store.Load returns it.
	IsOnDiskOnly bool

	store    *Store
	manifest *description
	keys     []chunkKey
	writers  sync.WaitGroup
	// writeError is the first error of a writer. The later blobs are not written.
	writeError atomic.Pointer[error]
}

// maxBufferedBlobBytes exceeds a usual chunk. A longer blob of a snapshot that does not fit in memory is copied in parts.
const maxBufferedBlobBytes = 4 << 20

// receivedBlob is the task of a writer.
type receivedBlob struct {
	index   int
	content []byte
}

// Receive is Read for a snapshot that may replace the saved one. It does not wait for a save, and leaves disk errors to
// Commit. If fitsInMemory accepts the snapshot's AccountedBytes, it does not wait for the disk either.
func (s *Store) Receive(r io.Reader, fitsInMemory func(totalBytes int64) bool) (*Incoming, error) {
	stream, err := openStream(r)
	if err != nil {
		return nil, err
	}
	totalBytes := int64(stream.countBlobBytes())
	incoming := &Incoming{IsOnDiskOnly: !fitsInMemory(stream.estimateAccountedBytes()), store: s}
	if s.observeLoad != nil && !incoming.IsOnDiskOnly {
		s.observeLoad(totalBytes)
	}
	incoming.manifest = &description{Position: stream.Position, Membership: stream.Membership, Blobs: make([]blobInfo, len(stream.Blobs))}
	blobs, err := incoming.receiveBlobs(stream)
	if err == nil {
		err = stream.verifyTrailer()
	}
	if err != nil {
		incoming.writeError.CompareAndSwap(nil, &err)
		incoming.Discard()
		return nil, err
	}
	incoming.Snapshot = stream.buildSnapshot(blobs)
	incoming.keys = makeChunkKeys(blobs)
	return incoming, nil
}

// receiveBlobs returns nil for each blob if i.IsOnDiskOnly.
func (i *Incoming) receiveBlobs(stream *streamReader) ([][]byte, error) {
	task := i.store.progress.StartTask("receiving a snapshot", int64(stream.countBlobBytes()))
	defer task.Finish()
	blobs := make([][]byte, len(stream.Blobs))
	queueLength := len(blobs)
	if i.IsOnDiskOnly {
		queueLength = 0
	}
	queue := make(chan receivedBlob, queueLength)
	defer close(queue)
	writeBlob := i.startWriters(queue)
	for index, blob := range stream.Blobs {
		if blob.Length == 0 {
			continue
		}
		if i.IsOnDiskOnly && blob.Length > maxBufferedBlobBytes {
			if err := i.receiveLargeBlob(stream, index, task); err != nil {
				return nil, err
			}
			continue
		}
		content, err := readToLength(stream.content, nil, blob.Length)
		if err != nil {
			return nil, err
		}
		if !i.IsOnDiskOnly {
			blobs[index] = content
		}
		writeBlob(receivedBlob{index, content})
		task.AddBytes(len(content))
	}
	return blobs, nil
}

// receiveLargeBlob copies a blob from stream to its file in parts. It returns only the errors of stream.
func (i *Incoming) receiveLargeBlob(stream *streamReader, index int, task *progress.Task) error {
	s := i.store
	blob := &i.manifest.Blobs[index]
	*blob = blobInfo{Length: stream.Blobs[index].Length, FileNumber: s.allocateFileNumber()}
	s.staged.numbers.Store(blob.FileNumber, nil)
	var writer *blobWriter
	// Store.Close waits for a file operation, and must not wait for the stream.
	runFileOperation := func(operation func() error) {
		if i.writeError.Load() != nil {
			return
		}
		if err := s.staged.runIfOpen(operation); err != nil {
			i.writeError.CompareAndSwap(nil, &err)
		}
	}
	runFileOperation(func() (err error) {
		writer, err = s.createBlob(blob.FileNumber, vfs.AllocateBlocks(largeWriteBytes), s.newSchedule(0, nil))
		return err
	})
	if writer != nil {
		defer writer.file.Close()
	}
	digest := xxh3.New()
	part := make([]byte, 0, largeWriteBytes)
	for remainingBytes := blob.Length; remainingBytes > 0; remainingBytes -= len(part) {
		var err error
		if part, err = readToLength(stream.content, part[:0], min(remainingBytes, cap(part))); err != nil {
			return err
		}
		_, _ = digest.Write(part)
		runFileOperation(func() error { return writer.writePart(context.Background(), part) })
		task.AddBytes(len(part))
	}
	blob.Checksum = digest.Sum64()
	runFileOperation(func() error { return writer.syncFile(context.Background()) })
	return nil
}

// startWriters returns the function that passes a blob to them. They end once queue is closed and empty.
func (i *Incoming) startWriters(queue chan receivedBlob) (writeBlob func(receivedBlob)) {
	if i.store.fileSystem.IsSimulated() {
		return i.newWriter()
	}
	writerCount := parallelFileCount
	if i.store.minimizesMemory {
		writerCount = 1
	}
	for range writerCount {
		i.writers.Go(func() {
			write := i.newWriter()
			for blob := range queue {
				write(blob)
			}
		})
	}
	return func(blob receivedBlob) { queue <- blob }
}

func (i *Incoming) newWriter() func(receivedBlob) {
	var buffer []byte
	return func(blob receivedBlob) {
		if i.writeError.Load() != nil {
			return
		}
		if bufferBytes := min(len(blob.content), largeWriteBytes); len(buffer) < bufferBytes {
			buffer = vfs.AllocateBlocks(bufferBytes)
		}
		if err := i.store.stageBlob(&i.manifest.Blobs[blob.index], blob.content, buffer); err != nil {
			i.writeError.CompareAndSwap(nil, &err)
		}
	}
}

// Commit waits for the remaining writes, and then is Store.Save.
func (i *Incoming) Commit(ctx context.Context) error {
	i.writers.Wait()
	if err := i.writeError.Load(); err != nil {
		i.Discard()
		return *err
	}
	s := i.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if i.Position.Index < s.savedIndex {
		i.Discard()
		return nil
	}
	s.unstageBlobs(i.manifest.Blobs)
	return s.commitManifest(ctx, i.manifest, i.keys, s.newSchedule(0, nil))
}

// Discard removes the snapshot's files.
func (i *Incoming) Discard() {
	i.writeError.CompareAndSwap(nil, &context.Canceled)
	i.writers.Wait()
	i.store.removeStagedBlobs(i.manifest.Blobs...)
}
