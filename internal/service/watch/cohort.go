package watch

import (
	"sort"
	"time"
)

// watcher is one watch of one stream.
type watcher struct {
	selector
	stream *stream
	feed   *feed
	id     int64
	// nextRevision is a lower bound of the next revision to deliver; see getCursor.
	// It is not advanced while nothing matches, so idle watchers cost nothing per revision.
	nextRevision int64
	// group is nil while the watcher waits for its stream to become writable.
	group      *group
	groupIndex int

	allowsFragments bool
	// hasRecentEvents suppresses the next periodic progress notice.
	hasRecentEvents bool
}

// getCursor returns the lowest revision that may have an undelivered event for w.
func (w *watcher) getCursor() int64 {
	g := w.group
	if g == nil {
		return w.nextRevision
	}
	// w may have received the first pending events ahead of its group, and a progress response after them.
	if index := sort.Search(len(g.pending), func(i int) bool { return g.pending[i].revision >= w.nextRevision }); index < len(g.pending) {
		return g.pending[index].revision
	}
	return max(w.nextRevision, g.cohort.position)
}

func (w *watcher) isLive() bool {
	return w.group != nil && w.group.cohort == w.feed.live
}

// leaveGroup makes the cursor explicit and stops deliveries.
func (w *watcher) leaveGroup() {
	g := w.group
	if g == nil {
		return
	}
	w.nextRevision, w.group = w.getCursor(), nil
	lastIndex := len(g.watchers) - 1
	moved := g.watchers[lastIndex]
	g.watchers[w.groupIndex], moved.groupIndex = moved, w.groupIndex
	g.watchers[lastIndex] = nil
	g.watchers = g.watchers[:lastIndex]
	if lastIndex == 0 {
		delete(g.cohort.groups, g.selector)
		g.cohort.index.removeGroup(g)
	}
}

// encodedEvent is one element of WatchResponse.events, shared by all groups that it matches.
type encodedEvent struct {
	revision int64
	data     []byte
}

// group is the set of a cohort's watchers that receive the same bytes.
type group struct {
	selector
	cohort   *cohort
	watchers []*watcher
	// pending holds the matching events below cohort.position that were not sent yet.
	// Only groups of a live cohort keep events between scans, to coalesce responses.
	pending      []encodedEvent
	pendingBytes int
	// nextSendTime is the earliest time at which a live group sends again.
	nextSendTime time.Duration
	sweep        sweep
	// isQueued reports whether the group is in scanner.matchedGroups or Hub.heldGroups.
	isQueued bool
}

// cohort is a set of watchers for which the history is read together.
type cohort struct {
	// position is the next revision to read. It never decreases.
	position int64
	groups   map[selector]*group
	index    rangeIndex
	// isLoading is set from ErrNotLoaded until the next Hub.AdvanceSource.
	isLoading bool
}

func newCohort(position int64) *cohort {
	return &cohort{position: position, groups: map[selector]*group{}}
}

// addWatcher requires w.nextRevision >= c.position.
func (c *cohort) addWatcher(w *watcher) {
	g := c.groups[w.selector]
	if g == nil {
		g = &group{selector: w.selector, cohort: c}
		c.groups[w.selector] = g
		c.index.insertGroup(g)
	}
	// Sharing the selector's strings leaves fewer objects for the garbage collector to mark.
	w.selector, w.group, w.groupIndex = g.selector, g, len(g.watchers)
	g.watchers = append(g.watchers, w)
}

// mergeCohort moves in the watchers of other, which is at the same position and must not be used again.
func (c *cohort) mergeCohort(other *cohort) {
	for _, g := range other.groups {
		for _, w := range g.watchers {
			w.nextRevision = w.getCursor()
			c.addWatcher(w)
		}
	}
}

// listWatchers returns a copy, so that the caller may remove watchers.
func (c *cohort) listWatchers() []*watcher {
	var watchers []*watcher
	for _, g := range c.groups {
		watchers = append(watchers, g.watchers...)
	}
	return watchers
}
