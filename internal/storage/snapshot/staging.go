package snapshot

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

var errClosed = errors.New("snapshot store is closed")

// stagedFiles are the blob files of transfers, which no manifest lists. They are written beside a save, which must
// not remove them. After a crash, RemoveUnusedFiles does.
type stagedFiles struct {
	// closeMutex is held for reading during each operation on a staged file.
	closeMutex sync.RWMutex
	isClosed   bool
	// numbers has the file numbers as keys.
	numbers sync.Map
}

func (f *stagedFiles) runIfOpen(operation func() error) error {
	f.closeMutex.RLock()
	defer f.closeMutex.RUnlock()
	if f.isClosed {
		return errClosed
	}
	return operation()
}

func (f *stagedFiles) containsFile(fileNumber uint64) bool {
	_, isStaged := f.numbers.Load(fileNumber)
	return isStaged
}

// Close ends the file operations of all transfers, so that another store may open the directory.
func (s *Store) Close() {
	s.staged.closeMutex.Lock()
	defer s.staged.closeMutex.Unlock()
	s.staged.isClosed = true
}

// stageBlob writes and syncs content through buffer, as writeBlob does. It sets blob even if it fails.
// unstageBlobs must follow.
func (s *Store) stageBlob(blob *blobInfo, content, buffer []byte) error {
	*blob = blobInfo{Length: len(content), FileNumber: s.allocateFileNumber(), Checksum: xxh3.Hash(content)}
	s.staged.numbers.Store(blob.FileNumber, nil)
	return s.staged.runIfOpen(func() error {
		return s.writeBlob(context.Background(), blob.FileNumber, slices.Values([][]byte{content}), buffer, s.newSchedule(0, nil))
	})
}

// takeStagedBlob reads and removes the file of staged.
func (s *Store) takeStagedBlob(staged blobInfo) (content []byte, err error) {
	err = s.staged.runIfOpen(func() (err error) {
		content, err = s.readBlob(&staged)
		return err
	})
	s.removeStagedBlobs(staged)
	return content, err
}

// unstageBlobs leaves the files of blobs to the saves, which remove those that their manifests do not list.
func (s *Store) unstageBlobs(blobs []blobInfo) {
	for _, blob := range blobs {
		s.staged.numbers.Delete(blob.FileNumber)
	}
}

// removeStagedBlobs is unstageBlobs for blobs that no manifest lists. It returns their space at once.
func (s *Store) removeStagedBlobs(blobs ...blobInfo) {
	for _, blob := range blobs {
		if blob.FileNumber != 0 {
			// The next save retries.
			_ = s.staged.runIfOpen(func() error { return s.fileSystem.Remove(s.getBlobPath(blob.FileNumber)) })
		}
	}
	s.unstageBlobs(blobs)
}
