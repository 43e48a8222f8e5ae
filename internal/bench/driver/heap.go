package driver

import "quorate/internal/platform/memory"

// maxHeapGrowthBytes lasts for over a minute of the fleet at rate 10. A longer load has a collection at that interval.
const maxHeapGrowthBytes = 10 << 30

// prepareHeap keeps two stalls of the shards, which would count as latency, out of the load: a collection, and the
// first touch of a huge page, which takes 5 ms on a virtual machine (journal/generator-checks.md).
func (r *Run) prepareHeap() {
	const memoryLimitDivisor = 4
	expectedBytes := int64(r.AllocatedBytesPerSecond * (r.Options.Warmup + r.Options.Duration).Seconds())
	growthBytes := min(expectedBytes, maxHeapGrowthBytes, memory.ReadLimitBytes()/memoryLimitDivisor)
	r.Options.HeapReservation.StartPrefault(memory.SuspendCollector(growthBytes)).Wait()
}
