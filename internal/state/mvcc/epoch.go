package mvcc

import (
	"sync/atomic"
	"unsafe"

	"quorate/internal/platform/cacheline"
)

const readerStripeCount = 32

// epoch implements epoch-based reclamation. A reader pins the current epoch for one operation.
// Until it unpins, the writer retains the events from the epoch's firstSequence on, and reuses
// no slab ID or key ID that was retired in this epoch or a later one. Neither side waits.
type epoch struct {
	readers [readerStripeCount]struct {
		count atomic.Int64
		_     [cacheline.Bytes - 8]byte
	}
	// viewCount is the number of open views. Between its operations a view holds no ID,
	// so it retains only the events. It is incremented while the epoch is pinned.
	viewCount atomic.Int64
	// revocableViewCount is the number of open revocable views, which count in viewCount only during an operation.
	// That increments viewCount before it loads isRevoked, and the writer accesses them in the opposite order.
	revocableViewCount atomic.Int64
	isRevoked          atomic.Bool
	compactRevision    int64
	// firstSequence is the first event whose revision is at least compactRevision.
	firstSequence uint64

	// Only the writer accesses the remaining fields.
	next *epoch
	// endTotalBytes is history.totalBytes at the start of the next epoch.
	endTotalBytes int64
	retiredSlabs  []*slab
	retiredKeyIDs []KeyID
}

// pinEpoch returns the current epoch and a counter that the caller must decrement to unpin it.
func (s *state) pinEpoch() (*epoch, *atomic.Int64) {
	// The stack address gives each goroutine a stripe that stays in its core's cache. Any value is correct.
	var stackVariable byte
	stripe := uint64(uintptr(unsafe.Pointer(&stackVariable))>>13) * 0x9e3779b97f4a7c15 >> 32
	for {
		current := s.epoch.Load()
		readerCount := &current.readers[stripe%readerStripeCount].count
		readerCount.Add(1)
		// The writer inspects the counters only after it has replaced the epoch.
		if s.epoch.Load() == current {
			return current, readerCount
		}
		readerCount.Add(-1)
	}
}

func (e *epoch) hasReaders() bool {
	for i := range e.readers {
		if e.readers[i].count.Load() != 0 {
			return true
		}
	}
	return false
}

func (e *epoch) hasViews() bool {
	return e.viewCount.Load() != 0 || (e.revocableViewCount.Load() != 0 && !e.isRevoked.Load())
}

func (s *state) startEpoch(compactRevision int64, firstSequence uint64) {
	next := &epoch{compactRevision: compactRevision, firstSequence: firstSequence}
	current := s.epoch.Load()
	current.next, current.endTotalBytes = next, s.history.totalBytes
	s.epoch.Store(next)
}

// releaseEpochs releases what was retired in the epochs that are no longer pinned,
// and lets the events expire that only closed views needed.
func (s *state) releaseEpochs() {
	for oldest := s.oldestPinnedEpoch; ; oldest = oldest.next {
		if oldest.next == nil && len(oldest.retiredSlabs)+len(oldest.retiredKeyIDs) > 0 {
			s.startEpoch(oldest.compactRevision, oldest.firstSequence)
		}
		if oldest.next == nil || oldest.hasReaders() {
			break
		}
		for _, retired := range oldest.retiredSlabs {
			s.releaseSlab(retired)
		}
		s.keys.freeIDs.addIDs(oldest.retiredKeyIDs)
		oldest.retiredSlabs, oldest.retiredKeyIDs, s.oldestPinnedEpoch = nil, nil, oldest.next
	}
	for s.oldestEpoch != s.oldestPinnedEpoch && !s.oldestEpoch.hasViews() {
		s.oldestEpoch = s.oldestEpoch.next
	}
}
