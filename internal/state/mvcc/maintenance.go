package mvcc

import (
	"fmt"
	"time"

	"quorate/internal/platform/cacheline"
)

// workUnits estimates time in nanoseconds, because the store must not read a clock.
type workUnits int64

const (
	costInspectSlab  workUnits = 50
	costSkipRecord   workUnits = 50
	costExpireRecord workUnits = 200
	costDeleteKey    workUnits = 400
	costMoveRecord   workUnits = 1200
	costRemoveKey    workUnits = 1500
)

const (
	bytesPerWorkUnit = 4

	// ReclaimMemoryIncrementally gets this fraction of the usual budget, so that it makes progress without writes.
	incrementalBudgetDivisor = 16
	// It also gets this fraction of the elapsed time, which covers the paced cleaning.
	elapsedTimeDivisor = 40
	// A search reads every slab, so a long expiry starts one only after this many events.
	expiredEventsPerSearch = 16 << 10

	// While reclamation is behind, each new event extends the budget, up to a limit.
	// Otherwise a saturated writer with large batches would outrun it indefinitely.
	catchUpBudgetPerEvent = 6000
	maxCatchUpEventCount  = 2048
	// Reclamation is behind if dead and compacted bytes exceed this share of all record
	// bytes by more than toleratedSlabCount slabs.
	toleratedPercent   = 15
	toleratedSlabCount = 32

	// A slab that is at least half dead is always cleaned. Others are cleaned, most dead first,
	// while more than 1/deadBytesDivisor of all record bytes are dead.
	deadBytesDivisor = 10
	// Scattered overwrites take hours to reach that share, and memory would grow all the while. So slabs that are
	// 1/pacedDeadBytesDivisor dead are cleaned too, at a rate that covers the store in pacedPassSeconds. The rate has
	// a limit, because snapshots write every copy to disk (journal/store.md).
	pacedDeadBytesDivisor  = 100
	pacedPassSeconds       = 1200
	maxPacedBytesPerSecond = 2 << 20
	// A slab is cleaned only after expiry has passed it by this fraction of the history.
	// Until then the last versions of its short-lived keys are live, and moving them is wasted.
	cleaningDelayDivisor = 32
)

// cleaner is the progress of the incremental search for a slab to clean, and of its cleaning.
type cleaner struct {
	// isSearchDue means that a slab may have become worth cleaning since the last search started.
	isSearchDue bool
	// searchID is the next slab that the search inspects, or 0 if no search is running.
	searchID  uint32
	candidate *slab

	// pacedDelay is the time until the next paced cleaning.
	pacedDelay time.Duration
	// elapsedTime is the time since the previous ReclaimMemoryIncrementally.
	elapsedTime time.Duration

	source                    *slab
	sourceOffset, sourceIndex int

	// lastNextSequence is history.nextSequence at the previous call of takeNewEventCount.
	lastNextSequence uint64
}

// ReclaimMemory reclaims memory for about 100 µs: it expires compacted events and moves live records
// out of partly dead slabs. It works as long again on a pending deletion.
// It reports whether another call can make progress at once. Work that an open view
// delays does not count, so the writer must also call it periodically.
// If reclamation is behind, a call takes longer in proportion to the writes since the last one.
func (s *Store) ReclaimMemory() (hasMore bool) {
	current := s.getCommittedState()
	budget, eventCount := current.limits.maintenanceBudget, current.takeNewEventCount()
	if current.getReclamationBacklog() > 1 {
		budget += catchUpBudgetPerEvent * eventCount
	}
	return s.runMaintenance(budget)
}

// ReclaimMemoryIncrementally is ReclaimMemory for a writer that calls it thousands of times a second. Unless reclamation is behind,
// it works in proportion to the writes since the last call and returns false. The work per write rises with the backlog until it
// matches the work that the writes cause, so a compaction's work is spread until the next one (journal/apply-time.md).
func (s *Store) ReclaimMemoryIncrementally() (hasMore bool) {
	current := s.getCommittedState()
	backlog := current.getReclamationBacklog()
	if backlog > 1 {
		return s.ReclaimMemory()
	}
	budgetPerEvent := costSkipRecord + costExpireRecord + workUnits(catchUpBudgetPerEvent*backlog*backlog)
	usualBudget := current.limits.maintenanceBudget
	budget := min(usualBudget/incrementalBudgetDivisor+workUnits(current.cleaner.elapsedTime/elapsedTimeDivisor), usualBudget)
	current.cleaner.elapsedTime = 0
	s.runMaintenance(budget + budgetPerEvent*current.takeNewEventCount())
	return false
}

