package memory

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	prefaultInterval = 50 * time.Millisecond
	// prefaultLeadBytes is the resident memory kept ahead of a heap that has outgrown minPrefaultedHeapBytes.
	prefaultLeadBytes      = 96 << 20
	minPrefaultedHeapBytes = 48 << 20
	hugePageBytes          = 2 << 20
)

// PrefaultHeap makes the reserved memory resident before the heap grows into it, until ctx ends.
// The first touch of a huge page takes milliseconds on a virtual machine, and would stall
// whichever request loop allocates there. The runtime allocates at the lowest free address.
//
// Prefaulting stalls a core too. So the growth that is certain to come, the collector's headroom and the result of
// getFutureBytes, is prefaulted while the data is being loaded, not during the traffic that follows (journal/lock-latency.md).
// It waits until the replica is serving, because it would delay the catch-up after a restart.
func PrefaultHeap(ctx context.Context, reservation Reservation, getFutureBytes func() (byteCount int64, isServing bool)) {
	var samples []metrics.Sample
	for _, class := range []string{"objects", "unused", "free", "stacks"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	ticker := time.NewTicker(prefaultInterval)
	defer ticker.Stop()
	for offset := 0; offset < len(reservation)*pieceBytes; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		heapBytes := -ballastBytes
		for _, sample := range samples {
			heapBytes += int(sample.Value.Uint64())
		}
		if heapBytes < minPrefaultedHeapBytes {
			continue
		}
		expectedBytes := heapBytes
		if futureBytes, isServing := getFutureBytes(); isServing {
			metrics.Read(goal)
			expectedBytes = int(goal[0].Value.Uint64()) - ballastBytes + int(futureBytes)
		}
		for end := min(computePrefaultBytes(heapBytes, expectedBytes), len(reservation)*pieceBytes); offset < end; offset += hugePageBytes {
			if !reservation.populatePage(offset) {
				return
			}
		}
	}
}

// computePrefaultBytes limits the lead to half of the heap, so that a small store stays small.
func computePrefaultBytes(heapBytes, expectedBytes int) int {
	return max(heapBytes, min(expectedBytes, heapBytes+heapBytes/2)) + prefaultLeadBytes
}

// StartPrefault makes the first byteCount reserved bytes resident in the background, on all cores. It precedes a load
// that is known to need them, whose sequential phases would otherwise take their page faults on one core.
// It proceeds downward, because a page that two threads touch at once is cleared twice.
func (r Reservation) StartPrefault(byteCount int64) {
	var remainingCount atomic.Int64
	remainingCount.Store(min(byteCount, int64(len(r))*pieceBytes) / hugePageBytes)
	for range runtime.GOMAXPROCS(0) {
		go func() {
			for page := remainingCount.Add(-1); page >= 0 && r.populatePage(int(page)*hugePageBytes); {
				page = remainingCount.Add(-1)
			}
		}()
	}
}

// populatePage makes the huge page at offset resident, and changes no content. It fails on Linux before 5.14.
func (r Reservation) populatePage(offset int) (isResident bool) {
	address := r[offset/pieceBytes] + uintptr(offset%pieceBytes)
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_POPULATE_WRITE)
	return errno == 0
}
