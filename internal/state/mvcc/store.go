// Package mvcc stores keys, their revisions and the history of changes in memory.
//
// One goroutine, the writer, calls Begin, Compact, ReclaimMemory, AdvanceTime, AdvanceRevision, Import,
// GetHash, FindCompactionRevision, Capture and Restore. Any goroutine may call the other
// methods. Readers and the writer share no lock, and readers see only committed revisions.
// Ranges use etcd's (key, end) convention: an empty end selects one key, and the end "\x00"
// has no upper bound.
//
// Every version of a key is an immutable record in a pointer-free slab. A hash index and a
// B+ tree map keys to key IDs, and a key's entry refers to its newest record and event. The
// history is an array of events in revision order. Each refers to its record, to the value
// that it replaced, and to earlier events of its key, so a read at an old revision returns
// the value replaced by the key's first event after that revision.
package mvcc

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"

	"quorate/internal/platform/cacheline"

	"github.com/zeebo/xxh3"
)

// Store is a multi-version key-value store.
type Store struct {
	// Restore replaces state; open views keep reading the old one.
	state      atomic.Pointer[state]
	viewBudget atomic.Pointer[ViewBudget]
	_          cacheline.Padding
	// reservedViewBytes is the writer's reservation in viewBudget.
	reservedViewBytes int
}

// limits holds the sizes that tests reduce to reach every code path with little data.
type limits struct {
	// maxSlabBytes must not exceed 1<<offsetBits.
	maxSlabBytes int
	// maxSegmentSize is the slot count of a full-sized hash segment, a power of two.
	maxSegmentSize int
	// maintenanceBudget is the work of one call of ReclaimMemory.
	maintenanceBudget workUnits
	// restoreTaskSize is the number of records per additional worker of Restore,
	// and the number of keys that one task sorts.
	restoreTaskSize int
	// maxEagerDeleteCount is the key count up to which DeleteRangeLazily defers nothing.
	maxEagerDeleteCount int64
}

var defaultLimits = limits{
	maxSlabBytes:        1 << offsetBits,
	maxSegmentSize:      4096,
	maintenanceBudget:   80_000,
	restoreTaskSize:     16384,
	maxEagerDeleteCount: 1024,
}

// smallLimits makes a few records enough to seal and clean slabs, split hash segments, defer
// a range delete, interrupt ReclaimMemory and restore in parallel.
var smallLimits = limits{maxSlabBytes: 1024, maxSegmentSize: 16, maintenanceBudget: 4000, restoreTaskSize: 16, maxEagerDeleteCount: 2}

type state struct {
	limits     limits
	number     uint64
	epoch      atomic.Pointer[epoch]
	hashShards [hashShardCount]atomic.Pointer[hashDirectory]
	root       atomic.Pointer[node]
	// Each of these three starts with fields that readers load, and ends with fields that the writer changes.
	keys    keyTable
	_       cacheline.Padding
	slabs   slabSet
	_       cacheline.Padding
	history history
	_       cacheline.Padding

	// A deletion joins pendingDeletions before its revision is committed, and leaves after its last tombstone.
	pendingDeletions atomic.Pointer[deletionList]
	// rangeDeletions lists the lazy deletions in order. It may start with expired ones.
	rangeDeletions atomic.Pointer[[]rangeDeletion]

	_ cacheline.Padding
	// Commit stores committedEndSequence before revision, so a reader that loads them in
	// the opposite order finds all events of its revision.
	committedEndSequence atomic.Uint64
	revision             atomic.Int64

	_                                                    cacheline.Padding
	liveBytes, historyBytes, totalHistoryBytes, keyCount atomic.Int64
	allocatedBytes, hashSlotCount                        atomic.Int64
	lastGrantRevision                                    atomic.Int64
	_                                                    cacheline.Padding

	// Only the writer accesses the remaining fields.
	totals    totals
	lastFound foundKey
	// Maintenance, which removes keys, clears prefetchedKeyCount.
	prefetchedKeyCount int
	// No reader has pinned an epoch before oldestPinnedEpoch, and no view is open in one before oldestEpoch.
	oldestEpoch, oldestPinnedEpoch *epoch
	cleaner                        cleaner
	transaction                    Transaction
	prefetchedKeys                 [MaxPrefetchedWrites]indexedKey
	burst                          cacheline.Burst
	pathHints                      [pathHintCount]uint32
}

// liveKeyOverheadBytes approximates the record header and index memory of a key.
const liveKeyOverheadBytes = 64

// GetLiveBytes returns the share of kv in Sizes.LiveBytes.
func GetLiveBytes(kv *KeyValue) int64 {
	return int64(len(kv.Key) + len(kv.Value) + liveKeyOverheadBytes)
}

// totals are sums over the current versions of all keys, and so independent of the write order.
type totals struct {
	hash                uint64
	liveBytes, keyCount int64
	// lastRecordHash is that of the last addValue.
	lastRecordHash uint64
	// largeRecordHashes is indexed by sequence. With it, replacing or deleting a value takes time independent of its size.
	largeRecordHashes map[uint64]uint64
}

const minLargeRecordBytes = 4 << 10

func (t *totals) hashLargeRecord(record []byte, sign int64) uint64 {
	sequence := decodeSequence(record)
	hash, isCached := t.largeRecordHashes[sequence]
	if isCached {
		delete(t.largeRecordHashes, sequence)
		return hash
	}
	// All imported records have sequence 0.
	if hash = hashRecord(record); sign > 0 && sequence != 0 {
		t.cacheHash(sequence, hash)
	}
	return hash
}

