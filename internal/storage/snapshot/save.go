package snapshot

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/kv"
	"quorate/internal/storage/vfs"
)

// PendingSave is a snapshot that is being saved. It drops each chunk once that is on disk, because
// a save takes seconds and would otherwise keep alive all that the store frees meanwhile.
type PendingSave struct {
	manifest *description
	keys     []chunkKey
	// blobs and references have nil for the blobs that are saved.
	blobs      [][]byte
	references [][]reference
	// tables precedes blobs[0], and is dropped with it.
	tables kv.Tables
}

// NewPendingSave returns a pending save that refers to the chunks of snapshot, but not to snapshot itself.
func NewPendingSave(snapshot *Snapshot) *PendingSave {
	blobs := snapshot.listBlobs()
	return &PendingSave{
		manifest: snapshot.buildDescription(), keys: makeChunkKeys(blobs), blobs: blobs,
		references: make([][]reference, len(blobs)), tables: snapshot.Image.Tables,
	}
}

// GetIndex returns the log index of the snapshot.
func (d *PendingSave) GetIndex() uint64 { return d.manifest.Position.Index }

// Save is CompleteSave without pacing, for a snapshot that the caller retains.
func (s *Store) Save(ctx context.Context, snapshot *Snapshot) error {
	return s.CompleteSave(ctx, NewPendingSave(snapshot), nil)
}

// CompleteSave durably replaces the saved snapshot, and writes only the chunks that are not on disk yet.
// If exchangeProgress is not nil, it paces its I/O so that the WAL's syncs stay fast.
// After an error, the store holds
// the old or the new snapshot; after the end of ctx, another call resumes the pending save. A snapshot
// below the saved index is ignored, because the log that follows it may have been released.
func (s *Store) CompleteSave(ctx context.Context, pending *PendingSave, exchangeProgress ProgressExchange) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pending.GetIndex() < s.savedIndex {
		return nil
	}
	manifest, previousFileNumber := pending.manifest, s.lastFileNumber.Load()
	writes, err := s.planWrites(pending)
	if err != nil {
		return err
	}
	isReferenced := listFileNumbers(slices.Values(manifest.Blobs))
	totalBytes, maxWriteBytes := pending.tables.Length, pending.tables.Length
	for _, write := range writes {
		totalBytes, maxWriteBytes = totalBytes+len(write.content), max(maxWriteBytes, len(write.content))
	}
	for fileNumber := range listFileNumbers(maps.Values(s.savedChunks)) {
		if !isReferenced[fileNumber] {
			totalBytes += removalCostBytes
		}
	}
	schedule := s.newSchedule(int64(totalBytes), exchangeProgress)
	if s.minimizesMemory {
		maxWriteBytes = min(maxWriteBytes, reducedWriteBytes)
	}
	var buffers [parallelFileCount][]byte
	err = schedule.runFileTasks(len(writes), func(worker, task int) error {
		if buffers[worker] == nil {
			buffers[worker] = vfs.AllocateBlocks(min(largeWriteBytes, maxWriteBytes))
		}
		index := writes[task].blobIndex
		if err := s.saveBlob(ctx, pending, writes[task], buffers[worker], schedule); err != nil {
			return err
		}
		pending.blobs[index], pending.references[index], writes[task].content = nil, nil, nil
		return nil
	})
	if err != nil {
		if ctx.Err() == nil {
			// On a full disk, the removal returns the space to the WAL.
			s.removeBlobs(ctx, s.newSchedule(0, nil), func(fileNumber uint64) bool { return fileNumber > previousFileNumber })
			return err
		}
		// The next Save resumes here, so that frequent interruptions cannot prevent every snapshot.
		for _, write := range writes {
			if index := write.blobIndex; pending.blobs[index] == nil {
				s.savedChunks[pending.keys[index]] = manifest.Blobs[index]
			}
		}
		return err
	}
	return s.commitManifest(ctx, manifest, pending.keys, schedule)
}

