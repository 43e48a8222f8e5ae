package watch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

const (
	// maxScanEvents bounds one read of the history, and so the delay that catch-up adds to live events.
	maxScanEvents = 4096
	// maxResponseBytes ends a scan, and a group's coalescing, at the next revision boundary.
	// A single revision can be larger, because it is never split.
	maxResponseBytes = 128 << 10
	// maxScanBytes bounds the bytes that one scan encodes for all groups together.
	maxScanBytes = 4 << 20
	// maxJoinDistance is how far behind its own cursor a watcher joins an existing cohort.
	maxJoinDistance = 4096
	// arenaChunkBytes is the allocation unit for encoded events.
	arenaChunkBytes = 32 << 10
)

// feed holds the watchers of one Source.
type feed struct {
	source       Source
	watcherCount int
	// requestedRevision is the end of the history at the latest progress request.
	requestedRevision int64
	// live follows the end of the history.
	live *cohort
	// lagging is sorted by position; positions are distinct and below live.position.
	lagging []*cohort
	// sweepPosition is where the ascending sweep over lagging continues.
	sweepPosition int64
	isSweepTurn   bool
}

// getRevision returns the revision through which the live cohort has read.
func (f *feed) getRevision() int64 {
	return f.live.position - 1
}

// findLaggingIndex returns the index of the first lagging cohort at or above position.
func (f *feed) findLaggingIndex(position int64) int {
	index, _ := slices.BinarySearchFunc(f.lagging, position, func(c *cohort, position int64) int { return cmp.Compare(c.position, position) })
	return index
}

// attachWatcher resumes deliveries to w, which is in no group, from its cursor.
func (h *Hub) attachWatcher(w *watcher) {
	f := w.feed
	if w.nextRevision >= f.live.position {
		f.live.addWatcher(w)
		return
	}
	index := f.findLaggingIndex(w.nextRevision + 1)
	if index > 0 && w.nextRevision-f.lagging[index-1].position < maxJoinDistance {
		index--
	} else {
		f.lagging = slices.Insert(f.lagging, index, newCohort(w.nextRevision))
	}
	f.lagging[index].addWatcher(w)
	h.activeFeeds[f] = struct{}{}
}

// advanceLiveCohort reads new events once, and leaves the feed active if more remain.
func (h *Hub) advanceLiveCohort(f *feed) {
	revision := f.source.GetRevision()
	// The version is read after the revision, so it covers every revocation that precedes these events.
	h.checkPermissions()
	if f.live.position > revision || f.watcherCount == 0 {
		return
	}
	if f.live.index.isEmpty() {
		f.live.position = revision + 1
	} else if err := h.scanHistory(f, f.live, revision); err != nil {
		// The history was replaced. Catch-up cuts off exactly the watchers that miss a part of it.
		watchers := f.live.listWatchers()
		for _, w := range watchers {
			h.sendPendingEvents(w)
			w.leaveGroup()
		}
		f.live.position = revision + 1
		for _, w := range watchers {
			if !w.stream.isBlocked(w) {
				h.attachWatcher(w)
			}
		}
	}
	f.source.MarkDispatched(f.getRevision())
	if f.live.position <= revision {
		h.activeFeeds[f] = struct{}{}
	}
}

// selectLaggingIndex returns the cohort to advance, or -1. It alternates between the
// newest cohort, which is the closest to done, and an ascending sweep, which merges
// each cohort into the next so that the history is read once for all of them.
func (f *feed) selectLaggingIndex() int {
	f.isSweepTurn = !f.isSweepTurn
	firstIndex := f.findLaggingIndex(f.sweepPosition)
	for offset := range f.lagging {
		index := len(f.lagging) - 1 - offset
		if f.isSweepTurn {
			index = (firstIndex + offset) % len(f.lagging)
		}
		if !f.lagging[index].isLoading {
			return index
		}
	}
	return -1
}

// advanceLaggingCohort does one bounded step of catch-up, and returns false if none is possible.
func (h *Hub) advanceLaggingCohort(f *feed) bool {
	index := f.selectLaggingIndex()
	if index < 0 {
		return false
	}
	current, next := f.lagging[index], f.live
	if index+1 < len(f.lagging) {
		next = f.lagging[index+1]
	}
	if !current.index.isEmpty() {
		h.handleScanError(current, next, h.scanHistory(f, current, next.position-1))
	}
	if f.isSweepTurn {
		f.sweepPosition = current.position
	}
	if current.position < next.position && !current.index.isEmpty() {
		return true
	}
	if next != f.live && len(current.groups) > len(next.groups) {
		current, next = next, current
		f.lagging[index+1] = next
	}
	next.mergeCohort(current)
	f.lagging = slices.Delete(f.lagging, index, index+1)
	return true
}

