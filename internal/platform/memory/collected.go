package memory

import (
	"context"
	"runtime"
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
