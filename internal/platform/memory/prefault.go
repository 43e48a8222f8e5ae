package memory

import (
	"context"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
)

const (
	prefaultInterval = 50 * time.Millisecond
	// minBulkGrowthBytes is the growth per prefaultInterval from which the heap is being loaded.
	minBulkGrowthBytes = 5 << 20
	// A heap of minLeadHeapBytes that grows more slowly, as while the history fills, keeps leadBytes resident ahead of it.
	minLeadHeapBytes = 1 << 30
	leadBytes        = 64 << 20
	hugePageBytes    = 2 << 20
)

// PrefaultHeap makes the reserved memory resident before the heap grows into it, until ctx ends.
// The first touch of a huge page takes milliseconds on a virtual machine, and would stall
// whichever request loop allocates there. The runtime allocates at the lowest free address.
//
// Prefaulting stalls a core too, and doubles the p99 of a light load. So the growth that is certain to come, the collector's
// headroom and the result of getFutureBytes, is prefaulted only during a bulk load (journal/memory-settings.md).
// It waits until the replica is serving, because it would delay the catch-up after a restart.
func PrefaultHeap(ctx context.Context, reservation Reservation, getFutureBytes func() (byteCount int64, isServing bool)) {
	var samples []metrics.Sample
	for _, class := range []string{"objects", "unused", "free", "stacks"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	for offset, previousHeapBytes := 0, 0; offset < len(reservation)*pieceBytes && clock.SleepUntilTick(ctx, prefaultInterval); {
		metrics.Read(samples)
		heapBytes := 0
		for _, sample := range samples {
			heapBytes += int(sample.Value.Uint64())
		}
		growthBytes := heapBytes - previousHeapBytes
		offset, previousHeapBytes = max(offset, heapBytes&^(hugePageBytes-1)), heapBytes
		futureBytes, isServing := getFutureBytes()
		if !isServing {
			continue
		}
		metrics.Read(goal)
		expectedBytes := int(goal[0].Value.Uint64()) + int(futureBytes)
		for end := computePrefaultEnd(offset, heapBytes, growthBytes, expectedBytes); offset < end; offset += hugePageBytes {
			if !reservation.populatePage(offset) {
				return
			}
		}
	}
}

// computePrefaultEnd limits the lead to half of the heap, so that a small store stays
// small, and the work to twice the growth, so that it ends with the load.
func computePrefaultEnd(offset, heapBytes, growthBytes, expectedBytes int) int {
	switch {
	case growthBytes >= minBulkGrowthBytes:
		return min(offset+2*growthBytes, expectedBytes, heapBytes+heapBytes/2)
	case heapBytes >= minLeadHeapBytes:
		return min(offset+2*growthBytes, heapBytes+leadBytes)
	}
	return offset
}

// StartPrefault makes the first byteCount reserved bytes resident in the background, on all cores. It precedes a load
// that is known to need them, whose sequential phases would otherwise take their page faults on one core.
// It proceeds downward, because a page that two threads touch at once is cleared twice.
// The caller may wait for the returned group.
func (r Reservation) StartPrefault(byteCount int64) *sync.WaitGroup {
	var workers sync.WaitGroup
	var remainingCount atomic.Int64
	remainingCount.Store(min(byteCount, int64(len(r))*pieceBytes) / hugePageBytes)
	for range cores.GetCount() {
		workers.Go(func() {
			for page := remainingCount.Add(-1); page >= 0 && r.populatePage(int(page)*hugePageBytes); {
				page = remainingCount.Add(-1)
			}
		})
	}
	return &workers
}

// populatePage makes the huge page at offset resident, and changes no content. It fails past the reservation, and on Linux before 5.14.
func (r Reservation) populatePage(offset int) (isResident bool) {
	if offset >= len(r)*pieceBytes {
		return false
	}
	address := r[offset/pieceBytes] + uintptr(offset%pieceBytes)
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_POPULATE_WRITE)
	return errno == 0
}
