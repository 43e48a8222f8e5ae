package watch

import (
	"math/bits"
	"slices"
	"unsafe"

	"quorate/internal/platform/cacheline"
)

// maxUncoveredScore is the number of consecutive lookups elsewhere after which an uncoveredRange is replaced at the latest.
const maxUncoveredScore = 8

// uncoveredRange overlaps no interval of its index. It approximates the one with the most events, by a majority vote.
type uncoveredRange struct {
	key, end string
	// score is 0 if the range is not valid.
	score int
}

// SelectKeys implements Visitor.
func (s *shard) SelectKeys(keys [][]byte) (mask uint32) {
	const skippedKeysPerEvent = 4
	if s.isRevisionTooCostly() {
		return 1<<len(keys) - 1
	}
	mask = s.index.singleKeys.selectKeys(keys)
	for index, key := range keys {
		if mask&(1<<index) == 0 && (s.index.isInInterval(key) || slices.ContainsFunc(s.privateFeeds, func(f *feed) bool { return f.isInPrivateInterval(key) })) {
			mask |= 1 << index
		}
	}
	s.remainingEventCount -= (len(keys) - bits.OnesCount32(mask)) * (1 + len(s.privateFeeds)) / skippedKeysPerEvent
	return mask
}

// selectKeys follows each pointer for all keys before the next one, and so loads what Visitor.VisitEvent will use.
func (t *keyTable) selectKeys(keys [][]byte) (mask uint32) {
	if t.groupCount == 0 {
		return 0
	}
	var hashes [cacheline.GroupLength]uint32
	for index, key := range keys {
		hashes[index] = hashKey(key)
		segment := t.getSegment(hashes[index])
		cacheline.PrefetchValue(&segment.hashes[segment.wrapSlot(hashes[index])])
	}
	slots := make([]**group, 0, cacheline.GroupLength)
	for index, hash := range hashes[:len(keys)] {
		segment := t.getSegment(hash)
		if slot, isFound := segment.findSlot(hash, hash); isFound {
			mask, slots = mask|1<<index, append(slots, &segment.groups[slot])
			cacheline.PrefetchValue(&segment.groups[slot])
		}
	}
	for _, slot := range slots {
		cacheline.PrefetchValue(*slot)
	}
	for _, slot := range slots {
		g := *slot
		cacheline.PrefetchValue(unsafe.StringData(g.Key))
		cacheline.PrefetchValue(g.liveWatchers[0])
	}
	return mask
}

// isInInterval reports whether an interval contains key.
func (x *rangeIndex) isInInterval(key []byte) bool {
	cached := &x.uncovered
	if cached.score > 0 && string(key) >= cached.key && isBelowEnd(key, cached.end) {
		cached.score = min(cached.score+1, maxUncoveredScore)
		return false
	}
	// found.key is the largest end of the intervals that start at key or below.
	found := uncoveredRange{end: unboundedEnd, score: 1}
	for n := x.root; n != nil; {
		if string(key) < n.key {
			found.end, n = n.key, n.left
			continue
		}
		if found.key = getLargerEnd(found.key, n.end); n.left != nil {
			found.key = getLargerEnd(found.key, n.left.maxEnd)
		}
		n = n.right
	}
	if isBelowEnd(key, found.key) {
		return true
	}
	if cached.score--; cached.score <= 0 {
		*cached = found
	}
	return false
}
