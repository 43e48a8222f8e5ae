package mvcc

import (
	"fmt"
	"math"

	"quorate/internal/kv"
)

// Transaction is the writer's access to the store. It reads its own writes, which share one
// revision and become visible to readers at Commit. There is no rollback.
type Transaction struct{ reader }

// Begin starts a transaction, which is valid until Commit. Between a write and Commit,
// the writer must not call Begin or another of the store's writer methods.
func (s *Store) Begin() *Transaction { return &s.getCommittedState().transaction }

func newTransaction(s *state) Transaction {
	return Transaction{reader{state: s, isWriter: true, endSequence: math.MaxUint64}}
}

func (s *state) hasUncommittedEvents() bool {
	return s.history.nextSequence != s.committedEndSequence.Load()
}

// GetRevision returns the revision that Commit would return now.
func (t *Transaction) GetRevision() int64 {
	if t.state.hasUncommittedEvents() {
		return t.state.revision.Load() + 1
	}
	return t.state.revision.Load()
}

// Commit publishes the writes and returns the store's revision, which is unchanged if there were none.
func (t *Transaction) Commit() int64 {
	s, revision := t.state, t.GetRevision()
	if s.hasUncommittedEvents() {
		s.committedEndSequence.Store(s.history.nextSequence)
		s.revision.Store(revision)
		s.publishSizes()
	}
	return revision
}

// Put copies key and value into the store and returns the version that it replaced,
// whose Version is 0 if the key did not exist.
func (t *Transaction) Put(key, value []byte, lease int64) (previous KeyValue) {
	return t.putKey(key, value, lease, putOptions{})
}

// PutWithStatus is Put, but a change of the lease does not change whether the key is a contender, and the new version gets creatorID,
// as kv.CreatorID.GetSuccessor decides.
func (t *Transaction) PutWithStatus(key, value []byte, lease int64, creatorID CreatorID) (previous KeyValue) {
	return t.putKey(key, value, lease, putOptions{recordsStatus: true, creatorID: creatorID})
}

// PutRetainedContender writes an existing key again, with kv.ContenderRetained.
func (t *Transaction) PutRetainedContender(contender KeyValue) {
	t.putKey(contender.Key, contender.Value, contender.Lease, putOptions{status: kv.ContenderRetained})
}

// PutContender is PutWithStatus, but sets the ContenderState, which all other puts keep.
// With a creatorID of 0, the key keeps its own.
func (t *Transaction) PutContender(key, value []byte, lease int64, creatorID CreatorID, state ContenderState) KeyValue {
	previous := t.putKey(key, value, lease, putOptions{recordsStatus: true, creatorID: creatorID, state: state})
	if previous.Version != 0 && state != previous.ContenderState {
		t.state.lastGrantRevision.Store(t.GetRevision())
	}
	return previous
}

type putOptions struct {
	// recordsStatus derives the status from the replaced version, instead of using status.
	recordsStatus bool
	status        ContenderStatus
	creatorID     CreatorID
	// state is 0 to keep that of the replaced version.
	state ContenderState
}

func (t *Transaction) putKey(key, value []byte, lease int64, options putOptions) (previous KeyValue) {
	s := t.state
	revision, sequence := s.revision.Load()+1, s.history.nextSequence
	kv := KeyValue{Key: key, Value: value, CreateRevision: revision, ModRevision: revision, Version: 1, Lease: lease, CreatorID: options.creatorID}
	kv.ContenderState = options.state
	deletions := s.getPendingDeletions()
	if deletions != nil {
		s.saveKeyCounts(deletions, key)
	}
	id, entry := s.findWriterKey(key)
	if entry == nil {
		id, entry := s.allocateKey(&s.keys.freeIDs)
		s.totals.addValue(s.appendEvent(entry, &kv, 0), &kv, 1)
		s.insertHashSlot(HashKey(key), id)
		s.insertTreeKey(key, id, sequence)
		return previous
	}
	if deletion := s.findHidingDeletion(deletions, entry.getHead(), sequence); deletion != nil {
		s.revealKey(deletion, key, id, entry)
	}
	previousRecord := s.readValue(entry.getHead(), &previous)
	if previousRecord == nil {
		s.updateTreeCounts(id, key, 1, sequence)
	} else {
		kv.CreateRevision, kv.Version = previous.CreateRevision, previous.Version+1
		if options.state == 0 {
			kv.ContenderState = previous.ContenderState
		}
		if options.state == 0 || options.creatorID != 0 {
			kv.CreatorID = previous.CreatorID.GetSuccessor(kv.CreatorID)
		} else {
			kv.CreatorID = previous.CreatorID
		}
		if !hasSeparateVersion(&kv) {
			// A record cannot hold both for a key that its transaction puts twice.
			kv.CreatorID = 0
		}
		if kv.ContenderStatus = options.status; options.recordsStatus {
			kv.ContenderStatus = previous.GetContenderStatusAfterPut(lease)
		}
		s.totals.addValue(previousRecord, &previous, -1)
	}
	s.totals.addValue(s.appendEvent(entry, &kv, len(previousRecord)), &kv, 1)
	return previous
}

// GetLastGrantRevision returns the revision of the latest change of a ContenderState since the store was loaded, or 0.
func (s *Store) GetLastGrantRevision() int64 { return s.state.Load().lastGrantRevision.Load() }

// GetLastPutHash returns the hash of the version that a put wrote. It must directly follow that put.
func (t *Transaction) GetLastPutHash() uint64 { return t.state.totals.lastRecordHash }