func (s *Store) runMaintenance(budget workUnits) (hasMore bool) {
	current := s.getCommittedState()
	s.chargeViews()
	current.releaseEpochs()
	if s.HasPendingDeletion() {
		current.advanceDeletion(int64(max(budget, current.limits.maintenanceBudget) / costDeleteKey))
	}
	// Half of the budget is reserved so that a long expiry does not starve cleaning.
	budget = budget/2 + current.expireEvents(budget-budget/2)
	budget = current.expireEvents(current.cleanSlabs(budget))
	current.releaseEpochs()
	current.releaseKeyChunks()
	current.lastFound, current.prefetchedKeyCount = foundKey{}, 0
	c := &current.cleaner
	return budget <= 0 || c.isSearchDue || current.history.firstSequence < current.oldestEpoch.firstSequence || s.HasPendingDeletion()
}

// AdvanceTime paces the cleaning that is not urgent. It affects only the memory layout.
func (s *Store) AdvanceTime(elapsed time.Duration) {
	c := &s.state.Load().cleaner
	if c.elapsedTime += elapsed; c.pacedDelay > 0 {
		c.pacedDelay -= elapsed
		c.isSearchDue = c.isSearchDue || c.pacedDelay <= 0
	}
}

// takeNewEventCount returns the number of events since its last call, up to maxCatchUpEventCount.
func (s *state) takeNewEventCount() workUnits {
	newEventCount := s.history.nextSequence - s.cleaner.lastNextSequence
	s.cleaner.lastNextSequence = s.history.nextSequence
	return workUnits(min(newEventCount, maxCatchUpEventCount))
}

// getReclamationBacklog returns the reclaimable bytes as a share of the tolerated ones. Above 1, reclamation is behind.
func (s *state) getReclamationBacklog() float64 {
	_, expiredBytes := s.getChunkEnd(s.history.firstSequence / eventChunkLength)
	reclaimableBytes := s.slabs.deadBytes + max(s.history.compactedBytes-expiredBytes, 0)
	return float64(reclaimableBytes) / float64(s.slabs.usedBytes*toleratedPercent/100+toleratedSlabCount*int64(s.limits.maxSlabBytes))
}

// expireEvents drops the events that no reader can need, and returns the remaining budget.
func (s *state) expireEvents(budget workUnits) workUnits {
	h, endSequence := &s.history, s.oldestEpoch.firstSequence
	if deletions := s.getPendingDeletions(); deletions != nil {
		endSequence = min(endSequence, deletions[0].firstSequence)
	}
	var kv KeyValue
	for budget > 0 && h.firstSequence < endSequence {
		if h.firstSequence%expiryGroupLength == 0 {
			s.prefetchExpiry(h.firstSequence, min(h.firstSequence+expiryGroupLength, endSequence))
		}
		e := s.getEvent(h.firstSequence)
		budget -= costSkipRecord
		if previous := e.getPrevious(); previous != 0 {
			s.markRecordDead(previous, len(s.readRecord(previous, &kv)))
			budget -= costExpireRecord
		}
		if e.record.isTombstone() {
			budget -= s.expireTombstone(e.record)
		}
		if h.firstSequence++; h.firstSequence%eventChunkLength == 0 {
			s.expireEventChunk(h.firstSequence/eventChunkLength - 1)
		}
		if h.firstSequence%expiredEventsPerSearch == 0 || h.firstSequence == endSequence {
			s.cleaner.isSearchDue = true
		}
	}
	return budget
}

// expireTombstone drops a tombstone, and its key if that was not created again.
func (s *state) expireTombstone(ref recordRef) (cost workUnits) {
	var kv KeyValue
	size := len(s.readRecord(ref, &kv))
	keyHash := HashKey(kv.Key)
	cost = 2*costExpireRecord + workUnits(size/bytesPerWorkUnit)
	if id, _ := s.findEntry(keyHash, func(head recordRef) bool { return head == ref }); id != 0 {
		s.removeHashSlot(keyHash, id)
		s.removeTreeKey(kv.Key, id)
		current := s.epoch.Load()
		current.retiredKeyIDs = append(current.retiredKeyIDs, id)
		cost += costRemoveKey
	}
	s.markRecordDead(ref, size)
	return cost
}

