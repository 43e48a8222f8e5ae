package mvcc

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/bits"
	"sync/atomic"
	"unsafe"
)

// The hash index maps keys to key IDs by extendible hashing. The top bits of a key's hash
// select a shard, and its low 32 bits are its tag. The tag's high bits select a segment in
// the shard's directory, and its low bits the first slot of a linear probe. Growth copies
// one segment and reads no key. A replaced segment stays valid for its current readers: it
// lacks only keys that were created after their revision.
const (
	hashShardBits  = 4
	hashShardCount = 1 << hashShardBits
	minSegmentSize = 8
	hashSlotBytes  = 8
	// The allocator aligns an array whose size is a power of two.
	slotArrayAlignment = minSegmentSize * hashSlotBytes

	// A slot is tag<<32 | KeyID.
	emptySlot   = 0
	deletedSlot = 1 << 32
)

// keyHashSeed is random so that clients cannot choose colliding keys.
// It affects only the memory layout, never a result or an image.
var keyHashSeed = maphash.MakeSeed()

// KeyHash is the hash by which this process indexes a key.
type KeyHash = uint64

// HashKey returns the hash of key.
func HashKey(key []byte) KeyHash { return maphash.Bytes(keyHashSeed, key) }

func getShardIndex(keyHash uint64) int { return int(keyHash >> (64 - hashShardBits)) }

type hashDirectory struct {
	// depth is the number of tag bits that index segments.
	depth uint
	// slotArrays point into the slots of each segment, as many bytes past their start as the logarithm of
	// their length. A lookup thus needs no hashSegment, which would be another cache miss.
	slotArrays []atomic.Pointer[byte]
	// Only the writer accesses segments.
	segments []*hashSegment
}

func newHashDirectory(depth uint) *hashDirectory {
	return &hashDirectory{depth, make([]atomic.Pointer[byte], 1<<depth), make([]*hashSegment, 1<<depth)}
}

func (d *hashDirectory) setSegment(index int, segment *hashSegment) {
	d.segments[index] = segment
	d.slotArrays[index].Store((*byte)(unsafe.Add(unsafe.Pointer(&segment.slots[0]), bits.TrailingZeros(uint(len(segment.slots))))))
}

func (d *hashDirectory) getSlots(tag uint32) []uint64 {
	tagged := unsafe.Pointer(d.slotArrays[tag>>(32-d.depth)].Load())
	lengthBits := int(uintptr(tagged) % slotArrayAlignment)
	return unsafe.Slice((*uint64)(unsafe.Add(tagged, -lengthBits)), 1<<lengthBits)
}

type hashSegment struct {
	// slots has a power-of-two length, and is accessed atomically once published.
	slots []uint64
	// depth is the number of high tag bits that all keys of the segment share.
	depth uint
	// occupiedCount includes deleted slots; keyCount does not.
	occupiedCount, keyCount int
}

func (d *hashDirectory) getSegment(tag uint32) *hashSegment {
	return d.segments[tag>>(32-d.depth)]
}

// findKey returns the ID and entry of key, or 0 and nil.
func (s *state) findKey(key []byte, keyHash uint64) (KeyID, *keyEntry) {
	return s.findEntry(keyHash, func(head recordRef) bool { return bytes.Equal(decodeKey(s.getRecord(head)), key) })
}

type indexedKey struct {
	id    KeyID
	entry *keyEntry
}

// foundKey is the writer's last successful lookup. A command usually compares, writes and attaches one key.
type foundKey struct {
	indexedKey
	// key refers to a record. Maintenance, which removes keys and releases slabs, clears it.
	key []byte
}

// findWriterKey is findKey for the writer. It hashes key only if necessary.
func (s *state) findWriterKey(key []byte) (KeyID, *keyEntry) {
	if last := &s.lastFound; last.entry == nil || !bytes.Equal(last.key, key) {
		last.id, last.entry = s.findEntry(HashKey(key), func(head recordRef) bool {
			last.key = decodeKey(s.getRecord(head))
			return bytes.Equal(last.key, key)
		})
	}
	return s.lastFound.id, s.lastFound.entry
}

// findRecordKey is findKey for the key of the record at ref. It reads no record unless a tag matches.
func (s *state) findRecordKey(ref recordRef, keyHash uint64) (KeyID, *keyEntry) {
	return s.findEntry(keyHash, func(head recordRef) bool {
		return head == ref || bytes.Equal(decodeKey(s.getRecord(head)), decodeKey(s.getRecord(ref)))
	})
}

// findEntry reads no entry if isMatch is nil, and returns the first one whose tag matches.
func (s *state) findEntry(keyHash uint64, isMatch func(head recordRef) bool) (KeyID, *keyEntry) {
	directory := s.hashShards[getShardIndex(keyHash)].Load()
	if directory == nil {
		return 0, nil
	}
	tag := uint32(keyHash)
	slots := directory.getSlots(tag)
	for position := int(tag); ; position++ {
		slot := atomic.LoadUint64(&slots[position&(len(slots)-1)])
		if slot == emptySlot {
			return 0, nil
		}
		if id := KeyID(slot); uint32(slot>>32) == tag && id != 0 {
			if entry := s.getEntry(id); isMatch == nil || isMatch(entry.getHead()) {
				return id, entry
			}
		}
	}
}

