package snapshot

import (
	"context"
	"fmt"
	"hash"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/progress"
	"quorate/internal/storage/vfs"
)

const (
	// spillInterval is the period of the check of the memory that an Outgoing retains.
	spillInterval = 20 * time.Millisecond
	// minFreeDiskBytes is the free space below which an Outgoing fails and removes its files, because a failed write of
	// the WAL or of a save stops the replica. It exceeds what those write in a spillInterval.
	minFreeDiskBytes = 256 << 20
	// minConcurrentHashBytes is the size from which a SHA-256 costs more than starting a goroutine.
	minConcurrentHashBytes = 64 << 10
)

// Outgoing is a snapshot that is written once as a stream. It drops each blob that it has written.
type Outgoing struct {
	description *description
	// redactChunk and isChunkReleased are those of the kv.Image.
	redactChunk     func(index int, chunk []byte) []byte
	isChunkReleased func(index int) bool
	// The next three are set by Store.NewOutgoing.
	store               *Store
	activity            string
	getMaxRetainedBytes func() int64

	mutex sync.Mutex
	// A blob that is not yet written is in blobs, or has a file in spilledBlobs, or was dropped after spillError.
	blobs        [][]byte
	spilledBlobs []blobInfo
	spillError   error
	tables       outgoingTables
}

// NewOutgoing returns a stream that refers to the chunks of s, but not to s itself.
func NewOutgoing(s *Snapshot) *Outgoing {
	blobs := s.listBlobs()
	return &Outgoing{
		description: s.buildDescription(), redactChunk: s.Image.RedactChunk, isChunkReleased: s.Image.IsChunkReleased,
		blobs: blobs, spilledBlobs: make([]blobInfo, len(blobs)), tables: outgoingTables{Tables: s.Image.Tables},
	}
}

// NewOutgoing is the function of that name for the state of a running replica. While the stream is written, it reports
// its progress as activity. The chunks that the state machine releases meanwhile move to the disk once they exceed
// getMaxRetainedBytes, so that a slow reader cannot make the process hold its data twice.
func (s *Store) NewOutgoing(snapshot *Snapshot, activity string, getMaxRetainedBytes func() int64) *Outgoing {
	o := NewOutgoing(snapshot)
	o.store = s
	o.activity = activity
	o.getMaxRetainedBytes = getMaxRetainedBytes
	return o
}

// GetSize returns the number of bytes that WriteStream writes.
func (o *Outgoing) GetSize(format StreamFormat) int64 {
	headerBytes := len(encodeHeader(string(format), o.description))
	contentBytes := headerBytes + o.description.countBlobBytes() + getPaddingBytes(headerBytes, o.description)
	return int64(contentBytes + format.newDigest().Size())
}

// WriteStream must be called at most once. Each chunk is one call of w.Write.
func (o *Outgoing) WriteStream(w io.Writer, format StreamFormat) error {
	var task *progress.Task
	if o.store != nil {
		task = o.store.progress.StartTask(o.activity, int64(o.description.countBlobBytes()))
		defer task.Finish()
		defer o.startSpilling()()
	}
	writer := streamWriter{output: w, format: format, digest: format.newDigest()}
	header := encodeHeader(string(format), o.description)
	if err := writer.writePart(header); err != nil {
		return err
	}
	writeContent := func(part []byte) error {
		err := writer.writePart(part)
		task.AddBytes(len(part))
		return err
	}
	if err := o.writeTables(writeContent); err != nil {
		return err
	}
	for index := range o.description.Blobs {
		blob, err := o.takeBlob(index)
		if err != nil {
			return newSpillError(err)
		}
		// The metadata precedes the chunks.
		if index > 0 && o.redactChunk != nil {
			blob = o.redactChunk(index-1, blob)
		}
		if err := writeContent(blob); err != nil {
			return err
		}
	}
	if err := writer.writePart(make([]byte, getPaddingBytes(len(header), o.description))); err != nil {
		return err
	}
	return writer.writePart(writer.digest.Sum(nil))
}

