package snapshot

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/storage/vfs"
)

// PendingSave is a snapshot that is being saved. It drops each chunk once that is on disk, because
// a save takes seconds and would otherwise keep alive all that the store frees meanwhile.
type PendingSave struct {
	// ExchangeProgress, if set, receives the completed share of a paced call of CompleteSave, and
	// returns the share that is due. A save that is behind is not paced.
	ExchangeProgress func(completedShare float64) (dueShare float64)

	manifest *description
	keys     []chunkKey
	// blobs has nil in place of those that are saved.
	blobs [][]byte
}

// NewPendingSave returns a pending save that refers to the chunks of snapshot, but not to snapshot itself.
func NewPendingSave(snapshot *Snapshot) *PendingSave {
	blobs := snapshot.listBlobs()
	return &PendingSave{manifest: snapshot.buildDescription(), keys: makeChunkKeys(blobs), blobs: blobs}
}

// GetIndex returns the log index of the snapshot.
func (d *PendingSave) GetIndex() uint64 { return d.manifest.Position.Index }

// Save is CompleteSave without pacing, for a snapshot that the caller retains.
func (s *Store) Save(ctx context.Context, snapshot *Snapshot) error {
	return s.CompleteSave(ctx, NewPendingSave(snapshot), nil)
}

// CompleteSave durably replaces the saved snapshot, and writes only the chunks that are not on disk yet.
// If getReplayTime, the running total of the log's replay time, is not nil, it paces its I/O so that the WAL's syncs stay fast.
// After an error, the store holds
// the old or the new snapshot; after the end of ctx, another call resumes the pending save. A snapshot
// below the saved index is ignored, because the log that follows it may have been released.
func (s *Store) CompleteSave(ctx context.Context, pending *PendingSave, getReplayTime func() time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pending.GetIndex() < s.savedIndex {
		return nil
	}
	manifest, blobs := pending.manifest, pending.blobs
	previousFileNumber := s.lastFileNumber
	var newIndexes []int
	var newBytes, maxBlobBytes int
	for index, blob := range blobs {
		if manifest.Blobs[index].Length == 0 {
			continue
		}
		if saved, isSaved := s.savedChunks[pending.keys[index]]; isSaved {
			manifest.Blobs[index], blobs[index] = saved, nil
			continue
		}
		if blob == nil {
			return fmt.Errorf("blob %d of the pending save at index %d is neither in memory nor on disk", index, pending.GetIndex())
		}
		s.lastFileNumber++
		manifest.Blobs[index].FileNumber = s.lastFileNumber
		newIndexes, newBytes, maxBlobBytes = append(newIndexes, index), newBytes+len(blob), max(maxBlobBytes, len(blob))
	}

	obsoleteCount := max(len(s.savedChunks)+len(newIndexes)-len(blobs), 0)
	schedule := s.newSchedule(int64(newBytes+obsoleteCount*removalCostBytes), getReplayTime)
	schedule.exchangeProgress = pending.ExchangeProgress
	var buffers [parallelFileCount][]byte
	err := schedule.runFileTasks(len(newIndexes), func(worker, task int) error {
		if buffers[worker] == nil {
			buffers[worker] = vfs.AllocateBlocks(min(largeWriteBytes, maxBlobBytes))
		}
		index := newIndexes[task]
		blob := &manifest.Blobs[index]
		blob.Checksum = xxh3.Hash(blobs[index])
		err := s.writeBlob(ctx, blob.FileNumber, blobs[index], buffers[worker], schedule)
		if err == nil {
			blobs[index] = nil
		}
		return err
	})
	if err != nil {
		if ctx.Err() == nil {
			// On a full disk, the removal returns the space to the WAL.
			s.removeBlobs(ctx, s.newSchedule(0, nil), func(fileNumber uint64) bool { return fileNumber > previousFileNumber })
			return err
		}
		// The next Save resumes here, so that frequent interruptions cannot prevent every snapshot.
		for _, index := range newIndexes {
			if blobs[index] == nil {
				s.savedChunks[pending.keys[index]] = manifest.Blobs[index]
			}
		}
		return err
	}

	// The blobs' names must be durable before the manifest that refers to them.
	if err := s.fileSystem.SyncDirectory(s.directory); err != nil {
		return err
	}
	// After an error here either manifest may be the durable one, so the files of both stay.
	if err := vfs.ReplaceFile(s.fileSystem, filepath.Join(s.directory, manifestName), encodeHeader(manifestMagic, manifest)); err != nil {
		return err
	}
	s.recordSavedSnapshot(manifest, pending.keys)

	isReferenced := make(map[uint64]bool, len(blobs))
	for _, blob := range manifest.Blobs {
		isReferenced[blob.FileNumber] = true
	}
	s.removeBlobs(ctx, schedule, func(fileNumber uint64) bool { return !isReferenced[fileNumber] })
	return nil
}

// writeBlob copies content through buffer, because direct I/O needs aligned memory and whole blocks.
func (s *Store) writeBlob(ctx context.Context, fileNumber uint64, content, buffer []byte, schedule *saveSchedule) (err error) {
	file, err := s.fileSystem.CreateFile(s.getBlobPath(fileNumber))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var byteCount int
	for offset := 0; offset < len(content); offset += byteCount {
		byteCount = copy(buffer[:min(len(buffer), schedule.selectWriteBytes())], content[offset:])
		blocks := buffer[:vfs.RoundUpToBlock(byteCount)]
		clear(blocks[byteCount:])
		if err := schedule.waitForBudget(ctx, len(blocks)); err != nil {
			return err
		}
		if _, err := file.WriteAt(blocks, int64(offset)); err != nil {
			return err
		}
	}
	return file.Sync()
}

// removeBlobs stops at the first error, which costs only space: the next Save removes the remaining files.
func (s *Store) removeBlobs(ctx context.Context, schedule *saveSchedule, isObsolete func(fileNumber uint64) bool) {
	names, _ := s.fileSystem.ListDirectory(s.directory)
	names = slices.DeleteFunc(names, func(name string) bool {
		fileNumber := parseFileNumber(name)
		return fileNumber == 0 || !isObsolete(fileNumber)
	})
	_ = schedule.runFileTasks(len(names), func(_, task int) error {
		if err := schedule.waitForBudget(ctx, removalCostBytes); err != nil {
			return err
		}
		return s.fileSystem.Remove(filepath.Join(s.directory, names[task]))
	})
}
