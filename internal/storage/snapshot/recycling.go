package snapshot

import (
	"maps"
	"slices"
	"sync"
)

// sourceRecycler returns the segments that a snapshot no longer needs to the WAL,
// because overwriting a file costs the disk less than removing it and extending a new one.
type sourceRecycler struct {
	// linkedNumbers holds the sources that this process linked. An earlier one may be from another log, whose segment numbers
	// could recur. newLinkCount counts those since the last completed save. Store.mutex guards both.
	linkedNumbers map[uint64]bool
	newLinkCount  int

	mutex         sync.Mutex
	unusedNumbers []uint64
}

// keepUnusedSources follows a durable manifest. It adds as many unused sources to isKept as the WAL has just given up.
func (s *Store) keepUnusedSources(isKept map[uint64]bool) {
	r := &s.recycler
	var unusedNumbers []uint64
	for _, fileNumber := range slices.Sorted(maps.Keys(r.linkedNumbers)) {
		if isKept[fileNumber] {
			continue
		}
		delete(r.linkedNumbers, fileNumber)
		if linkCount, err := s.fileSystem.CountLinks(s.getBlobPath(fileNumber)); err == nil && linkCount == 1 {
			unusedNumbers = append(unusedNumbers, fileNumber)
		} else {
			// The file's other link may be the next in this loop. removeBlobs retries after an error.
			_ = s.fileSystem.Remove(s.getBlobPath(fileNumber))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unusedNumbers = append(r.unusedNumbers, unusedNumbers...)
	r.unusedNumbers, r.newLinkCount = r.unusedNumbers[:min(len(r.unusedNumbers), r.newLinkCount)], 0
	for _, fileNumber := range r.unusedNumbers {
		isKept[fileNumber] = true
	}
}

// MoveUnusedSource implements wal.Options.TakeFreeFile. It does not wait for a save.
func (s *Store) MoveUnusedSource(newPath string) (isMoved bool) {
	r := &s.recycler
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.unusedNumbers) == 0 {
		return false
	}
	path := s.getBlobPath(r.unusedNumbers[0])
	r.unusedNumbers = r.unusedNumbers[1:]
	isMoved = s.fileSystem.Link(path, newPath) == nil
	_ = s.fileSystem.Remove(path) // The next save retries.
	return isMoved
}