func newSpillError(err error) error {
	return fmt.Errorf("keep the unsent part of a snapshot on disk: %w", err)
}

type streamWriter struct {
	output io.Writer
	format StreamFormat
	digest hash.Hash
}

func (w streamWriter) writePart(part []byte) error {
	if len(part) == 0 {
		return nil
	}
	if w.format == FormatBackup && len(part) >= minConcurrentHashBytes {
		var hasher sync.WaitGroup
		defer hasher.Wait()
		hasher.Go(func() { w.digest.Write(part) })
	} else {
		w.digest.Write(part)
	}
	if _, err := w.output.Write(part); err != nil {
		return fmt.Errorf("write snapshot stream: %w", err)
	}
	return nil
}

func (o *Outgoing) takeBlob(index int) (blob []byte, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	blob = o.blobs[index]
	o.blobs[index] = nil
	spilled := o.spilledBlobs[index]
	if o.spillError != nil || spilled.FileNumber == 0 {
		return blob, o.spillError
	}
	o.spilledBlobs[index] = blobInfo{}
	return o.store.takeStagedBlob(spilled)
}

// startSpilling returns the function that ends it, and removes the remaining files.
func (o *Outgoing) startSpilling() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var spiller sync.WaitGroup
	if !o.store.fileSystem.IsSimulated() {
		spiller.Go(func() {
			for clock.SleepUnlessDone(ctx, spillInterval) {
				for ctx.Err() == nil && (o.spillChunks() || o.spillTables()) {
				}
			}
		})
	}
	return func() {
		cancel()
		spiller.Wait()
		o.store.removeStagedBlobs(o.spilledBlobs...)
	}
}

// spillChunks moves some of the excess of released chunks to the disk, and reports whether there was any.
// It selects those that the stream needs last. It fails a stream that uses a nearly full disk.
func (o *Outgoing) spillChunks() (hasExcess bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var excess []int
	remainingBytes := o.getMaxRetainedBytes()
	for index := 1; index < len(o.blobs); index++ {
		if len(o.blobs[index]) == 0 || !o.isChunkReleased(index-1) {
			continue
		}
		if remainingBytes -= int64(len(o.blobs[index])); remainingBytes < 0 {
			excess = append(excess, index)
		}
	}
	hasFile := func(blob blobInfo) bool { return blob.FileNumber != 0 }
	if len(excess) == 0 && !slices.ContainsFunc(o.spilledBlobs, hasFile) {
		return false
	}
	if err := o.store.checkFreeSpace(); err != nil {
		o.failStream(err)
		return false
	}
	excess = excess[max(len(excess)-parallelFileCount, 0):]
	err := vfs.RunParallel(o.store.fileSystem, len(excess), func(task int) error {
		index := excess[task]
		chunk := o.blobs[index]
		o.blobs[index] = nil
		return o.store.stageBlob(&o.spilledBlobs[index], chunk, vfs.AllocateBlocks(min(len(chunk), reducedWriteBytes)))
	})
	if err != nil {
		o.failStream(err)
	}
	return len(excess) > 0
}

// failStream releases the memory and the files of the unsent blobs. The caller holds o.mutex.
func (o *Outgoing) failStream(err error) {
	o.spillError = err
	o.dropTables()
	clear(o.blobs)
	o.store.removeStagedBlobs(o.spilledBlobs...)
	clear(o.spilledBlobs)
}

func (s *Store) checkFreeSpace() error {
	freeBytes, err := s.fileSystem.GetFreeBytes(s.directory)
	if err == nil && freeBytes < minFreeDiskBytes {
		return fmt.Errorf("%d MiB are free, and the replica reserves %d MiB: %w",
			freeBytes>>20, minFreeDiskBytes>>20, syscall.ENOSPC)
	}
	return err
}
