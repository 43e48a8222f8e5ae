package coord

import (
	"cmp"
	"iter"

	"quorate/internal/kv"
)

// recreatedName is a name that got a contender while a range delete of all its keys was pending.
type recreatedName struct {
	// deletionRevision is that of the newest such delete.
	deletionRevision int64
	name             string
}

func isBeforeByDeletion(left, right recreatedName) bool {
	return cmp.Or(cmp.Compare(left.deletionRevision, right.deletionRevision), cmp.Compare(left.name, right.name)) < 0
}

// RecordRecreation follows the insertion of contender into a name whose keys the pending range delete at
// deletionRevision has all deleted. ScanNames then finds the name without visiting the deleted ones around it.
func (t *Table) RecordRecreation(contender *Contender, deletionRevision int64) {
	owner := contender.queue
	t.forgetRecreation(owner)
	owner.deletionRevision = deletionRevision
	t.recreatedNames.ReplaceOrInsert(recreatedName{deletionRevision, owner.name})
}

func (t *Table) forgetRecreation(owner *queue) {
	if owner.deletionRevision != 0 {
		t.recreatedNames.Delete(recreatedName{owner.deletionRevision, owner.name})
	}
}

// ScanNames yields, once each and in no particular order, the names in a range in etcd's convention, whose end is not
// empty. deletions are the pending ones, oldest first. Of the names that they have deleted, it yields only prefixes of
// their ends, so its time does not depend on their sizes.
func (t *Table) ScanNames(start, end []byte, deletions []kv.RangeDeletion) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		isYielded := map[string]bool{}
		yieldOnce := func(name []byte) bool {
			if isYielded[string(name)] || !kv.IsKeyInRange(name, start, end) {
				return true
			}
			isYielded[string(name)] = true
			return yield(name)
		}
		if !scanUndeletedNames(start, end, deletions, t.findNameFrom, yieldOnce) {
			return
		}
		for index, deletion := range deletions {
			findName := func(from string) (string, bool) { return t.findRecreatedNameFrom(deletion.Revision, from) }
			if !scanUndeletedNames(start, end, deletions[index+1:], findName, yieldOnce) {
				return
			}
			// Such a name can lie in the deleted range while its keys do not.
			for _, name := range t.ListPrefixNames(deletion.End) {
				if !yieldOnce(name) {
					return
				}
			}
		}
	}
}

// scanUndeletedNames yields the results of findName from start to end that lie in none of deletions.
// It returns false if yield did.
func scanUndeletedNames(
	start, end []byte, deletions []kv.RangeDeletion, findName func(from string) (name string, isFound bool),
	yield func([]byte) bool,
) bool {
	for from := string(start); ; {
		name, isFound := findName(from)
		if !isFound || !kv.IsKeyInRange([]byte(name), start, end) {
			return true
		}
		switch deletion := findContainingDeletion(deletions, []byte(name)); {
		case deletion == nil:
			if !yield([]byte(name)) {
				return false
			}
			from = name + "\x00"
		case kv.IsUnbounded(deletion.End):
			return true
		default:
			from = string(deletion.End)
		}
	}
}

func findContainingDeletion(deletions []kv.RangeDeletion, key []byte) *kv.RangeDeletion {
	for index := range deletions {
		if kv.IsKeyInRange(key, deletions[index].Key, deletions[index].End) {
			return &deletions[index]
		}
	}
	return nil
}

// findNameFrom returns the lowest name that is not below start.
func (t *Table) findNameFrom(start string) (name string, isFound bool) {
	t.names.AscendGreaterOrEqual(start, func(first string) bool {
		name = first
		isFound = true
		return false
	})
	return name, isFound
}

// findRecreatedNameFrom is findNameFrom for the names that were recreated after the delete at deletionRevision.
func (t *Table) findRecreatedNameFrom(deletionRevision int64, start string) (name string, isFound bool) {
	t.recreatedNames.AscendGreaterOrEqual(recreatedName{deletionRevision, start}, func(first recreatedName) bool {
		name = first.name
		isFound = first.deletionRevision == deletionRevision
		return false
	})
	return name, isFound
}
