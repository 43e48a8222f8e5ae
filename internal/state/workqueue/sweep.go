package workqueue

import (
	"math"

	"quorate/internal/kv"
)

// maxPurgedQueues bounds the queues whose ready items RecordLargeDelete drops at once. It determines how entries apply.
const maxPurgedQueues = 1024

// nameRange holds the names from first to last. The zero value is empty.
type nameRange struct{ first, last string }

func (r *nameRange) addName(name string) {
	if r.first == "" || name < r.first {
		r.first = name
	}
	r.last = max(r.last, name)
}

// sweep is the search for the entries whose keys a large range delete may have deleted.
type sweep struct {
	// current starts with the name of the queue that is being visited, and cursor precedes its unvisited entries.
	current nameRange
	cursor  Position
	// next covers the deletes since current started. They do not restart it, so that it ends despite them.
	next nameRange
}

// getStartPosition returns a position that precedes all entries with state.
func getStartPosition(state State) Position { return Position{State: state, Priority: math.MaxInt32} }

// IsSweeping reports whether the table may have an entry whose key is deleted.
func (t *Table) IsSweeping() bool { return t.sweep.current.first != "" }

// RecordLargeDelete takes bounded time. It drops the ready items of the queues whose items the range in etcd's
// convention covers entirely, and schedules a sweep of all queues that it may overlap. No name exceeds maxNameBytes.
func (t *Table) RecordLargeDelete(key, end []byte, maxNameBytes int) {
	isBelowEnd := func(bound string) bool { return kv.IsUnbounded(end) || bound < string(end) }
	start := string(key)
	var names []string
	for length := 1; length < len(start) && length <= maxNameBytes; length++ {
		if name := start[:length]; t.queues.Get(name) != nil && start < name+"0" && isBelowEnd(name+"/") {
			names = append(names, name)
		}
	}
	t.names.AscendGreaterOrEqual(start, func(name string) bool {
		if !isBelowEnd(name) {
			return false
		}
		if len(names) >= maxPurgedQueues {
			t.sweep.next.addName(t.findLastName(end))
			return false
		}
		names = append(names, name)
		return true
	})
	for _, name := range names {
		t.sweep.next.addName(name)
		if start <= name+itemsInfix && (kv.IsUnbounded(end) || name+"/items0" <= string(end)) {
			owner := t.queues.Get(name)
			t.addTotals(owner, StateReady, owner.sets[StateReady].totals, -1)
			owner.sets[StateReady] = entrySet{}
			t.removeIfEmpty(owner)
		}
	}
	if !t.IsSweeping() {
		t.startNextSweep()
	}
}

// findLastName returns the highest name up to end, which must exist.
func (t *Table) findLastName(end []byte) (last string) {
	if kv.IsUnbounded(end) {
		last, _ = t.names.Max()
		return last
	}
	t.names.DescendLessOrEqual(string(end), func(name string) bool {
		last = name
		return false
	})
	return last
}

// SweepAll schedules a sweep of all queues.
func (t *Table) SweepAll() {
	t.sweep.next.first, _ = t.names.Min()
	t.sweep.next.last, _ = t.names.Max()
	t.startNextSweep()
}

func (t *Table) startNextSweep() {
	t.sweep = sweep{current: t.sweep.next, cursor: getStartPosition(StateWaiting)}
}

// AdvanceSweep returns the next entry to check against the store, and the name of its queue. The entry is nil if
// this step has only moved on to another state or queue. IsSweeping must be true.
func (t *Table) AdvanceSweep() (name []byte, entry *Entry) {
	s := &t.sweep
	name = getBytes(s.current.first)
	if set := t.getSet(name, s.cursor.State); set != nil {
		set.tree.AscendGreaterOrEqual(&Entry{Position: s.cursor}, func(candidate *Entry) bool {
			if candidate.Position != s.cursor {
				entry = candidate
			}
			return entry == nil
		})
	}
	switch {
	case entry != nil:
		s.cursor = entry.Position
	case s.cursor.State < StateReady:
		s.cursor = getStartPosition(s.cursor.State + 1)
	default:
		t.sweepNextQueue()
	}
	return name, entry
}

func (t *Table) sweepNextQueue() {
	s := &t.sweep
	var nextName string
	t.names.AscendGreaterOrEqual(s.current.first+"\x00", func(name string) bool {
		nextName = name
		return false
	})
	if nextName == "" || nextName > s.current.last {
		t.startNextSweep()
		return
	}
	s.current.first = nextName
	s.cursor = getStartPosition(StateWaiting)
}
