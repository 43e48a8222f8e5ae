package workqueue

import (
	"sync/atomic"

	"github.com/google/btree"
	"github.com/zeebo/xxh3"

	"quorate/internal/state/shrinkmap"
)

const (
	treeDegree = 16
	// entryBytes is the memory of an entry besides its strings, and itemSlotBytes that of its element in byItemKey.
	entryBytes    = 136
	itemSlotBytes = 48
	// queueBytes is the memory of a queue besides its name and its entries.
	queueBytes = 1536
)

// entrySet holds the entries of one State in one queue. The zero value is empty.
type entrySet struct {
	tree      *btree.BTreeG[*Entry]
	byItemKey shrinkmap.Map[string, *Entry]
	totals
}

// totals are sums over entries.
type totals struct {
	count     int64
	byteCount int64
	itemBytes int64
	hash      uint64
}

// queue has at least one entry, except during a method of Table.
type queue struct {
	name string
	sets [stateCount]entrySet
}

// Table holds all work queues.
type Table struct {
	queues shrinkmap.Map[string, *queue]
	// lastQueue is nil, or the element of queues that was changed last. One command searches for it many times.
	lastQueue *queue
	// names holds the keys of queues, for ranges.
	names     *btree.BTreeG[string]
	freeNodes *btree.FreeListG[*Entry]
	sweep     sweep
	hash      uint64
	// buffer and probe are scratch space.
	buffer []byte
	probe  Entry

	entryCounts [stateCount]atomic.Int64
	itemBytes   [stateCount]atomic.Int64
	byteCount   atomic.Int64
	// dueGrantCount is the sum of getDueGrantCount over all queues.
	dueGrantCount atomic.Int64
}

// Status describes one queue, or the sum of all.
type Status struct {
	WaitingItemCount   int64
	ClaimedItemCount   int64
	WaitingWorkerCount int64
}

// NewTable returns an empty table.
func NewTable() *Table {
	t := &Table{freeNodes: btree.NewFreeListG[*Entry](btree.DefaultFreeListSize)}
	t.clearState()
	return t
}

func (t *Table) clearState() {
	t.queues = shrinkmap.Map[string, *queue]{}
	t.lastQueue = nil
	t.names = btree.NewOrderedG[string](treeDegree)
	t.sweep = sweep{}
	t.hash = 0
	for state := range t.entryCounts {
		t.entryCounts[state].Store(0)
		t.itemBytes[state].Store(0)
	}
	t.byteCount.Store(0)
	t.dueGrantCount.Store(0)
}

// IsEmpty reports whether the table has no entry.
func (t *Table) IsEmpty() bool { return t.queues.GetLength() == 0 }

// findQueue returns the element of queues for name, or nil.
func (t *Table) findQueue(name []byte) *queue {
	if last := t.lastQueue; last != nil && last.name == string(name) {
		return last
	}
	return t.queues.Get(getString(name))
}

// HasQueue reports whether name has an entry.
func (t *Table) HasQueue(name []byte) bool { return t.findQueue(name) != nil }

// Insert adds entry, whose item and position must be absent, to the queue name.
func (t *Table) Insert(name []byte, entry *Entry) {
	owner := t.findQueue(name)
	if owner == nil {
		owner = &queue{name: string(name)}
		t.queues.Set(owner.name, owner)
		t.names.ReplaceOrInsert(owner.name)
		t.byteCount.Add(owner.getBytes())
	}
	t.insertEntry(owner, entry)
}

// Remove deletes entry, which must be present.
func (t *Table) Remove(name []byte, entry *Entry) {
	owner := t.findQueue(name)
	t.removeEntry(owner, entry)
	t.removeIfEmpty(owner)
}

// Replace is Remove and Insert.
func (t *Table) Replace(name []byte, previous, entry *Entry) {
	owner := t.findQueue(name)
	t.removeEntry(owner, previous)
	t.insertEntry(owner, entry)
}

func (t *Table) insertEntry(owner *queue, entry *Entry) {
	t.lastQueue = owner
	set := &owner.sets[entry.State]
	if set.tree == nil {
		set.tree = btree.NewWithFreeListG(treeDegree, isBefore, t.freeNodes)
	}
	t.buffer = appendPolicy(appendEntry(t.buffer[:0], entry), entry.Policy)
	entry.hash = xxh3.Hash(t.buffer)
	set.tree.ReplaceOrInsert(entry)
	added := entry.getTotals()
	if entry.ItemKey != "" {
		added.byteCount -= set.getMapBytes()
		set.byItemKey.Set(entry.ItemKey, entry)
		added.byteCount += set.getMapBytes()
	}
	t.addTotals(owner, entry.State, added, 1)
}

func (t *Table) removeEntry(owner *queue, entry *Entry) {
	set := &owner.sets[entry.State]
	if first, _ := set.tree.Min(); first == entry {
		// That needs no comparison.
		set.tree.DeleteMin()
	} else {
		set.tree.Delete(entry)
	}
	removed := entry.getTotals()
	if entry.ItemKey != "" {
		removed.byteCount += set.getMapBytes()
		set.byItemKey.Delete(entry.ItemKey)
		removed.byteCount -= set.getMapBytes()
	}
	t.addTotals(owner, entry.State, removed, -1)
}

func (s *entrySet) getMapBytes() int64 { return itemSlotBytes * int64(s.byItemKey.GetCapacity()) }

// getBytes counts the name twice, because an image has it too.
func (q *queue) getBytes() int64 { return queueBytes + 2*int64(len(q.name)) }

