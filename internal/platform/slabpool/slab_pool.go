// Package slabpool recycles the large, pointer-free allocations of the store.
package slabpool

import "runtime"

const (
	// SlabBytes is the size of the allocations that AllocateSlab recycles.
	SlabBytes = 2 << 20
	// maxPooledBytes limits the memory that the pool withholds from the runtime. It must cover the slabs of one
	// collection cycle: the fleet workload frees 3.4 MiB/s, and takes about 100 s to allocate maxGrowthBytes.
	maxPooledBytes = 384 << 20
)

// pooledSlabs holds slabs that the collector found unreachable. If the runtime got them back, it would
// put small objects in their pages. One long-lived object then keeps any slab from fitting there again,
// and the heap grows although its live size is constant (journal/separate-machines.md).
var pooledSlabs = make(chan *[SlabBytes]byte, maxPooledBytes/SlabBytes)

// IsSlabLength reports whether length nearly fills a slab, as the written part of a full one does.
func IsSlabLength(length int) bool { return length > SlabBytes-SlabBytes/8 && length <= SlabBytes }

// AllocateSlab returns length bytes of arbitrary content. They are reused only when no slice of them is reachable,
// and weak pointers from an earlier use differ from new ones.
func AllocateSlab(length int) []byte {
	if !IsSlabLength(length) {
		return make([]byte, length)
	}
	var slab *[SlabBytes]byte
	select {
	case slab = <-pooledSlabs:
	default:
		slab = new([SlabBytes]byte)
	}
	runtime.SetFinalizer(slab, recycleSlab)
	return slab[:length:length]
}

func recycleSlab(slab *[SlabBytes]byte) {
	select {
	case pooledSlabs <- slab:
	default:
	}
}
