// Package memory finds the memory limit, and configures the collector and the pages of a heap that is mostly pointer-free slabs.
package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"quorate/internal/platform/clock"
)

const (
	// The growth per cycle is growthPercent, within these limits.
	growthPercent  = 20
	minGrowthBytes = 256 << 20
	maxGrowthBytes = 608 << 20
	// Until the heap has held enough objects with pointers, a cycle is nearly free, and minGrowthBytes
	// shrinks to growthPerScannedByte times their size. So relayed large values do not accumulate as garbage.
	growthPerScannedByte = 8
	initialGrowthBytes   = 32 << 20
	// minGrowthPercent overrides maxGrowthBytes, because a cycle's cost does grow with the heap.
	minGrowthPercent = 8
	// minHeapBytes is the heap size that the runtime multiplies by the percentage while the live heap is smaller.
	minHeapBytes = 4 << 20
	tuneInterval = 100 * time.Millisecond
)

// LimitHeap makes the collector run as often as necessary near limitBytes, or near GOMEMLIMIT if that is set. It returns the limit in effect.
func LimitHeap(limitBytes int64) int64 {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes)
	}
	return debug.SetMemoryLimit(-1)
}

// LimitGarbage keeps the limit of LimitHeap at targetBytes until ctx ends. It raises that toward maxBytes as far as the
// reachable memory needs it, because the collector would otherwise run continuously.
func LimitGarbage(ctx context.Context, targetBytes, maxBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}}
	for _, class := range []string{"objects", "free", "released"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	for appliedBytes := maxBytes; targetBytes < maxBytes; {
		metrics.Read(samples)
		// This is the live heap with the stacks, the runtime's structures and the unused parts of spans.
		neededBytes := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		for _, sample := range samples[2:] {
			neededBytes -= int64(sample.Value.Uint64())
		}
		if limitBytes := computeHeapLimit(neededBytes, appliedBytes, targetBytes, maxBytes); limitBytes != appliedBytes {
			LimitHeap(limitBytes)
			appliedBytes = limitBytes
		}
		if !clock.SleepUntilTick(ctx, tuneInterval) {
			return
		}
	}
}

// computeHeapLimit ignores small differences between the bounds, because a change of the limit stops the world.
func computeHeapLimit(neededBytes, appliedBytes, targetBytes, maxBytes int64) int64 {
	limitBytes := min(max(neededBytes+neededBytes/100*minGrowthPercent, targetBytes), maxBytes)
	if limitBytes > targetBytes && limitBytes < maxBytes && max(limitBytes-appliedBytes, appliedBytes-limitBytes) < appliedBytes/100 {
		return appliedBytes
	}
	return limitBytes
}

// TuneCollector lets the heap grow by 20% per cycle, within the limits above, until ctx ends. The default
// of 100% would double a large store's memory, and collect a small one many times a second.
// Slabs cost almost nothing to mark, so frequent cycles over them are cheap. GOGC overrides these rules.
func TuneCollector(ctx context.Context) { TuneCollectorForStore(ctx, func() int64 { return 0 }) }

// TuneCollectorForStore is TuneCollector for a process whose store references getStoreBytes. The growth of that store
// is no garbage, so it does not count toward the next cycle (journal/collector-cycles.md).
func TuneCollectorForStore(ctx context.Context, getStoreBytes func() int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}}
	var peakScannedBytes uint64
	var growth storeGrowth
	// The runtime applies the percentage to each new live size. One for a small heap would let a burst multiply a large one.
	cycleEnds := notifyCycleEnds(ctx)
	for appliedPercent := 0; ; {
		metrics.Read(samples)
		peakScannedBytes = max(peakScannedBytes, samples[1].Value.Uint64())
		storeGrowthBytes := growth.recordSample(heapSample{samples[2].Value.Uint64(), int64(samples[3].Value.Uint64()), getStoreBytes()})
		percent := computeGrowthPercent(samples[0].Value.Uint64(), peakScannedBytes) + int(100*storeGrowthBytes/max(samples[0].Value.Uint64(), minHeapBytes))
		// SetGCPercent stops the world, so small differences are ignored.
		if 10*max(percent-appliedPercent, appliedPercent-percent) > appliedPercent {
			debug.SetGCPercent(percent)
			appliedPercent = percent
		}
		select {
		case <-ctx.Done():
			return
		case <-cycleEnds:
		case <-time.After(clock.GetTimeUntilTick(tuneInterval)):
		}
	}
}

// notifyCycleEnds returns a channel that receives soon after each cycle of the collector, until ctx ends.
func notifyCycleEnds(ctx context.Context) <-chan struct{} {
	cycleEnds := make(chan struct{}, 1)
	var notify func(struct{})
	notify = func(struct{}) {
		if ctx.Err() == nil {
			runtime.AddCleanup(new(*byte), notify, struct{}{})
		}
		select {
		case cycleEnds <- struct{}{}:
		default:
		}
	}
	runtime.AddCleanup(new(*byte), notify, struct{}{})
	return cycleEnds
}

type heapSample struct {
	cycleCount uint64
	// allocatedBytes is the total of all allocations so far.
	allocatedBytes, storeBytes int64
}

// storeGrowth measures the change of a store's size since the latest cycle.
type storeGrowth struct {
	previous  heapSample
	byteCount int64
}

func (g *storeGrowth) recordSample(sample heapSample) (growthBytes uint64) {
	// A restored store appears at once, but earlier cycles have already counted most of it as live.
	g.byteCount += min(sample.storeBytes-g.previous.storeBytes, sample.allocatedBytes-g.previous.allocatedBytes)
	if sample.cycleCount != g.previous.cycleCount {
		g.byteCount = 0
	}
	g.previous = sample
	return uint64(max(g.byteCount, 0))
}

func computeGrowthPercent(liveBytes, scannedBytes uint64) int {
	liveBytes = max(liveBytes, minHeapBytes)
	growthBytes := min(max(growthPerScannedByte*scannedBytes, initialGrowthBytes), minGrowthBytes)
	return int(max(100*growthBytes/liveBytes, min(growthPercent, 100*maxGrowthBytes/liveBytes), minGrowthPercent))
}

// ScheduleRelease returns a large structure that has just been replaced to the kernel, once its readers have had time to finish.
// The runtime would take minutes, and keep a tenth more than the heap's goal.
func ScheduleRelease() { time.AfterFunc(time.Second, debug.FreeOSMemory) }

// isSuspended keeps a second suspension from saving the settings of the first.
var isSuspended atomic.Bool

// SuspendCollector collects, and then lets the process grow by the largest of its current size, minGrowthBytes and
// growthBytes before the next cycle. The runtime would otherwise collect every two minutes, whatever is allocated.
// It returns the size of the process at which that cycle starts, or 0 if the collector is already suspended.
func SuspendCollector(growthBytes int64) (limitBytes int64) {
	if isSuspended.Swap(true) {
		return 0
	}
	runtime.GC()
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	usedBytes := int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	limitBytes = min(debug.SetMemoryLimit(-1), usedBytes+max(usedBytes, minGrowthBytes, growthBytes))
	previousLimit, previousPercent := debug.SetMemoryLimit(limitBytes), debug.SetGCPercent(-1)
	runtime.AddCleanup(new(*byte), func(percent int) {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(previousLimit)
		isSuspended.Store(false)
	}, previousPercent)
	return limitBytes
}
