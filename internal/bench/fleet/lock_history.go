package fleet

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/bench/report"
)

// A history keeps between half and all of this many changes: a minute or more at rate 1.
const (
	coldLockHistoryLength = 256
	hotLockHistoryLength  = 4096
)

// lockState is what a process knows about one lock.
type lockState struct {
	// heldToken is the fencing token of a worker of this process that holds the lock and has not
	// yet sent its release, or 0. Its lease cannot expire before heldUntil, which is stored first.
	heldToken, heldUntil atomic.Int64

	mutex   sync.Mutex
	history lockHistory
}

func newLockStates(lockCount, hotLockCount int) []lockState {
	locks := make([]lockState, lockCount)
	for index := range locks {
		length := coldLockHistoryLength
		if index < hotLockCount {
			length = hotLockHistoryLength
		}
		locks[index].history.changes = make([]lockChange, 0, length)
	}
	return locks
}

// isStillHeld reports whether token, loaded from heldToken earlier, has held the lock ever since.
func (l *lockState) isStillHeld(token int64, now time.Duration) bool {
	return token != 0 && int64(now) < l.heldUntil.Load() && l.heldToken.Load() == token
}

// lockChange is a put or a delete of a lock's key, with the claim that the key
// did not change between previousRevision and revision, both exclusive.
type lockChange struct {
	revision, previousRevision int64
	// releaseTime is the scheduled time of the release that ends this put, if this process sent it.
	releaseTime time.Duration
	isDelete    bool
	// isClaimedByHolder is set if the claim comes from a fenced release, and not from a watch.
	isClaimedByHolder bool
}

// getClaimViolation returns the check that fails if the change's claim is false.
func (c *lockChange) getClaimViolation() report.Violation {
	if c.isClaimedByHolder {
		return report.LockExclusion
	}
	return report.WatchGap
}

// lockHistory merges the changes of one lock that acknowledgements and watches report, in any
// order of arrival. It finds a change that a watch skipped, or that fell into another holder's tenure.
type lockHistory struct {
	// changes is sorted by revision, and its capacity is fixed.
	changes []lockChange
	// trimmedRevision is the latest change that was dropped. Older reports cannot be checked.
	trimmedRevision int64
}

// findIndex returns the index of the first change at or after revision. Most searches end at once.
func (h *lockHistory) findIndex(revision int64) int {
	index := len(h.changes)
	for index > 0 && h.changes[index-1].revision >= revision {
		index--
	}
	return index
}

// findChange returns the change at revision, or nil.
func (h *lockHistory) findChange(revision int64) *lockChange {
	if index := h.findIndex(revision); index < len(h.changes) && h.changes[index].revision == revision {
		return &h.changes[index]
	}
	return nil
}

// addChange merges change. If that contradicts a known change, it returns the failed check and that change's revision.
func (h *lockHistory) addChange(change lockChange) (violation report.Violation, conflictingRevision int64) {
	if len(h.changes) == cap(h.changes) {
		half := len(h.changes) / 2
		h.trimmedRevision = h.changes[half-1].revision
		h.changes = slices.Delete(h.changes, 0, half)
	}
	if change.revision <= h.trimmedRevision {
		return "", 0
	}
	index := h.findIndex(change.revision)
	if index > 0 && h.changes[index-1].revision > change.previousRevision {
		return change.getClaimViolation(), h.changes[index-1].revision
	}
	if index < len(h.changes) {
		next := &h.changes[index]
		switch {
		case next.revision == change.revision && next.isDelete != change.isDelete:
			return report.RevisionOrder, next.revision
		case next.revision == change.revision:
			if change.previousRevision < next.previousRevision {
				next.previousRevision, next.isClaimedByHolder = change.previousRevision, change.isClaimedByHolder
			}
			return "", 0
		case next.previousRevision < change.revision:
			return next.getClaimViolation(), next.revision
		}
	}
	h.changes = slices.Insert(h.changes, index, change)
	return "", 0
}

// recordLockChange checks change against the lock's history. For a delete, it
// returns the scheduled time of the release, or 0 if this process did not send one.
func (f *fleet) recordLockChange(lockIndex int, change lockChange) (releaseTime time.Duration) {
	lock := &f.locks[lockIndex]
	lock.mutex.Lock()
	violation, conflictingRevision := lock.history.addChange(change)
	if change.isDelete {
		if acquisition := lock.history.findChange(change.previousRevision); acquisition != nil {
			releaseTime = acquisition.releaseTime
		}
	}
	lock.mutex.Unlock()
	if violation != "" {
		f.run.Findings.ReportViolation(violation,
			"lock %d: the change at revision %d (delete: %t), reported as the next after %d, contradicts the one at %d",
			lockIndex, change.revision, change.isDelete, change.previousRevision, conflictingRevision)
	}
	f.lockKeys.KnownRevisions[lockIndex].StoreIfGreater(change.revision)
	return releaseTime
}

func (l *lockState) setReleaseTime(token int64, releaseTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if acquisition := l.history.findChange(token); acquisition != nil {
		acquisition.releaseTime = releaseTime
	}
}
