package watch

import "slices"

// maxUnindexedWatcherCount watchers of a stream are searched linearly, which saves most streams a map.
const maxUnindexedWatcherCount = 16

// findWatcher returns the index in s.watchers of the watcher with id.
func (s *stream) findWatcher(id int64) (index int, isFound bool) {
	if s.watcherIndexes != nil {
		index, isFound = s.watcherIndexes[id]
		return index, isFound
	}
	index = slices.IndexFunc(s.watchers, func(w *watcher) bool { return w.id == id })
	return index, index >= 0
}

func (s *stream) insertWatcher(inserted *watcher) {
	if s.watchers == nil {
		s.watchers = make([]*watcher, 0, watchersPerAllocation)
	}
	s.watchers = append(s.watchers, inserted)
	if s.watcherIndexes != nil {
		s.watcherIndexes[inserted.id] = len(s.watchers) - 1
	} else if len(s.watchers) > maxUnindexedWatcherCount {
		s.watcherIndexes = map[int64]int{}
		for index, w := range s.watchers {
			s.watcherIndexes[w.id] = index
		}
	}
}

// deleteWatcher moves the stream's last watcher to the index of deleted.
func (s *stream) deleteWatcher(deleted *watcher) {
	index, _ := s.findWatcher(deleted.id)
	lastIndex := len(s.watchers) - 1
	moved := s.watchers[lastIndex]
	s.watchers[index] = moved
	s.watchers[lastIndex] = nil
	s.watchers = s.watchers[:lastIndex]
	if lastIndex == 0 {
		s.watcherIndexes = nil
	} else if s.watcherIndexes != nil {
		s.watcherIndexes[moved.id] = index
		delete(s.watcherIndexes, deleted.id)
	}
}
