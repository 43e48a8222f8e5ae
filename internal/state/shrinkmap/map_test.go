package shrinkmap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMapMatchesBuiltInMapAndShrinks(t *testing.T) {
	const keyCount = 20 * minReplacedLength
	random := rand.New(rand.NewPCG(1, 2))
	var actual Map[int, int]
	expected := map[int]int{}
	for _, setPercent := range []int{100, 5, 90, 0} {
		for step := range 6 * keyCount {
			if key := random.IntN(keyCount); random.IntN(100) < setPercent {
				actual.Set(key, step)
				expected[key] = step
			} else {
				actual.Delete(key)
				delete(expected, key)
			}
			if key := random.IntN(keyCount); actual.Get(key) != expected[key] || actual.GetLength() != len(expected) {
				t.Fatalf("key %d has value %d and the length is %d, expected %d and %d",
					key, actual.Get(key), actual.GetLength(), expected[key], len(expected))
			}
			if maxCapacity := max(minReplacedLength, (shrinkDivisor+2)*len(expected)); actual.GetCapacity() > maxCapacity {
				t.Fatalf("the capacity is %d, expected at most %d", actual.GetCapacity(), maxCapacity)
			}
			if actual.former != nil && !slices.Equal(slices.Sorted(actual.VisitValues), slices.Sorted(maps.Values(expected))) {
				t.Fatalf("the values differ in step %d", step)
			}
		}
	}
}
