package memory

import (
	"context"
	"runtime/metrics"
	"time"

	"quorate/internal/platform/clock"
)

// WaitUntilHeapAbove waits until the heap's objects, including garbage, exceed maxBytes. It returns false if ctx ends first.
func WaitUntilHeapAbove(ctx context.Context, maxBytes int64) bool {
	const pollInterval = 5 * time.Millisecond
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for {
		if metrics.Read(samples); int64(samples[0].Value.Uint64()) > maxBytes {
			return true
		}
		if !clock.SleepUnlessDone(ctx, pollInterval) {
			return false
		}
	}
}
