package watch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/wire"
)

func TestMergedGapsContainEveryAddedKey(t *testing.T) {
	t.Parallel()
	var keys [][]byte
	for first := range byte(40) {
		keys = append(keys, []byte{first}, []byte{first, 0}, []byte{first, 0, 0}, []byte{first, 1}, []byte{first, 255})
	}
	containsKey := func(gaps []wire.FeedGap, key []byte) bool {
		selector := Selector{Key: string(key)}
		return slices.ContainsFunc(gaps, func(gap wire.FeedGap) bool { return selector.OverlapsRange(gap.Key, gap.End) })
	}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var added, merged []wire.FeedGap
		for range 60 {
			index := random.IntN(len(keys))
			gap := wire.FeedGap{Key: keys[index]}
			if endIndex := index + 1 + random.IntN(6); endIndex >= len(keys) {
				gap.End = []byte(unboundedEnd)
			} else if random.IntN(3) == 0 {
				gap.End = keys[endIndex]
			}
			if added, merged = append(added, gap), insertGap(merged, gap); len(merged) > maxGapCount {
				t.Fatalf("seed %d: there are %d gaps, expected at most %d", seed, len(merged), maxGapCount)
			}
			for _, key := range keys {
				if !containsKey(merged, key) && containsKey(added, key) {
					t.Fatalf("seed %d: the gaps %v lack the key %v of %v", seed, merged, key, added)
				}
			}
		}
	}
}
