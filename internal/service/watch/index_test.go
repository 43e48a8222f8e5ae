package watch

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"quorate/internal/kv"
)

func TestRangeIndexAgreesWithLinearSearch(t *testing.T) {
	keys := rapid.StringMatching("[a-d]{1,3}")
	selectors := rapid.Custom(func(t *rapid.T) Selector {
		return Selector{Key: keys.Draw(t, "key"), End: rapid.OneOf(keys, rapid.SampledFrom([]string{"", unboundedEnd})).Draw(t, "end")}
	}).Filter(func(s Selector) bool { return s.normalizeRange() == nil })
	rapid.Check(t, func(t *rapid.T) {
		var index rangeIndex
		var groups []*group
		for range 200 {
			if len(groups) > 0 && rapid.IntRange(0, 2).Draw(t, "operation") == 0 {
				removed := groups[rapid.IntRange(0, len(groups)-1).Draw(t, "removed")]
				index.removeGroup(removed)
				groups = deleteGroup(groups, removed)
			} else {
				groups = append(groups, &group{groupKey: groupKey{Selector: selectors.Draw(t, "inserted")}, liveWatchers: []*watcher{{}}})
				index.insertGroup(groups[len(groups)-1])
			}
			probe := selectors.Draw(t, "probe")
			key, end := []byte(probe.Key), []byte(probe.End)
			matches, expectedCount := index.appendOverlaps(nil, key, end), 0
			for _, g := range groups {
				if kv.IsKeyInRange(key, []byte(g.Key), []byte(g.End)) || kv.IsKeyInRange([]byte(g.Key), key, end) {
					if expectedCount++; !slices.Contains(matches, g) {
						t.Fatalf("[%q, %q) does not match [%q, %q)", key, end, g.Key, g.End)
					}
				}
			}
			if isSelected := index.singleKeys.selectKeys([][]byte{key}) != 0 || index.isInInterval(key); isSelected != (len(index.appendMatches(nil, key)) > 0) {
				t.Fatalf("the selection of key %q is %t, expected the opposite", key, isSelected)
			}
			if len(matches) != expectedCount {
				t.Fatalf("[%q, %q) has %d matches, expected %d", key, end, len(matches), expectedCount)
			}
		}
	})
}