// IsUnchangedSince reports whether key has no event after revision, which a deleted key may have too.
// It returns ErrCompacted if such an event may have left the history.
func (t *Transaction) IsUnchangedSince(key []byte, revision int64) (bool, error) {
	s := t.state
	if revision < s.epoch.Load().compactRevision-1 {
		return false, ErrCompacted
	}
	_, entry := s.findWriterKey(key)
	if entry == nil {
		return true, nil
	}
	if deletion := s.findHidingDeletion(s.getPendingDeletions(), entry.getHead(), t.endSequence); deletion != nil {
		return deletion.revision <= revision, nil
	}
	var latest KeyValue
	s.readRecord(entry.getHead(), &latest)
	return latest.ModRevision <= revision, nil
}

// DeleteRange deletes the keys of the range and returns their number. visit, which may be
// nil, receives each deleted version in ascending key order and must not use the transaction.
func (t *Transaction) DeleteRange(key, end []byte, visit func(KeyValue)) int64 {
	s := t.state
	if len(end) == 0 {
		id, entry := s.findWriterKey(key)
		if entry == nil || !entry.getHead().isValue() || s.findHidingDeletion(s.getPendingDeletions(), entry.getHead(), t.endSequence) != nil {
			return 0
		}
		s.updateTreeCounts(id, key, -1, s.deleteEntry(entry, visit))
		return 1
	}
	bounds, isEmpty := parseRange(key, end)
	if isEmpty {
		return 0
	}
	var count int64
	t.visitParts(bounds, func(part reader, partBounds keyRange) bool {
		deleter := rangeDeleter{minSequence: part.minSequence, endSequence: math.MaxUint64, remainingCount: math.MaxInt64}
		count += s.deleteBelow(s.root.Load(), partBounds, &deleter, func(entry *keyEntry) uint64 { return s.deleteEntry(entry, visit) })
		return true
	})
	return count
}

// rangeDeleter selects the keys that deleteBelow deletes.
type rangeDeleter struct {
	// A key's last event must be in [minSequence, endSequence).
	minSequence, endSequence uint64
	// No further key is deleted once remainingCount is not positive.
	remainingCount int64
	// lastSequence is that of the newest tombstone.
	lastSequence uint64
}

// deleteBelow calls writeTombstone, which returns its sequence, for keys in ascending order, and updates the tree's counts.
func (s *state) deleteBelow(n *node, bounds keyRange, deleter *rangeDeleter, writeTombstone func(*keyEntry) uint64) (count int64) {
	switch {
	case n.keyCount.Load() == 0 || n.changeSequence.Load() < deleter.minSequence:
	case n.isLeaf():
		var buffer [leafCapacity]recordRef
		slotIndexes := s.findLeafSlots(n, bounds)
		refs := s.transaction.resolveSlots(buffer[:0], n, slotIndexes)
		s.prefetchValues(refs)
		for i, ref := range refs {
			entry := s.getEntry(n.slots[slotIndexes[i]].id)
			if sequence := entry.getLastSequence(); ref.isValue() && sequence >= deleter.minSequence && sequence < deleter.endSequence {
				deleter.lastSequence = writeTombstone(entry)
				count++
				if deleter.remainingCount--; deleter.remainingCount <= 0 {
					break
				}
			}
		}
	default:
		n.branch.Load().visitChildren(bounds, func(child *node, childBounds keyRange) bool {
			count += s.deleteBelow(child, childBounds, deleter, writeTombstone)
			return deleter.remainingCount > 0
		})
	}
	if count > 0 {
		n.addKeyCount(-count, deleter.lastSequence)
	}
	return count
}

// deleteEntry appends a tombstone for an existing key and returns its sequence. The caller updates the tree's counts.
func (s *state) deleteEntry(entry *keyEntry, visit func(KeyValue)) uint64 {
	var previous KeyValue
	previousRecord := s.readRecord(entry.getHead(), &previous)
	s.totals.addValue(previousRecord, &previous, -1)
	s.appendEvent(entry, &KeyValue{Key: previous.Key, ModRevision: s.revision.Load() + 1}, len(previousRecord))
	if visit != nil {
		visit(previous)
	}
	return s.history.nextSequence - 1
}

// Import sets a key with the revisions of kv and without an event. The store must have had
// no write other than imports. Afterwards, call AdvanceRevision with a revision above every
// imported ModRevision. A Version below 1 is stored as 1.
func (s *Store) Import(kv KeyValue) {
	current, keyHash := s.state.Load(), HashKey(kv.Key)
	if eventCount := current.history.nextSequence - 1; eventCount != 0 {
		panic(fmt.Sprintf("mvcc: Import after %d events, expected 0", eventCount))
	}
	kv.Version = max(kv.Version, 1)
	ref, record := current.writeRecord(0, &kv)
	current.totals.addValue(record, &kv, 1)
	if _, entry := current.findKey(kv.Key, keyHash); entry == nil {
		id, entry := current.allocateKey(&current.keys.freeIDs)
		entry.head.Store(uint64(ref))
		current.insertHashSlot(keyHash, id)
		current.insertTreeKey(kv.Key, id, 0)
	} else {
		var previous KeyValue
		previousRef := entry.getHead()
		entry.head.Store(uint64(ref))
		previousRecord := current.readRecord(previousRef, &previous)
		current.totals.addValue(previousRecord, &previous, -1)
		current.markRecordDead(previousRef, len(previousRecord))
	}
	current.publishSizes()
}