// createShard allocates an empty shard that holds keyCount keys without growing.
func (s *state) createShard(shardIndex, keyCount int) {
	slotCount := getSlotCount(keyCount)
	size := min(slotCount, s.limits.maxSegmentSize)
	directory := newHashDirectory(uint(bits.Len(uint(slotCount/size)) - 1))
	for i := range directory.segments {
		directory.setSegment(i, s.allocateSegment(size, directory.depth))
	}
	s.hashShards[shardIndex].Store(directory)
}

// getSlotCount returns a power of two that keyCount keys fill to at most two thirds.
func getSlotCount(keyCount int) int { return max(minSegmentSize, 1<<bits.Len(uint(keyCount*3/2))) }

// insertHashSlot adds an absent key, whose entry must already have its head.
func (s *state) insertHashSlot(keyHash uint64, id KeyID) {
	atomic.StoreUint64(s.reserveHashSlot(keyHash), makeHashSlot(keyHash, id))
}

func makeHashSlot(keyHash uint64, id KeyID) uint64 { return keyHash<<32 | uint64(id) }

// reserveHashSlot returns the slot for an absent key. Calls for different shards may run concurrently.
func (s *state) reserveHashSlot(keyHash uint64) *uint64 {
	shard, tag := &s.hashShards[getShardIndex(keyHash)], uint32(keyHash)
	if shard.Load() == nil {
		s.createShard(getShardIndex(keyHash), 1)
	}
	segment := shard.Load().getSegment(tag)
	for (segment.occupiedCount+1)*5 > len(segment.slots)*4 {
		s.rebuildSegment(shard, tag)
		segment = shard.Load().getSegment(tag)
	}
	return segment.reserveSlot(tag)
}

func (g *hashSegment) reserveSlot(tag uint32) *uint64 {
	for position := int(tag); ; position++ {
		if slot := &g.slots[position&(len(g.slots)-1)]; KeyID(*slot) == 0 {
			if *slot == emptySlot {
				g.occupiedCount++
			}
			g.keyCount++
			return slot
		}
	}
}

// removeHashSlot removes a key that is present.
func (s *state) removeHashSlot(keyHash uint64, id KeyID) {
	shard, tag := &s.hashShards[getShardIndex(keyHash)], uint32(keyHash)
	segment := shard.Load().getSegment(tag)
	position, mask := int(tag), len(segment.slots)-1
	for KeyID(segment.slots[position&mask]) != id {
		position++
	}
	atomic.StoreUint64(&segment.slots[position&mask], deletedSlot)
	if segment.keyCount--; segment.keyCount < len(segment.slots)/16 {
		s.rebuildSegment(shard, tag)
	}
}

func (s *state) allocateSegment(size int, depth uint) *hashSegment {
	s.allocatedBytes.Add(int64(size) * hashSlotBytes)
	s.hashSlotCount.Add(int64(size))
	slots := make([]uint64, size)
	if uintptr(unsafe.Pointer(&slots[0]))%slotArrayAlignment != 0 {
		panic(fmt.Sprintf("mvcc: hash slots are at %p, expected a multiple of %d", slots, slotArrayAlignment))
	}
	return &hashSegment{slots: slots, depth: depth}
}

// rebuildSegment replaces the segment of tag by one of a size that suits its keys and
// without deleted slots, or by two if that size would exceed maxSegmentSize.
func (s *state) rebuildSegment(shard *atomic.Pointer[hashDirectory], tag uint32) {
	directory := shard.Load()
	old := directory.getSegment(tag)
	var halves [2]*hashSegment
	if size := getSlotCount(old.keyCount); size <= s.limits.maxSegmentSize {
		halves[0] = s.allocateSegment(size, old.depth)
		halves[1] = halves[0]
	} else {
		halves[0] = s.allocateSegment(len(old.slots), old.depth+1)
		halves[1] = s.allocateSegment(len(old.slots), old.depth+1)
	}
	s.allocatedBytes.Add(-int64(len(old.slots)) * hashSlotBytes)
	s.hashSlotCount.Add(-int64(len(old.slots)))
	for _, slot := range old.slots {
		if KeyID(slot) != 0 {
			*halves[slot>>(63-old.depth)&1].reserveSlot(uint32(slot >> 32)) = slot
		}
	}
	if halves[0].depth > directory.depth {
		doubled := newHashDirectory(directory.depth + 1)
		for i := range doubled.segments {
			doubled.setSegment(i, directory.segments[i/2])
		}
		directory = doubled
		shard.Store(directory)
	}
	span := 1 << (directory.depth - old.depth)
	first := int(tag>>(32-directory.depth)) &^ (span - 1)
	for i := range span {
		directory.setSegment(first+i, halves[2*i/span])
	}
}
