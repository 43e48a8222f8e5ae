package watch

import (
	"cmp"
	"slices"
)

// maxSortedBacklogCount bounds the duration of sortBacklogs.
const maxSortedBacklogCount = 4096

// sortBacklogs orders the next pass over readyBacklogs so that the bulk watchers of a group are adjacent, by ascending cursor.
// The pass then builds each page once, even if the cursors span more than the cache. Each stream still has one turn per pass.
func (s *shard) sortBacklogs() {
	type sortEntry struct {
		backlog *backlog
		// queueIndex is that of the first backlog of the same group.
		queueIndex int
		revision   int64
	}
	if s.sortedCount = min(len(s.readyBacklogs), maxSortedBacklogCount); s.sortedCount < 2 {
		return
	}
	entries, indexByGroup := make([]sortEntry, s.sortedCount), map[*group]int{}
	for index, ready := range s.readyBacklogs[:s.sortedCount] {
		entries[index] = sortEntry{backlog: ready, queueIndex: index}
		if w := ready.getNextBulkWatcher(); w != nil {
			if _, isFound := indexByGroup[w.group]; !isFound {
				indexByGroup[w.group] = index
			}
			entries[index] = sortEntry{ready, indexByGroup[w.group], w.nextRevision}
		}
	}
	slices.SortFunc(entries, func(left, right sortEntry) int {
		return cmp.Or(cmp.Compare(left.queueIndex, right.queueIndex), cmp.Compare(left.revision, right.revision))
	})
	for index, entry := range entries {
		s.readyBacklogs[index] = entry.backlog
	}
}

// getNextBulkWatcher returns the watcher that the next turn of b serves, or nil unless that reads full pages.
func (b *backlog) getNextBulkWatcher() *watcher {
	var next *pageRead
	switch {
	case b.transfer != nil:
		next = b.transfer.read
	case len(b.loadedReads) == 0 && len(b.queuedReads) > 0:
		next = b.queuedReads[0]
	}
	if next == nil || next.hasEnded || !next.isBulk {
		return nil
	}
	return next.watcher
}
