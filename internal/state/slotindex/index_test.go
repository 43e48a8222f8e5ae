package slotindex

import (
	"math/rand/v2"
	"testing"
)

func TestIndexMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []uint64{400, 50_000} {
		index, expected := New(), map[uint64]uint32{}
		for step := range uint32(300_000) {
			key := random.Uint64N(keyCount)
			expectedSlot, isExpected := expected[key]
			switch slot, isFound := index.Find(key); {
			case slot != expectedSlot || isFound != isExpected:
				t.Fatalf("Find(%d) at step %d is %d, %v, expected %d, %v", key, step, slot, isFound, expectedSlot, isExpected)
			case isFound:
				index.Remove(key)
				delete(expected, key)
			case key != 0:
				index.Insert(key, step)
				expected[key] = step
			}
		}
	}
}