// cleanSlabs returns the remaining budget, which is positive only if no work is left.
func (s *state) cleanSlabs(budget workUnits) workUnits {
	for c := &s.cleaner; budget > 0; {
		switch {
		case c.source != nil:
			budget = s.cleanRecordGroup(budget)
		case c.searchID != 0:
			s.inspectNextSlab()
			budget -= costInspectSlab
		case c.isSearchDue:
			c.isSearchDue, c.searchID = false, 1
		default:
			return budget
		}
	}
	return budget
}

func (s *state) isCleanable(b *slab) bool {
	h := &s.history
	delay := (h.nextSequence - h.firstSequence) / cleaningDelayDivisor
	return b.isSealed && !b.isRetired && b.deadBytes > 0 && b.lastSequence+delay < h.firstSequence
}

// inspectNextSlab continues the search for the slab with the highest share of dead bytes.
func (s *state) inspectNextSlab() {
	c := &s.cleaner
	if c.searchID <= s.slabs.lastID {
		b := s.slabs.table.getElement(uint64(c.searchID))
		c.searchID++
		if b != nil && s.isCleanable(b) && (c.candidate == nil || b.deadBytes*c.candidate.usedBytes > c.candidate.deadBytes*b.usedBytes) {
			c.candidate = b
		}
		return
	}
	best := c.candidate
	c.searchID, c.candidate = 0, nil
	if best == nil {
		return
	}
	// The dead bytes may be in slabs that cannot be cleaned yet; copying a nearly live one would not help.
	isOverTarget := s.slabs.deadBytes*deadBytesDivisor > s.slabs.usedBytes && best.deadBytes*deadBytesDivisor > best.usedBytes
	if !isOverTarget && 2*best.deadBytes < best.usedBytes {
		if c.pacedDelay > 0 || best.deadBytes*pacedDeadBytesDivisor < best.usedBytes {
			return
		}
		bytesPerSecond := min(s.slabs.usedBytes/pacedPassSeconds+1, maxPacedBytesPerSecond)
		c.pacedDelay = time.Second * time.Duration(best.usedBytes) / time.Duration(bytesPerSecond)
	}
	c.source, c.sourceOffset, c.sourceIndex = best, 0, 0
}

// cleanRecordGroup moves the next live records of the source slab, and returns the remaining budget.
func (s *state) cleanRecordGroup(budget workUnits) workUnits {
	c := &s.cleaner
	if c.source.isRetired {
		c.source, c.isSearchDue = nil, true
		return budget - costInspectSlab
	}
	var kv KeyValue
	var refs [cacheline.GroupLength]recordRef
	keyHashes := make([]KeyHash, 0, len(refs))
	for ; budget > 0 && len(keyHashes) < len(refs) && c.sourceIndex < c.source.recordCount; c.sourceIndex++ {
		size := decodeRecord(c.source.data[c.sourceOffset:], &kv)
		if c.source.isDead(c.sourceIndex) {
			budget -= costSkipRecord
		} else {
			refs[len(keyHashes)] = makeRecordRef(c.source.id, c.sourceIndex, c.sourceOffset, size)
			keyHashes = append(keyHashes, HashKey(kv.Key))
			budget -= costMoveRecord + workUnits(size/bytesPerWorkUnit)
		}
		c.sourceOffset += size
	}
	s.prefetchReferences(refs[:], keyHashes)
	for index, keyHash := range keyHashes {
		s.moveRecord(refs[index], keyHash)
	}
	return budget
}

// moveRecord copies a live record whose own event has expired. Exactly one reference to it
// remains: the key's head, or the previous value of the key's first retained event.
func (s *state) moveRecord(ref recordRef, keyHash KeyHash) {
	var kv KeyValue
	record := s.readRecord(ref, &kv)
	_, entry := s.findRecordKey(ref, keyHash)
	if entry.getHead() == ref {
		entry.head.Store(uint64(s.copyRecord(streamSurvivor, record)))
	} else if e := s.findFirstEvent(entry.getLastSequence(), s.history.firstSequence); e.getPrevious() == ref {
		e.setPrevious(s.copyRecord(streamReplaced, record))
	} else {
		panic(fmt.Sprintf("mvcc: live record %#x of key %q has no reference", ref, kv.Key))
	}
	s.markRecordDead(ref, len(record))
}

func (s *state) copyRecord(stream appendStream, record []byte) recordRef {
	ref, destination := s.allocateRecord(stream, len(record), decodeSequence(record))
	copy(destination, record)
	return ref
}
