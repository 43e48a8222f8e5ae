package watch

import (
	"bytes"
	"slices"

	"quorate/internal/wire"
)

const (
	// maxGapCount bounds the gaps of an update. Further ones are merged.
	maxGapCount = 16
	// A gap of more than maxGapBytes is reported as all keys.
	maxGapBytes = 1 << 10
)

func (f *feed) addGap(key, end []byte) {
	f.markDirty()
	f.update.Gaps = insertGap(f.update.Gaps, wire.FeedGap{Key: key, End: end})
}

// insertGap returns at most maxGapCount gaps, ordered by key, that contain gaps and added. It copies added.
func insertGap(gaps []wire.FeedGap, added wire.FeedGap) []wire.FeedGap {
	if len(added.Key)+len(added.End) > maxGapBytes {
		added = wire.AllKeysGap
	}
	if slices.ContainsFunc(gaps, func(gap wire.FeedGap) bool { return containsGap(gap, added) }) {
		return gaps
	}
	gaps = slices.DeleteFunc(gaps, func(gap wire.FeedGap) bool { return containsGap(added, gap) })
	index, _ := slices.BinarySearchFunc(gaps, added.Key, func(gap wire.FeedGap, key []byte) int { return bytes.Compare(gap.Key, key) })
	if gaps = slices.Insert(gaps, index, wire.FeedGap{Key: bytes.Clone(added.Key), End: bytes.Clone(added.End)}); len(gaps) > maxGapCount {
		return mergeClosestGaps(gaps)
	}
	return gaps
}

func containsGap(outer, inner wire.FeedGap) bool {
	switch {
	case len(outer.End) == 0:
		return len(inner.End) == 0 && bytes.Equal(outer.Key, inner.Key)
	case bytes.Compare(inner.Key, outer.Key) < 0:
		return false
	case string(outer.End) == unboundedEnd:
		return true
	case len(inner.End) == 0:
		return bytes.Compare(inner.Key, outer.End) < 0
	default:
		return string(inner.End) != unboundedEnd && bytes.Compare(inner.End, outer.End) <= 0
	}
}

// mergeClosestGaps merges the adjacent gaps whose keys have the longest common prefix. Every watcher
// inside a gap must fetch, and its fetch can be queued behind thousands that wait for a large deletion.
func mergeClosestGaps(gaps []wire.FeedGap) []wire.FeedGap {
	var mergedIndex, maxPrefixBytes int
	for index := range len(gaps) - 1 {
		left, right := gaps[index].Key, gaps[index+1].Key
		for maxPrefixBytes < len(left) && bytes.HasPrefix(right, left[:maxPrefixBytes+1]) {
			mergedIndex, maxPrefixBytes = index, maxPrefixBytes+1
		}
	}
	if left, right := &gaps[mergedIndex], gaps[mergedIndex+1]; !containsGap(*left, right) {
		if left.End = right.End; len(right.End) == 0 {
			left.End = slices.Concat(right.Key, []byte{0})
		}
	}
	return slices.Delete(gaps, mergedIndex+1, mergedIndex+2)
}

func (f *feed) hasGap(key, end []byte) bool {
	return slices.ContainsFunc(f.update.Gaps, func(gap wire.FeedGap) bool { return containsGap(gap, wire.FeedGap{Key: key, End: end}) })
}
