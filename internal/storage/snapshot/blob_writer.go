package snapshot

import (
	"context"
	"errors"
	"iter"

	"quorate/internal/storage/vfs"
)

// blobWriter fills a blob's file from parts of any length. It copies them through buffer, because direct I/O needs
// aligned memory and whole blocks.
type blobWriter struct {
	file     vfs.File
	schedule *saveSchedule
	buffer   []byte
	// pending is the start of buffer that belongs at offset. Its capacity is the size of the next write.
	pending []byte
	offset  int64
}

// createBlob returns a writer whose file the caller must close.
func (s *Store) createBlob(fileNumber uint64, buffer []byte, schedule *saveSchedule) (*blobWriter, error) {
	file, err := s.fileSystem.CreateFile(s.getBlobPath(fileNumber))
	if err != nil {
		return nil, err
	}
	return &blobWriter{file: file, schedule: schedule, buffer: buffer}, nil
}

func (w *blobWriter) writePart(ctx context.Context, part []byte) error {
	for len(part) > 0 {
		if w.pending == nil {
			w.pending = w.buffer[:0:min(len(w.buffer), w.schedule.selectWriteBytes())]
		}
		byteCount := min(len(part), cap(w.pending)-len(w.pending))
		w.pending = append(w.pending, part[:byteCount]...)
		part = part[byteCount:]
		if len(w.pending) < cap(w.pending) {
			continue
		}
		if err := w.flushPending(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (w *blobWriter) flushPending(ctx context.Context) error {
	if len(w.pending) == 0 {
		return nil
	}
	blocks := w.buffer[:vfs.RoundUpToBlock(len(w.pending))]
	clear(blocks[len(w.pending):])
	w.pending = nil
	if err := w.schedule.waitForBudget(ctx, len(blocks)); err != nil {
		return err
	}
	_, err := w.file.WriteAt(blocks, w.offset)
	w.offset += int64(len(blocks))
	return err
}

// syncFile follows the last part.
func (w *blobWriter) syncFile(ctx context.Context) error {
	if err := w.flushPending(ctx); err != nil {
		return err
	}
	return w.file.Sync()
}

// writeBlob writes and syncs parts as one file.
func (s *Store) writeBlob(
	ctx context.Context, fileNumber uint64, parts iter.Seq[[]byte], buffer []byte, schedule *saveSchedule,
) (err error) {
	writer, err := s.createBlob(fileNumber, buffer, schedule)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.file.Close()) }()
	for part := range parts {
		if err := writer.writePart(ctx, part); err != nil {
			return err
		}
	}
	return writer.syncFile(ctx)
}
