package watch

import (
	"hash/maphash"
	"slices"
)

const minKeySlotCount = 8

var keyHashSeed = maphash.MakeSeed()

// keyTable holds the groups of single keys. Unlike a map, it lets a scan overlap the cache misses of several lookups.
// It uses linear probing and is at most half full. The groups of one key stay in the order of their insertion.
type keyTable struct {
	// Both slices have a power of 2 as their length. A hash of 0 marks an empty slot.
	hashes     []uint32
	groups     []*group
	groupCount int
}

func reduceHash(hash uint64) uint32 { return uint32(hash) | 1<<31 }

func hashKey(key []byte) uint32 { return reduceHash(maphash.Bytes(keyHashSeed, key)) }

func (g *group) getKeyHash() uint32 { return reduceHash(maphash.String(keyHashSeed, g.Key)) }

func (t *keyTable) wrapSlot(slot uint32) uint32 { return slot & uint32(len(t.hashes)-1) }

// findSlot returns the first slot from start on that is empty or has hash.
func (t *keyTable) findSlot(start, hash uint32) (slot uint32, isFound bool) {
	for slot = t.wrapSlot(start); t.hashes[slot] != 0 && t.hashes[slot] != hash; {
		slot = t.wrapSlot(slot + 1)
	}
	return slot, t.hashes[slot] != 0
}

func (t *keyTable) appendMatches(matches []*group, key []byte) []*group {
	if t.groupCount == 0 {
		return matches
	}
	hash := hashKey(key)
	for slot, isFound := t.findSlot(hash, hash); isFound; slot, isFound = t.findSlot(slot+1, hash) {
		if g := t.groups[slot]; g.Key == string(key) {
			matches = append(matches, g)
		}
	}
	return matches
}

func (t *keyTable) insertGroup(inserted *group) {
	if t.groupCount++; 2*t.groupCount > len(t.hashes) {
		t.resizeTable(max(2*len(t.hashes), minKeySlotCount))
	}
	t.fillSlot(inserted.getKeyHash(), inserted)
}

func (t *keyTable) fillSlot(hash uint32, g *group) {
	slot, _ := t.findSlot(hash, 0)
	t.hashes[slot], t.groups[slot] = hash, g
}

// resizeTable starts at an empty slot, so that it divides no run of slots.
func (t *keyTable) resizeTable(slotCount int) {
	old := *t
	t.hashes, t.groups = make([]uint32, slotCount), make([]*group, slotCount)
	start := slices.Index(old.hashes, 0)
	for offset := range old.hashes {
		if slot := old.wrapSlot(uint32(start + offset)); old.hashes[slot] != 0 {
			t.fillSlot(old.hashes[slot], old.groups[slot])
		}
	}
}

func (t *keyTable) removeGroup(removed *group) {
	emptySlot := t.wrapSlot(removed.getKeyHash())
	for t.groups[emptySlot] != removed {
		emptySlot = t.wrapSlot(emptySlot + 1)
	}
	for slot := t.wrapSlot(emptySlot + 1); t.hashes[slot] != 0; slot = t.wrapSlot(slot + 1) {
		if probeLength := t.wrapSlot(slot - t.hashes[slot]); probeLength >= t.wrapSlot(slot-emptySlot) {
			t.hashes[emptySlot], t.groups[emptySlot], emptySlot = t.hashes[slot], t.groups[slot], slot
		}
	}
	t.hashes[emptySlot], t.groups[emptySlot] = 0, nil
	if t.groupCount--; len(t.hashes) > max(8*t.groupCount, minKeySlotCount) {
		t.resizeTable(len(t.hashes) / 2)
	}
}
