package coord

import (
	"bytes"
	"slices"
)

// list holds contenders in the order of their positions. Most are appended, and a search reads only the list's own
// memory unless tokens are equal. A removal leaves its entry in place, and so its contender in memory, until
// a quarter of all entries are removed.
type list struct {
	// The first entry is never a removed one.
	entries      []listEntry
	removedCount int32
	// droppedCount is at least the number of elements that precede entries in its array.
	droppedCount int32
}

// maxSpareEntries keeps a short list from moving at every removal.
const maxSpareEntries = 8

type listEntry struct {
	token     int64
	contender *Contender
	isRemoved bool
}

func (l *list) isEmpty() bool { return len(l.entries) == 0 }

// findIndex returns the index of the first entry that does not precede position, and whether it is at position.
func (l *list) findIndex(position Position) (index int, isFound bool) {
	// Apply mostly appends a contender, or accesses one near the start, so the search doubles its range from there.
	if l.isEmpty() || l.entries[len(l.entries)-1].token < position.Token {
		return len(l.entries), false
	}
	end := 0
	for l.entries[end].token < position.Token {
		index = end + 1
		end = min(2*end+1, len(l.entries)-1)
	}
	// slices.BinarySearchFunc would make a call for each step.
	for index < end {
		if middle := (index + end) / 2; l.entries[middle].token < position.Token {
			index = middle + 1
		} else {
			end = middle
		}
	}
	if l.entries[index].token != position.Token {
		return index, false
	}
	if order := bytes.Compare(l.entries[index].contender.Key, position.Key); order >= 0 {
		return index, order == 0
	}
	// One transaction can create many contenders.
	offset, isFound := slices.BinarySearchFunc(l.entries[index:], position, listEntry.compareTo)
	return index + offset, isFound
}

func (e listEntry) compareTo(position Position) int {
	switch {
	case e.token < position.Token:
		return -1
	case e.token > position.Token:
		return 1
	}
	return e.contender.GetPosition().Compare(position)
}

// findContender returns the contender at position, or nil.
func (l *list) findContender(position Position) *Contender {
	if index, isFound := l.findIndex(position); isFound && !l.entries[index].isRemoved {
		return l.entries[index].contender
	}
	return nil
}

// findNext returns the first contender that follows after, or nil.
func (l *list) findNext(after Position) *Contender {
	index, isFound := l.findIndex(after)
	if isFound {
		index++
	}
	for _, entry := range l.entries[index:] {
		if !entry.isRemoved {
			return entry.contender
		}
	}
	return nil
}

// insertContender adds contender, which must be absent.
func (l *list) insertContender(contender *Contender) {
	entry := listEntry{token: contender.Token, contender: contender}
	index, isFound := l.findIndex(contender.GetPosition())
	if isFound {
		l.entries[index] = entry
		l.removedCount--
	} else {
		l.entries = slices.Insert(l.entries, index, entry)
	}
}

// replaceContender replaces the contender at the same position, which must be present.
func (l *list) replaceContender(contender *Contender) {
	index, _ := l.findIndex(contender.GetPosition())
	l.entries[index].contender = contender
}

// removeContender removes contender, which must be present.
func (l *list) removeContender(contender *Contender) {
	if len(l.entries) == 1 {
		// The array stays, for Table.emptyList.
		l.entries[0] = listEntry{}
		l.entries = l.entries[:0]
		return
	}
	index, _ := l.findIndex(contender.GetPosition())
	l.entries[index].isRemoved = true
	l.removedCount++
	for !l.isEmpty() && l.entries[0].isRemoved {
		l.entries[0] = listEntry{}
		l.entries = l.entries[1:]
		l.removedCount--
		l.droppedCount++
	}
	if 4*int(l.removedCount) > len(l.entries) || int(l.droppedCount) > 2*len(l.entries)+maxSpareEntries {
		remaining := slices.DeleteFunc(l.entries, func(entry listEntry) bool { return entry.isRemoved })
		*l = list{entries: slices.Clone(remaining)}
	}
}
