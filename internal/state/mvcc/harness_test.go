package mvcc

import (
	"bytes"
	"errors"
	"math"
	"slices"
)

var noUpperBound = []byte{0}

// reporter is the part of testing.T and rapid.T that the checks use.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

type rangeReader interface {
	Get(key []byte) (KeyValue, bool)
	Scan(key, end []byte, visit func(KeyValue) bool)
	Count(key, end []byte) int64
}

// harness applies each operation to a store and to the model, and compares the results.
type harness struct {
	t     reporter
	store *Store
	model *model
	// unvisited holds the lazily deleted versions that the store has not reported yet, by key.
	unvisited map[string]KeyValue
}

func newHarness(t reporter, storeLimits limits) *harness {
	return &harness{t, newStore(storeLimits), newModel(), map[string]KeyValue{}}
}

func checkEqual[T comparable](t reporter, name string, actual, expected T) {
	if actual != expected {
		t.Helper()
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func checkError(t reporter, name string, actual, expected error) {
	if !errors.Is(actual, expected) {
		t.Helper()
		t.Fatalf("%s returned error %v, expected %v", name, actual, expected)
	}
}

func checkElements[T any](t reporter, name string, actual, expected []T, isSame func(a, b T) bool) {
	for i := range min(len(actual), len(expected)) {
		if !isSame(actual[i], expected[i]) {
			t.Helper()
			t.Fatalf("%s: element %d is %+v, expected %+v", name, i, actual[i], expected[i])
		}
	}
	checkEqual(t, name+": length", len(actual), len(expected))
}

func checkKeyValue(t reporter, name string, actual, expected KeyValue) {
	checkElements(t, name, []KeyValue{actual}, []KeyValue{expected}, isSameKeyValue)
}

// checkRange compares Get, Count and a Scan of at most limit keys with keys.
func checkRange(t reporter, source rangeReader, keys map[string]KeyValue, key, end []byte, limit int) {
	expected := selectRange(keys, key, end)
	checkEqual(t, "Count", source.Count(key, end), int64(len(expected)))
	var actual []KeyValue
	source.Scan(key, end, func(kv KeyValue) bool {
		actual = append(actual, kv)
		return len(actual) < limit
	})
	checkElements(t, "Scan", actual, expected[:min(limit, len(expected))], isSameKeyValue)
	kv, found := source.Get(key)
	checkKeyValue(t, "Get", kv, keys[string(key)])
	checkEqual(t, "found", found, kv.Version != 0)
}

func (h *harness) putKey(transaction *Transaction, key, value []byte, lease int64) {
	// The store must copy its arguments, so they are overwritten afterwards.
	keyCopy, valueCopy := bytes.Clone(key), bytes.Clone(value)
	checkKeyValue(h.t, "previous", transaction.Put(keyCopy, valueCopy, lease), h.model.putKey(key, value, lease))
	checkEqual(h.t, "version of an unvisited key that was written again", h.unvisited[string(key)].Version, 0)
	clear(keyCopy)
	clear(valueCopy)
}

func (h *harness) deleteRange(transaction *Transaction, key, end []byte) {
	var deleted []KeyValue
	count := transaction.DeleteRange(key, end, func(kv KeyValue) { deleted = append(deleted, kv) })
	checkElements(h.t, "DeleteRange", deleted, h.model.deleteRange(key, end), isSameKeyValue)
	checkEqual(h.t, "deleted count", count, int64(len(deleted)))
}

func (h *harness) deleteRangeLazily(transaction *Transaction, key, end []byte) {
	expected := h.model.deleteRange(key, end)
	for _, kv := range expected {
		h.unvisited[string(kv.Key)] = kv
	}
	keyCopy, endCopy := bytes.Clone(key), bytes.Clone(end)
	count := transaction.DeleteRangeLazily(keyCopy, endCopy, func(kv KeyValue) {
		checkKeyValue(h.t, "visited version", kv, h.unvisited[string(kv.Key)])
		delete(h.unvisited, string(kv.Key))
	})
	clear(keyCopy)
	clear(endCopy)
	checkEqual(h.t, "deleted count", count, int64(len(expected)))
}

// deleteKeys deletes every stride-th key of a range.
func (h *harness) deleteKeys(transaction *Transaction, key, end []byte, stride int) {
	var ids []KeyID
	for selected := range slices.Chunk(selectRange(h.model.keys, key, end), stride) {
		h.model.deleteRange(selected[0].Key, nil)
		ids = append(ids, h.store.FindKeyID(selected[0].Key))
	}
	transaction.DeleteKeys(ids)
}

func (h *harness) commitTransaction(transaction *Transaction) {
	checkEqual(h.t, "revision before Commit", h.store.GetRevision(), h.model.revision)
	checkEqual(h.t, "transaction revision", transaction.GetRevision(), h.model.commitTransaction())
	checkEqual(h.t, "Commit", transaction.Commit(), h.model.revision)
}

func (h *harness) compactHistory(revision int64) {
	checkError(h.t, "Compact", h.store.Compact(revision), h.model.compactHistory(revision))
}

func (h *harness) openView(revision int64) *View {
	view, err := h.store.OpenView(revision)
	checkError(h.t, "OpenView", err, nil)
	return view
}

func (h *harness) checkHistory(readHistory func(int64, int64, RangeFilter, func(*Event) bool) error, fromRevision, toRevision int64) {
	var events []Event
	checkError(h.t, "ReadHistory", readHistory(fromRevision, toRevision, nil, func(e *Event) bool {
		events = append(events, *e)
		return true
	}), nil)
	checkElements(h.t, "ReadHistory", events, h.model.getEvents(fromRevision, min(toRevision, h.model.revision)), isSameEvent)
}

// checkContent compares the oldest and the newest revision, the history and the sizes.
func (h *harness) checkContent() {
	m := h.model
	checkEqual(h.t, "revision", h.store.GetRevision(), m.revision)
	checkEqual(h.t, "compaction revision", h.store.GetCompactRevision(), m.compactRevision)
	for _, revision := range []int64{max(m.compactRevision, 1), m.revision} {
		view := h.openView(revision)
		checkRange(h.t, view, m.getKeysAt(revision), nil, noUpperBound, math.MaxInt)
		view.Close()
	}
	h.checkHistory(h.store.ReadHistory, m.compactRevision, math.MaxInt64)
	var liveBytes int64
	for _, expected := range m.keys {
		kv, _, _ := h.store.GetLatest(expected.Key)
		checkKeyValue(h.t, "GetLatest", kv, expected)
		liveBytes += int64(len(kv.Key) + len(kv.Value) + liveKeyOverheadBytes)
	}
	for key := range h.unvisited {
		_, found, _ := h.store.GetLatest([]byte(key))
		checkEqual(h.t, "found of a lazily deleted key", found, false)
	}
	if h.store.HasPendingDeletion() {
		return
	}
	checkEqual(h.t, "unvisited key count", len(h.unvisited), 0)
	sizes := h.store.GetSizes()
	checkEqual(h.t, "sizes", sizes, Sizes{liveBytes, m.getHistoryBytes(m.compactRevision), sizes.AllocatedBytes, int64(len(m.keys))})
	checkInvariants(h.t, h.store.state.Load())
}

// checkInvariants verifies that the indexes agree and that exactly the referenced records are live.
func checkInvariants(t reporter, s *state) {
	var referenced []recordRef
	leafCount := checkSubtree(t, s, s.root.Load(), keyRange{}, func(id KeyID) {
		foundID, entry := s.findKey(s.getKey(id), HashKey(s.getKey(id)))
		checkEqual(t, "key ID in the hash index", foundID, id)
		if entry.getLastSequence() < s.history.firstSequence {
			checkEqual(t, "isValue of a head without events", entry.getHead().isValue(), true)
			referenced = append(referenced, entry.getHead())
		}
	})
	for sequence := s.history.firstSequence; sequence < s.history.nextSequence; sequence++ {
		e := s.getEvent(sequence)
		if referenced = append(referenced, e.record&^tombstoneFlag); e.previous != 0 {
			referenced = append(referenced, e.getPrevious())
		}
	}
	slices.Sort(referenced)

	var live []recordRef
	var usedBytes, deadBytes int64
	allocatedBytes := int64(leafCount*leafBytes) + int64(s.keys.getCapacity())*keyEntryBytes
	for id := uint32(1); id <= s.slabs.lastID; id++ {
		b := s.slabs.table.getElement(uint64(id))
		if b == nil {
			continue
		}
		allocatedBytes += int64(len(b.data))
		for index, offset := 0, 0; offset < b.usedBytes && !b.isRetired; index++ {
			size := decodeRecord(b.data[offset:], new(KeyValue))
			if b.isDead(index) {
				deadBytes += int64(size)
			} else {
				live = append(live, makeRecordRef(id, index, offset, size))
			}
			offset, usedBytes = offset+size, usedBytes+int64(size)
		}
	}
	checkElements(t, "live records", live, slices.Compact(referenced), func(a, b recordRef) bool { return a == b })
	checkEqual(t, "usedBytes", s.slabs.usedBytes, usedBytes)
	checkEqual(t, "deadBytes", s.slabs.deadBytes, deadBytes)
	_, eventChunkCount := s.getEventChunkRange()
	allocatedBytes += int64(eventChunkCount)*eventChunkBytes + countHashSlots(s)*hashSlotBytes
	checkEqual(t, "allocatedBytes", s.allocatedBytes.Load(), allocatedBytes)
}

func countHashSlots(s *state) (slotCount int64) {
	for i := range s.hashShards {
		directory := s.hashShards[i].Load()
		for j := 0; directory != nil && j < len(directory.segments); {
			segment := directory.segments[j]
			slotCount += int64(len(segment.slots))
			j += 1 << (directory.depth - segment.depth)
		}
	}
	return slotCount
}

func checkSubtree(t reporter, s *state, n *node, bounds keyRange, visit func(KeyID)) (leafCount int) {
	var keyCount int64
	if n.isLeaf() {
		leafCount = 1
		for _, slot := range (&reader{isWriter: true, minSequence: 1}).findReadableSlots(nil, n, keyRange{}, false) {
			checkEqual(t, "presence of a recent slot", slices.Contains(n.order.Load().getSlotIndexes(), slot), true)
		}
		for _, slot := range n.order.Load().getSlotIndexes() {
			id := n.slots[slot].id
			key := s.getKey(id)
			if bytes.Compare(key, bounds.start) < 0 || bounds.end != nil && bytes.Compare(key, bounds.end) >= 0 {
				t.Fatalf("key %q is outside its leaf's bounds [%q, %q)", key, bounds.start, bounds.end)
			}
			checkEqual(t, "hint", n.slots[slot].hint, getLeafHint(key, int(n.prefixLength)))
			if visit(id); s.getEntry(id).getHead().isValue() {
				keyCount++
			}
		}
	} else {
		b := n.branch.Load()
		for i, c := range b.children {
			leafCount += checkSubtree(t, s, c.node, b.getBounds(i, i, bounds.end), visit)
			keyCount += c.node.keyCount.Load()
		}
	}
	checkEqual(t, "node keyCount", n.keyCount.Load(), keyCount)
	return leafCount
}

func maintainFully(store *Store) (callCount int) {
	for callCount = 1; store.ReclaimMemory(); {
		callCount++
	}
	return callCount
}

var maintenanceMethods = map[string]func(*Store) bool{"ReclaimMemory": (*Store).ReclaimMemory, "ReclaimMemoryIncrementally": (*Store).ReclaimMemoryIncrementally}
