package clock

import (
	"context"
	"time"
)

// SleepUnlessDone returns false if ctx ends before duration has passed.
func SleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// GetTimeUntilTick returns the time until the next multiple of interval. Periodic tasks that wait for it share their wake-ups.
func GetTimeUntilTick(interval time.Duration) time.Duration {
	return interval - ReadMonotonic()%interval
}

// SleepUntilTick is SleepUnlessDone for the result of GetTimeUntilTick.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	return SleepUnlessDone(ctx, GetTimeUntilTick(interval))
}
