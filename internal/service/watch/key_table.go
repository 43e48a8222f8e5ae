package watch

import (
	"hash/maphash"
	"slices"

	"quorate/internal/kv"
)

const (
	minKeySlotCount = 8
	keySegmentBits  = 6
)

var keyHashSeed = maphash.MakeSeed()

// keyTable holds the groups of single keys. Unlike a map, it lets a scan overlap the cache misses of several lookups.
type keyTable struct {
	// segments are resized separately, because a table of a million groups would stop its poller for 40 ms. It is nil until the first insertion.
	segments   *[1 << keySegmentBits]keySegment
	groupCount int
}

// keySegment uses linear probing and is at most half full. The groups of one key stay in the order of their insertion.
type keySegment struct {
	// Both slices have a power of 2 as their length. A hash of 0 marks an empty slot.
	hashes     []uint32
	groups     []*group
	groupCount int
}

func reduceHash(hash uint64) uint32 { return uint32(hash) | 1<<31 }

func hashKey(key []byte) uint32 { return reduceHash(maphash.Bytes(keyHashSeed, key)) }

func (g *group) getKeyHash() uint32 { return reduceHash(maphash.String(keyHashSeed, g.Key)) }

// getSegment uses the highest random bits of hash, and wrapSlot the lowest.
func (t *keyTable) getSegment(hash uint32) *keySegment {
	return &t.segments[hash<<1>>(32-keySegmentBits)]
}

func (t *keyTable) insertGroup(inserted *group) {
	if t.segments == nil {
		t.segments = new([1 << keySegmentBits]keySegment)
		for index := range t.segments {
			t.segments[index].resizeSegment(minKeySlotCount)
		}
	}
	hash := inserted.getKeyHash()
	t.getSegment(hash).insertGroup(hash, inserted)
	t.groupCount++
}

func (t *keyTable) removeGroup(removed *group) {
	hash := removed.getKeyHash()
	t.getSegment(hash).removeGroup(hash, removed)
	t.groupCount--
}

// appendOverlaps appends the groups whose key lies in the range, in random order.
func (t *keyTable) appendOverlaps(matches []*group, key, end []byte) []*group {
	if t.groupCount == 0 {
		return matches
	}
	for index := range t.segments {
		for _, g := range t.segments[index].groups {
			if g != nil && kv.IsKeyInRange([]byte(g.Key), key, end) {
				matches = append(matches, g)
			}
		}
	}
	return matches
}

func (t *keySegment) wrapSlot(slot uint32) uint32 { return slot & uint32(len(t.hashes)-1) }

// findSlot returns the first slot from start on that is empty or has hash.
func (t *keySegment) findSlot(start, hash uint32) (slot uint32, isFound bool) {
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
	segment := t.getSegment(hash)
	for slot, isFound := segment.findSlot(hash, hash); isFound; slot, isFound = segment.findSlot(slot+1, hash) {
		if g := segment.groups[slot]; g.Key == string(key) {
			matches = append(matches, g)
		}
	}
	return matches
}

func (t *keySegment) insertGroup(hash uint32, inserted *group) {
	if t.groupCount++; 2*t.groupCount > len(t.hashes) {
		t.resizeSegment(max(2*len(t.hashes), minKeySlotCount))
	}
	t.fillSlot(hash, inserted)
}

func (t *keySegment) fillSlot(hash uint32, g *group) {
	slot, _ := t.findSlot(hash, 0)
	t.hashes[slot], t.groups[slot] = hash, g
}

// resizeSegment starts at an empty slot, so that it divides no run of slots.
func (t *keySegment) resizeSegment(slotCount int) {
	old := *t
	t.hashes, t.groups = make([]uint32, slotCount), make([]*group, slotCount)
	start := slices.Index(old.hashes, 0)
	for offset := range old.hashes {
		if slot := old.wrapSlot(uint32(start + offset)); old.hashes[slot] != 0 {
			t.fillSlot(old.hashes[slot], old.groups[slot])
		}
	}
}

func (t *keySegment) removeGroup(hash uint32, removed *group) {
	emptySlot := t.wrapSlot(hash)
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
		t.resizeSegment(len(t.hashes) / 2)
	}
}
