package slabpool

import (
	"runtime"
	"testing"
	"weak"

	"quorate/internal/testutil"
)

// resetPool gives the test an empty pool, once the slabs of earlier tests are finalized.
func resetPool() {
	runFinalizers()
	for len(pooledSlabs) > 0 {
		<-pooledSlabs
	}
}

func getPooledBytes() int { return len(pooledSlabs) * SlabBytes }

// runFinalizers returns after the finalizers of all unreachable objects have run.
// They run in batches, in no order within one, so the second sentinel follows the whole first batch.
func runFinalizers() {
	for range 2 {
		done := make(chan struct{})
		runtime.SetFinalizer(new([64]byte), func(*[64]byte) { close(done) })
		runtime.GC()
		<-done
	}
}

func TestSlabIsReusedOnlyAfterItsLastSlice(t *testing.T) {
	resetPool()
	slab := AllocateSlab(SlabBytes)
	slab[0] = 42
	earlierIdentity, tail := weak.Make(&slab[0]), slab[SlabBytes-1:]
	if runFinalizers(); getPooledBytes() != 0 {
		t.Fatal("the pool received a slab of which a slice is reachable")
	}
	runtime.KeepAlive(tail)
	testutil.WaitUntil(t, "the slab is pooled", func() bool {
		runtime.GC()
		return getPooledBytes() == SlabBytes
	})
	reused := AllocateSlab(SlabBytes - 1)
	if reused[0] != 42 || cap(reused) != SlabBytes-1 {
		t.Fatalf("first byte is %d and capacity %d, expected the pooled slab's 42 and %d", reused[0], cap(reused), SlabBytes-1)
	}
	if weak.Make(&reused[0]) == earlierIdentity {
		t.Error("a reused slab has the weak pointer of its earlier use, so a snapshot would not write it")
	}
}

func TestPoolReturnsSurplusSlabsToTheRuntime(t *testing.T) {
	resetPool()
	slabs := make([][]byte, cap(pooledSlabs)+3)
	for index := range slabs {
		slabs[index] = AllocateSlab(SlabBytes)
	}
	runtime.KeepAlive(slabs)
	// This would block if a finalizer waited for space in the pool.
	if runFinalizers(); getPooledBytes() != maxPooledBytes {
		t.Errorf("the pool holds %d bytes, expected %d", getPooledBytes(), maxPooledBytes)
	}
}
