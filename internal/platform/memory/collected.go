package memory

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
	"weak"

	"quorate/internal/platform/clock"
)

// WaitUntilCollected collects until the goroutines that still refer to object have ended, and its memory can be reused.
// It returns false if ctx ends first. A leaked reference delays it by at most maxAttemptCount cycles.
func WaitUntilCollected[T any](ctx context.Context, object weak.Pointer[T]) bool {
	const maxAttemptCount, retryInterval = 30, 100 * time.Millisecond
	for range maxAttemptCount {
		if runtime.GC(); object.Value() == nil || !clock.SleepUnlessDone(ctx, retryInterval) {
			break
		}
	}
	return ctx.Err() == nil
}

// WaitUntilHeapBelow collects until the live heap has at most maxBytes, timeout has passed or ctx ends. It returns the last size.
func WaitUntilHeapBelow(ctx context.Context, maxBytes int64, timeout time.Duration) (liveBytes int64) {
	const retryInterval = 100 * time.Millisecond
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	deadline := clock.ReadMonotonic() + timeout
	for {
		runtime.GC()
		metrics.Read(samples)
		liveBytes = int64(samples[0].Value.Uint64())
		if liveBytes <= maxBytes || clock.ReadMonotonic() >= deadline || !clock.SleepUnlessDone(ctx, retryInterval) {
			return liveBytes
		}
	}
}