func (t *totals) cacheHash(sequence, hash uint64) {
	if t.largeRecordHashes == nil {
		t.largeRecordHashes = map[uint64]uint64{}
	}
	t.largeRecordHashes[sequence] = hash
}

// addValue adds (sign 1) or subtracts (-1) kv, whose encoding is record.
func (t *totals) addValue(record []byte, kv *KeyValue, sign int64) {
	if len(record) < minLargeRecordBytes {
		t.lastRecordHash = hashRecord(record)
	} else {
		t.lastRecordHash = t.hashLargeRecord(record, sign)
	}
	t.hash += uint64(sign) * t.lastRecordHash
	t.liveBytes += sign * GetLiveBytes(kv)
	t.keyCount += sign
}

func (t *totals) addTotals(other totals) {
	t.hash += other.hash
	t.liveBytes += other.liveBytes
	t.keyCount += other.keyCount
	for sequence, hash := range other.largeRecordHashes {
		t.cacheHash(sequence, hash)
	}
}

// New returns an empty store at revision 1.
func New() *Store { return newStore(defaultLimits) }

// NewForSimulation is New with internal sizes at which a few keys reach the code for large data. It starts no goroutine.
func NewForSimulation() *Store {
	serialLimits := smallLimits
	serialLimits.restoreTaskSize = math.MaxInt32
	return newStore(serialLimits)
}

func newStore(storeLimits limits) *Store {
	initial := newState(storeLimits, 1, 1, 1)
	initial.root.Store(initial.newLeaf(nil, 0, 0, 0))
	s := &Store{}
	s.state.Store(initial)
	return s
}

// newState returns a state without a tree whose events are [firstSequence, nextSequence).
func newState(storeLimits limits, revision int64, firstSequence, nextSequence uint64) *state {
	s := &state{limits: storeLimits, number: stateCount.Add(1), oldestEpoch: &epoch{firstSequence: firstSequence}}
	s.oldestPinnedEpoch = s.oldestEpoch
	s.epoch.Store(s.oldestEpoch)
	s.history.firstSequence, s.history.nextSequence = firstSequence, nextSequence
	s.committedEndSequence.Store(nextSequence)
	s.revision.Store(revision)
	s.cleaner.lastNextSequence = nextSequence
	s.transaction = newTransaction(s)
	return s
}

// getCommittedState returns the state to a writer method that requires all writes to be committed.
func (s *Store) getCommittedState() *state {
	current := s.state.Load()
	if current.hasUncommittedEvents() {
		panic(fmt.Sprintf("mvcc: the transaction of revision %d was not committed", current.revision.Load()+1))
	}
	return current
}

func (s *state) publishSizes() {
	s.liveBytes.Store(s.totals.liveBytes)
	s.keyCount.Store(s.totals.keyCount)
	s.historyBytes.Store(s.history.totalBytes - s.history.compactedBytes)
	s.totalHistoryBytes.Store(s.history.totalBytes)
}

// Compact makes the revisions below revision unreadable; ReclaimMemory releases their memory later.
// It returns ErrCompacted unless revision is above the compaction revision, and
// ErrFutureRevision if it is above the current revision.
func (s *Store) Compact(revision int64) error {
	current := s.getCommittedState()
	if revision <= current.epoch.Load().compactRevision {
		return ErrCompacted
	}
	if revision > current.revision.Load() {
		return ErrFutureRevision
	}
	current.compactHistory(revision)
	return nil
}

// AdvanceRevision raises the current revision to revision and compacts at it.
// It does nothing unless revision is above the current revision.
func (s *Store) AdvanceRevision(revision int64) {
	if current := s.getCommittedState(); revision > current.revision.Load() {
		current.revision.Store(revision)
		current.compactHistory(revision)
	}
}

// GetHash returns, in constant time, a hash of the current versions of all keys, the revision
// and the compaction revision. It does not depend on the memory layout. See HasPendingDeletion.
func (s *Store) GetHash() uint64 {
	current := s.getCommittedState()
	current.finishDeletions()
	return current.getHash()
}

func (s *state) getHash() uint64 {
	var data [24]byte
	binary.LittleEndian.PutUint64(data[0:], s.totals.hash)
	binary.LittleEndian.PutUint64(data[8:], uint64(s.revision.Load()))
	binary.LittleEndian.PutUint64(data[16:], uint64(s.epoch.Load().compactRevision))
	return xxh3.Hash(data[:])
}

// GetRevision returns the newest committed revision.
func (s *Store) GetRevision() int64 { return s.state.Load().revision.Load() }

// GetCompactRevision returns the compaction revision, or 0 before the first compaction.
func (s *Store) GetCompactRevision() int64 { return s.state.Load().epoch.Load().compactRevision }

// GetSizes returns the memory use as of the last commit. Concurrently with the writer,
// its fields may belong to different revisions.
func (s *Store) GetSizes() Sizes {
	current := s.state.Load()
	return Sizes{
		LiveBytes:      current.liveBytes.Load(),
		HistoryBytes:   current.historyBytes.Load(),
		AllocatedBytes: current.allocatedBytes.Load(),
		KeyCount:       current.keyCount.Load(),
	}
}

// GetTotalHistoryBytes is Sizes.HistoryBytes without any compaction. Its growth since a view was opened bounds the later history that the view retains.
func (s *Store) GetTotalHistoryBytes() int64 { return s.state.Load().totalHistoryBytes.Load() }
