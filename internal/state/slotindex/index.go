// Package slotindex maps 64-bit keys to slot numbers. Unlike a Go map it has one cache miss per
// lookup, which Prefetch can start early. It has no iteration, so its random layout affects no result.
package slotindex

import (
	"hash/maphash"
	"math/bits"

	"quorate/internal/platform/cacheline"
)

const (
	// Each shard grows by itself, which bounds the pause of one insertion.
	shardBits      = 6
	minShardLength = 8
)

// An element with key 0 is empty.
type element struct {
	key  uint64
	slot uint32
}

// shard is a table with linear probing. Its length is a power of two, and it is at most half full.
type shard struct {
	elements []element
	keyCount int
}

// Index holds keys other than 0. Find and Prefetch may run concurrently with each other.
type Index struct {
	// seeds keep clients from choosing keys that collide.
	seeds  [2]uint64
	shards [1 << shardBits]shard
}

// New returns an empty index.
func New() *Index {
	seed := maphash.MakeSeed()
	x := &Index{seeds: [2]uint64{maphash.Comparable(seed, 0), maphash.Comparable(seed, 1)}}
	for shardIndex := range x.shards {
		x.shards[shardIndex].elements = make([]element, minShardLength)
	}
	return x
}

// findHome hashes key by two folded multiplications, like the runtime without AES. maphash.Comparable costs an indirect call.
func (x *Index) findHome(key uint64) (_ *shard, position int) {
	high, low := bits.Mul64(key^x.seeds[0], key^x.seeds[1])
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	hash := high ^ low
	s := &x.shards[hash>>(64-shardBits)]
	return s, int(hash) & (len(s.elements) - 1)
}

// findPosition returns the position of key, or the empty one at which it would be inserted.
func (x *Index) findPosition(key uint64) (*shard, int) {
	s, position := x.findHome(key)
	for s.elements[position].key != key && s.elements[position].key != 0 {
		position = (position + 1) & (len(s.elements) - 1)
	}
	return s, position
}

// Prefetch adds what Find will read to burst.
func (x *Index) Prefetch(burst *cacheline.Burst, key uint64) {
	s, position := x.findHome(key)
	cacheline.AddValue(burst, &s.elements[position])
	// A probe may continue in the next line.
	cacheline.AddValue(burst, &s.elements[(position+2)&(len(s.elements)-1)])
}

// Find returns the slot of key.
func (x *Index) Find(key uint64) (slot uint32, isFound bool) {
	s, position := x.findPosition(key)
	return s.elements[position].slot, s.elements[position].key != 0
}

// Insert adds key, which must be absent.
func (x *Index) Insert(key uint64, slot uint32) {
	s, position := x.findPosition(key)
	s.elements[position] = element{key, slot}
	if s.keyCount++; 2*s.keyCount <= len(s.elements) {
		return
	}
	previous := s.elements
	s.elements = make([]element, 2*len(previous))
	for _, moved := range previous {
		if moved.key != 0 {
			_, position := x.findPosition(moved.key)
			s.elements[position] = moved
		}
	}
}

// Remove deletes key, which must be present. It moves later elements into the gap, so it leaves no tombstone.
func (x *Index) Remove(key uint64) {
	s, gap := x.findPosition(key)
	mask := len(s.elements) - 1
	for position := (gap + 1) & mask; s.elements[position].key != 0; position = (position + 1) & mask {
		if _, home := x.findHome(s.elements[position].key); (position-home)&mask >= (position-gap)&mask {
			s.elements[gap], gap = s.elements[position], position
		}
	}
	s.elements[gap] = element{}
	s.keyCount--
}