// getTotals follows the insertion of e. It counts each string twice, because an image has it too, and the Policy in
// full, because any item may be the last one that has it.
func (e *Entry) getTotals() totals {
	stringBytes := len(e.ItemKey) + len(e.WorkerKey)
	if e.Policy != nil {
		stringBytes += len(e.Policy.User) + len(e.Policy.DeadLetterPrefix)
	}
	byteCount := entryBytes + 2*int64(stringBytes)
	return totals{count: 1, byteCount: byteCount, itemBytes: e.getItemBytes(), hash: e.hash}
}

func (t *Table) addTotals(owner *queue, state State, change totals, sign int64) {
	set := &owner.sets[state]
	previousGrantCount := owner.getDueGrantCount()
	set.count += sign * change.count
	if grantCount := owner.getDueGrantCount(); grantCount != previousGrantCount {
		t.dueGrantCount.Add(grantCount - previousGrantCount)
	}
	set.byteCount += sign * change.byteCount
	set.hash += uint64(sign) * change.hash
	t.entryCounts[state].Add(sign * change.count)
	t.byteCount.Add(sign * change.byteCount)
	t.hash += uint64(sign) * change.hash
	if change.itemBytes != 0 {
		set.itemBytes += sign * change.itemBytes
		t.itemBytes[state].Add(sign * change.itemBytes)
	}
}

func (t *Table) removeIfEmpty(owner *queue) {
	for state := range owner.sets {
		if owner.sets[state].count > 0 {
			return
		}
	}
	t.queues.Delete(owner.name)
	t.lastQueue = nil
	t.names.Delete(owner.name)
	byteCount := owner.getBytes()
	for state := range owner.sets {
		// An empty set still counts the capacity of its map.
		byteCount += owner.sets[state].byteCount
	}
	t.byteCount.Add(-byteCount)
}

// getSet returns nil if name has no entry with state.
func (t *Table) getSet(name []byte, state State) *entrySet {
	if owner := t.findQueue(name); owner != nil && owner.sets[state].count > 0 {
		return &owner.sets[state]
	}
	return nil
}

// FindFirst returns the first entry of name with state, or nil.
func (t *Table) FindFirst(name []byte, state State) (first *Entry) {
	if set := t.getSet(name, state); set != nil {
		first, _ = set.tree.Min()
	}
	return first
}

// FindDue returns an entry of name for which apply has work: a preempted worker, an exhausted item,
// or the first waiting worker if an item is ready. Otherwise it returns nil.
func (t *Table) FindDue(name []byte) *Entry {
	owner := t.findQueue(name)
	if owner == nil {
		return nil
	}
	for _, state := range [...]State{StatePreempted, StateExhausted, StateWaiting} {
		if owner.sets[state].count > 0 && (state != StateWaiting || owner.sets[StateReady].count > 0) {
			first, _ := owner.sets[state].tree.Min()
			return first
		}
	}
	return nil
}

// HasIdleWorker reports whether name has a waiting worker and no due work, so that a new item would go to that worker.
func (t *Table) HasIdleWorker(name []byte) bool {
	return t.getSet(name, StateWaiting) != nil && t.FindDue(name) == nil
}

// FindWorker returns the entry of name with state and token, or nil.
func (t *Table) FindWorker(name []byte, state State, token int64) (entry *Entry) {
	if set := t.getSet(name, state); set != nil {
		t.probe.Token = token
		entry, _ = set.tree.Get(&t.probe)
	}
	return entry
}

// FindItem returns the entry of the item with key, or nil, and the name of its queue, which never changes.
func (t *Table) FindItem(key []byte) (name []byte, entry *Entry) {
	name, _ = ParseItemKey(key)
	owner := t.findQueue(name)
	if owner == nil {
		return nil, nil
	}
	for _, state := range [...]State{StateClaimed, StateReady, StateExhausted} {
		if entry := owner.sets[state].byItemKey.Get(getString(key)); entry != nil {
			return getBytes(owner.name), entry
		}
	}
	return nil, nil
}

// VisitQueues calls visit for the names from start on, in ascending order, until it returns false.
func (t *Table) VisitQueues(start string, visit func(name string, status Status) bool) {
	t.names.AscendGreaterOrEqual(start, func(name string) bool {
		sets := &t.queues.Get(name).sets
		return visit(name, buildStatus(func(state State) int64 { return sets[state].count }))
	})
}

// GetStatus describes the queue name, which need not have an entry.
func (t *Table) GetStatus(name []byte) Status {
	owner := t.findQueue(name)
	if owner == nil {
		return Status{}
	}
	return buildStatus(func(state State) int64 { return owner.sets[state].count })
}

// GetTotalStatus may be called on any goroutine.
func (t *Table) GetTotalStatus() Status {
	return buildStatus(func(state State) int64 { return t.entryCounts[state].Load() })
}

func buildStatus(getCount func(State) int64) Status {
	return Status{getCount(StateReady) + getCount(StateExhausted), getCount(StateClaimed), getCount(StateWaiting)}
}

// GetBytes estimates the memory of the table, and adds GetReservedBytes. It may be called on any goroutine.
func (t *Table) GetBytes() int64 { return t.byteCount.Load() + t.GetReservedBytes() }

// GetHash returns a hash of the table's content, which is 0 without an entry or a sweep.
func (t *Table) GetHash() uint64 {
	if !t.IsSweeping() {
		return t.hash
	}
	return t.hash + xxh3.Hash(t.sweep.appendEncoding(nil))
}