func (h *Hub) handleScanError(current, next *cohort, err error) {
	var compacted *CompactedError
	switch {
	case err == nil:
	case errors.Is(err, ErrNotLoaded):
		current.isLoading = true
	case errors.As(err, &compacted):
		for _, w := range current.listWatchers() {
			if w.getCursor() < compacted.Revision {
				h.statistics.compactedCount.Add(1)
				h.cutOffWatcher(w, compacted.Revision, CompactedReason)
			}
		}
		current.position = min(compacted.Revision, next.position)
	default:
		panic(fmt.Sprintf("read history from revision %d: %v", current.position, err))
	}
}

// scanHistory advances c toward toRevision by a bounded number of whole revisions, and sends or holds what matched.
func (h *Hub) scanHistory(f *feed, c *cohort, toRevision int64) error {
	s := &h.scanner
	s.cohort, s.revision, s.eventCount, s.encodedBytes, s.isFull, s.isStopped = c, 0, 0, 0, false, false
	throughRevision, err := f.source.ReadHistory(c.position, toRevision, s.filter, s.visit)
	switch {
	case err != nil:
		// The last revision may be incomplete, so the whole scan is undone.
		for _, g := range s.matchedGroups {
			g.dropEventsFrom(c.position)
		}
		for _, g := range h.heldGroups {
			if g.cohort == c {
				g.dropEventsFrom(c.position)
			}
		}
	case s.isStopped:
		c.position = s.revision + 1
	default:
		c.position = throughRevision + 1
	}
	if c == f.live {
		h.heldGroups = append(h.heldGroups, s.matchedGroups...)
		if s.isFull {
			h.sendHeldGroups()
		}
	} else {
		for _, g := range s.matchedGroups {
			h.sendGroup(g)
		}
	}
	clear(s.matchedGroups)
	s.matchedGroups = s.matchedGroups[:0]
	return err
}

func (g *group) dropEventsFrom(revision int64) {
	for len(g.pending) > 0 && g.pending[len(g.pending)-1].revision >= revision {
		g.pendingBytes -= len(g.pending[len(g.pending)-1].data)
		g.pending = g.pending[:len(g.pending)-1]
	}
}

// scanner distributes the events of one scan to the groups of a cohort.
type scanner struct {
	// visit and filter are visitEvent and isRangeWatched, bound once.
	visit         func(*mvcc.Event) bool
	filter        mvcc.RangeFilter
	cohort        *cohort
	revision      int64
	eventCount    int
	encodedBytes  int
	isFull        bool
	isStopped     bool
	matches       []*group
	matchedGroups []*group
	// arena is append-only; the garbage collector frees a chunk once no group refers to it.
	arena []byte
}

func (s *scanner) isRangeWatched(key, end []byte) bool {
	return s.cohort.index.overlapsRange(string(key), string(end))
}

func (s *scanner) visitEvent(event *mvcc.Event) bool {
	if event.ModRevision != s.revision {
		if s.isFull || s.eventCount >= maxScanEvents || s.encodedBytes >= maxScanBytes {
			s.isStopped = true
			return false
		}
		s.revision = event.ModRevision
	}
	s.eventCount++
	s.matches = s.cohort.index.appendMatches(s.matches[:0], event.Key)
	var withoutPrevious, withPrevious []byte
	for _, g := range s.matches {
		if (event.IsDelete && g.excludesDelete) || (!event.IsDelete && g.excludesPut) {
			continue
		}
		data := &withoutPrevious
		if g.hasPrevious {
			data = &withPrevious
		}
		if *data == nil {
			*data = s.encodeEvent(event, g.hasPrevious)
		}
		g.pending = append(g.pending, encodedEvent{revision: s.revision, data: *data})
		g.pendingBytes += len(*data)
		s.isFull = s.isFull || g.pendingBytes >= maxResponseBytes
		if !g.isQueued {
			g.isQueued = true
			s.matchedGroups = append(s.matchedGroups, g)
		}
	}
	return true
}

func (s *scanner) encodeEvent(event *mvcc.Event, hasPrevious bool) []byte {
	if size := wire.GetMaxEventSize(event, hasPrevious); size > cap(s.arena)-len(s.arena) {
		s.arena = make([]byte, 0, max(size, arenaChunkBytes))
	}
	offset := len(s.arena)
	s.arena = wire.AppendEvent(s.arena, event, hasPrevious)
	s.encodedBytes += len(s.arena) - offset
	return s.arena[offset:]
}
