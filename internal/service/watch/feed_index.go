package watch

import "slices"

// privateGroupIndex is the watcher.groupIndex of a private interval.
const privateGroupIndex = -1

// feedIndex keeps the cost of an event independent of how many ranges of a feed contain it. An interval that overlaps
// too many others is private: instead of listing such matches, a scan only asks whether there is one.
type feedIndex struct {
	// sharedIntervals are also in the shard's index.
	sharedIntervals rangeIndex
	// privateIntervals and privatePreviousIntervals differ in Selector.HasPrevious.
	privateIntervals, privatePreviousIntervals rangeIndex
}

func (x *feedIndex) getPrivateIntervals(hasPrevious bool) *rangeIndex {
	if hasPrevious {
		return &x.privatePreviousIntervals
	}
	return &x.privateIntervals
}

func (x *feedIndex) hasPrivateIntervals() bool {
	return !x.privateIntervals.isEmpty() || !x.privatePreviousIntervals.isEmpty()
}

func (x *feedIndex) isInPrivateInterval(key []byte) bool {
	return x.privateIntervals.isInInterval(key) || x.privatePreviousIntervals.isInInterval(key)
}

// indexRange makes the scans find w.
func (f *feed) indexRange(w *watcher) {
	switch g, owner := w.group, f.stream.shard; {
	case g.End == "":
		w.joinLiveWatchers()
	case len(f.sharedIntervals.listIntervals([]byte(g.Key), []byte(g.End), owner.limits.FeedOverlapCount)) < owner.limits.FeedOverlapCount:
		f.sharedIntervals.insertGroup(g)
		w.joinLiveWatchers()
	default:
		if !f.hasPrivateIntervals() {
			owner.privateFeeds = append(owner.privateFeeds, f)
		}
		f.getPrivateIntervals(g.HasPrevious).insertGroup(g)
		w.groupIndex = privateGroupIndex
	}
}

func (f *feed) unindexRange(w *watcher) {
	g, owner := w.group, f.stream.shard
	if w.groupIndex != privateGroupIndex {
		if w.leaveLiveWatchers(); g.End != "" {
			f.sharedIntervals.removeGroup(g)
		}
	} else if f.getPrivateIntervals(g.HasPrevious).removeGroup(g); !f.hasPrivateIntervals() {
		owner.privateFeeds = slices.DeleteFunc(owner.privateFeeds, func(other *feed) bool { return other == f })
	}
}