// saveBlob performs write, and sets the checksum of its blob.
func (s *Store) saveBlob(
	ctx context.Context, pending *PendingSave, write blobWrite, buffer []byte, schedule *saveSchedule,
) error {
	blob := &pending.manifest.Blobs[write.blobIndex]
	if write.blobIndex > 0 {
		blob.Checksum = xxh3.Hash(pending.blobs[write.blobIndex])
		if blob.InlineRecipe != nil {
			return nil
		}
		return s.writeBlob(ctx, blob.FileNumber, slices.Values([][]byte{write.content}), buffer, schedule)
	}
	digest := xxh3.New()
	visitHashedParts := func(visit func(part []byte) bool) {
		kv.Image{Tables: pending.tables, Metadata: write.content}.VisitMetadata(func(part []byte) bool {
			_, _ = digest.Write(part)
			return visit(part)
		})
	}
	if err := s.writeBlob(ctx, blob.FileNumber, visitHashedParts, buffer, schedule); err != nil {
		return err
	}
	blob.Checksum = digest.Sum64()
	pending.tables = kv.Tables{}
	return nil
}

// commitManifest replaces the saved snapshot by one whose files are synced, and removes the obsolete files.
func (s *Store) commitManifest(
	ctx context.Context, manifest *description, keys []chunkKey, schedule *saveSchedule,
) error {
	// The blobs' names must be durable before the manifest that refers to them.
	if err := s.fileSystem.SyncDirectory(s.directory); err != nil {
		return err
	}
	manifest.ClusterID = s.clusterID
	// After an error here either manifest may be the durable one, so the files of both stay.
	if err := vfs.ReplaceFile(s.fileSystem, filepath.Join(s.directory, manifestName), encodeHeader(manifestMagic, manifest)); err != nil {
		return err
	}
	s.recordSavedSnapshot(manifest, keys)
	isReferenced := listFileNumbers(slices.Values(manifest.Blobs))
	s.keepUnusedSources(isReferenced)
	s.removeBlobs(ctx, schedule, func(fileNumber uint64) bool { return !isReferenced[fileNumber] })
	return nil
}

// blobWrite is a blob that is not on disk yet. content is the blob or its recipe.
type blobWrite struct {
	blobIndex int
	content   []byte
}

// planWrites completes the manifest of pending, except for the checksums of the returned blobs.
func (s *Store) planWrites(pending *PendingSave) (writes []blobWrite, _ error) {
	sources := s.linkSources(pending)
	for index, blob := range pending.blobs {
		info := &pending.manifest.Blobs[index]
		switch saved, isSaved := s.savedChunks[pending.keys[index]]; {
		case info.Length == 0:
		case isSaved && (blob == nil || sources.containsAll(saved.Sources)):
			*info, pending.blobs[index], pending.references[index] = saved, nil, nil
		case blob == nil:
			return nil, fmt.Errorf("blob %d of the pending save at index %d is neither in memory nor on disk", index, pending.GetIndex())
		default:
			content, blobSources := sources.encodeRecipe(blob, pending.references[index])
			if *info = (blobInfo{Length: info.Length, Sources: blobSources}); len(content) <= len(blob)/inlineRecipeDivisor {
				info.InlineRecipe = content
			} else {
				info.FileNumber = s.allocateFileNumber()
			}
			writes = append(writes, blobWrite{index, content})
		}
	}
	return writes, nil
}

// listFileNumbers returns the set of the files that blobs need.
func listFileNumbers(blobs iter.Seq[blobInfo]) map[uint64]bool {
	fileNumbers := map[uint64]bool{}
	for blob := range blobs {
		fileNumbers[blob.FileNumber] = true
		for _, source := range blob.Sources {
			fileNumbers[source.FileNumber] = true
		}
	}
	return fileNumbers
}

// removeBlobs stops at the first error, which costs only space: the next Save removes the remaining files.
func (s *Store) removeBlobs(ctx context.Context, schedule *saveSchedule, isObsolete func(fileNumber uint64) bool) {
	names, _ := s.fileSystem.ListDirectory(s.directory)
	names = slices.DeleteFunc(names, func(name string) bool {
		fileNumber := parseFileNumber(name)
		return fileNumber == 0 || !isObsolete(fileNumber) || s.staged.containsFile(fileNumber)
	})
	_ = schedule.runFileTasks(len(names), func(_, task int) error {
		if err := schedule.waitForBudget(ctx, removalCostBytes); err != nil {
			return err
		}
		return s.fileSystem.Remove(filepath.Join(s.directory, names[task]))
	})
}
