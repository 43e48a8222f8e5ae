package coord

import (
	"bytes"
	"cmp"
	"iter"

	"quorate/internal/kv"
)

// Find returns the contender of which record is a version, or nil.
func (t *Table) Find(record *kv.KeyValue) *Contender {
	name := ParseName(record.Key)
	position := Position{record.CreateRevision, record.Key}
	if owner := t.findQueue(name); owner != nil {
		if contender := owner.findContender(position); contender != nil {
			return contender
		}
	}
	for _, owner := range t.retired[string(name)] {
		if contender := owner.findContender(position); contender != nil {
			return contender
		}
	}
	return nil
}

// FindFirst returns the oldest contender of name, or nil.
func (t *Table) FindFirst(name []byte) *Contender {
	if owner := t.findQueue(name); owner != nil {
		return owner.entries[0].contender
	}
	return nil
}

// GetQueueLength returns the number of contenders of name.
func (t *Table) GetQueueLength(name []byte) int {
	if owner := t.findQueue(name); owner != nil {
		return len(owner.entries) - int(owner.removedCount)
	}
	return 0
}

// FindAcquired returns any contender of FormCoordination for name, or nil.
func (t *Table) FindAcquired(name []byte) *Contender {
	if owner := t.findQueue(name); owner != nil {
		return cmp.Or(owner.heads[ClassExclusive], owner.heads[ClassShare])
	}
	return nil
}

// FindInClass returns any contender of class for name, or nil.
func (t *Table) FindInClass(name []byte, class Class) *Contender {
	if owner := t.findQueue(name); owner != nil {
		return owner.heads[class]
	}
	return nil
}

// HasMoved reports whether ScanMoved can yield a contender.
func (t *Table) HasMoved() bool { return t.moved.Len() > 0 }

// FindFirstMarked returns the contender with the earliest BreakDeadline, or nil.
func (t *Table) FindFirstMarked() *Contender {
	first, _ := t.marked.Min()
	return first
}

// scanFrom yields the result of findNext for after, and then for each yielded contender.
// It searches anew each time, so the body of a loop over any scan of this file may modify the table.
func scanFrom(after Position, findNext func(Position) *Contender) iter.Seq[*Contender] {
	return func(yield func(*Contender) bool) {
		contender := findNext(after)
		for contender != nil && yield(contender) {
			contender = findNext(contender.GetPosition())
		}
	}
}

// ScanQueue yields the contenders of name that follow after, in the order of their grants.
func (t *Table) ScanQueue(name []byte, after Position) iter.Seq[*Contender] {
	return scanFrom(after, func(previous Position) *Contender {
		if owner := t.findQueue(name); owner != nil {
			return owner.findNext(previous)
		}
		return nil
	})
}

// ScanLease yields the contenders of leaseID that follow after, in the order of their tokens.
func (t *Table) ScanLease(leaseID int64, after Position) iter.Seq[*Contender] {
	return scanFrom(after, func(previous Position) *Contender {
		if contenders := t.byLease.Get(leaseID); contenders != nil {
			return contenders.findNext(previous)
		}
		return nil
	})
}

// ScanMoved yields the contenders of leaseID for name that follow after, except for the key of FormatKey.
// The key of after must be nil, or start with name.
func (t *Table) ScanMoved(name []byte, leaseID int64, after Position) iter.Seq[*Contender] {
	return scanFrom(after, func(previous Position) (next *Contender) {
		probe := &Contender{Key: previous.Key, Token: previous.Token, Lease: leaseID, nameLength: int32(len(name))}
		if probe.Key == nil {
			probe.Key = name
		}
		t.moved.AscendGreaterOrEqual(probe, func(candidate *Contender) bool {
			if candidate.Lease != leaseID || !bytes.Equal(candidate.GetName(), name) {
				return false
			}
			if candidate.GetPosition().Compare(previous) > 0 {
				next = candidate
			}
			return next == nil
		})
		return next
	})
}

// VisitAll is an iterator over all queues, in the order of their names. visit must not modify the table.
func (t *Table) VisitAll(visit func(*Contender) bool) {
	t.names.Ascend(func(name string) bool {
		for _, entry := range t.queues.Get(name).entries {
			if !entry.isRemoved && !visit(entry.contender) {
				return false
			}
		}
		return true
	})
}

// ListPrefixNames returns the names with contenders that are proper prefixes of bound, longest first. Only such a
// name can have some of its keys, NAME and those under NAME/, on each side of bound.
func (t *Table) ListPrefixNames(bound []byte) (names [][]byte) {
	text := string(bound)
	// Each step finds the highest name up to a prefix. No name between the two is a prefix of bound.
	for length := len(text) - 1; length >= 0; {
		nextLength := -1
		t.names.DescendLessOrEqual(text[:length], func(name string) bool {
			nextLength = countCommonBytes(name, text[:length])
			if nextLength == len(name) {
				names = append(names, []byte(name))
				nextLength--
			}
			return false
		})
		length = nextLength
	}
	return names
}

func countCommonBytes(left, right string) (byteCount int) {
	for byteCount < min(len(left), len(right)) && left[byteCount] == right[byteCount] {
		byteCount++
	}
	return byteCount
}
