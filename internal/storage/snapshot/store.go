package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/progress"
	"quorate/internal/storage/vfs"
)

const (
	manifestName = "manifest"
	blobSuffix   = ".chunk"

	defaultBytesPerSecond = 8 << 20
)

// Options configures a store.
type Options struct {
	// ClusterID, if not 0, is saved with each snapshot.
	ClusterID uint64
	// BytesPerSecond is the lowest rate of a paced save. The default is 8 MiB/s.
	BytesPerSecond int64
	// MinimizesMemory makes every save run at full speed and with small buffers, because it keeps overwritten data in memory until it ends.
	MinimizesMemory bool
	// ObserveLoad, if set, receives the size of a snapshot before Load or Receive reads it into memory.
	ObserveLoad func(totalBytes int64)
	// Progress, if set, tracks loads and transfers.
	Progress *progress.Tracker
}

// chunkKey identifies an immutable chunk without keeping it alive. Unlike an
// address, a weak pointer differs from that of a later allocation or recycled slab at the same address.
type chunkKey struct {
	firstByte weak.Pointer[byte]
	length    int
}

// makeChunkKeys returns the zero key for an empty chunk.
func makeChunkKeys(chunks [][]byte) []chunkKey {
	keys := make([]chunkKey, len(chunks))
	for index, chunk := range chunks {
		if len(chunk) > 0 {
			keys[index] = chunkKey{weak.Make(&chunk[0]), len(chunk)}
		}
	}
	return keys
}

// Store keeps one snapshot in a directory: a file per blob, and a manifest whose atomic
// replacement commits a snapshot. Loads and saves exclude each other, and transfers run beside them.
type Store struct {
	fileSystem      vfs.FS
	directory       string
	clusterID       uint64
	bytesPerSecond  int64
	minimizesMemory bool
	observeLoad     func(totalBytes int64)
	progress        *progress.Tracker

	lastFileNumber atomic.Uint64
	staged         stagedFiles

	mutex sync.Mutex
	// savedIndex is that of the snapshot that was last loaded or saved.
	savedIndex uint64
	// savedChunks holds its chunks, and those that interrupted saves have synced since.
	savedChunks map[chunkKey]blobInfo
	// loadedFileNumbers holds the files of the snapshot that Load returned.
	loadedFileNumbers map[uint64]bool
	// loadedClusterID is that of the manifest that Load read.
	loadedClusterID uint64
	recycler        sourceRecycler
}

// Open returns the store in directory, which it creates if necessary.
func Open(fileSystem vfs.FS, directory string, options Options) (*Store, error) {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return nil, err
	}
	names, err := fileSystem.ListDirectory(directory)
	// The previous process may have died between renaming the manifest and syncing the directory.
	if err := errors.Join(err, fileSystem.SyncDirectory(directory)); err != nil {
		return nil, err
	}
	s := &Store{
		fileSystem: fileSystem, directory: directory, minimizesMemory: options.MinimizesMemory, observeLoad: options.ObserveLoad,
		bytesPerSecond: cmp.Or(options.BytesPerSecond, defaultBytesPerSecond), savedChunks: map[chunkKey]blobInfo{},
		recycler: sourceRecycler{linkedNumbers: map[uint64]bool{}}, progress: options.Progress, clusterID: options.ClusterID,
	}
	for _, name := range names {
		s.lastFileNumber.Store(max(s.lastFileNumber.Load(), parseFileNumber(name)))
	}
	return s, nil
}

func (s *Store) allocateFileNumber() uint64 { return s.lastFileNumber.Add(1) }

func (s *Store) getBlobPath(fileNumber uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%016x%s", fileNumber, blobSuffix))
}

// parseFileNumber returns 0 unless name is that of a blob file.
func parseFileNumber(name string) uint64 {
	digits, hasSuffix := strings.CutSuffix(name, blobSuffix)
	number, err := strconv.ParseUint(digits, 16, 64)
	if !hasSuffix || err != nil {
		return 0
	}
	return number
}

// Load returns the saved snapshot, or nil if there is none. After ErrDamaged, call Discard.
func (s *Store) Load() (*Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	manifestPath := filepath.Join(s.directory, manifestName)
	content, err := vfs.ReadFile(s.fileSystem, manifestPath, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	manifest, err := decodeHeader(manifestMagic, content)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", manifestPath, err)
	}
	s.loadedClusterID = manifest.ClusterID
	if s.observeLoad != nil {
		s.observeLoad(int64(manifest.countBlobBytes()))
	}
	task := s.progress.StartTask("reading the snapshot", int64(manifest.countBlobBytes()))
	defer task.Finish()
	blobs := make([][]byte, len(manifest.Blobs))
	err = vfs.RunParallel(s.fileSystem, len(blobs), func(index int) (err error) {
		blobs[index], err = s.readBlob(&manifest.Blobs[index])
		task.AddBytes(len(blobs[index]))
		return err
	})
	if err != nil {
		return nil, err
	}
	s.recordSavedSnapshot(manifest, makeChunkKeys(blobs))
	s.loadedFileNumbers = listFileNumbers(slices.Values(manifest.Blobs))
	return manifest.buildSnapshot(blobs), nil
}

// GetLoadedClusterID returns the Options.ClusterID with which the result of Load was saved, or 0.
func (s *Store) GetLoadedClusterID() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.loadedClusterID
}

func (s *Store) readBlob(blob *blobInfo) (_ []byte, err error) {
	if blob.Length == 0 {
		return nil, nil
	}
	var paths []string
	content := blob.InlineRecipe
	if content == nil {
		paths = append(paths, s.getBlobPath(blob.FileNumber))
		content, err = vfs.ReadFile(s.fileSystem, paths[0], nil)
	}
	if err == nil && len(blob.Sources) > 0 {
		content, err = s.expandRecipe(blob, content)
	}
	for _, source := range blob.Sources {
		paths = append(paths, s.getBlobPath(source.FileNumber))
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF):
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	case err != nil && !errors.Is(err, errMalformedRecipe):
		return nil, err
	case len(content) < blob.Length || xxh3.Hash(content[:blob.Length]) != blob.Checksum:
		return nil, fmt.Errorf("%w: checksum mismatch in %s", ErrDamaged, strings.Join(paths, " or "))
	}
	return content[:blob.Length:blob.Length], nil
}

func (s *Store) recordSavedSnapshot(manifest *description, keys []chunkKey) {
	s.savedIndex, s.savedChunks = manifest.Position.Index, make(map[chunkKey]blobInfo, len(keys))
	for index := 1; index < len(keys); index++ {
		if keys[index].length > 0 {
			s.savedChunks[keys[index]] = manifest.Blobs[index]
		}
	}
}

// RemoveUnusedFiles removes what interrupted saves have left. It must follow Load or Discard, and precede the first save.
// A save removes those files only when it succeeds, for which they may leave no space.
func (s *Store) RemoveUnusedFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeBlobs(context.Background(), s.newSchedule(0, nil), func(fileNumber uint64) bool { return !s.loadedFileNumbers[fileNumber] })
}

// Discard renames the saved snapshot's files to NAME.N.damaged, which leaves the store empty.
func (s *Store) Discard() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.savedIndex = 0
	clear(s.savedChunks)
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err == nil {
		names = slices.DeleteFunc(names, func(name string) bool { return name != manifestName && parseFileNumber(name) == 0 })
		err = vfs.QuarantineFiles(s.fileSystem, s.directory, names)
	}
	if err != nil {
		return fmt.Errorf("discard snapshot: %w", err)
	}
	return nil
}
