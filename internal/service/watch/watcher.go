package watch

import (
	"quorate/internal/wire"
)

// watchersPerAllocation reduces the objects that the garbage collector marks: a worker's watchers are one.
const watchersPerAllocation = 4

// watcher is one watch of a Watch stream, or one distinct range of a feed.
type watcher struct {
	stream *stream
	// group is nil once the watcher is removed.
	group *group
	grant Grant
	// catchUp is nil while the watcher is live, and so in group.liveWatchers at groupIndex. That of a feed never lags.
	catchUp *pageRead
	id      int64
	// nextRevision is a lower bound of the next revision to deliver; see getCursor.
	// It is not advanced while nothing matches, so idle watchers cost nothing per revision.
	nextRevision int64
	groupIndex   int32

	allowsFragments, needsNotices bool
	// hasFutureStart means that the start revision was above the next revision at creation.
	hasFutureStart bool
	// hasRecentEvents suppresses the next periodic progress notice.
	hasRecentEvents bool
}

type groupKey struct {
	Selector
	isForFeeds bool
}

// group is the set of a shard's watchers that receive the same bytes. It is in the index while it has live watchers.
type group struct {
	groupKey
	liveWatchers []*watcher
	// inlineWatchers is the initial array of liveWatchers, which saves most groups an object and a cache miss.
	inlineWatchers [1]*watcher
	// number orders the shard's groups by creation.
	number uint32
	// watcherCount includes the lagging watchers.
	watcherCount int32
	// deliveryNumber is 1 + the group's index in liveState.deliveries, or 0.
	deliveryNumber int32
}

// newWatcher returns a watcher that is neither live nor lagging yet.
func (s *stream) newWatcher(r *request) *watcher {
	if len(s.spareWatchers) == 0 {
		s.spareWatchers = make([]watcher, watchersPerAllocation)
	}
	w := &s.spareWatchers[0]
	w.stream, w.needsNotices, s.spareWatchers = s, r.needsNotices, s.spareWatchers[1:]
	w.joinGroup(r.selector)
	return w
}

func (w *watcher) joinGroup(selector Selector) {
	key, owner := groupKey{selector, w.stream.feed != nil}, w.stream.shard
	g := owner.groups[key]
	if g == nil {
		if g = (&group{groupKey: key}); owner.groups == nil {
			owner.groups = map[groupKey]*group{}
		}
		owner.lastGroupNumber++
		owner.groups[key], g.number, g.liveWatchers = g, owner.lastGroupNumber, g.inlineWatchers[:0]
	}
	g.watcherCount++
	owner.statistics.watcherCount.Add(1)
	if w.group = g; w.needsNotices {
		owner.noticeWatcherCount++
	}
}

// getCursor returns the lowest revision that may have an undelivered event for w.
func (w *watcher) getCursor() int64 {
	if w.catchUp != nil {
		return w.nextRevision
	}
	owner := w.stream.shard
	if number := w.group.deliveryNumber; number != 0 && w.nextRevision <= owner.deliveries[number-1].lastRevision {
		return max(w.nextRevision, owner.deliveries[number-1].firstRevision)
	}
	return max(w.nextRevision, owner.position)
}

// joinLiveWatchers requires that w has all its events below the shard's position.
func (w *watcher) joinLiveWatchers() {
	g := w.group
	if len(g.liveWatchers) == 0 {
		w.stream.shard.index.insertGroup(g)
		w.stream.shard.repeatGrantSearch(g)
	}
	w.catchUp, w.groupIndex = nil, int32(len(g.liveWatchers))
	if g.liveWatchers = append(g.liveWatchers, w); cap(g.liveWatchers) > len(g.inlineWatchers) {
		clear(g.inlineWatchers[:])
	}
}

// leaveLiveWatchers moves the group's last live watcher to the index of w.
func (w *watcher) leaveLiveWatchers() {
	g := w.group
	lastIndex := len(g.liveWatchers) - 1
	moved := g.liveWatchers[lastIndex]
	g.liveWatchers[w.groupIndex], moved.groupIndex = moved, w.groupIndex
	g.liveWatchers[lastIndex] = nil
	if g.liveWatchers = g.liveWatchers[:lastIndex]; lastIndex == 0 && (g.End == "" || !w.stream.shard.defersIntervalRemoval) {
		w.stream.shard.index.removeGroup(g)
	}
}

// leaveGroup undoes joinGroup.
func (w *watcher) leaveGroup() {
	owner := w.stream.shard
	if f := w.stream.feed; f != nil {
		f.unindexRange(w)
	} else if w.catchUp == nil {
		w.leaveLiveWatchers()
	}
	if w.group.watcherCount--; w.group.watcherCount == 0 {
		delete(owner.groups, w.group.groupKey)
	}
	owner.statistics.watcherCount.Add(-1)
	if w.group, w.catchUp = nil, nil; w.needsNotices {
		owner.noticeWatcherCount--
	}
}

// removeWatcher removes a watcher of a Watch stream.
func (w *watcher) removeWatcher() {
	s := w.stream
	s.deleteWatcher(w)
	if w.catchUp != nil {
		w.catchUp.endRead()
	}
	s.shard.hub.limiter.releaseWatches(s, getWatchWeight(&w.group.Selector, ""))
	if w.catchUp != nil && w.catchUp.isLate && !s.isClosed && s.transport.GetMetadata(wire.ResumesLateWatchMetadataKey) != "" {
		s.replaceLateGrant(w.grant)
	} else {
		w.grant.ReleaseGrant(s.shard.flushQueue)
	}
	w.grant = nil
	w.leaveGroup()
}

// cutOffWatcher ends w in the only form that etcd's Go client reports to the application. It requires
// that the stream has no transfer, and ignores flow control: there is at most one such response per watcher.
func (w *watcher) cutOffWatcher(compactRevision int64, reason string) {
	w.stream.sendCompaction(w.id, compactRevision, reason)
	w.removeWatcher()
}
